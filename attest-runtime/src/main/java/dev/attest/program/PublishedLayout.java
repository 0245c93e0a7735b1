package dev.attest.program;

import dev.attest.log.PublishedOffset;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The layout whose depths index a task's {@link StageOffsets} and {@link HandlerTimes}
 * ({@code journal/barrier-across-layouts.md}).
 *
 * @param stagesHash identifies the stages, on which the workers agree
 * @param waitingSourceHashes one for each source of depth 1. They depend on the modes, which need no agreement
 */
public record PublishedLayout(int stagesHash, List<Integer> waitingSourceHashes) {
    public static final String ATTRIBUTE_NAME = "stage-layout";

    /** The value while a task moves its records to the depths of a new layout. It matches no set of stages. */
    public static final PublishedLayout CHANGING = new PublishedLayout(0, List.of());

    private static final String METADATA_MARKER = StageOffsets.METADATA_SEPARATOR + "l=";

    public static PublishedLayout createFromTopics(List<String> stages, List<String> waitingSources) {
        return new PublishedLayout(
                new TreeSet<>(stages).toString().hashCode() | Integer.MIN_VALUE,
                waitingSources.stream().map(String::hashCode).sorted().toList());
    }

    /** Returns null if the metadata of {@code published} has no layout. */
    public static @Nullable PublishedLayout parseMetadata(PublishedOffset published) {
        int index = published.metadata().indexOf(METADATA_MARKER);
        if (index < 0) {
            return null;
        }
        String value = published.metadata().substring(index + METADATA_MARKER.length());
        List<Integer> hashes = Stream.of(value.split(StageOffsets.METADATA_SEPARATOR, 2)[0].split(",", -1))
                .map(Integer::valueOf)
                .toList();
        return new PublishedLayout(hashes.get(0), hashes.subList(1, hashes.size()));
    }

    static String formatMetadataSuffix(InputProgress progress) {
        String value = progress.attributes().get(ATTRIBUTE_NAME);
        return value == null ? "" : METADATA_MARKER + value;
    }

    public String formatAttribute() {
        return Stream.concat(Stream.of(stagesHash), waitingSourceHashes.stream())
                .map(String::valueOf)
                .collect(Collectors.joining(","));
    }

    /** Returns the most by which a call's depth in {@code other}, which has the same stages, exceeds its depth here. */
    public int computeMaxDepthIncrease(PublishedLayout other) {
        return waitingSourceHashes.containsAll(other.waitingSourceHashes) ? 0 : 1;
    }
}
