package dev.attest.execution;

import dev.attest.program.ExecutionContext;
import dev.attest.store.InputProgress;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The partitions of each output that one task uses. Added ones stay unused, so that each key's records stay in one
 * partition and in order. The counts are committed too, because the control topic that pins them can be lost.
 */
public final class OutputPartitionCounts {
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
        UUID topicId = Destination.describeTopic(context, topic).id();
        int count = selectCount(topic, topicId, context.queries().getPinnedPartitionCount(topic), context.progress());
        usedAttributes.put(ATTRIBUTE_PREFIX + topic, topicId + ";" + count);
        return count;
    }

    /** Returns the partition count that a task with {@code progress} uses for {@code topic}. */
    public static int selectCount(String topic, UUID topicId, int pinnedCount, InputProgress progress) {
        String idPrefix = topicId + ";";
        String committed = progress.attributes().getOrDefault(ATTRIBUTE_PREFIX + topic, "");
        return committed.startsWith(idPrefix)
                ? Math.min(pinnedCount, Integer.parseInt(committed.substring(idPrefix.length())))
                : pinnedCount;
    }

    /** Returns whether {@code topic} had {@code topicId} when the task with {@code progress} last wrote to it. */
    public static boolean hasUsedTopic(InputProgress progress, String topic, UUID topicId) {
        return progress.attributes().getOrDefault(ATTRIBUTE_PREFIX + topic, "").startsWith(topicId + ";");
    }

    /** Returns whether the task with {@code progress} last wrote to a topic of that name with another ID. */
    public static boolean hasUsedFormerTopic(InputProgress progress, String topic, UUID topicId) {
        return progress.attributes().containsKey(ATTRIBUTE_PREFIX + topic) && !hasUsedTopic(progress, topic, topicId);
    }

    void saveAttributes(Map<String, String> attributes) {
        attributes.putAll(usedAttributes);
    }

    /** Returns the partition count that the task has used for each output. */
    public static Map<String, Integer> parseCounts(InputProgress progress) {

        Map<String, Integer> parsed = new TreeMap<>();
        progress.attributes().forEach((name, value) -> {
            if (name.startsWith(ATTRIBUTE_PREFIX)) {
                parsed.put(
                        name.substring(ATTRIBUTE_PREFIX.length()),
                        Integer.parseInt(value.substring(value.indexOf(';') + 1)));
            }
        });
        return parsed;
    }
}
