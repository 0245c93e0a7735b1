package dev.attest.store;

import dev.attest.store.io.RecordCodec;
import dev.attest.store.io.TaggedFields;

/** The key of a typed value in {@link InputProgress#fields}. Writing one requires {@link FeatureLevel#LEVEL_4}. */
public record CommitField<T extends Record>(TaggedFields.Tag tag, RecordCodec<T> codec) {
    /** {@code attest-runtime/design/formats.md} lists each {@code tagNumber} that is in use. */
    public CommitField(int tagNumber, Class<T> type) {
        this(TaggedFields.Tag.createOptional(tagNumber), new RecordCodec<>(type));
    }
}
