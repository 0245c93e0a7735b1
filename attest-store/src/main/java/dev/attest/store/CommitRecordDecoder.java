package dev.attest.store;

import dev.attest.store.commit.EncodedCommitRecord;
import dev.attest.store.commit.NameCache;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Joins the parts of commit records, in changelog order. */
public final class CommitRecordDecoder {
    /** A complete record with a verified hash, and the changelog offset of its first part. */
    public record Decoded(CommitRecord record, long offset) {}

    /** A higher first byte is not a newer format, but text from another producer. */
    private static final int MAX_VERSION_NUMBER = 31;

    private final NameCache names = new NameCache();
    private boolean hasSeenLeadingPart;
    private @Nullable ByteWriter body;
    private long firstOffset;
    private int nextIndex;
    private int nextRemainingCount;

    /** Lets this decoder read the commits that have the schema of {@code header}, without an earlier record. */
    public void useSchemaOf(CommitHeader header) {
        CommitHeader.Extension extension = header.extension();
        if (extension != null) {
            names.setSchema(extension.schema());
        }
    }

    /**
     * Adds one part and returns the record that it completes, if any. Parts before the first leading part are skipped,
     * because a reader can start inside a record. The record can keep {@code part}.
     *
     * @throws CorruptionException if a part is malformed or out of order, or the hash does not match
     * @throws UnsupportedFormatException if the format version is newer than this release
     * @throws MissingSchemaException if decoding must start earlier; the next part can then be from any offset
     */
    public @Nullable Decoded addPart(long offset, byte[] part) {
        return addPart(offset, new ByteReader(part));
    }

    /** Like {@link #addPart(long, byte[])}, for the remaining bytes of {@code input}. */
    public @Nullable Decoded addPart(long offset, ByteReader input) {
        int versionNumber = input.readByte();
        FormatVersion version = FormatVersion.findByNumber(versionNumber);
        if (version == null) {
            String message = "the changelog record at offset " + offset + " has format version " + versionNumber
                    + ", but this release reads 1 and 2";
            throw versionNumber == 0 || versionNumber > MAX_VERSION_NUMBER
                    ? new CorruptionException(message)
                    : new UnsupportedFormatException(message);
        }
        int index = input.readVarInt();
        int remainingCount = input.readVarInt();
        if (index > 0 && !hasSeenLeadingPart) {
            return null;
        }
        hasSeenLeadingPart = true;
        if (index != nextIndex || (index > 0 && remainingCount != nextRemainingCount)) {
            throw new CorruptionException("the changelog record at offset " + offset + " is part " + index + " with "
                    + remainingCount + " more, expected part " + nextIndex);
        }
        if (index == 0 && remainingCount == 0) {
            return decodeBody(version, input, offset);
        }
        if (body == null) {
            body = new ByteWriter(input.getRemaining());
            firstOffset = offset;
        }
        body.writeBytes(input.getArray(), input.getPosition(), input.getRemaining());
        if (remainingCount > 0) {
            nextIndex++;
            nextRemainingCount = remainingCount - 1;
            return null;
        }
        ByteReader joined = new ByteReader(body.getArray(), 0, body.getLength());
        body = null;
        nextIndex = 0;
        return decodeBody(version, joined, firstOffset);
    }

    private Decoded decodeBody(FormatVersion version, ByteReader input, long offset) {
        try {
            return new Decoded(EncodedCommitRecord.decode(version, input, offset, names), offset);
        } catch (MissingSchemaException e) {
            hasSeenLeadingPart = false;
            throw e;
        }
    }
}
