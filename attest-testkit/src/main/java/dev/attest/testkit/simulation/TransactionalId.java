package dev.attest.testkit.simulation;

import dev.attest.log.LogException;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The transaction coordinator's state of one session, under transaction version 2: a request names its producer epoch
 * and its transaction, so a delayed or repeated one never acts on a later transaction.
 */
final class TransactionalId {
    private final SimulatedCluster cluster;
    private final UUID sessionId;
    private int currentEpoch;
    private long currentNumber;
    private @Nullable SimulatedTransaction current;

    TransactionalId(SimulatedCluster cluster, UUID sessionId) {
        this.cluster = cluster;
        this.sessionId = sessionId;
    }

    Route getRoute() {
        return new Route(Route.Kind.TRANSACTION_COORDINATOR, sessionId);
    }

    /** Aborts the open transaction, invalidates all earlier epochs and returns the new one. */
    int bumpEpoch() {
        if (current != null) {
            current.abort();
        }
        return ++currentEpoch;
    }

    /** Returns transaction {@code number}, which begins if needed, or null while its predecessor lacks a marker. */
    @Nullable
    SimulatedTransaction joinTransaction(int epoch, long number) {
        requireCurrent(epoch, number);
        if (current == null || number > currentNumber) {
            if (current != null && !current.isComplete()) {
                return null;
            }
            SimulatedTransaction started = new SimulatedTransaction(cluster, sessionId);
            current = started;
            currentNumber = number;
            cluster.getScheduler().schedule(cluster.getTransactionTimeoutMs(), () -> {
                if (started.isOpen()) {
                    bumpEpoch();
                }
            });
        }
        return current;
    }

    /** Commits transaction {@code number}. A retry fails on a fenced session even if the first attempt committed. */
    void commit(int epoch, long number) {
        requireCurrent(epoch, number);
        Objects.requireNonNull(current).commit();
    }

    private void requireCurrent(int epoch, long number) {
        if (epoch != currentEpoch || number < currentNumber) {
            throw new LogException("session " + sessionId + " is fenced", null);
        }
    }
}
