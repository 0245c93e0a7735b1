package dev.attest.testkit.simulation;

import dev.attest.log.SessionIds;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The replication of the coordinators' log. While an in-sync follower is paused, no write is acknowledged. An abort is
 * still appended: a newly elected coordinator describes it, and it is lost if the paused follower is elected. The other
 * writes, and the markers of such an abort, wait for the follower.
 */
public final class SimulatedTransactionLog {
    /**
     * Two coordinators that decide one transaction in opposite ways.
     *
     * @param isCommitDurable whether the later decision, which clients see, is the commit
     * @param isAborted selects the partitions whose first marker aborts
     */
    public record Conflict(boolean isCommitDurable, Predicate<TopicPartition> isAborted) {}

    private final Queue<Conflict> conflicts = new ArrayDeque<>();

    /** The number of coordinators that have loaded each unreplicated abort. */
    private final Map<TransactionalId, Integer> loadCounts = new LinkedHashMap<>();

    private final Set<UUID> sessionsAtEpochLimit = new HashSet<>();
    private @Nullable Predicate<TopicPartition> hasDelayedMarker;
    private @Nullable Predicate<TopicPartition> isMarkerWithheld;
    private CompletableFuture<Runnable> decisionLoss = new CompletableFuture<>();
    private final UndoLog<TransactionalId> records = new UndoLog<>();
    private final Set<TransactionalId> truncatedIds = new LinkedHashSet<>();
    private boolean isFollowerPaused;
    private long electionCount;

    SimulatedTransactionLog() {}

    void recordEpochLimit(UUID producerId) {
        sessionsAtEpochLimit.add(SessionIds.getSessionId(producerId));
    }

    /** Returns whether a producer of the session has reported that it is near its last epoch. */
    public boolean hasReachedEpochLimit(UUID sessionId) {
        return sessionsAtEpochLimit.contains(sessionId);
    }

    /** Returns the argument with which {@link #truncateTo} restores the present states. */
    public long getEndOffset() {
        return records.getEndOffset();
    }

    /**
     * Elects a coordinator that lacks the records from {@code offset} on, for the transactional IDs that {@code
     * isInPartition} selects. An initialization, a partition's registration, a decision and its completion are records.
     * Markers that the old coordinator has not written yet are lost. The new one aborts an open transaction at its
     * timeout, repeats the markers of a prepared one, and stays prepared if a partition has a later epoch.
     */
    public void truncateTo(long offset, Predicate<UUID> isInPartition) {
        resumeFollower(/* isElected= */ true);
        for (TransactionalId id :
                records.truncateTo(offset, candidate -> isInPartition.test(candidate.getProducerId()))) {
            truncatedIds.add(id);
            id.reloadMetadata();
        }
    }

    void appendRecord(TransactionalId id, Runnable undo) {
        records.append(id, undo);
    }

    public void pauseFollower() {
        isFollowerPaused = true;
    }

    /** Elects another broker that has the unreplicated records. */
    public void moveCoordinator() {
        electionCount++;
        reloadCoordinator();
        truncatedIds.stream()
                .filter(TransactionalId::hasCancelledMarkers)
                .toList()
                .forEach(TransactionalId::reloadMetadata);
    }

    /** Returns whether a coordinator has cancelled markers that no partition refuses any more. Only an election repeats them. */
    public boolean needsElection() {
        return truncatedIds.stream().anyMatch(id -> id.hasCancelledMarkers() && !id.isStuck());
    }

    /** Elects the same broker again, which no client notices. */
    public void reloadCoordinator() {
        loadCounts.replaceAll((id, count) -> count + 1);
    }

    /** Resumes the follower, which fetches the unreplicated records unless it {@code isElected} first. */
    public void resumeFollower(boolean isElected) {
        isFollowerPaused = false;
        if (isElected) {
            electionCount++;
        } else {
            loadCounts.keySet().forEach(TransactionalId::applyAbort);
        }
        loadCounts.clear();
    }

    /** Applies {@code conflict} to the next transaction with records in several partitions that no earlier conflict takes. */
    public void tearTransaction(Conflict conflict) {
        conflicts.add(conflict);
    }

    /** Aborts the next transaction, except where {@code hasMarker} lets the previous one's marker commit it, as on Kafka 4.1. */
    public void deliverDelayedMarker(Predicate<TopicPartition> hasMarker) {
        hasDelayedMarker = hasMarker;
    }

    @Nullable
    Predicate<TopicPartition> takeDelayedMarker(SimulatedTransaction transaction) {
        if (hasDelayedMarker == null || transaction.countWrittenPartitions() == 0) {
            return null;
        }
        Predicate<TopicPartition> taken = hasDelayedMarker;
        hasDelayedMarker = null;
        return taken;
    }

    /**
     * Withholds the selected markers of the next commit with records in several partitions. Gives, at that commit, the
     * election of a coordinator that lacks its decision.
     */
    public CompletableFuture<Runnable> withholdMarkers(Predicate<TopicPartition> isWithheld) {
        isMarkerWithheld = isWithheld;
        decisionLoss = new CompletableFuture<>();
        return decisionLoss;
    }

    /** Precedes the record of the commit of {@code transaction}. */
    void applyWithheldMarkers(TransactionalId id, SimulatedTransaction transaction) {
        if (isMarkerWithheld != null && transaction.countWrittenPartitions() >= 2) {
            transaction.withholdMarkers(isMarkerWithheld);
            isMarkerWithheld = null;
            long offset = getEndOffset();
            decisionLoss.complete(() -> truncateTo(offset, id.getProducerId()::equals));
        }
    }

    public boolean hasPendingTear() {
        return !conflicts.isEmpty();
    }

    /** Drops the conflicts that no transaction has met. */
    public void cancelTears() {
        conflicts.clear();
    }

    /** Returns the conflict for a commit request, after its two elections, or null. */
    @Nullable
    Conflict takeConflict(SimulatedTransaction transaction) {
        if (conflicts.isEmpty() || transaction.countWrittenPartitions() < 2) {
            return null;
        }
        electionCount += 2;
        return conflicts.poll();
    }

    boolean isFollowerPaused() {
        return isFollowerPaused;
    }

    long getElectionCount() {
        return electionCount;
    }

    /** Returns whether the abort is acknowledged. */
    boolean appendAbort(TransactionalId id) {
        if (isFollowerPaused) {
            loadCounts.putIfAbsent(id, 0);
        } else {
            id.applyAbort();
        }
        return !isFollowerPaused;
    }

    /** Returns the unreplicated state of {@code id} that the coordinator has loaded, or null. */
    @Nullable
    TransactionState findLoadedState(TransactionalId id) {
        return switch (loadCounts.getOrDefault(id, 0)) {
            case 0 -> null;
            case 1 -> TransactionState.PREPARE_ABORT;
            // The first coordinator that loaded the abort has appended its completion.
            default -> TransactionState.COMPLETE_ABORT;
        };
    }
}
