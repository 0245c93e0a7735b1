package dev.attest.store;

import dev.attest.store.io.ByteReader;
import dev.attest.store.io.TaggedFields;
import java.util.Collections;
import java.util.SortedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The input that a commit covers. The maps must not be modified. A commit in {@link FormatVersion#V1} stores neither
 * {@code topicIds} nor {@code attributes}, so they are empty when it is read.
 *
 * @param positions the next position of each input topic that has one
 * @param topicIds by topic name, the ID of the topic that a position refers to, if known
 * @param attributes a few small values of the task that rarely change
 * @param fields the values of {@link CommitField}s, which also rarely change
 */
public record InputProgress(
        SortedMap<String, InputPosition> positions,
        long streamTimeMs,
        SortedMap<String, UUID> topicIds,
        SortedMap<String, String> attributes,
        TaggedFields fields) {
    public static final InputProgress INITIAL = new InputProgress(Collections.emptySortedMap(), 0);

    /** Creates a progress without topic IDs and attributes. */
    public InputProgress(SortedMap<String, InputPosition> positions, long streamTimeMs) {
        this(positions, streamTimeMs, Collections.emptySortedMap(), Collections.emptySortedMap());
    }

    /** Creates a progress without fields. */
    public InputProgress(
            SortedMap<String, InputPosition> positions,
            long streamTimeMs,
            SortedMap<String, UUID> topicIds,
            SortedMap<String, String> attributes) {
        this(positions, streamTimeMs, topicIds, attributes, TaggedFields.EMPTY);
    }

    public InputProgress withPositions(SortedMap<String, InputPosition> value) {
        return new InputProgress(value, streamTimeMs, topicIds, attributes, fields);
    }

    public InputProgress withTopicIds(SortedMap<String, UUID> value) {
        return new InputProgress(positions, streamTimeMs, value, attributes, fields);
    }

    public InputProgress withAttributes(SortedMap<String, String> value) {
        return new InputProgress(positions, streamTimeMs, topicIds, value, fields);
    }

    public InputProgress withFields(TaggedFields value) {
        return new InputProgress(positions, streamTimeMs, topicIds, attributes, value);
    }

    public <T extends Record> InputProgress withField(CommitField<T> field, T value) {
        byte[] bytes = field.codec().encode(value);
        return withFields(fields.withField(field.tag(), output -> output.writeBytes(bytes, 0, bytes.length)));
    }

    /** Decodes the value of {@code field}, or returns null if there is none. */
    public <T extends Record> @Nullable T findField(CommitField<T> field) {
        ByteReader input = fields.findField(field.tag());
        return input == null ? null : field.codec().decode(input.readBytes(input.getRemaining()));
    }
}
