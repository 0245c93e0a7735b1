package dev.attest.log.kafka;

import dev.attest.log.Futures;
import dev.attest.log.kafka.protocol.CoordinatorRoute;
import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.Route;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.InvalidTxnTimeoutException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TransactionState;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.DescribeTransactionsResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.InitProducerIdRequest;

/**
 * One bit outside the application's topics and consumer group, stored as the parity of the transaction timeout of a
 * transactional ID that never begins a transaction. The coordinator deletes it
 * {@code transactional.id.expiration.ms} after the last write.
 */
final class StateFlag {
    private static final int CLEARED_PARITY = 1;
    private static final int SET_PARITY = 0;

    /** The lowest limit that leaves a positive timeout of each parity. */
    private static final int MIN_TIMEOUT_LIMIT_MS = 2;

    private final RequestLoop loop;
    private final RequestLoop.Policy policy;
    private final String transactionalId;
    private final Route coordinator;
    private final int transactionTimeoutMs;

    /** {@code transactionTimeoutMs} is that of the client's sessions. A write waits about that long for its replication. */
    StateFlag(RequestLoop loop, RequestLoop.Policy policy, String transactionalId, int transactionTimeoutMs) {
        this.transactionTimeoutMs = Math.max(MIN_TIMEOUT_LIMIT_MS, transactionTimeoutMs);
        this.loop = loop;
        this.policy = policy;
        this.transactionalId = transactionalId;
        coordinator = new CoordinatorRoute(loop, CoordinatorType.TRANSACTION, transactionalId);
    }

    /** Gives false if the transactional ID does not exist, or if this client may not describe it. */
    CompletableFuture<Boolean> fetchValue() {
        return Futures.ignoreError(describeId(), TransactionalIdAuthorizationException.class)
                .thenApply(state -> state.filter(StateFlag::isSet).isPresent());
    }

    /** Gives false if the transactional ID does not exist. */
    CompletableFuture<Boolean> isCleared() {
        return describeId().thenApply(state -> state.errorCode() == Errors.NONE.code() && !isSet(state));
    }

    /** The write cites the described producer epoch, so a delayed request cannot undo a later {@link #clearValue}. */
    CompletableFuture<Void> setValue() {
        // After a failed first write, the coordinator describes the ID with epoch -1, which no request may cite.
        return describeId()
                .thenCompose(state -> state.errorCode() == Errors.NONE.code() && state.producerEpoch() >= 0
                        ? CompletableFuture.completedFuture(state)
                        : clearValue().thenCompose(unused -> describeId()))
                .thenCompose(state -> {
                    Errors.forCode(state.errorCode()).maybeThrow();
                    return initializeId(
                            new InitProducerIdRequestData()
                                    .setProducerId(state.producerId())
                                    .setProducerEpoch(state.producerEpoch()),
                            SET_PARITY,
                            transactionTimeoutMs);
                })
                .exceptionallyCompose(this::acceptConcurrentWrite);
    }

    CompletableFuture<Void> clearValue() {
        return initializeId(new InitProducerIdRequestData(), CLEARED_PARITY, transactionTimeoutMs);
    }

    /** Succeeds if {@code failure} reports another client's write, and the flag is set after it. */
    private CompletableFuture<Void> acceptConcurrentWrite(Throwable failure) {
        return Futures.unwrapCause(failure) instanceof ProducerFencedException
                ? describeId()
                        .thenCompose(state -> isSet(state)
                                ? CompletableFuture.completedFuture(null)
                                : CompletableFuture.failedFuture(failure))
                : CompletableFuture.failedFuture(failure);
    }

    private static boolean isSet(TransactionState state) {
        return state.errorCode() == Errors.NONE.code() && state.transactionTimeoutMs() % 2 == SET_PARITY;
    }

    /**
     * Writes the highest timeout of {@code parity} up to {@code limitMs}, because the coordinator also uses it as the
     * timeout of the write's replication. Halves {@code limitMs} while it exceeds {@code transaction.max.timeout.ms},
     * since a command may lack the workers' settings.
     */
    private CompletableFuture<Void> initializeId(InitProducerIdRequestData template, int parity, int limitMs) {
        InitProducerIdRequestData request = template.duplicate()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(limitMs % 2 == parity ? limitMs : limitMs - 1);
        return loop.execute(coordinator, policy, new InitProducerIdRequest.Builder(request))
                .exceptionallyCompose(failure -> Futures.unwrapCause(failure) instanceof InvalidTxnTimeoutException
                                && limitMs / 2 >= MIN_TIMEOUT_LIMIT_MS
                        ? initializeId(template, parity, limitMs / 2)
                        : CompletableFuture.failedFuture(failure));
    }

    /** The result has no error other than {@code TRANSACTIONAL_ID_NOT_FOUND}. */
    private CompletableFuture<TransactionState> describeId() {
        var request = new DescribeTransactionsRequestData().setTransactionalIds(List.of(transactionalId));
        return loop.call(coordinator, policy, new DescribeTransactionsRequest.Builder(request), response -> {
            TransactionState state = ((DescribeTransactionsResponse) response)
                    .data()
                    .transactionStates()
                    .get(0);
            if (state.errorCode() != Errors.TRANSACTIONAL_ID_NOT_FOUND.code()) {
                Errors.forCode(state.errorCode()).maybeThrow();
            }
            return state;
        });
    }
}
