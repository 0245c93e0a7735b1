package dev.attest.log.kafka;

import dev.attest.log.kafka.protocol.CoordinatorRoute;
import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.Route;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.DescribeTransactionsResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.InitProducerIdRequest;

/**
 * Fences one session by aborting in its name, which raises the epoch past the one that the session knows. A session
 * learns a new epoch only from a successful commit, so an abort is final.
 *
 * <p>The abort cites the epoch that was just read, so it takes effect once however many workers fence at once. {@code
 * Admin.fenceProducers} would make the coordinator serve them in turn, and would erase the outcome of the last
 * transaction, which {@link dev.attest.log.kafka.marker.MarkerGuard} needs.
 */
final class SessionFencer {
    private static final long MAX_POLL_INTERVAL_MS = 50;
    private static final int UNUSED_TRANSACTION_TIMEOUT_MS = 1_000;

    private final RequestLoop loop;
    /** The description opens the connection: a session can commit, and change its epoch, during a handshake. */
    private final RequestLoop.Policy policy;

    private final String transactionalId;
    private final Route coordinator;
    private final long deadlineNanos;

    SessionFencer(RequestLoop loop, RequestLoop.Policy policy, String transactionalId) {
        this.loop = loop;
        this.policy = policy;
        this.transactionalId = transactionalId;
        coordinator = new CoordinatorRoute(loop, CoordinatorType.TRANSACTION, transactionalId);
        deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(policy.timeoutMs());
    }

    /** Completes once the abort is in the transaction log. Its markers can follow later. */
    CompletableFuture<Void> fence() {
        return repeatUntilFenced(1);
    }

    private CompletableFuture<Void> repeatUntilFenced(long delayMs) {
        DescribeTransactionsRequest.Builder request = new DescribeTransactionsRequest.Builder(
                new DescribeTransactionsRequestData().setTransactionalIds(List.of(transactionalId)));
        return loop.call(coordinator, policy, request, SessionFencer::readSession)
                .thenCompose(this::tryFence)
                .thenCompose(isFenced -> {
                    if (isFenced) {
                        return CompletableFuture.completedFuture(null);
                    }
                    if (System.nanoTime() - deadlineNanos > 0) {
                        throw new TimeoutException("the coordinator did not finish the session's last transaction");
                    }
                    return Futures.createDelay(delayMs)
                            .thenCompose(unused -> repeatUntilFenced(Math.min(delayMs + 1, MAX_POLL_INTERVAL_MS)));
                });
    }

    /** An unknown ID counts as empty. */
    private static DescribeTransactionsResponseData.TransactionState readSession(AbstractResponse response) {
        var session = ((DescribeTransactionsResponse) response)
                .data()
                .transactionStates()
                .get(0);
        Errors error = Errors.forCode(session.errorCode());
        if (error == Errors.TRANSACTIONAL_ID_NOT_FOUND) {
            return session.setTransactionState(TransactionState.EMPTY.toString());
        }
        error.maybeThrow();
        return session;
    }

    private CompletableFuture<Boolean> tryFence(DescribeTransactionsResponseData.TransactionState session) {
        return switch (TransactionState.parse(session.transactionState())) {
            // There is no outcome to keep. If something erased one, an abort would now suggest a wrong outcome.
            case EMPTY -> initializeAgain().thenApply(unused -> true);
            case PREPARE_ABORT, COMPLETE_ABORT -> CompletableFuture.completedFuture(true);
            case ONGOING, COMPLETE_COMMIT -> tryAbort(session);
            default -> CompletableFuture.completedFuture(false);
        };
    }

    private CompletableFuture<Void> initializeAgain() {
        return loop.execute(
                coordinator,
                policy,
                new InitProducerIdRequest.Builder(new InitProducerIdRequestData()
                        .setTransactionalId(transactionalId)
                        .setTransactionTimeoutMs(UNUSED_TRANSACTION_TIMEOUT_MS)));
    }

    /** Gives false if the session's state or its coordinator may have changed since {@code session}. */
    private CompletableFuture<Boolean> tryAbort(DescribeTransactionsResponseData.TransactionState session) {
        EndTxnRequestData request = new EndTxnRequestData()
                .setTransactionalId(transactionalId)
                .setProducerId(session.producerId())
                .setProducerEpoch(session.producerEpoch())
                .setCommitted(false);
        return loop.execute(
                        coordinator,
                        new RequestLoop.Policy(policy.connectionIndex(), policy.timeoutMs(), /* isRepeatable= */ false),
                        new EndTxnRequest.Builder(request, /* isTransactionV2Enabled= */ true))
                .handle((unused, error) -> {
                    if (error != null && Futures.unwrapCause(error) instanceof AuthorizationException denied) {
                        throw denied;
                    }
                    return error == null;
                });
    }
}
