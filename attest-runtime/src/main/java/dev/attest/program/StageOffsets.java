package dev.attest.program;

import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The offset of a repartition stage below which a task has processed all records. It is committed only while records wait in the
 * task's state, because the position has then passed them.
 */
public final class StageOffsets {
    /** In the metadata of a group offset, precedes a suffix that feature level 3 has written. */
    public static final String METADATA_SEPARATOR = ";";

    private static final String ATTRIBUTE_PREFIX = "stage:";
    private static final String VERSION_PREFIX = "1;";

    private StageOffsets() {}

    /** {@code minOffset} is {@link Long#MAX_VALUE} if no record waits in the state. */
    public static void saveAttribute(String topic, long minOffset, Map<String, String> attributes) {
        attributes.compute(
                ATTRIBUTE_PREFIX + topic,
                (name, value) -> minOffset == Long.MAX_VALUE ? null : VERSION_PREFIX + minOffset);
    }

    /** Without a position, the waiting records are those of a topic that was deleted to remove the stage. */
    public static boolean hasUnprocessedRecords(InputProgress progress, String topic) {
        return progress.attributes().containsKey(ATTRIBUTE_PREFIX.concat(topic))
                && progress.positions().containsKey(topic);
    }

    /** Returns the offset of any input below which all records are processed. */
    public static long getProcessedOffset(InputProgress progress, String topic) {
        InputPosition position = progress.positions().get(topic);
        String value = progress.attributes().get(ATTRIBUTE_PREFIX + topic);
        if (position == null || value == null) {
            return position == null ? 0 : position.offset();
        }
        // Feature level 3 has written one offset for each depth.
        return Stream.of(value.substring(VERSION_PREFIX.length()).split(",", -1))
                .mapToLong(Long::parseLong)
                .reduce(position.offset(), Math::min);
    }
}
