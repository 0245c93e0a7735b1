package dev.attest.log.transaction;

import dev.attest.log.Futures;
import dev.attest.log.TransactionId;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.ConcurrentTransactionsException;
import org.apache.kafka.common.errors.NotCoordinatorException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The requests of one transactional ID to its coordinator, repeated until they have a definite answer. */
final class CoordinatorClient {
    /** How often the coordinator is looked up again while it answers that the previous transaction is not complete. */
    private static final long LOOKUP_INTERVAL_MS = 2_000;

    private final ProducerTransport transport;
    private final EventLoop loop;
    private final ProducerSettings settings;
    private final RetryTimer retries;
    private @Nullable CoordinatorConnection coordinator;
    private volatile @Nullable String pendingRequest;
    private volatile String lastError = "";

    CoordinatorClient(ProducerTransport transport, ProducerSettings settings) {
        this.transport = transport;
        this.settings = settings;
        loop = transport.getLoop();
        retries = new RetryTimer(loop, settings);
    }

    /** Returns what the current call waits for, or null. Thread-safe. */
    @Nullable
    String getWaitReason() {
        String request = pendingRequest;
        return request == null ? null : "sending " + request + " to the transaction coordinator: " + lastError;
    }

    /** Starts to connect to the broker that answered the last request, and returns false while that takes. */
    boolean connect() {
        return coordinator == null || coordinator.connect();
    }

    /** Gives the first transaction. A repeated request writes again, so its answer is durable. */
    CompletableFuture<TransactionId> initialize() {
        return new Call<>(
                        settings.maxBlockMs(),
                        CoordinatorConnection::initializeProducer,
                        CoordinatorConnection::initializeProducer)
                .start("InitProducerId");
    }

    /** Adds {@code partitions} to the transaction, once its predecessor is complete. Repeating it has no effect. */
    CompletableFuture<?> addPartitions(TransactionId transaction, List<TopicPartition> partitions) {
        return sendDurably(
                "AddPartitionsToTxn",
                target -> target.addPartitions(transaction, partitions).thenApply(unused -> true),
                () -> CompletableFuture.completedFuture(null));
    }

    /**
     * Commits, and gives the next transaction. The coordinator recognizes a repeated request by its epoch. {@code retryCheck} fails
     * if the request must not be sent to what may be another coordinator.
     */
    CompletableFuture<TransactionId> commit(TransactionId transaction, Supplier<CompletableFuture<?>> retryCheck) {
        return sendDurably("EndTxn", target -> target.commitTransaction(transaction), retryCheck);
    }

    /** Gives the transaction log's leader epoch at the broker that answered the last request, or -1 after an error of that request. */
    CompletableFuture<Integer> findLeaderEpoch() {
        return Futures.ignoreError(Objects.requireNonNull(coordinator).readLeaderEpoch(), ApiException.class)
                .thenApply(epoch -> epoch.orElse(-1));
    }

    private <T> CompletableFuture<T> sendDurably(
            String name,
            Function<CoordinatorConnection, CompletableFuture<T>> request,
            Supplier<CompletableFuture<?>> retryCheck) {
        return new Call<>(
                        settings.deliveryTimeoutMs(),
                        request,
                        target -> retryCheck
                                .get()
                                .thenCompose(unused -> request.apply(target))
                                .thenCompose(unused -> confirmRequest(target, request)))
                .start(name);
    }

    /**
     * A coordinator accepts a repeated commit or registration from its memory, without a write. So the answer is only a description, and
     * the rule of {@link dev.attest.log.fence.DurableState} applies.
     */
    private static <T> CompletableFuture<T> confirmRequest(
            CoordinatorConnection target, Function<CoordinatorConnection, CompletableFuture<T>> request) {
        return target.readLeaderEpoch()
                .thenCompose(epoch -> request.apply(target)
                        .thenCompose(response -> target.appendProbe()
                                .thenCompose(unused -> target.readLeaderEpoch())
                                .thenApply(laterEpoch -> {
                                    if (!laterEpoch.equals(epoch)) {
                                        throw new NotCoordinatorException(
                                                "the transaction coordinator was elected again");
                                    }
                                    return response;
                                })));
    }

    private final class Call<T> {
        private final long startMs = loop.getNowMs();
        private final long timeoutMs;
        private final Function<CoordinatorConnection, CompletableFuture<T>> request;
        private final Function<CoordinatorConnection, CompletableFuture<T>> repetition;
        private long nextLookupMs = startMs + LOOKUP_INTERVAL_MS;
        private boolean mayBeAppended;

        /** {@code repetition} replaces {@code request} once a coordinator may have appended it. */
        Call(
                long timeoutMs,
                Function<CoordinatorConnection, CompletableFuture<T>> request,
                Function<CoordinatorConnection, CompletableFuture<T>> repetition) {
            this.timeoutMs = timeoutMs;
            this.request = request;
            this.repetition = repetition;
        }

        CompletableFuture<T> start(String requestName) {
            retries.reset();
            lastError = "no response yet";
            pendingRequest = requestName;
            return sendAttempt().thenApply(response -> {
                pendingRequest = null;
                return response;
            });
        }

        private CompletableFuture<T> sendAttempt() {
            long delayMs = retries.getRemainingMs();
            if (delayMs > 0) {
                return loop.pollNetwork(delayMs).thenCompose(unused -> sendAttempt());
            }
            return (coordinator == null ? transport.findCoordinator() : CompletableFuture.completedFuture(coordinator))
                    .thenCompose(target -> {
                        coordinator = target;
                        return (mayBeAppended ? repetition : request)
                                .apply(target)
                                .exceptionallyCompose(failure -> checkCoordinator(target, failure));
                    })
                    .exceptionallyCompose(failure -> handleFailure(Futures.unwrapCause(failure)));
        }

        /**
         * Always fails. A deposed coordinator cannot replicate the completion of the previous transaction, so it answers {@code
         * CONCURRENT_TRANSACTIONS} at once until it learns of its successor.
         */
        private CompletableFuture<T> checkCoordinator(CoordinatorConnection target, Throwable failure) {
            if (!(Futures.unwrapCause(failure) instanceof ConcurrentTransactionsException)
                    || loop.getNowMs() < nextLookupMs) {
                return CompletableFuture.failedFuture(failure);
            }
            nextLookupMs = loop.getNowMs() + LOOKUP_INTERVAL_MS;
            return Futures.ignoreError(transport.findCoordinator(), RetriableException.class)
                    .thenCompose(found -> CompletableFuture.failedFuture(
                            found.map(target::hasSameBroker).orElse(true)
                                    ? failure
                                    : new NotCoordinatorException("a broker names another transaction coordinator")));
        }

        private CompletableFuture<T> handleFailure(Throwable failure) {
            if (!(failure instanceof RetriableException)) {
                return CompletableFuture.failedFuture(failure);
            }
            lastError = failure.toString();
            if (loop.getNowMs() - startMs > timeoutMs) {
                throw new TimeoutException(
                        "no answer from the coordinator of " + settings.transactionalId() + " within " + timeoutMs
                                + " ms",
                        failure);
            }
            if (failure instanceof ConcurrentTransactionsException) {
                retries.backOffSlowly(loop.getNowMs() - startMs);
            } else {
                mayBeAppended = true;
                coordinator = null;
                retries.backOff();
            }
            return loop.pollNetwork(retries.getRemainingMs()).thenCompose(unused -> sendAttempt());
        }
    }
}
