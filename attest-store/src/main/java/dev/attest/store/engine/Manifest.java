package dev.attest.store.engine;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.store.CommitHash;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitSchema;
import dev.attest.store.FormatVersion;
import dev.attest.store.StoreDefinition;
import dev.attest.store.TaskIdentity;
import dev.attest.store.commit.HeaderCodec;
import dev.attest.store.commit.NameCache;
import dev.attest.store.commit.SchemaCodec;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.UnsupportedFormatException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import dev.attest.store.io.FileReference;
import dev.attest.store.io.TaggedFields;
import dev.attest.store.set.WindowedSetFactory;
import java.util.ArrayList;
import java.util.List;

/**
 * The evidence of one task: these files are the state at the last commit of {@code range}.
 *
 * <pre>
 * magic (4), format version (4), cluster ID, changelog topic ID (16), partition, base sequence number,
 * partial flag (1), commit hash (16), commit header, changelog offset, table count,
 * each (store definition, file count, file references, length, section), XXH3-64 of the preceding bytes (8)
 * </pre>
 *
 * It has the format version of its commit. Version 2 adds the schema before the commit header, and tagged fields after each
 * file reference and before the checksum.
 */
record Manifest(TaskIdentity identity, AppliedRange range, List<TableEntry> tables) {
    static final String FILE_NAME = "MANIFEST";
    private static final int MAGIC = 0x4E414D41;

    @SuppressWarnings("ArrayRecordComponent")
    record TableEntry(StoreDefinition definition, List<FileReference> files, byte[] section) {}

    byte[] encode() {
        ByteWriter output = new ByteWriter(1024);
        output.writeInt(MAGIC);
        output.writeInt(getVersion().getNumber());
        output.writeString(identity.clusterId());
        output.writeUuid(identity.changelogTopicId());
        output.writeVarLong(identity.partition());
        output.writeVarLong(range.baseSequence());
        output.writeByte(range.isPartial() ? 1 : 0);
        CommitPoint commit = range.lastCommit();
        HeaderCodec.writeHash(output, commit.header().hash());
        CommitHeader.Extension extension = commit.header().extension();
        if (extension != null) {
            SchemaCodec.writeSchema(output, extension.schema());
        }
        HeaderCodec.writeHeader(output, commit.header());
        output.writeVarLong(commit.offset());
        output.writeVarLong(tables.size());
        for (TableEntry table : tables) {
            HeaderCodec.writeDefinition(output, table.definition());
            output.writeVarLong(table.files().size());
            for (FileReference file : table.files()) {
                file.writeTo(output);
                writeTaggedFields(output);
            }
            output.writeSizedBytes(table.section());
        }
        writeTaggedFields(output);
        output.writeLong(Hashing.xxh3_64().hashBytesToLong(output.getArray(), 0, output.getLength()));
        return output.toByteArray();
    }

    /** Checks the checksum before the version, so that a damaged version is not mistaken for a newer format. */
    static Manifest decode(byte[] bytes) {
        int length = bytes.length - 8;
        if (length < 8 || Bytes.getInt(bytes, 0) != MAGIC) {
            throw new CorruptionException(
                    FILE_NAME + " of " + bytes.length + " bytes is too short or lacks the magic number");
        }
        long actual = Hashing.xxh3_64().hashBytesToLong(bytes, 0, length);
        if (actual != Bytes.getLong(bytes, length)) {
            throw new CorruptionException(
                    "%s has checksum %016x, expected %016x".formatted(FILE_NAME, actual, Bytes.getLong(bytes, length)));
        }
        ByteReader input = new ByteReader(bytes, 4, length);
        int versionNumber = input.readInt();
        FormatVersion version = FormatVersion.findByNumber(versionNumber);
        if (version == null) {
            throw new UnsupportedFormatException(
                    FILE_NAME + " has format version " + versionNumber + ", but this release reads 1 and 2");
        }
        TaskIdentity identity = new TaskIdentity(input.readString(), input.readUuid(), input.readVarInt());
        long baseSequence = input.readVarLong();
        boolean isPartial = input.readVarIntAtMost(1) == 1;
        CommitHash hash = HeaderCodec.readHash(input);
        CommitSchema schema = version == FormatVersion.V1 ? null : SchemaCodec.readSchema(input);
        CommitPoint commit =
                new CommitPoint(HeaderCodec.readHeader(input, hash, schema, new NameCache()), input.readVarLong());
        List<TableEntry> tables = new ArrayList<>();
        for (int tableCount = input.readCount(); tableCount > 0; tableCount--) {
            StoreDefinition definition = HeaderCodec.readDefinition(input);
            List<FileReference> files = new ArrayList<>();
            for (int fileCount = input.readCount(); fileCount > 0; fileCount--) {
                files.add(FileReference.readFrom(input));
                skipTaggedFields(input, version);
            }
            tables.add(new TableEntry(definition, files, input.readSizedBytes()));
        }
        skipTaggedFields(input, version);
        input.requireEnd();
        return new Manifest(identity, new AppliedRange(baseSequence, commit, isPartial), tables);
    }

    private void writeTaggedFields(ByteWriter output) {
        if (getVersion() != FormatVersion.V1) {
            TaggedFields.EMPTY.writeTo(output);
        }
    }

    private static void skipTaggedFields(ByteReader input, FormatVersion version) {
        if (version != FormatVersion.V1) {
            TaggedFields.readFrom(input, FILE_NAME);
        }
    }

    FormatVersion getVersion() {
        return getCommit().header().getVersion();
    }

    CommitPoint getCommit() {
        return range.lastCommit();
    }

    /** Returns whether the files hold the whole state, and the digests of the commit cover every live entry. */
    boolean isProvable() {
        return range.isComplete()
                && getCommit().header().getStateDigest() != CommitHeader.NO_DIGEST
                && tables.stream()
                        .allMatch(table -> table.definition().kind() == StoreDefinition.Kind.KEY_VALUE
                                || WindowedSetFactory.hasLoggedDigests(new ByteReader(table.section()), getVersion()));
    }

    List<FileReference> listFiles() {
        return tables.stream().flatMap(table -> table.files().stream()).toList();
    }
}
