package dev.attest.store.commit;

import dev.attest.store.CommitHash;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitSchema;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.RebuildStart;
import dev.attest.store.StoreDefinition;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.UnsupportedFormatException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The fields that commit records and manifests share. */
public final class HeaderCodec {
    private static final int KEY_VALUE = 1;
    private static final int WINDOWED_SET = 2;
    private static final UUID NO_SESSION = new UUID(0, 0);

    private HeaderCodec() {}

    /** Writes every field of {@code header} but its own hash and its schema. */
    public static void writeHeader(ByteWriter output, CommitHeader header) {
        CommitHeader.Extension extension = header.extension();
        if (extension != null) {
            output.writeVarLong(extension.schemaOffset());
        }
        output.writeVarLong(header.sequence());
        writeHash(output, header.parentHash());
        if (extension == null) {
            output.writeUuid(header.sessionId());
        }
        output.writeSignedVarLong(header.claimOffset());
        output.writeSignedVarLong(header.progress().streamTimeMs());
        if (extension == null) {
            output.writeVarLong(header.progress().positions().size());
        }
        header.progress().positions().forEach((topic, position) -> {
            if (extension == null) {
                output.writeString(topic);
            }
            output.writeVarLong(position.offset());
            output.writeSignedVarLong(position.leaderEpoch());
        });
        output.writeVarLong(header.sequence() - header.rebuildStart().sequence());
        output.writeVarLong(header.rebuildStart().offset());
        if (extension != null) {

            output.writeLong(extension.stateDigest());
        }
    }

    /** {@code schema} is null in format version 1. */
    public static CommitHeader readHeader(
            ByteReader input, CommitHash hash, @Nullable CommitSchema schema, NameCache names) {
        long schemaOffset = schema == null ? 0 : input.readVarLong();
        long sequence = input.readVarLong();
        CommitHash parentHash = readHash(input);
        UUID sessionId = schema == null ? input.readUuid() : NO_SESSION;
        long claimOffset = input.readSignedVarLong();
        long streamTimeMs = input.readSignedVarLong();
        SortedMap<String, InputPosition> positions = new TreeMap<>();
        int topicCount = schema == null ? input.readCount() : schema.topics().size();
        for (int index = 0; index < topicCount; index++) {
            positions.put(
                    schema == null ? names.readTopic(input) : schema.topics().get(index),
                    new InputPosition(input.readVarLong(), (int) input.readSignedVarLong()));
        }
        long rebuildAge = input.readVarLong();
        if (rebuildAge < 0 || rebuildAge >= sequence) {
            throw new CorruptionException(
                    "commit " + sequence + " has a rebuild start " + rebuildAge + " commits earlier");
        }
        InputProgress progress = new InputProgress(Collections.unmodifiableSortedMap(positions), streamTimeMs);
        return new CommitHeader(
                sequence,
                hash,
                parentHash,
                sessionId,
                claimOffset,
                schema == null
                        ? progress
                        : new InputProgress(
                                progress.positions(),
                                streamTimeMs,
                                schema.topicIds(),
                                schema.attributes(),
                                schema.fields()),
                new RebuildStart(sequence - rebuildAge, input.readVarLong()),
                schema == null ? null : new CommitHeader.Extension(schema, schemaOffset, input.readLong()));
    }

    public static void writeHash(ByteWriter output, CommitHash hash) {
        output.writeLong(hash.high());
        output.writeLong(hash.low());
    }

    public static CommitHash readHash(ByteReader input) {
        return new CommitHash(input.readLong(), input.readLong());
    }

    public static void writeDefinition(ByteWriter output, StoreDefinition definition) {
        output.writeString(definition.name());
        output.writeByte(definition.kind() == StoreDefinition.Kind.KEY_VALUE ? KEY_VALUE : WINDOWED_SET);
        output.writeVarLong(definition.windowSeconds());
    }

    public static StoreDefinition readDefinition(ByteReader input) {
        return readDefinition(input.readString(), input.readByte(), input);
    }

    /** Reads the rest of a definition whose {@code name} and kind {@code code} are read. */
    static StoreDefinition readDefinition(String name, int code, ByteReader input) {
        StoreDefinition.Kind kind = switch (code) {
            case KEY_VALUE -> StoreDefinition.Kind.KEY_VALUE;
            case WINDOWED_SET -> StoreDefinition.Kind.WINDOWED_SET;
            default -> throw new UnsupportedFormatException("store '" + name + "' has the unknown kind " + code);
        };
        return new StoreDefinition(name, kind, input.readVarLong());
    }
}
