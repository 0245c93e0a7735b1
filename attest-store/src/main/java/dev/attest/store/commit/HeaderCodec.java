package dev.attest.store.commit;

import dev.attest.store.CommitHash;
import dev.attest.store.CommitHeader;
import dev.attest.store.CorruptionException;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.RebuildStart;
import dev.attest.store.StoreDefinition;
import dev.attest.store.UnsupportedFormatException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/** The fields that commit records and manifests share. */
public final class HeaderCodec {
    private static final int KEY_VALUE = 1;
    private static final int WINDOWED_SET = 2;

    private HeaderCodec() {}

    /** Writes every field of {@code header} but its own hash. */
    public static void writeHeader(ByteWriter output, CommitHeader header) {
        output.writeVarLong(header.sequence());
        writeHash(output, header.parentHash());
        output.writeUuid(header.sessionId());
        output.writeSignedVarLong(header.claimOffset());
        output.writeSignedVarLong(header.progress().streamTimeMs());
        output.writeVarLong(header.progress().positions().size());
        header.progress().positions().forEach((topic, position) -> {
            output.writeString(topic);
            output.writeVarLong(position.offset());
            output.writeSignedVarLong(position.leaderEpoch());
        });
        output.writeVarLong(header.sequence() - header.rebuildStart().sequence());
        output.writeVarLong(header.rebuildStart().offset());
    }

    public static CommitHeader readHeader(ByteReader input, CommitHash hash, NameCache names) {
        long sequence = input.readVarLong();
        CommitHash parentHash = readHash(input);
        UUID sessionId = input.readUuid();
        long claimOffset = input.readSignedVarLong();
        long streamTimeMs = input.readSignedVarLong();
        SortedMap<String, InputPosition> positions = new TreeMap<>();
        for (int count = input.readCount(); count > 0; count--) {
            positions.put(
                    names.readTopic(input), new InputPosition(input.readVarLong(), (int) input.readSignedVarLong()));
        }
        long rebuildAge = input.readVarLong();
        if (rebuildAge < 0 || rebuildAge >= sequence) {
            throw new CorruptionException(
                    "commit " + sequence + " has a rebuild start " + rebuildAge + " commits earlier");
        }
        return new CommitHeader(
                sequence,
                hash,
                parentHash,
                sessionId,
                claimOffset,
                new InputProgress(Collections.unmodifiableSortedMap(positions), streamTimeMs),
                new RebuildStart(sequence - rebuildAge, input.readVarLong()));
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
        String name = input.readString();
        int code = input.readByte();
        StoreDefinition.Kind kind = switch (code) {
            case KEY_VALUE -> StoreDefinition.Kind.KEY_VALUE;
            case WINDOWED_SET -> StoreDefinition.Kind.WINDOWED_SET;
            default -> throw new UnsupportedFormatException("store '" + name + "' has the unknown kind " + code);
        };
        return new StoreDefinition(name, kind, input.readVarLong());
    }
}
