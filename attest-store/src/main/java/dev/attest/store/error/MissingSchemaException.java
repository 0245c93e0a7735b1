package dev.attest.store.error;

/** A commit record refers to a {@code CommitSchema} that its decoder has not read. */
public final class MissingSchemaException extends StoreException {
    private final long recordOffset;
    private final long schemaOffset;

    public MissingSchemaException(long recordOffset, long schemaOffset) {
        super(
                "the commit at offset " + recordOffset + " needs the schema of the commit at offset " + schemaOffset,
                null);
        this.recordOffset = recordOffset;
        this.schemaOffset = schemaOffset;
    }

    /** Returns the changelog offset of the record's first part. */
    public long getRecordOffset() {
        return recordOffset;
    }

    /** Returns the offset at which a decoder must start to decode the record. */
    public long getSchemaOffset() {
        return schemaOffset;
    }
}
