package dev.attest.testkit.simulation;

import dev.attest.log.LogException;
import dev.attest.log.SessionIds;
import dev.attest.log.TransactionId;
import dev.attest.log.fence.TransactionCoordinator.Description;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The transaction coordinator's state of one producer, under transaction version 2: each decision raises the producer
 * epoch, so a delayed or repeated request never acts on a later transaction.
 */
final class TransactionalId {
    /** One record of {@code __transaction_state}, which registers the first {@code partitionCount} partitions. */
    private record Metadata(
            TransactionId producer,
            TransactionState state,
            @Nullable SimulatedTransaction transaction,
            int partitionCount) {}

    private final SimulatedCluster cluster;
    private final UUID producerId;

    /** The transactions that the coordinator has lost. Their producer can continue them. */
    private final Map<TransactionId, SimulatedTransaction> lostTransactions = new HashMap<>();

    private Metadata metadata;

    TransactionalId(SimulatedCluster cluster, UUID producerId) {
        this.cluster = cluster;
        this.producerId = producerId;
        metadata = createUninitializedMetadata();
    }

    long getKafkaProducerId() {
        return metadata.producer().producerId();
    }

    UUID getProducerId() {
        return producerId;
    }

    Route getRoute() {
        return new Route(Route.Kind.TRANSACTION_COORDINATOR, producerId);
    }

    /** Aborts the open transaction and returns a new epoch, or returns null while the log accepts no write. */
    @Nullable
    TransactionId initializeProducer() {
        if (cluster.getTransactionLog().isFollowerPaused()) {
            return null;
        }
        applyAbort();
        writeState(TransactionState.EMPTY, getEpoch(), metadata.transaction());
        return metadata.producer();
    }

    /** Aborts the open transaction and invalidates all earlier epochs, once that is replicated. */
    void applyAbort() {
        SimulatedTransaction transaction = metadata.transaction();
        boolean isOngoing = metadata.state() == TransactionState.ONGOING;
        // Without an open transaction, only the markers of the previous decision can remain.
        writeState(
                isOngoing ? TransactionState.PREPARE_ABORT : TransactionState.COMPLETE_ABORT,
                getEpoch() + 1,
                transaction);
        if (transaction != null) {
            transaction.abort();
        }
    }

    boolean hasAllMarkers() {
        return metadata.transaction() == null || metadata.transaction().isComplete();
    }

    boolean hasLaterTransaction(int decisionEpoch) {
        return metadata.transaction() != null && metadata.transaction().hasLaterTransaction(decisionEpoch);
    }

    /** Returns whether a partition has refused a marker, so that the coordinator sends no further one. */
    boolean hasCancelledMarkers() {
        return metadata.transaction() != null && metadata.transaction().isAbandoned();
    }

    /** Returns whether a partition still shows the cause of {@link #hasCancelledMarkers}. */
    boolean isStuck() {
        return hasCancelledMarkers() && hasLaterTransaction(getEpoch());
    }

    boolean hasPendingMarker(SimulatedPartition partition) {
        return metadata.transaction() != null && metadata.transaction().hasPendingMarker(partition);
    }

    Description describeState() {
        TransactionState loadedState = cluster.getTransactionLog().findLoadedState(this);
        if (loadedState != null) {
            return new Description(loadedState, 0, getEpoch() + 1);
        }
        boolean isAbortDelayed = metadata.state() == TransactionState.COMPLETE_ABORT && !hasAllMarkers();
        return new Description(isAbortDelayed ? TransactionState.PREPARE_ABORT : metadata.state(), 0, getEpoch());
    }

    /** Handles an abort request that cites {@code describedEpoch}. A retry is accepted without a write. */
    Errors abortAtEpoch(int describedEpoch) {
        Description actual = describeState();
        if (actual.state() == TransactionState.PREPARE_ABORT || actual.state() == TransactionState.PREPARE_COMMIT) {
            return Errors.CONCURRENT_TRANSACTIONS;
        } else if (actual.state() == TransactionState.COMPLETE_ABORT && actual.epoch() == describedEpoch + 1) {
            return Errors.NONE;
        } else if (actual.epoch() != describedEpoch) {
            return Errors.PRODUCER_FENCED;
        }
        return cluster.getTransactionLog().appendAbort(this) ? Errors.NONE : Errors.COORDINATOR_NOT_AVAILABLE;
    }

    /** Adds {@code partition} to the transaction with {@code id}, which begins if needed. Returns null while it cannot. */
    @Nullable
    SimulatedTransaction joinTransaction(TransactionId id, SimulatedPartition partition) {
        requireCurrent(id);
        SimulatedTransaction transaction = metadata.transaction();
        if (transaction == null || metadata.state() != TransactionState.ONGOING) {
            if (!hasAllMarkers() || cluster.getTransactionLog().isFollowerPaused()) {
                return null;
            }
            SimulatedTransaction lost = lostTransactions.remove(id);
            transaction = lost == null
                    ? new SimulatedTransaction(cluster, SessionIds.getSessionId(producerId), id, this::writeCompletion)
                    : lost.reload(0);
            scheduleTimeout(transaction);
        }
        if (transaction.addPartition(partition)) {
            writeState(TransactionState.ONGOING, getEpoch(), transaction);
        }
        return transaction;
    }

    /**
     * Commits the transaction with {@code id}, or returns false while the log accepts no write. A retry fails on a
     * fenced session even if the first attempt committed.
     */
    boolean commit(TransactionId id) {
        boolean isRetry = metadata.state() == TransactionState.PREPARE_COMMIT
                || metadata.state() == TransactionState.COMPLETE_COMMIT;
        requireCurrent(isRetry ? new TransactionId(id.producerId(), id.producerEpoch() + 1) : id);
        if (cluster.getTransactionLog().isFollowerPaused()) {
            return false;
        } else if (isRetry) {
            return true;
        } else if (metadata.state() != TransactionState.ONGOING) {
            throw new LogException("session " + producerId + " cannot commit in state " + metadata.state(), null);
        }
        SimulatedTransaction transaction = Objects.requireNonNull(metadata.transaction());
        var hasDelayedMarker = cluster.getTransactionLog().takeDelayedMarker(transaction);
        if (hasDelayedMarker != null) {
            transaction.abortAfterDelayedMarker(hasDelayedMarker);
            applyAbort();
            requireCurrent(id);
        }
        SimulatedTransactionLog.Conflict conflict = cluster.getTransactionLog().takeConflict(transaction);
        if (conflict != null) {
            transaction.applyConflict(conflict);
            if (!conflict.isCommitDurable()) {
                applyAbort();
                requireCurrent(id);
            }
        }
        cluster.getTransactionLog().applyWithheldMarkers(this, transaction);
        writeState(TransactionState.PREPARE_COMMIT, getEpoch() + 1, transaction);
        transaction.commit();
        return true;
    }

    /** Removes the ID unless its transaction is incomplete. A later initialization gets another producer ID. */
    void expire() {
        if (hasAllMarkers()) {
            writeMetadata(createUninitializedMetadata());
        }
    }

    /** Continues from the last record that a truncation has left, as a newly elected coordinator does. */
    void reloadMetadata() {
        SimulatedTransaction previous = metadata.transaction();
        TransactionState state = metadata.state();
        boolean isIncomplete = state == TransactionState.ONGOING
                || state == TransactionState.PREPARE_COMMIT
                || state == TransactionState.PREPARE_ABORT;
        if (previous == null || !isIncomplete) {
            metadata =
                    getEpoch() < 0 ? createUninitializedMetadata() : new Metadata(metadata.producer(), state, null, 0);
            return;
        }
        SimulatedTransaction transaction = previous.reload(metadata.partitionCount());
        metadata = new Metadata(metadata.producer(), state, transaction, metadata.partitionCount());
        switch (state) {
            case PREPARE_COMMIT -> transaction.commit();
            case PREPARE_ABORT -> transaction.abort();
            default -> scheduleTimeout(transaction);
        }
    }

    private int getEpoch() {
        return metadata.producer().producerEpoch();
    }

    private Metadata createUninitializedMetadata() {
        return new Metadata(new TransactionId(cluster.allocateProducerId(), -1), TransactionState.EMPTY, null, 0);
    }

    private void scheduleTimeout(SimulatedTransaction transaction) {
        cluster.getScheduler().schedule(cluster.getTransactionTimeoutMs(SessionIds.getSessionId(producerId)), () -> {
            if (transaction.isOpen()) {
                applyAbort();
            }
        });
    }

    private void writeCompletion() {
        if (metadata.state() == TransactionState.PREPARE_COMMIT) {
            writeState(TransactionState.COMPLETE_COMMIT, getEpoch(), null);
        } else if (metadata.state() == TransactionState.PREPARE_ABORT) {
            writeState(TransactionState.COMPLETE_ABORT, getEpoch(), null);
        }
    }

    private void writeState(TransactionState state, int epoch, @Nullable SimulatedTransaction transaction) {
        writeMetadata(new Metadata(
                new TransactionId(getKafkaProducerId(), epoch),
                state,
                transaction,
                transaction == null ? 0 : transaction.getPartitionCount()));
    }

    private void writeMetadata(Metadata next) {
        Metadata previous = metadata;
        metadata = next;
        cluster.getTransactionLog().appendRecord(this, () -> {
            SimulatedTransaction transaction = metadata.transaction();
            if (transaction != null) {
                transaction.abandon();
                lostTransactions.put(transaction.getId(), transaction);
            }
            metadata = previous;
        });
    }

    private void requireCurrent(TransactionId id) {
        if (!id.equals(metadata.producer())) {
            throw new LogException("session " + producerId + " is fenced", null);
        }
    }
}
