package dev.attest.store;

import org.jspecify.annotations.Nullable;

/** Joins the parts of commit records, in changelog order. */
public final class CommitRecordDecoder {
    /** A complete record with a verified hash, and the changelog offset of its first part. */
    public record Decoded(CommitRecord record, long offset) {}

    /**
     * Adds one part and returns the record that it completes, if any. Parts before the first leading part are skipped,
     * because a reader can start inside a record.
     *
     * @throws CorruptionException if a part is malformed or out of order, or the hash does not match
     * @throws UnsupportedFormatException if the format version is newer than this release
     */
    public @Nullable Decoded addPart(long offset, byte[] part) {
        throw new UnsupportedOperationException("not implemented");
    }
}
