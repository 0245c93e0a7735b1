package dev.attest.store.commit;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.store.CommitHash;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitRecord;
import dev.attest.store.CorruptionException;
import dev.attest.store.InputProgress;
import dev.attest.store.RebuildStart;
import dev.attest.store.StoreDefinition;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A commit record and its bytes.
 *
 * <pre>
 * part: format version (1), part index, number of later parts, a slice of the body
 * body: header, flags (1), section count, each (store definition, length, section), XXH3-128 of the preceding bytes
 * </pre>
 */
public final class EncodedCommitRecord implements CommitRecord {
    public static final int FORMAT_VERSION = 1;

    /** The record discards all earlier state, as the first one of an export does. */
    public static final int RESET_FLAG = 1;

    /** The state is incomplete until a later record, as in all but the last one of an export. */
    public static final int CONTINUED_FLAG = 2;

    private static final int MAX_PART_HEADER_BYTES = 11;
    private static final int HASH_BYTES = 16;

    private static final Hasher128 HASHER = Hashing.xxh3_128(FORMAT_VERSION);

    private final byte[] array;
    private final int start;
    private final int end;
    private final CommitHeader header;
    private final int flags;
    private final List<TableSection> sections = new ArrayList<>(4);

    private EncodedCommitRecord(byte[] array, int start, int end, CommitHash hash, NameCache names) {
        this.array = array;
        this.start = start;
        this.end = end;
        ByteReader input = new ByteReader(array, start, end - HASH_BYTES);
        names.rewind();
        header = HeaderCodec.readHeader(input, hash, names);
        flags = input.readVarIntAtMost(RESET_FLAG | CONTINUED_FLAG);
        for (int count = input.readCount(); count > 0; count--) {
            StoreDefinition definition = names.readDefinition(input);
            int sectionStart = input.skip(input.readVarInt());
            sections.add(new TableSection(definition, array, sectionStart, input.getPosition()));
        }
        input.requireEnd();
    }

    /** Encodes the child of {@code parent}, or the first commit of a chain if that is null. */
    public static EncodedCommitRecord encode(
            @Nullable CommitHeader parent,
            UUID sessionId,
            long claimOffset,
            InputProgress progress,
            RebuildStart rebuildStart,
            int flags,
            List<TableSection> sections) {
        int capacity = 160;
        for (TableSection section : sections) {
            capacity += 48 + section.end() - section.start();
        }
        ByteWriter body = new ByteWriter(capacity);
        HeaderCodec.writeHeader(
                body,
                new CommitHeader(
                        parent == null ? 1 : parent.sequence() + 1,
                        CommitHash.NONE,
                        parent == null ? CommitHash.NONE : parent.hash(),
                        sessionId,
                        claimOffset,
                        progress,
                        rebuildStart));
        body.writeByte(flags);
        body.writeVarLong(sections.size());
        for (TableSection section : sections) {
            HeaderCodec.writeDefinition(body, section.definition());
            body.writeVarLong(section.end() - section.start());
            body.writeBytes(section.array(), section.start(), section.end() - section.start());
        }
        CommitHash hash = computeHash(body.getArray(), 0, body.getLength());
        HeaderCodec.writeHash(body, hash);
        return new EncodedCommitRecord(body.getArray(), 0, body.getLength(), hash, new NameCache());
    }

    /** Verifies and parses the remaining bytes of {@code body}, which the record keeps. */
    public static EncodedCommitRecord decode(ByteReader body, NameCache names) {
        int start = body.skip(body.getRemaining() - HASH_BYTES);
        CommitHash actual = computeHash(body.getArray(), start, body.getPosition() - start);
        CommitHash expected = HeaderCodec.readHash(body);
        if (!actual.equals(expected)) {
            throw new CorruptionException("commit record has hash " + actual + ", expected " + expected);
        }
        return new EncodedCommitRecord(body.getArray(), start, body.getPosition(), actual, names);
    }

    @Override
    public CommitHeader getHeader() {
        return header;
    }

    public boolean isReset() {
        return (flags & RESET_FLAG) != 0;
    }

    public boolean isContinued() {
        return (flags & CONTINUED_FLAG) != 0;
    }

    public List<TableSection> getSections() {
        return sections;
    }

    public int getByteCount() {
        return end - start;
    }

    @Override
    public List<byte[]> encodeParts(int maxPartBytes) {
        int sliceBytes = maxPartBytes - MAX_PART_HEADER_BYTES;
        if (sliceBytes < 1) {
            throw new IllegalArgumentException(
                    "maxPartBytes must be above " + MAX_PART_HEADER_BYTES + ", but is " + maxPartBytes);
        }
        int partCount = (getByteCount() - 1) / sliceBytes + 1;
        List<byte[]> parts = new ArrayList<>(partCount);
        for (int index = 0; index < partCount; index++) {
            ByteWriter prefix = new ByteWriter(24);
            prefix.writeByte(FORMAT_VERSION);
            prefix.writeVarLong(index);
            prefix.writeVarLong(partCount - 1 - index);
            int sliceStart = start + index * sliceBytes;
            int byteCount = Math.min(sliceBytes, end - sliceStart);
            byte[] part = Arrays.copyOf(prefix.getArray(), prefix.getLength() + byteCount);
            System.arraycopy(array, sliceStart, part, prefix.getLength(), byteCount);
            parts.add(part);
        }
        return parts;
    }

    private static CommitHash computeHash(byte[] array, int start, int byteCount) {
        HashValue128 hash = HASHER.hashBytesTo128Bits(array, start, byteCount);
        return new CommitHash(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
    }
}
