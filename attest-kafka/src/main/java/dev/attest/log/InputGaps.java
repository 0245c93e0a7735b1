package dev.attest.log;

import dev.attest.store.InputProgress;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/** Records that compaction has removed from an input that is no table. They halt the task until an operator accepts the loss. */
public final class InputGaps {
    private static final String ATTRIBUTE_PREFIX = "gaps-before:";

    /** Ends the reason of a halt at a gap of a table that the task cannot load again. */
    public static final String CUSTOM_TABLE_ADVICE =
            "Its processor is not that of materialize(), so produce the missed tombstones again, and run 'attest recover move-input --skip-results'";

    private InputGaps() {}

    /** Returns the start of the reason with which a gap in {@code input} halts its task. */
    public static String describeGap(TopicPartition input) {
        return "Compaction has removed unread records of " + input + " ";
    }

    public static boolean reportsGap(PositionLostException failure, TopicPartition input) {
        return String.valueOf(failure.getMessage()).contains(describeGap(input));
    }

    public static long getFirstRequiredOffset(InputProgress progress, String topic) {
        return Long.parseLong(progress.attributes().getOrDefault(ATTRIBUTE_PREFIX + topic, "0"));
    }

    public static InputProgress acceptGaps(InputProgress progress, String topic, long endOffset) {
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        attributes.put(ATTRIBUTE_PREFIX + topic, Long.toString(endOffset));
        return progress.withAttributes(attributes);
    }

    /** Returns {@code progress} without its acceptance of gaps at or above {@code maxOffset}. */
    public static InputProgress limitGaps(InputProgress progress, String topic, long maxOffset) {
        return getFirstRequiredOffset(progress, topic) > maxOffset ? acceptGaps(progress, topic, maxOffset) : progress;
    }
}
