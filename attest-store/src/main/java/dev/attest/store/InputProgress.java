package dev.attest.store;

import java.util.Collections;
import java.util.SortedMap;
import java.util.UUID;

/**
 * The input that a commit covers. The maps must not be modified. A commit in {@link FormatVersion#V1} stores neither
 * {@code topicIds} nor {@code attributes}, so they are empty when it is read.
 *
 * @param positions the next position of each input topic that has one
 * @param topicIds by topic name, the ID of the topic that a position refers to, if known
 * @param attributes a few small values of the task that rarely change
 */
public record InputProgress(
        SortedMap<String, InputPosition> positions,
        long streamTimeMs,
        SortedMap<String, UUID> topicIds,
        SortedMap<String, String> attributes) {
    public static final InputProgress INITIAL = new InputProgress(Collections.emptySortedMap(), 0);

    /** Creates a progress without topic IDs and attributes. */
    public InputProgress(SortedMap<String, InputPosition> positions, long streamTimeMs) {
        this(positions, streamTimeMs, Collections.emptySortedMap(), Collections.emptySortedMap());
    }

    public InputProgress withPositions(SortedMap<String, InputPosition> value) {
        return new InputProgress(value, streamTimeMs, topicIds, attributes);
    }

    public InputProgress withTopicIds(SortedMap<String, UUID> value) {
        return new InputProgress(positions, streamTimeMs, value, attributes);
    }

    public InputProgress withAttributes(SortedMap<String, String> value) {
        return new InputProgress(positions, streamTimeMs, topicIds, value);
    }
}
