package dev.attest.testkit.simulation;

import dev.attest.log.fence.TransactionCoordinator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.protocol.Errors;

/** The requests of one fence. */
final class SimulatedCoordinator implements TransactionCoordinator {
    private record Reply<T>(T value, long electionCount) {}

    private final SimulatedCluster cluster;
    private final SimulatedConnection connection;
    private final TransactionalId id;
    private long electionCount;
    private long failureCount;

    SimulatedCoordinator(SimulatedCluster cluster, SimulatedConnection connection, TransactionalId id) {
        this.cluster = cluster;
        this.connection = connection;
        this.id = id;
    }

    @Override
    public CompletableFuture<Description> describeTransaction() {
        return sendRequest(id::describeState);
    }

    @Override
    public CompletableFuture<?> abortTransaction(Description expected) {
        return sendRequest(() -> id.abortAtEpoch(expected.epoch())).thenAccept(Errors::maybeThrow);
    }

    /** The simulated brokers write no marker while a transaction is open, so a fence has no cause for this request. */
    @Override
    public CompletableFuture<?> commitTransaction(Description expected) {
        throw new IllegalStateException("a fence commits a transaction that has no commit marker: " + expected);
    }

    @Override
    public CompletableFuture<?> initializeProducer() {
        return sendWrite(() -> id.initializeProducer() != null);
    }

    @Override
    public CompletableFuture<?> appendProbe() {
        return sendWrite(() -> !cluster.getTransactionLog().isFollowerPaused());
    }

    /** The partitions answer without latency or faults. */
    @Override
    public CompletableFuture<Boolean> hasLaterTransaction(Description decided) {
        return CompletableFuture.completedFuture(id.hasLaterTransaction(decided.epoch()));
    }

    @Override
    public long getInterruptionCount() {
        return electionCount + failureCount;
    }

    @Override
    public boolean canSeeElections() {
        return true;
    }

    @Override
    public CompletableFuture<?> createDelay(long delayMs) {
        CompletableFuture<Boolean> delay = new CompletableFuture<>();
        connection.scheduleInClient(delayMs, () -> delay.complete(true));
        return delay;
    }

    @Override
    public long getNowMs() {
        return cluster.getScheduler().getMonotonicMs();
    }

    private CompletableFuture<?> sendWrite(Supplier<Boolean> write) {
        return sendRequest(() -> write.get() ? Errors.NONE : Errors.COORDINATOR_NOT_AVAILABLE)
                .thenAccept(Errors::maybeThrow);
    }

    private <T> CompletableFuture<T> sendRequest(Supplier<T> handler) {
        return connection
                .call(
                        id.getRoute(),
                        /* timeoutMs= */ 0,
                        () -> new Reply<>(
                                handler.get(), cluster.getTransactionLog().getElectionCount()))
                .handle((reply, failure) -> {
                    if (failure != null) {
                        failureCount++;
                        throw new DisconnectException("no response from the transaction coordinator");
                    }
                    electionCount = reply.electionCount();
                    return reply.value();
                });
    }
}
