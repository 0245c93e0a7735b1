package dev.attest.store.commit;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.store.CommitHash;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommitSchema;
import dev.attest.store.FormatVersion;
import dev.attest.store.StoreDefinition;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.MissingSchemaException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.TaggedFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A commit record and its bytes.
 *
 * <pre>
 * part: format version (1), part index, number of later parts, a slice of the body
 * body, version 1: header, flags (1), section count, each (store definition, length, section), hash (16)
 * body, version 2: flags (1), schema or its fingerprint (4), header, each (length, section), tagged fields, the low 4
 *                  bytes of the hash
 * </pre>
 */
public final class EncodedCommitRecord implements CommitRecord {

    /** The record discards all earlier state, as the first one of an export does. */
    public static final int RESET_FLAG = 1;

    /** The state is incomplete until a later record, as in all but the last one of an export. */
    public static final int CONTINUED_FLAG = 2;

    /** The record carries its schema, not only the fingerprint. */
    static final int SCHEMA_FLAG = 4;

    /** The rewrite index of a record that is not part of a rewrite. */
    public static final long NO_REWRITE = -1;

    private static final TaggedFields.Tag REWRITE_INDEX_TAG = TaggedFields.Tag.createRequired(1);
    private static final int MAX_PART_HEADER_BYTES = 11;
    private static final Hasher128 VERSION_1_HASHER = Hashing.xxh3_128(1);
    private static final Hasher128 VERSION_2_HASHER = Hashing.xxh3_128(2);

    private final byte[] array;
    private final int start;
    private final int end;
    private final CommitHeader header;
    private final int flags;
    private final long rewriteIndex;
    private final List<TableSection> sections = new ArrayList<>(4);

    private EncodedCommitRecord(
            FormatVersion version, ByteReader input, CommitHash hash, long offset, NameCache names) {
        array = input.getArray();
        start = input.getPosition();
        end = start + input.getRemaining() + getHashBytes(version);
        if (version == FormatVersion.V1) {
            names.rewind();
            rewriteIndex = NO_REWRITE;
            header = HeaderCodec.readHeader(input, hash, null, names);
            flags = input.readVarIntAtMost(RESET_FLAG | CONTINUED_FLAG);
            for (int count = input.readCount(); count > 0; count--) {
                readSection(names.readDefinition(input), input);
            }
        } else {
            flags = input.readVarIntAtMost(RESET_FLAG | CONTINUED_FLAG | SCHEMA_FLAG);
            CommitSchema schema =
                    (flags & SCHEMA_FLAG) != 0 ? SchemaCodec.readSchema(input) : names.findSchema(input.readInt());
            if (schema == null) {
                throw new MissingSchemaException(offset, input.readVarLong());
            }
            names.setSchema(schema);
            header = HeaderCodec.readHeader(input, hash, schema, names);
            for (StoreDefinition definition : schema.stores()) {
                readSection(definition, input);
            }
            ByteReader index = TaggedFields.readFrom(input, "a commit record", REWRITE_INDEX_TAG)
                    .findField(REWRITE_INDEX_TAG);
            rewriteIndex = index == null ? NO_REWRITE : index.readVarLong();
        }
        input.requireEnd();
    }

    private void readSection(StoreDefinition definition, ByteReader input) {
        int sectionStart = input.skip(input.readVarInt());
        sections.add(new TableSection(definition, array, sectionStart, input.getPosition()));
    }

    /** Ignores the hash in {@code header}. */
    static EncodedCommitRecord encode(CommitHeader header, int flags, long rewriteIndex, List<TableSection> sections) {
        int capacity = 256;
        for (TableSection section : sections) {
            capacity += 48 + section.end() - section.start();
        }
        ByteWriter body = new ByteWriter(capacity);
        NameCache names = new NameCache();
        CommitHeader.Extension extension = header.extension();
        if (extension == null) {
            HeaderCodec.writeHeader(body, header);
            body.writeByte(flags);
            body.writeVarLong(sections.size());
            for (TableSection section : sections) {
                HeaderCodec.writeDefinition(body, section.definition());
                writeSection(body, section);
            }
        } else {
            body.writeByte(flags);
            if ((flags & SCHEMA_FLAG) != 0) {
                SchemaCodec.writeSchema(body, extension.schema());
            } else {
                body.writeInt(extension.schema().fingerprint());
                names.setSchema(extension.schema());
            }
            HeaderCodec.writeHeader(body, header);
            sections.forEach(section -> writeSection(body, section));
            TaggedFields fields = rewriteIndex == NO_REWRITE
                    ? TaggedFields.EMPTY
                    : TaggedFields.EMPTY.withField(REWRITE_INDEX_TAG, field -> field.writeVarLong(rewriteIndex));
            fields.writeTo(body);
        }
        ByteReader content = new ByteReader(body.getArray(), 0, body.getLength());
        CommitHash hash = computeHash(header.getVersion(), content);
        if (extension == null) {
            HeaderCodec.writeHash(body, hash);
        } else {
            body.writeInt((int) hash.low());
        }
        return new EncodedCommitRecord(
                header.getVersion(), new ByteReader(body.getArray(), 0, content.getRemaining()), hash, 0, names);
    }

    private static void writeSection(ByteWriter body, TableSection section) {
        body.writeVarLong(section.end() - section.start());
        body.writeBytes(section.array(), section.start(), section.end() - section.start());
    }

    /** Verifies and parses the remaining bytes of {@code body}, which the record keeps. */
    public static EncodedCommitRecord decode(FormatVersion version, ByteReader body, long offset, NameCache names) {
        int start = body.skip(body.getRemaining() - getHashBytes(version));
        ByteReader content = new ByteReader(body.getArray(), start, body.getPosition());
        CommitHash actual = computeHash(version, content);
        if (version == FormatVersion.V1
                ? !actual.equals(HeaderCodec.readHash(body))
                : (int) actual.low() != body.readInt()) {
            throw new CorruptionException("commit record has hash " + actual + ", which differs from the stored one");
        }
        return new EncodedCommitRecord(version, content, actual, offset, names);
    }

    private static int getHashBytes(FormatVersion version) {
        return version == FormatVersion.V1 ? 2 * Long.BYTES : Integer.BYTES;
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

    /** Returns the number of earlier records in this record's rewrite, or {@link #NO_REWRITE}. */
    public long getRewriteIndex() {
        return rewriteIndex;
    }

    /** Returns whether the sections only repeat state for a reader whose first commit was {@code baseSequence}. */
    public boolean repeatsStateFor(long baseSequence) {
        return rewriteIndex != NO_REWRITE && header.sequence() - rewriteIndex != baseSequence;
    }

    @Override
    public boolean isInsideRewrite() {
        return rewriteIndex != NO_REWRITE && isContinued();
    }

    public List<TableSection> getSections() {
        return sections;
    }

    @Override
    public List<StoreDefinition> listStores() {
        return sections.stream().map(TableSection::definition).toList();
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
            prefix.writeByte(header.getVersion().getNumber());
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

    private static CommitHash computeHash(FormatVersion version, ByteReader content) {
        Hasher128 hasher = version == FormatVersion.V1 ? VERSION_1_HASHER : VERSION_2_HASHER;
        HashValue128 hash =
                hasher.hashBytesTo128Bits(content.getArray(), content.getPosition(), content.getRemaining());
        return new CommitHash(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
    }
}
