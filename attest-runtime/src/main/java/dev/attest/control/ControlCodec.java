package dev.attest.control;

import dev.attest.api.Partitioner;
import dev.attest.control.ControlRecord.CandidateUpdate;
import dev.attest.control.ControlRecord.Claim;
import dev.attest.control.ControlRecord.CommitSupplement;
import dev.attest.control.ControlRecord.Endpoint;
import dev.attest.control.ControlRecord.Halt;
import dev.attest.control.ControlRecord.Identity;
import dev.attest.control.ControlRecord.LeaderHeartbeatRecord;
import dev.attest.control.ControlRecord.Level;
import dev.attest.control.ControlRecord.LevelHold;
import dev.attest.control.ControlRecord.Member;
import dev.attest.control.ControlRecord.PartitionerRevocation;
import dev.attest.control.ControlRecord.PendingDeadLetter;
import dev.attest.control.ControlRecord.PinnedTopic;
import dev.attest.control.ControlRecord.Placement;
import dev.attest.control.ControlRecord.Proposal;
import dev.attest.control.ControlRecord.RecordDecision;
import dev.attest.control.ControlRecord.SnapshotRequest;
import dev.attest.control.ControlRecord.TaskProducers;
import dev.attest.program.AppliedSettings;
import dev.attest.program.Erasure;
import dev.attest.program.RecordFingerprints;
import dev.attest.program.RecordId;
import dev.attest.program.Retirements;
import dev.attest.program.Semantics;
import dev.attest.store.CommitHash;
import dev.attest.store.FeatureLevel;
import dev.attest.store.StoreDefinition;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.UnsupportedFormatException;
import dev.attest.store.io.RecordCodec;
import dev.attest.store.io.TaggedFields;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * The bytes of control records. A key is UTF-8 text. A value is a format version byte, a type byte, and the record's
 * components in declaration order as {@link WireWriter} writes them.
 *
 * <p>Older releases have stored wrapped records, whose value is, in Base64, the reason of a halt of a task that cannot
 * exist. Their placements and leader heartbeats of version 1 have other keys, which {@link ControlState} ignores once the
 * key of version 2 exists.
 */
public final class ControlCodec {
    private static final int MAX_FORMAT_VERSION = 2;
    private static final int CLAIM = 1;
    private static final int PLACEMENT = 2;
    private static final int HALT = 3;
    private static final int LEADER_HEARTBEAT = 4;
    private static final int IDENTITY = 5;
    private static final int LEVEL = 6;
    private static final int RECORD_DECISION = 16;
    private static final int LEVEL_HOLD = 7;
    private static final int MEMBER = 8;
    private static final int PROPOSAL = 9;
    private static final int ENDPOINT = 10;
    private static final int PARTITIONER_REVOCATION = 11;
    private static final int BASELINE = 34;
    private static final int SHARED_OUTPUT = 36;
    private static final int CANDIDATE_UPDATE = 33;

    /** Has the layout of {@link #CANDIDATE_UPDATE}. A reader that knows no reset skips this type. */
    private static final int CANDIDATE_RESET = 37;

    private static final int PENDING_DEAD_LETTER = 44;
    private static final int COMMIT_SUPPLEMENT = 50;
    private static final int TASK_PRODUCERS = 58;
    private static final int CONFIRMED_POSITION = 60;
    private static final int SNAPSHOT_REQUEST = 64;
    private static final int REPLACED_CHANGELOG = 65;
    private static final int INPUT_START = 66;
    private static final int ERASURE_REQUEST = 67;
    private static final int ERASURE_REPORT = 68;
    private static final int COMMITTED_ERASURE = 69;
    private static final int SNAPSHOT_STORE = 70;
    private static final int TASK_SETTINGS = 77;
    private static final int WRAPPER_PARTITION = Integer.MAX_VALUE;

    /** A reader skips an unknown type from this one on, and refuses a lower one. */
    private static final int FIRST_OPTIONAL_TYPE = 32;

    private static final TaggedFields.Tag PLACEMENT_TARGET = TaggedFields.Tag.createOptional(1);
    private static final TaggedFields.Tag RECORD_FINGERPRINT = TaggedFields.Tag.createOptional(1);
    private static final TaggedFields.Tag BARRIER_OFFSETS = TaggedFields.Tag.createOptional(1);
    private static final TaggedFields.Tag REVOKED_HASH = TaggedFields.Tag.createOptional(1);

    /** No release writes a higher version byte under a key outside {@link #KEY_PATTERN}. */
    private static final int MAX_RESERVED_VERSION = 7;

    private static final Pattern KEY_PATTERN = Pattern.compile(
            "(v\\d+|claim|placement|halt|decision|dead-letter|level|member|endpoint|partitioner|candidates|definition|identity)/.*|beacon|level-hold");

    private static final TaggedFields.Tag HALT_DETAILS = TaggedFields.Tag.createOptional(1);
    private static final RecordCodec<HaltDetails> HALT_CODEC = new RecordCodec<>(HaltDetails.class);

    private static final RecordCodec<ControlRecord.ConfirmedPosition> POSITION_CODEC =
            new RecordCodec<>(ControlRecord.ConfirmedPosition.class);
    private static final RecordCodec<SnapshotRequest> SNAPSHOT_REQUEST_CODEC = new RecordCodec<>(SnapshotRequest.class);

    private static final TaggedFields.Tag DEFINITION_SETTINGS = TaggedFields.Tag.createOptional(1);
    private static final RecordCodec<AppliedSettings> SETTINGS_CODEC = new RecordCodec<>(AppliedSettings.class);

    private static final RecordCodec<ControlRecord.InputStart> INPUT_START_CODEC =
            new RecordCodec<>(ControlRecord.InputStart.class);

    private record UntaggedErasureRequest(Erasure erasure) {}

    private static final RecordCodec<UntaggedErasureRequest> ERASURE_REQUEST_CODEC =
            new RecordCodec<>(UntaggedErasureRequest.class);
    private static final TaggedFields.Tag ERASURE_TERMS = TaggedFields.Tag.createOptional(1);
    private static final RecordCodec<ControlRecord.ErasureReport> ERASURE_REPORT_CODEC =
            new RecordCodec<>(ControlRecord.ErasureReport.class);
    private static final RecordCodec<ControlRecord.CommittedErasure> COMMITTED_ERASURE_CODEC =
            new RecordCodec<>(ControlRecord.CommittedErasure.class);

    private static final TaggedFields.Tag DEFINITION_RETIREMENTS = TaggedFields.Tag.createOptional(2);
    private static final RecordCodec<Retirements> RETIREMENTS_CODEC = new RecordCodec<>(Retirements.class);

    private static final TaggedFields.Tag DEFINITION_SEMANTICS = TaggedFields.Tag.createOptional(3);
    private static final RecordCodec<Semantics> SEMANTICS_CODEC = new RecordCodec<>(Semantics.class);

    private static final TaggedFields.Tag RESTORED_HISTORY = TaggedFields.Tag.createRequired(4);

    private record HaltDetails(HaltCause cause, RecoveryState recovery) {}

    private ControlCodec() {}

    /** Returns whether no release can have written {@code value}, and {@code key} replaces no control record. */
    static boolean isForeignRecord(String key, byte[] value) {
        return (value.length == 0 || value[0] < 1 || value[0] > MAX_RESERVED_VERSION)
                && !KEY_PATTERN.matcher(key).matches();
    }

    /** Returns the key of version 2 that replaces {@code key}, if that is a placement's or a leader heartbeat's. */
    static String getSupersedingKey(String key) {
        return "v2/" + key;
    }

    public static byte[] encodeKey(ControlRecord record) {
        String key;
        if (record instanceof Claim claim) {
            key = "claim/" + claim.partition() + "/" + claim.nonce();
        } else if (record instanceof Placement placement) {
            key = getSupersedingKey("placement/" + placement.partition());
        } else if (record instanceof Halt halt) {
            key = "halt/" + halt.partition();
        } else if (record instanceof RecordDecision decision) {
            key = "decision/" + decision.record().partition();
        } else if (record instanceof PendingDeadLetter request) {
            key = "dead-letter/" + request.decision().record().partition();
        } else if (record instanceof LeaderHeartbeatRecord) {
            key = getSupersedingKey("beacon");
        } else if (record instanceof Level level) {
            key = "level/" + level.level().getNumber();
        } else if (record instanceof LevelHold) {
            key = "level-hold";
        } else if (record instanceof SnapshotRequest) {
            key = "snapshot-request";
        } else if (record instanceof ControlRecord.ErasureRequest request) {
            key = "erasure-request/" + request.erasure().id();
        } else if (record instanceof ControlRecord.ErasureReport report) {
            key = "erasure-report/" + report.partition();
        } else if (record instanceof ControlRecord.CommittedErasure erasure) {
            key = "erasure/" + erasure.partition() + "/" + erasure.tombstone().id();
        } else if (record instanceof ControlRecord.InputStart start) {
            key = "input-start/" + start.nonce();
        } else if (record instanceof ControlRecord.ReplacedChangelog changelog) {
            key = "replaced-changelog/" + changelog.topicId();
        } else if (record instanceof ControlRecord.SnapshotStore store) {
            key = "snapshot-store/" + store.uri();
        } else if (record instanceof ControlRecord.TaskSettings accepted) {
            key = "settings/" + accepted.partition();
        } else if (record instanceof CommitSupplement supplement) {
            key = "supplement/" + supplement.partition();
        } else if (record instanceof TaskProducers producers) {
            key = "producers/" + producers.partition();
        } else if (record instanceof ControlRecord.ConfirmedPosition confirmed) {
            key = "confirmed/" + confirmed.partition();
        } else if (record instanceof ControlRecord.Baseline baseline) {
            key = "baseline/" + baseline.partition() + "/" + baseline.generation();
        } else if (record instanceof ControlRecord.SharedOutput output) {
            key = "shared-output/" + output.topicId();
        } else if (record instanceof Member member) {
            key = "member/" + member.worker().directoryId() + "/"
                    + member.worker().processId();
        } else if (record instanceof Endpoint endpoint) {
            key = "endpoint/" + endpoint.worker().processId();
        } else if (record instanceof CandidateUpdate update) {
            key = "candidates/" + update.nonce();
        } else if (record instanceof PartitionerRevocation revocation) {
            key = "partitioner/" + revocation.partition()
                    + (revocation.hash() == Partitioner.ANY ? "" : "/" + revocation.hash());
        } else if (record instanceof Proposal proposal) {
            key = "definition/" + proposal.epoch() + "/" + proposal.nonce();
        } else {
            // Keyed by content: compaction merges equal identities and keeps conflicting ones.
            key = "identity/" + UUID.nameUUIDFromBytes(encodeValue(record));
        }
        return key.getBytes(StandardCharsets.UTF_8);
    }

    public static byte[] encodeValue(ControlRecord record) {
        // An identity's key is the hash of its value, so another version would prevent the tombstone of a stored one.
        WireWriter writer = new WireWriter(record instanceof Identity ? 1 : MAX_FORMAT_VERSION);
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
            if (!halt.equals(new Halt(halt.partition(), halt.reason()))) {
                writer.writeTagged(
                        HALT_DETAILS,
                        field -> field.writeBytes(HALT_CODEC.encode(new HaltDetails(halt.cause(), halt.recovery()))));
            }
        } else if (record instanceof RecordDecision decision) {
            writer.writeLong(RECORD_DECISION)
                    .writeString(decision.record().source())
                    .writeLong(decision.record().partition())
                    .writeLong(decision.record().position())
                    .writeUuid(decision.topicId())
                    .writeEnum(decision.action());
            if (decision.fingerprint() != RecordFingerprints.UNKNOWN) {
                writer.writeTagged(RECORD_FINGERPRINT, field -> field.writeLong(decision.fingerprint()));
            }
        } else if (record instanceof PendingDeadLetter request) {
            writer.writeLong(PENDING_DEAD_LETTER)
                    .writeBytes(encodeValue(request.decision()))
                    .writeLong(request.controlOffset())
                    .writeString(request.target().topic())
                    .writeLong(request.target().partition())
                    .writeLong(request.targetOffset());
        } else if (record instanceof LeaderHeartbeatRecord leaderHeartbeat) {
            writer.writeLong(LEADER_HEARTBEAT).writeBytes(leaderHeartbeat.payload());
        } else if (record instanceof Level level) {
            writer.writeLong(LEVEL).writeLong(level.level().getNumber());
        } else if (record instanceof LevelHold) {
            writer.writeLong(LEVEL_HOLD);
        } else if (record instanceof ControlRecord.ReplacedChangelog changelog) {
            writer.writeLong(REPLACED_CHANGELOG).writeUuid(changelog.topicId());
        } else if (record instanceof ControlRecord.SnapshotStore store) {
            writer.writeLong(SNAPSHOT_STORE).writeString(store.uri());
        } else if (record instanceof ControlRecord.TaskSettings accepted) {
            writer.writeLong(TASK_SETTINGS)
                    .writeLong(accepted.partition())
                    .writeBytes(SETTINGS_CODEC.encode(accepted.settings()));
        } else if (record instanceof ControlRecord.ErasureRequest request) {
            writer.writeLong(ERASURE_REQUEST)
                    .writeBytes(ERASURE_REQUEST_CODEC.encode(new UntaggedErasureRequest(request.erasure())));
            request.terms()
                    .ifPresent(terms -> writer.writeTagged(ERASURE_TERMS, field -> field.writeBytes(terms.encode())));
        } else if (record instanceof ControlRecord.ErasureReport report) {
            writer.writeLong(ERASURE_REPORT).writeBytes(ERASURE_REPORT_CODEC.encode(report));
        } else if (record instanceof ControlRecord.CommittedErasure erasure) {
            writer.writeLong(COMMITTED_ERASURE).writeBytes(COMMITTED_ERASURE_CODEC.encode(erasure));
        } else if (record instanceof ControlRecord.InputStart start) {
            writer.writeLong(INPUT_START).writeBytes(INPUT_START_CODEC.encode(start));
        } else if (record instanceof SnapshotRequest request) {
            writer.writeLong(SNAPSHOT_REQUEST).writeBytes(SNAPSHOT_REQUEST_CODEC.encode(request));
        } else if (record instanceof TaskProducers producers) {
            writer.writeLong(TASK_PRODUCERS)
                    .writeLong(producers.partition())
                    .writeUuid(producers.changelogId())
                    .writeList(producers.producerIds(), writer::writeLong);
            if (!producers.barrierOffsets().isEmpty()) {
                writer.writeTagged(
                        BARRIER_OFFSETS,
                        field -> producers
                                .producerIds()
                                .forEach(id -> field.writeLong(
                                        producers.barrierOffsets().getOrDefault(id, -1L))));
            }
        } else if (record instanceof CommitSupplement supplement) {
            writer.writeLong(COMMIT_SUPPLEMENT)
                    .writeLong(supplement.partition())
                    .writeList(
                            supplement.topicIds().entrySet(),
                            entry -> writer.writeString(entry.getKey()).writeUuid(entry.getValue()))
                    .writeList(
                            supplement.attributes().entrySet(),
                            entry -> writer.writeString(entry.getKey()).writeString(entry.getValue()));
        } else if (record instanceof ControlRecord.ConfirmedPosition confirmed) {
            writer.writeLong(CONFIRMED_POSITION).writeBytes(POSITION_CODEC.encode(confirmed));
        } else if (record instanceof ControlRecord.Baseline baseline) {
            writer.writeLong(BASELINE)
                    .writeLong(baseline.partition())
                    .writeLong(baseline.generation())
                    .writeLong(baseline.commitHash().high())
                    .writeLong(baseline.commitHash().low());
            baseline.outputs().writeTo(writer);
        } else if (record instanceof ControlRecord.SharedOutput output) {
            writer.writeLong(SHARED_OUTPUT).writeUuid(output.topicId());
        } else if (record instanceof Member member) {
            writer.writeLong(MEMBER)
                    .writeWorker(member.worker())
                    .writeString(member.name())
                    .writeLong(member.maxLevel())
                    .writeList(List.of(member.definition()), value -> writeDefinition(writer, value));
        } else if (record instanceof Proposal proposal) {
            writer.writeLong(PROPOSAL).writeLong(proposal.epoch()).writeUuid(proposal.nonce());
            writeDefinition(writer, proposal.definition());
            proposal.restored()
                    .ifPresent(history ->
                            writer.writeTagged(RESTORED_HISTORY, field -> field.writeBytes(history.encode())));
        } else if (record instanceof Endpoint endpoint) {
            writer.writeLong(ENDPOINT)
                    .writeWorker(endpoint.worker())
                    .writeString(endpoint.address().host())
                    .writeLong(endpoint.address().port())
                    .writeString(endpoint.address().fingerprint())
                    .writeEnum(endpoint.status())
                    .writeList(endpoint.unreachable(), writer::writeWorker)
                    .writeLong(endpoint.timeoutMs())
                    .writeLong(endpoint.incarnation());
        } else if (record instanceof CandidateUpdate update) {
            writer.writeLong(update.kind() == CandidateUpdate.Kind.RESET ? CANDIDATE_RESET : CANDIDATE_UPDATE)
                    .writeUuid(update.nonce())
                    .writeLong(update.epoch())
                    .writeEnum(update.kind())
                    .writeLong(update.partition())
                    .writeLong(update.level().getNumber())
                    .writeList(update.hashes(), writer::writeEnum);
        } else if (record instanceof PartitionerRevocation revocation) {
            writer.writeLong(PARTITIONER_REVOCATION)
                    .writeLong(revocation.partition())
                    .writeTagged(REVOKED_HASH, field -> field.writeEnum(revocation.hash()));
        } else if (record instanceof Identity identity) {
            writer.writeLong(IDENTITY)
                    .writeString(identity.clusterId())
                    .writeList(
                            identity.topics().entrySet(),
                            topic -> writer.writeString(topic.getKey())
                                    .writeUuid(topic.getValue().id())
                                    .writeLong(topic.getValue().partitionCount()));
            writeStores(writer, identity.stores());
        } else {
            throw new IllegalArgumentException("cannot encode " + record);
        }
        return writer.toByteArray();
    }

    private static void writeDefinition(WireWriter writer, Definition definition) {
        writer.writeList(
                definition.topics().entrySet(),
                topic -> writer.writeString(topic.getKey()).writeEnum(topic.getValue()));
        writeStores(writer, definition.stores());
        writer.writeEnum(definition.partitioner());
        if (!definition.settings().equals(AppliedSettings.NONE)) {
            writer.writeTagged(
                    DEFINITION_SETTINGS, field -> field.writeBytes(SETTINGS_CODEC.encode(definition.settings())));
        }
        if (!definition.retirements().equals(Retirements.NONE)) {
            writer.writeTagged(
                    DEFINITION_RETIREMENTS,
                    field -> field.writeBytes(RETIREMENTS_CODEC.encode(definition.retirements())));
        }
        Semantics semantics = definition.semantics();
        if (semantics != null) {
            writer.writeTagged(DEFINITION_SEMANTICS, field -> field.writeBytes(SEMANTICS_CODEC.encode(semantics)));
        }
    }

    private static void writeStores(WireWriter writer, SortedMap<String, StoreDefinition> stores) {
        writer.writeList(
                stores.values(),
                store ->
                        writer.writeString(store.name()).writeEnum(store.kind()).writeLong(store.windowSeconds()));
    }

    /**
     * Decodes a record value.
     *
     * @throws CorruptionException if it is malformed
     * @throws UnsupportedFormatException if its format version is newer than this release
     */
    public static ControlRecord decodeValue(byte[] value) {
        ControlRecord record = decodeUnwrapped(value);
        if (record instanceof Halt halt && halt.partition() == WRAPPER_PARTITION) {
            try {
                return decodeUnwrapped(Base64.getDecoder().decode(halt.reason()));
            } catch (IllegalArgumentException e) {
                throw new CorruptionException("wrapped control record is not Base64: " + e.getMessage());
            }
        }
        return record;
    }

    private static ControlRecord decodeUnwrapped(byte[] value) {
        WireReader reader = new WireReader("control record", value, MAX_FORMAT_VERSION);
        int type = reader.readCount();
        if (type >= FIRST_OPTIONAL_TYPE
                && type != BASELINE
                && type != CONFIRMED_POSITION
                && type != SNAPSHOT_REQUEST
                && type != REPLACED_CHANGELOG
                && type != SNAPSHOT_STORE
                && type != TASK_SETTINGS
                && (type < INPUT_START || type > COMMITTED_ERASURE)
                && type != COMMIT_SUPPLEMENT
                && type != TASK_PRODUCERS
                && type != SHARED_OUTPUT
                && type != CANDIDATE_UPDATE
                && type != CANDIDATE_RESET
                && type != PENDING_DEAD_LETTER) {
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
            case PENDING_DEAD_LETTER -> readPendingDeadLetter(reader);
            case LEADER_HEARTBEAT -> new LeaderHeartbeatRecord(reader.readBytes());
            case IDENTITY ->
                new Identity(
                        reader.readString(),
                        readMap(reader, name -> new PinnedTopic(reader.readUuid(), reader.readCount())),
                        readStores(reader));
            case LEVEL -> new Level(FeatureLevel.fromNumber(reader.readCount()));
            case LEVEL_HOLD -> new LevelHold();
            case REPLACED_CHANGELOG -> new ControlRecord.ReplacedChangelog(reader.readUuid());
            case SNAPSHOT_STORE -> new ControlRecord.SnapshotStore(reader.readString());
            case TASK_SETTINGS ->
                new ControlRecord.TaskSettings(reader.readCount(), SETTINGS_CODEC.decode(reader.readBytes()));
            case INPUT_START -> INPUT_START_CODEC.decode(reader.readBytes());
            case ERASURE_REQUEST ->
                new ControlRecord.ErasureRequest(
                        ERASURE_REQUEST_CODEC.decode(reader.readBytes()).erasure());
            case ERASURE_REPORT -> ERASURE_REPORT_CODEC.decode(reader.readBytes());
            case COMMITTED_ERASURE -> COMMITTED_ERASURE_CODEC.decode(reader.readBytes());
            case SNAPSHOT_REQUEST -> SNAPSHOT_REQUEST_CODEC.decode(reader.readBytes());
            case COMMIT_SUPPLEMENT ->
                new CommitSupplement(
                        reader.readCount(),
                        readMap(reader, name -> reader.readUuid()),
                        readMap(reader, name -> reader.readString()));
            case TASK_PRODUCERS ->
                new TaskProducers(reader.readCount(), reader.readUuid(), reader.readList(reader::readLong));
            case CONFIRMED_POSITION -> POSITION_CODEC.decode(reader.readBytes());
            case SHARED_OUTPUT -> new ControlRecord.SharedOutput(reader.readUuid());
            case BASELINE ->
                new ControlRecord.Baseline(
                        reader.readCount(),
                        reader.readLong(),
                        new CommitHash(reader.readLong(), reader.readLong()),
                        OutputOffsets.readFrom(reader));
            case MEMBER -> readMember(reader);
            case ENDPOINT ->
                new Endpoint(
                        reader.readWorker(),
                        new PeerEndpoint(reader.readString(), reader.readCount(), reader.readString()),
                        reader.readEnum(Endpoint.Status.class),
                        reader.readList(reader::readWorker),
                        reader.readLong(),
                        reader.readLong());
            case PARTITIONER_REVOCATION -> new PartitionerRevocation(reader.readCount(), Partitioner.ANY);
            case CANDIDATE_UPDATE, CANDIDATE_RESET ->
                new CandidateUpdate(
                        reader.readUuid(),
                        reader.readCount(),
                        reader.readEnum(CandidateUpdate.Kind.class),
                        (int) reader.readLong(),
                        FeatureLevel.fromNumber(reader.readCount()),
                        reader.readList(() -> reader.readEnum(Partitioner.class)));
            case PROPOSAL -> new Proposal(reader.readCount(), reader.readUuid(), readDefinition(reader));
            default -> throw new UnsupportedFormatException("control record has unknown type " + type);
        };
        reader.checkEnd(RESTORED_HISTORY);
        if (record instanceof Halt halt) {
            return reader.readTagged(HALT_DETAILS, field -> HALT_CODEC.decode(field.readBytes()))
                    .map(details -> new Halt(halt.partition(), halt.reason(), details.cause(), details.recovery()))
                    .orElseGet(() -> TextHalts.parseHalt(halt.partition(), halt.reason()));
        }
        if (record instanceof RecordDecision decision) {
            return new RecordDecision(
                    decision.record(),
                    decision.topicId(),
                    decision.action(),
                    reader.readTagged(RECORD_FINGERPRINT, WireReader::readLong).orElse(RecordFingerprints.UNKNOWN));
        }
        if (record instanceof TaskProducers producers) {
            return reader.readTagged(BARRIER_OFFSETS, field -> {
                        Map<Long, Long> offsets = new HashMap<>();
                        producers.producerIds().forEach(id -> offsets.put(id, field.readLong()));
                        offsets.values().removeIf(offset -> offset < 0);
                        return new TaskProducers(
                                producers.partition(), producers.changelogId(), producers.producerIds(), offsets);
                    })
                    .orElse(producers);
        }
        if (record instanceof Placement placement) {
            return new Placement(
                    placement.partition(),
                    placement.owner(),
                    placement.standbys(),
                    placement.revokedClaims(),
                    reader.readTagged(PLACEMENT_TARGET, field -> field.readList(field::readWorker))
                            .orElse(List.of()));
        }
        if (record instanceof Member member) {
            return new Member(
                    member.worker(), member.name(), member.maxLevel(), addTaggedFields(member.definition(), reader));
        }
        if (record instanceof Proposal proposal) {
            return new Proposal(
                    proposal.epoch(),
                    proposal.nonce(),
                    addTaggedFields(proposal.definition(), reader),
                    reader.readTagged(RESTORED_HISTORY, field -> DefinitionHistory.decode(field.readBytes())));
        }
        if (record instanceof ControlRecord.ErasureRequest request) {
            return new ControlRecord.ErasureRequest(
                    request.erasure(),
                    reader.readTagged(ERASURE_TERMS, field -> ErasureTerms.decode(field.readBytes())));
        }
        if (record instanceof PartitionerRevocation revocation) {
            return new PartitionerRevocation(
                    revocation.partition(),
                    reader.readTagged(REVOKED_HASH, field -> field.readEnum(Partitioner.class))
                            .orElse(Partitioner.ANY));
        }
        return record;
    }

    /** A stored record without a definition stands for a worker of 0.1.0, which no longer counts. */
    private static ControlRecord readMember(WireReader reader) {
        WorkerId worker = reader.readWorker();
        String name = reader.readString();
        int maxLevel = reader.readCount();
        List<Definition> definitions = reader.readList(() -> readDefinition(reader));
        return definitions.isEmpty()
                ? new ControlRecord.Unknown(MEMBER)
                : new Member(worker, name, maxLevel, definitions.get(0));
    }

    private static PendingDeadLetter readPendingDeadLetter(WireReader reader) {
        if (!(decodeUnwrapped(reader.readBytes()) instanceof RecordDecision decision)) {
            throw new CorruptionException("pending dead letter holds no record decision");
        }
        return new PendingDeadLetter(
                decision,
                reader.readLong(),
                new TopicPartition(reader.readString(), reader.readCount()),
                reader.readLong());
    }

    private static Definition readDefinition(WireReader reader) {
        return new Definition(
                readMap(reader, name -> reader.readEnum(Definition.TopicRole.class)),
                readStores(reader),
                reader.readEnum(Partitioner.class),
                AppliedSettings.NONE,
                Retirements.NONE,
                null);
    }

    private static Definition addTaggedFields(Definition definition, WireReader reader) {
        return definition
                .withSettings(reader.readTagged(DEFINITION_SETTINGS, field -> SETTINGS_CODEC.decode(field.readBytes()))
                        .orElse(AppliedSettings.NONE))
                .withRetirements(
                        reader.readTagged(DEFINITION_RETIREMENTS, field -> RETIREMENTS_CODEC.decode(field.readBytes()))
                                .orElse(Retirements.NONE))
                .withSemantics(
                        reader.readTagged(DEFINITION_SEMANTICS, field -> SEMANTICS_CODEC.decode(field.readBytes()))
                                .orElse(null));
    }

    private static SortedMap<String, StoreDefinition> readStores(WireReader reader) {
        return readMap(
                reader,
                name -> new StoreDefinition(name, reader.readEnum(StoreDefinition.Kind.class), reader.readLong()));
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
