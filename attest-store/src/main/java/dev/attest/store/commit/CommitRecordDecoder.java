package dev.attest.store.commit;

import dev.attest.store.CommitHeader;
import dev.attest.store.CommitRecord;
import dev.attest.store.FormatVersion;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.MissingSchemaException;
import dev.attest.store.error.UnsupportedFormatException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joins the parts of commit records, in changelog order. */
public final class CommitRecordDecoder {
    /** A complete record with a verified hash, and the changelog offset of its first part. */
    public record Decoded(CommitRecord record, long offset) {}

    /** A higher first byte is not a newer format, but text from another producer. */
    private static final int MAX_VERSION_NUMBER = 31;

    private final NameCache names = new NameCache();
    private boolean hasSeenLeadingPart;
    private final List<byte[]> slices = new ArrayList<>();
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
        if (index == 0) {
            firstOffset = offset;
        }
        slices.add(input.readBytes(input.getRemaining()));
        if (remainingCount > 0) {
            nextIndex++;
            nextRemainingCount = remainingCount - 1;
            return null;
        }
        ByteWriter body =
                new ByteWriter(slices.stream().mapToInt(slice -> slice.length).reduce(0, Math::addExact));
        slices.forEach(slice -> body.writeBytes(slice, 0, slice.length));
        slices.clear();
        ByteReader joined = new ByteReader(body.getArray(), 0, body.getLength());
        nextIndex = 0;
        return decodeBody(version, joined, firstOffset);
    }

    /** Discards the parts of an incomplete record. */
    public void discardParts() {
        slices.clear();
        nextIndex = 0;
    }

    /** Returns about the size of the record if {@code part} is its first part, and otherwise 0. */
    public static long estimateRecordBytes(ByteReader part) {
        long partBytes = part.getRemaining();
        return FormatVersion.findByNumber(part.readByte()) != null && part.readVarInt() == 0
                ? partBytes * (part.readVarInt() + 1L)
                : 0;
    }

    /** Returns whether {@code part} begins like the last part of a record. */
    public static boolean isLastPart(byte[] part) {
        ByteReader input = new ByteReader(part);
        try {
            return FormatVersion.findByNumber(input.readByte()) != null
                    && input.readVarInt() >= 0
                    && input.readVarInt() == 0;
        } catch (CorruptionException e) {
            return false;
        }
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
