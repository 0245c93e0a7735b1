package dev.attest.testkit.simulation;

import dev.attest.log.LogException;
import dev.attest.log.SessionIds;
import dev.attest.log.fence.TransactionCoordinator.Description;
import java.util.Objects;
import java.util.UUID;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The transaction coordinator's state of one producer, under transaction version 2: a request names its producer epoch
 * and its transaction, so a delayed or repeated one never acts on a later transaction.
 */
final class TransactionalId {
    private final SimulatedCluster cluster;
    private final UUID producerId;
    private final long kafkaProducerId;
    private TransactionState decision = TransactionState.EMPTY;
    private int currentEpoch = -1;
    private int commitCount;
    private long currentNumber;
    private @Nullable SimulatedTransaction current;

    TransactionalId(SimulatedCluster cluster, UUID producerId) {
        this.cluster = cluster;
        this.producerId = producerId;
        kafkaProducerId = cluster.allocateProducerId();
    }

    long getKafkaProducerId() {
        return kafkaProducerId;
    }

    UUID getProducerId() {
        return producerId;
    }

    Route getRoute() {
        return new Route(Route.Kind.TRANSACTION_COORDINATOR, producerId);
    }

    /** Aborts the open transaction and returns a new epoch, or returns null while the log accepts no write. */
    @Nullable
    Integer initializeProducer() {
        if (cluster.getTransactionLog().isFollowerPaused()) {
            return null;
        }
        applyAbort();
        decision = TransactionState.EMPTY;
        return currentEpoch;
    }

    /** Aborts the open transaction and invalidates all earlier epochs, once that is replicated. */
    void applyAbort() {
        if (current != null) {
            current.abort();
        }
        decision = TransactionState.PREPARE_ABORT;
        currentEpoch++;
    }

    boolean hasAllMarkers() {
        return current == null || current.isComplete();
    }

    /** The described epoch also grows with each commit, as on Kafka. */
    Description describeState() {
        int epoch = currentEpoch + commitCount;
        TransactionState loadedState = cluster.getTransactionLog().findLoadedState(this);
        if (loadedState != null) {
            return new Description(loadedState, 0, epoch + 1);
        }
        boolean hasAllMarkers = hasAllMarkers();
        TransactionState state = switch (decision) {
            case PREPARE_COMMIT -> hasAllMarkers ? TransactionState.COMPLETE_COMMIT : decision;
            case PREPARE_ABORT -> hasAllMarkers ? TransactionState.COMPLETE_ABORT : decision;
            default -> decision;
        };
        return new Description(state, 0, epoch);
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

    /** Returns transaction {@code number}, which begins if needed, or null while it cannot begin. */
    @Nullable
    SimulatedTransaction joinTransaction(int epoch, long number) {
        requireCurrent(epoch, number);
        if (current == null || number > currentNumber) {
            if ((current != null && !current.isComplete())
                    || cluster.getTransactionLog().isFollowerPaused()) {
                return null;
            }
            SimulatedTransaction started = new SimulatedTransaction(
                    cluster, SessionIds.getSessionId(producerId), kafkaProducerId, currentEpoch + commitCount);
            current = started;
            currentNumber = number;
            decision = TransactionState.ONGOING;
            cluster.getScheduler()
                    .schedule(cluster.getTransactionTimeoutMs(SessionIds.getSessionId(producerId)), () -> {
                        if (started.isOpen()) {
                            applyAbort();
                        }
                    });
        }
        return current;
    }

    /**
     * Commits transaction {@code number}, or returns false while the log accepts no write. A retry fails on a fenced
     * session even if the first attempt committed.
     */
    boolean commit(int epoch, long number) {
        requireCurrent(epoch, number);
        if (cluster.getTransactionLog().isFollowerPaused()) {
            return false;
        }
        if (decision == TransactionState.ONGOING) {
            var hasDelayedMarker = cluster.getTransactionLog().takeDelayedMarker();
            if (hasDelayedMarker != null) {
                Objects.requireNonNull(current).abortAfterDelayedMarker(hasDelayedMarker);
                applyAbort();
                requireCurrent(epoch, number);
            }
            SimulatedTransactionLog.Conflict conflict =
                    Objects.requireNonNull(current).hasSeveralPartitions()
                            ? cluster.getTransactionLog().takeConflict()
                            : null;
            if (conflict != null) {
                Objects.requireNonNull(current).applyConflict(conflict);
                if (!conflict.isCommitDurable()) {
                    applyAbort();
                    requireCurrent(epoch, number);
                }
            }
            decision = TransactionState.PREPARE_COMMIT;
            commitCount++;
            Objects.requireNonNull(current).commit();
        }
        return true;
    }

    private void requireCurrent(int epoch, long number) {
        if (epoch != currentEpoch || number < currentNumber) {
            throw new LogException("session " + producerId + " is fenced", null);
        }
    }
}
