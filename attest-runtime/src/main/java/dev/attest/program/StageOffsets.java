package dev.attest.program;

import dev.attest.log.PublishedOffset;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * For each depth, the offset of a repartition stage below which a task has processed all records of that depth. The
 * task's position only says which records it has buffered. The value is absent where all offsets equal the position.
 */
public final class StageOffsets {
    /** Precedes the value in the metadata of a group offset. */
    public static final String METADATA_SEPARATOR = ";";

    private static final String ATTRIBUTE_PREFIX = "stage:";
    private static final String REMOVED_PREFIX = "stage-removed:";
    private static final String VERSION_PREFIX = "1;";

    private StageOffsets() {}

    public static void saveAttribute(String topic, List<Long> offsets, long position, Map<String, String> attributes) {
        if (offsets.stream().allMatch(offset -> offset >= position)) {
            attributes.remove(ATTRIBUTE_PREFIX + topic);
        } else {
            attributes.put(
                    ATTRIBUTE_PREFIX + topic,
                    offsets.stream().map(String::valueOf).collect(Collectors.joining(",", VERSION_PREFIX, "")));
        }
    }

    public static boolean hasUnprocessedRecords(InputProgress progress, String topic) {
        return progress.attributes().containsKey(ATTRIBUTE_PREFIX + topic);
    }

    /** Keeps {@link #hasAbandonedRecords} true in the commits that discard those records. */
    public static void markRemovedStage(InputProgress progress, String topic, Map<String, String> attributes) {
        if (hasAbandonedRecords(progress, topic)) {
            attributes.put(REMOVED_PREFIX + topic, "1");
        }
    }

    /** Returns whether the stage's buffered records are those of a topic that was deleted to remove the stage. */
    public static boolean hasAbandonedRecords(InputProgress progress, String topic) {
        return (hasUnprocessedRecords(progress, topic) || progress.attributes().containsKey(REMOVED_PREFIX + topic))
                && !progress.positions().containsKey(topic);
    }

    public static void unmarkRemovedStage(String topic, Map<String, String> attributes) {
        attributes.remove(REMOVED_PREFIX + topic);
    }

    /** Returns the offset of any input below which all records are processed. */
    public static long getProcessedOffset(InputProgress progress, String topic) {
        return getProcessedOffset(progress, topic, Integer.MAX_VALUE);
    }

    /** Returns the offset of any input below which the records of the depths up to {@code maxDepth} are processed. */
    public static long getProcessedOffset(InputProgress progress, String topic, int maxDepth) {
        InputPosition position = progress.positions().get(topic);
        return getProcessedOffset(
                new PublishedOffset(position == null ? 0 : position.offset(), formatMetadataSuffix(progress, topic)),
                maxDepth);
    }

    /** Like {@link #getProcessedOffset(InputProgress, String, int)}, for the group's copy. */
    public static long getProcessedOffset(PublishedOffset published, int maxDepth) {
        String marker = METADATA_SEPARATOR + VERSION_PREFIX;
        int index = published.metadata().indexOf(marker);
        if (index < 0) {
            return published.offset();
        }
        LongStream offsets = Stream.of(
                        published.metadata().substring(index + marker.length()).split(",", -1))
                .mapToLong(Long::parseLong);
        return offsets.limit(maxDepth + 1L).reduce(published.offset(), Math::min);
    }

    public static String formatMetadataSuffix(InputProgress progress, String topic) {
        String value = progress.attributes().get(ATTRIBUTE_PREFIX + topic);
        return HandlerTimes.formatMetadataSuffix(progress)
                + TableDepthFlag.formatMetadataSuffix(progress)
                + PublishedLayout.formatMetadataSuffix(progress)
                + (value == null ? "" : METADATA_SEPARATOR + value);
    }
}
