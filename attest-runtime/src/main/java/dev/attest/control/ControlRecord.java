package dev.attest.control;

import dev.attest.api.Partitioner;
import dev.attest.log.OffsetRange;
import dev.attest.program.AppliedSettings;
import dev.attest.program.Erasure;
import dev.attest.program.RecordFingerprints;
import dev.attest.program.RecordId;
import dev.attest.store.CommitHash;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputPosition;
import dev.attest.store.StoreDefinition;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The value of a record on the compacted control topic. {@link ControlCodec} gives each its key. */
public sealed interface ControlRecord {
    /** A session's claim on a task. {@code nonce} makes the key unique to one append attempt. */
    record Claim(int partition, UUID nonce, UUID sessionId, WorkerId worker, long placementOffset)
            implements ControlRecord {}

    /**
     * The coordinator's decision for one task; the latest one counts.
     *
     * <p>The owner's claim becomes exclusive once every earlier one is tombstoned, or in {@code revokedClaims} and fenced. It
     * then restores whatever it lacks. Any other worker that holds a claim releases it. A worker that is not named
     * closes its copy and keeps the files.
     *
     * @param standbys the workers that keep a copy up to date, targets of planned moves included, in the order of
     *     their {@link Succession}
     * @param revokedClaims the offsets of the claims whose sessions the owner may fence
     * @param target the planned owner and then the planned standbys, or empty if they are the actual ones.
     */
    record Placement(
            int partition,
            @Nullable WorkerId owner,
            List<WorkerId> standbys,
            List<Long> revokedClaims,
            List<WorkerId> target)
            implements ControlRecord {
        public Placement(int partition, @Nullable WorkerId owner, List<WorkerId> standbys, List<Long> revokedClaims) {
            this(partition, owner, standbys, revokedClaims, List.of());
        }
    }

    /**
     * A finding against the log. It stops every copy of the task until an operator writes its tombstone.
     *
     * @param reason for operators only; no decision depends on it
     */
    record Halt(int partition, String reason, HaltCause cause, RecoveryState recovery) implements ControlRecord {
        public Halt(int partition, String reason) {
            this(partition, reason, new HaltCause.Unspecified());
        }

        public Halt(int partition, String reason, HaltCause cause) {
            this(partition, reason, cause, RecoveryState.EMPTY);
        }

        public boolean hasNote(HaltNote note) {
            return recovery.notes().contains(note)
                    || (note == HaltNote.DIVERGED && cause instanceof HaltCause.LostCommits);
        }

        /** Returns whether the control topic was lost before this halt, and with it the feature level and any hold. */
        public boolean followsLostControlTopic() {
            return recovery.formerTopicIds().filter(Map::isEmpty).isPresent();
        }

        public Halt withNotes(Collection<HaltNote> added) {
            return withRecovery(recovery.withNotes(added, List.of()));
        }

        public Halt withRecovery(RecoveryState next) {
            return new Halt(partition, reason, cause, next);
        }
    }

    /**
     * A decision on one record; a task's latest one counts.
     *
     * @param topicId the ID of the record's topic, so that the decision does not apply to a recreated one
     * @param fingerprint see {@link RecordFingerprints}
     */
    record RecordDecision(RecordId record, UUID topicId, Action action, long fingerprint) implements ControlRecord {
        public RecordDecision(RecordId record, UUID topicId, Action action) {
            this(record, topicId, action, RecordFingerprints.UNKNOWN);
        }

        public enum Action {
            RETRY,
            SKIP,
            DEAD_LETTER,
            /** Written by a worker whose call for the record has timed out. */
            HOLD
        }
    }

    /**
     * An operator's request to copy a record to {@code target} once it is skipped. Workers ignore it.
     *
     * @param controlOffset at most the offset of {@code decision} in the control topic
     * @param targetOffset at most the offset of the copy
     */
    record PendingDeadLetter(RecordDecision decision, long controlOffset, TopicPartition target, long targetOffset)
            implements ControlRecord {}

    /** The coordinator's heartbeat. The placement package defines {@code payload}. */
    @SuppressWarnings("ArrayRecordComponent") // These records are never compared.
    record LeaderHeartbeatRecord(byte[] payload) implements ControlRecord {}

    /** Pins the cluster, the topics and the stores. Every live identity record binds every worker. */
    record Identity(String clusterId, SortedMap<String, PinnedTopic> topics, SortedMap<String, StoreDefinition> stores)
            implements ControlRecord {}

    /** Raises the feature level. Each level has its own key and is never tombstoned; the highest one counts. */
    record Level(FeatureLevel level) implements ControlRecord {}

    /** Keeps the feature level from rising until an operator writes its tombstone. */
    record LevelHold() implements ControlRecord {}

    /**
     * What one worker process supports. A tombstone removes the worker from the application.
     *
     * @param maxLevel the number of the highest feature level that the worker agrees to
     */
    record Member(WorkerId worker, String name, int maxLevel, Definition definition) implements ControlRecord {
        /** Returns the start of the directory ID. */
        public String getShortId() {
            return worker.directoryId().toString().substring(0, 8);
        }

        /** Returns the name without the process ID with which a default name begins. */
        String getStableName() {
            return name.replaceFirst("^\\d+@", "");
        }

        public String getDisplayName() {
            return name.isEmpty() ? getShortId() : name + " (" + getShortId() + ")";
        }
    }

    /**
     * Proposes the application's definition number {@code epoch}. The first proposal of each epoch counts.
     *
     * @param restored replaces the definitions so far by those of a restored state, and ends with {@code definition}. It needs
     *     feature level 5
     */
    record Proposal(int epoch, UUID nonce, Definition definition, Optional<DefinitionHistory> restored)
            implements ControlRecord {
        public Proposal(int epoch, UUID nonce, Definition definition) {
            this(epoch, nonce, definition, Optional.empty());
        }
    }

    /**
     * The peer port of one worker process.
     *
     * @param unreachable the workers that the process watches and cannot connect to
     * @param timeoutMs the time without a ping after which a watcher reports the process dead, or 0 for never
     * @param incarnation grows with each refutation; a watcher's record repeats the one that it has read
     */
    record Endpoint(
            WorkerId worker,
            PeerEndpoint address,
            Status status,
            List<WorkerId> unreachable,
            long timeoutMs,
            long incarnation)
            implements ControlRecord {
        public Endpoint withStatus(Status next) {
            return new Endpoint(worker, address, next, unreachable, timeoutMs, incarnation);
        }

        public enum Status {
            LISTENING,

            /** A watcher has seen the process end, and has written this record. */
            ENDED,

            /** The process has outlived such a record, so no watcher writes another. */
            REFUTED,
            /** A watcher misses the process's pings. The process refutes this with a new record. */
            SUSPECTED,
            /** A watcher's suspicion has not been refuted in time. */
            SILENT
        }
    }

    /**
     * Ends every report that all keys of a task agree with {@code hash}, or with any hash if that is {@link Partitioner#ANY}.
     * It has no tombstone.
     */
    record PartitionerRevocation(int partition, Partitioner hash) implements ControlRecord {}

    /**
     * Limits the evidence of lost commits that counts against a task. The one with the highest generation applies.
     *
     * @param generation grows when an operator resumes the task, which supersedes the group offsets of lower generations
     * @param outputs while the commit with {@code commitHash} is the last one, the results below these offsets are no evidence
     */
    record Baseline(int partition, long generation, CommitHash commitHash, OutputOffsets outputs)
            implements ControlRecord {}

    /** Precedes a task's first result in another task's partition of the topic, whose results are then no evidence. It has no tombstone. */
    record SharedOutput(UUID topicId) implements ControlRecord {}

    /**
     * The last producer IDs that could commit a task's results, oldest first. They outlast their transactional IDs.
     *
     * @param changelogId the changelog's topic ID. A mirror has another one, and assigns these IDs to other producers
     * @param barrierOffsets by producer ID, at or above the barrier of the last acquisition by its session. 0.4.0 writes none
     */
    record TaskProducers(int partition, UUID changelogId, List<Long> producerIds, Map<Long, Long> barrierOffsets)
            implements ControlRecord {
        public TaskProducers(int partition, UUID changelogId, List<Long> producerIds) {
            this(partition, changelogId, producerIds, Map.of());
        }

        /** Returns the IDs whose session can have acquired the task at or after {@code changelogOffset}. */
        public List<Long> listIdsFrom(long changelogOffset) {
            return producerIds.stream()
                    .filter(id -> barrierOffsets.getOrDefault(id, Long.MAX_VALUE) >= changelogOffset)
                    .toList();
        }
    }

    /** The position in {@code topic} that a command has reported as committed by the task. It outlasts a loss of both their tails. */
    record ConfirmedPosition(int partition, String topic, UUID topicId, InputPosition position)
            implements ControlRecord {
        public TopicPartition getInput() {
            return new TopicPartition(topic, partition);
        }
    }

    /** The topic IDs and the tables' attributes of a confirmed commit of format version 1, which cannot hold them. */
    record CommitSupplement(int partition, SortedMap<String, UUID> topicIds, SortedMap<String, String> attributes)
            implements ControlRecord {}

    /**
     * Removes all but {@code hashes} from a {@link CandidateSet}. It has no tombstone.
     *
     * @param nonce makes the key unique to one append attempt, so that compaction keeps the order of the updates
     * @param epoch the {@linkplain Agreement#getCandidateEpoch epoch of the set}
     * @param level the feature level that the writer had read
     */
    record CandidateUpdate(
            UUID nonce, int epoch, Kind kind, int partition, FeatureLevel level, List<Partitioner> hashes)
            implements ControlRecord {
        /** The {@code partition} of the seed of a new application, whose tasks are all empty. */
        public static final int ALL_PARTITIONS = -1;

        public enum Kind {
            /** The hashes agree with the state that the task already has. */
            SEED,
            /** The hashes agree with a key that waits for state. The update is void if it would leave none. */
            RESTRICTION,
            /** Every task must seed the set again. The update is void unless {@code partition} is the number of earlier resets. */
            RESET
        }
    }

    /**
     * Asks every owner for a snapshot. The latest request counts.
     *
     * @param isDeep whether the owners read every object again that they reuse
     */
    record SnapshotRequest(UUID id, boolean isDeep) implements ControlRecord {}

    /** States that a restore or a recovery has replaced the changelog with {@code topicId}. A copy of it is set aside once its task has no halt. */
    record ReplacedChangelog(UUID topicId) implements ControlRecord {}

    /** States that a worker keeps snapshots at {@code uri}. It has no tombstone. */
    record SnapshotStore(String uri) implements ControlRecord {}

    /**
     * Proposes the start of an input. The last one before the {@link Proposal} that adds the input counts. It has no tombstone.
     *
     * @param nonce makes the key unique to one append attempt, so that compaction keeps the record that counts
     * @param partitions by partition: the offsets of the lookback, which ends at the start. It is empty for the oldest records
     */
    record InputStart(
            UUID nonce, String topic, UUID topicId, List<OffsetRange> partitions, Optional<List<Long>> extensionOffsets)
            implements ControlRecord {
        public InputStart(UUID nonce, String topic, UUID topicId, List<OffsetRange> partitions) {
            this(nonce, topic, topicId, partitions, Optional.empty());
        }

        public InputStart withNonce(UUID value) {
            return new InputStart(value, topic, topicId, partitions, extensionOffsets);
        }

        /** Returns the first offset to read, which is that of the lookback's extension if there is one. */
        public long getFirstOffset(int partition) {
            return extensionOffsets
                    .map(offsets -> offsets.get(partition))
                    .orElse(partitions.get(partition).start());
        }
    }

    /** Asks every task to apply {@code erasure}. Its writer appends the tombstone of this record once all have reported it. */
    record ErasureRequest(Erasure erasure, Optional<ErasureTerms> terms) implements ControlRecord {
        public ErasureRequest(Erasure erasure) {
            this(erasure, Optional.empty());
        }
    }

    /** The live requests that a task has committed. It follows the {@link CommittedErasure} of each. */
    record ErasureReport(int partition, List<UUID> requestIds) implements ControlRecord {}

    /** Has the positions at which a task has deleted entries, so that a replay deletes them there too. It stays for ever. */
    record CommittedErasure(int partition, Erasure tombstone) implements ControlRecord {}

    /** The settings that a task's state permits, and with which its owner runs. It has no tombstone. */
    record TaskSettings(int partition, AppliedSettings settings) implements ControlRecord {}

    /** A record of another release that this release may skip. It is never written. */
    record Unknown(int type) implements ControlRecord {}

    /** A topic as an {@link Identity} pins it. */
    record PinnedTopic(UUID id, int partitionCount) {}
}
