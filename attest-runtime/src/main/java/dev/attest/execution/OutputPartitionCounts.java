package dev.attest.execution;

import dev.attest.program.ExecutionContext;
import java.util.Map;
import java.util.TreeMap;

/**
 * The partitions of each output that one task uses. Added ones stay unused, so that each key's records stay in one
 * partition and in order. The counts are committed too, because the control topic that pins them can be lost.
 */
final class OutputPartitionCounts {
    private static final String ATTRIBUTE_PREFIX = "partitions:";

    private final ExecutionContext context;
    private final Map<String, Integer> counts = new TreeMap<>();
    private final Map<String, String> usedAttributes = new TreeMap<>();

    OutputPartitionCounts(ExecutionContext context) {
        this.context = context;
    }

    int getCount(String topic) {
        return counts.computeIfAbsent(topic, this::selectCount);
    }

    private int selectCount(String topic) {
        int count = context.queries().getPinnedPartitionCount(topic);
        String idPrefix = Destination.describeTopic(context, topic).id() + ";";
        String committed = context.progress().attributes().getOrDefault(ATTRIBUTE_PREFIX + topic, "");
        if (committed.startsWith(idPrefix)) {
            count = Math.min(count, Integer.parseInt(committed.substring(idPrefix.length())));
        }
        usedAttributes.put(ATTRIBUTE_PREFIX + topic, idPrefix + count);
        return count;
    }

    void saveAttributes(Map<String, String> attributes) {
        attributes.putAll(usedAttributes);
    }
}
