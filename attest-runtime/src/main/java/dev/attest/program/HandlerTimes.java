package dev.attest.program;

import dev.attest.log.PublishedOffset;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The times that a task publishes with its group offsets if its handlers can write to a repartition stage.
 *
 * @param latestTimeMs the stream time that every depth of the task will reach
 * @param nextTimesMs for each depth, the time of the first timer or window of the depths up to it
 */
public record HandlerTimes(long latestTimeMs, List<Long> nextTimesMs) {
    public static final String ATTRIBUTE_NAME = "stage-handlers";

    private static final String METADATA_MARKER = StageOffsets.METADATA_SEPARATOR + "h=";

    /** Returns times without any handler if the metadata of {@code published} has none. */
    public static HandlerTimes parseMetadata(PublishedOffset published) {
        int index = published.metadata().indexOf(METADATA_MARKER);
        if (index < 0) {
            return new HandlerTimes(0, List.of());
        }
        String value = published.metadata().substring(index + METADATA_MARKER.length());
        List<Long> timesMs = Stream.of(value.split(StageOffsets.METADATA_SEPARATOR, 2)[0].split(",", -1))
                .map(Long::valueOf)
                .toList();
        return new HandlerTimes(timesMs.get(0), timesMs.subList(1, timesMs.size()));
    }

    static String formatMetadataSuffix(InputProgress progress) {
        String value = progress.attributes().get(ATTRIBUTE_NAME);
        return value == null ? "" : METADATA_MARKER + value;
    }

    public String formatAttribute() {
        return Stream.concat(Stream.of(latestTimeMs), nextTimesMs.stream())
                .map(String::valueOf)
                .collect(Collectors.joining(","));
    }

    /** Returns the time of the first timer or window of the depths up to {@code depth}, or {@link Long#MAX_VALUE}. */
    public long getNextTimeMs(int depth) {
        return nextTimesMs.isEmpty() ? Long.MAX_VALUE : nextTimesMs.get(Math.min(depth, nextTimesMs.size() - 1));
    }

    /** Returns whether {@code timeMs} makes a timer or window of the depths up to {@code depth} due. */
    public boolean hasDueHandler(int depth, long timeMs) {
        return getNextTimeMs(depth) <= timeMs;
    }
}
