package dev.attest.control;

import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An offset in each output partition to which only one task writes.
 *
 * @param offsetsByTopicHash keyed by 32 bits of the topic ID, so that no offset applies to a recreated topic
 */
public record OutputOffsets(SortedMap<Integer, Long> offsetsByTopicHash) {
    public static final OutputOffsets EMPTY = new OutputOffsets(Collections.emptySortedMap());

    /** Returns the offset in the topic with {@code topicId}, or null. */
    public @Nullable Long findOffset(UUID topicId) {
        return offsetsByTopicHash.get((int) topicId.getLeastSignificantBits());
    }

    public boolean hasSameTopics(OutputOffsets other) {
        return offsetsByTopicHash.keySet().equals(other.offsetsByTopicHash.keySet());
    }

    public OutputOffsets withOffset(UUID topicId, long offset) {
        SortedMap<Integer, Long> offsets = new TreeMap<>(offsetsByTopicHash);
        offsets.put((int) topicId.getLeastSignificantBits(), offset);
        return new OutputOffsets(offsets);
    }

    public WireWriter writeTo(WireWriter writer) {
        return writer.writeList(
                offsetsByTopicHash.entrySet(),
                entry -> writer.writeLong(entry.getKey()).writeLong(entry.getValue()));
    }

    public static OutputOffsets readFrom(WireReader reader) {
        SortedMap<Integer, Long> offsets = new TreeMap<>();
        reader.readList(() -> Map.entry((int) reader.readLong(), reader.readLong()))
                .forEach(entry -> offsets.put(entry.getKey(), entry.getValue()));
        return new OutputOffsets(offsets);
    }
}
