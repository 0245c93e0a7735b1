package dev.attest.control;

import dev.attest.api.Partitioner;
import dev.attest.store.FeatureLevel;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The control topic, as far as this process has read it. Thread-safe. */
public interface ControlView {
    /** Returns the offset after the last record read. Values read after this call reflect at least that prefix. */
    long getPosition();

    /** Returns the leader epoch of the last record read, or 0. Values read after this call reflect at least that record. */
    int getLeaderEpoch();

    /** Returns whether a leader election follows the last identity record, so that any later record can be lost. */
    default boolean hasElectionSinceIdentity() {
        return false;
    }

    /** Returns whether the topic starts above offset 0. Neither compaction nor the application does that, so any record can be lost. */
    default boolean hasDeletedRecords() {
        return false;
    }

    /** Returns the same instance until a record changes the task. */
    TaskControl getTask(int partition);

    /** Returns the position after the last batch that changed a task. */
    long getTaskChangePosition();

    /** Returns the last few leader heartbeats, oldest first. */
    List<Logged<ControlRecord.LeaderHeartbeatRecord>> getRecentLeaderHeartbeats();

    List<ControlRecord.Identity> getIdentities();

    /** Returns which formats may be written. It never decreases. */
    FeatureLevel getFeatureLevel();

    /** Returns whether an operator keeps the feature level from rising. */
    boolean isLevelHeld();

    /** Returns the same instance until the agreement changes, and null before the first definition. */
    @Nullable
    Agreement getAgreement();

    /** Returns the nonce of the last {@link ControlRecord.Proposal} that has restored a history, or null. */
    default @Nullable UUID findRestorationNonce() {
        return null;
    }

    Roster getRoster();

    /** Returns the task's baseline, or null if it has none. */
    default ControlRecord.@Nullable Baseline getBaseline(int partition) {
        return null;
    }

    /** Returns whether the topic has a {@link ControlRecord.SharedOutput}. */
    default boolean isOutputShared(UUID topicId) {
        return false;
    }

    /** Returns whether the task can have keys that contradict {@code hash}, even if it has reported that hash. */
    default boolean isPartitionerRevoked(int partition, Partitioner hash) {
        return true;
    }

    /** Returns the set of the {@linkplain Agreement#getCandidateEpoch candidate epoch} {@code epoch}. */
    default CandidateSet getCandidateSet(int epoch) {
        return CandidateSet.INITIAL;
    }

    default ControlRecord.@Nullable PendingDeadLetter findPendingDeadLetter(int partition) {
        return null;
    }

    default ControlRecord.@Nullable CommitSupplement findCommitSupplement(int partition) {
        return null;
    }

    default ControlRecord.@Nullable ConfirmedPosition findConfirmedPosition(int partition) {
        return null;
    }

    /** Returns the task's record if it names {@code changelogId}. */
    default ControlRecord.@Nullable TaskProducers findTaskProducers(int partition, UUID changelogId) {
        return null;
    }

    /** Returns the IDs of {@link #findTaskProducers}. */
    default List<Long> getProducerIds(int partition, UUID changelogId) {
        ControlRecord.TaskProducers producers = findTaskProducers(partition, changelogId);
        return producers == null ? List.of() : producers.producerIds();
    }

    default ControlRecord.@Nullable SnapshotRequest findSnapshotRequest() {
        return null;
    }

    /** Returns the URIs of the {@link ControlRecord.SnapshotStore} records. */
    default Set<String> getSnapshotStores() {
        return Set.of();
    }

    /** Returns the topic IDs of the {@link ControlRecord.ReplacedChangelog} records. */
    default Set<UUID> getReplacedChangelogs() {
        return Set.of();
    }

    /** A hint that the next records are needed at once; see {@link ControlNotifier}. */
    default void expediteReads() {}

    default InputStarts getInputStarts() {
        return new InputStarts();
    }

    default AcceptedSettings getAcceptedSettings() {
        return new AcceptedSettings();
    }

    default Erasures getErasures() {
        return new Erasures();
    }

    default Endpoints getEndpoints() {
        return new Endpoints();
    }
}
