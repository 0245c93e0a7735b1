package dev.attest.control;

import dev.attest.control.ControlRecord.Beacon;
import dev.attest.control.ControlRecord.Claim;
import dev.attest.control.ControlRecord.Halt;
import dev.attest.control.ControlRecord.Identity;
import dev.attest.control.ControlRecord.Level;
import dev.attest.control.ControlRecord.PinnedTopic;
import dev.attest.control.ControlRecord.Placement;
import dev.attest.control.ControlRecord.RecordDecision;
import dev.attest.program.RecordId;
import dev.attest.store.CorruptionException;
import dev.attest.store.FeatureLevel;
import dev.attest.store.StoreDefinition;
import dev.attest.store.UnsupportedFormatException;
import dev.attest.store.io.TaggedFields;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The bytes of control records. A key is UTF-8 text. A value is a format version byte, a type byte, and the record's
 * components in declaration order as {@link WireWriter} writes them. A record has the lowest version that can hold it,
 * so one with a tagged field or a type above 5 may be written only at feature level 2.
 */
public final class ControlCodec {
    private static final int MAX_FORMAT_VERSION = 2;
    private static final int CLAIM = 1;
    private static final int PLACEMENT = 2;
    private static final int HALT = 3;
    private static final int BEACON = 4;
    private static final int IDENTITY = 5;
    private static final int LEVEL = 6;
    private static final int RECORD_DECISION = 16;

    /** A reader skips an unknown type from this one on, and refuses a lower one. */
    private static final int FIRST_OPTIONAL_TYPE = 32;

    private static final TaggedFields.Tag PLACEMENT_TARGET = TaggedFields.Tag.createOptional(1);

    private ControlCodec() {}

    public static byte[] encodeKey(ControlRecord record) {
        String key;
        if (record instanceof Claim claim) {
            key = "claim/" + claim.partition() + "/" + claim.nonce();
        } else if (record instanceof Placement placement) {
            key = "placement/" + placement.partition();
        } else if (record instanceof Halt halt) {
            key = "halt/" + halt.partition();
        } else if (record instanceof RecordDecision decision) {
            key = "decision/" + decision.record().partition();
        } else if (record instanceof Beacon) {
            key = "beacon";
        } else if (record instanceof Level level) {
            key = "level/" + level.level().getNumber();
        } else {
            // Keyed by content: compaction merges equal identities and keeps conflicting ones.
            key = "identity/" + UUID.nameUUIDFromBytes(encodeValue(record));
        }
        return key.getBytes(StandardCharsets.UTF_8);
    }

    public static byte[] encodeValue(ControlRecord record) {
        WireWriter writer = new WireWriter(selectFormatVersion(record));
        if (record instanceof Claim claim) {
            writer.writeLong(CLAIM)
                    .writeLong(claim.partition())
                    .writeUuid(claim.nonce())
                    .writeUuid(claim.sessionId())
                    .writeWorker(claim.worker())
                    .writeLong(claim.placementOffset());
        } else if (record instanceof Placement placement) {
            writer.writeLong(PLACEMENT)
                    .writeLong(placement.partition())
                    .writeList(Stream.ofNullable(placement.owner()).toList(), writer::writeWorker)
                    .writeList(placement.standbys(), writer::writeWorker)
                    .writeList(placement.revokedClaims(), writer::writeLong);
            if (!placement.target().isEmpty()) {
                writer.writeTagged(PLACEMENT_TARGET, field -> field.writeList(placement.target(), field::writeWorker));
            }
        } else if (record instanceof Halt halt) {
            writer.writeLong(HALT).writeLong(halt.partition()).writeString(halt.reason());
        } else if (record instanceof RecordDecision decision) {
            writer.writeLong(RECORD_DECISION)
                    .writeString(decision.record().source())
                    .writeLong(decision.record().partition())
                    .writeLong(decision.record().position())
                    .writeUuid(decision.topicId())
                    .writeEnum(decision.action());
        } else if (record instanceof Beacon beacon) {
            writer.writeLong(BEACON).writeBytes(beacon.payload());
        } else if (record instanceof Level level) {
            writer.writeLong(LEVEL).writeLong(level.level().getNumber());
        } else if (record instanceof Identity identity) {
            writer.writeLong(IDENTITY)
                    .writeString(identity.clusterId())
                    .writeList(
                            identity.topics().entrySet(),
                            topic -> writer.writeString(topic.getKey())
                                    .writeUuid(topic.getValue().id())
                                    .writeLong(topic.getValue().partitionCount()))
                    .writeList(
                            identity.stores().entrySet(),
                            store -> writer.writeString(store.getKey())
                                    .writeEnum(store.getValue().kind())
                                    .writeLong(store.getValue().windowSeconds()));
        } else {
            throw new IllegalArgumentException("cannot encode " + record);
        }
        return writer.toByteArray();
    }

    private static int selectFormatVersion(ControlRecord record) {
        return record instanceof RecordDecision
                        || record instanceof Level
                        || (record instanceof Placement placement
                                && !placement.target().isEmpty())
                ? 2
                : 1;
    }

    /**
     * Decodes a record value.
     *
     * @throws CorruptionException if it is malformed
     * @throws UnsupportedFormatException if its format version is newer than this release
     */
    public static ControlRecord decodeValue(byte[] value) {
        WireReader reader = new WireReader("control record", value, MAX_FORMAT_VERSION);
        int type = reader.readCount();
        if (type >= FIRST_OPTIONAL_TYPE) {
            return new ControlRecord.Unknown(type);
        }
        ControlRecord record = switch (type) {
            case CLAIM ->
                new Claim(
                        reader.readCount(),
                        reader.readUuid(),
                        reader.readUuid(),
                        reader.readWorker(),
                        reader.readLong());
            case PLACEMENT ->
                new Placement(
                        reader.readCount(),
                        reader.readList(reader::readWorker).stream().findFirst().orElse(null),
                        reader.readList(reader::readWorker),
                        reader.readList(reader::readLong));
            case HALT -> new Halt(reader.readCount(), reader.readString());
            case RECORD_DECISION ->
                new RecordDecision(
                        new RecordId(reader.readString(), reader.readCount(), reader.readLong()),
                        reader.readUuid(),
                        reader.readEnum(RecordDecision.Action.class));
            case BEACON -> new Beacon(reader.readBytes());
            case IDENTITY ->
                new Identity(
                        reader.readString(),
                        readMap(reader, name -> new PinnedTopic(reader.readUuid(), reader.readCount())),
                        readMap(
                                reader,
                                name -> new StoreDefinition(
                                        name, reader.readEnum(StoreDefinition.Kind.class), reader.readLong())));
            case LEVEL -> new Level(FeatureLevel.fromNumber(reader.readCount()));
            default -> throw new UnsupportedFormatException("control record has unknown type " + type);
        };
        reader.checkEnd();
        if (record instanceof Placement placement) {
            return new Placement(
                    placement.partition(),
                    placement.owner(),
                    placement.standbys(),
                    placement.revokedClaims(),
                    reader.readTagged(PLACEMENT_TARGET, field -> field.readList(field::readWorker))
                            .orElse(List.of()));
        }
        return record;
    }

    private static <V> SortedMap<String, V> readMap(WireReader reader, Function<String, V> readValue) {
        SortedMap<String, V> map = new TreeMap<>();
        reader.readList(() -> {
                    String key = reader.readString();
                    return Map.entry(key, readValue.apply(key));
                })
                .forEach(entry -> map.put(entry.getKey(), entry.getValue()));
        return map;
    }
}
