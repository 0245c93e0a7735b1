package dev.attest.log.kafka.marker;

import dev.attest.log.kafka.protocol.BrokerConnections;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TransactionalIdNotFoundException;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.EndTxnResponse;
import org.jspecify.annotations.Nullable;

/**
 * Fences a session by aborting in its name. The abort cites the epoch that was just read, so it takes effect at most
 * once however many workers fence at once, and it raises the epoch past the one that the session knows.
 */
final class AbortingFencer {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long MAX_POLL_INTERVAL_MS = 50;

    private final Admin admin;
    private final AdminClientConfig config;

    AbortingFencer(Admin admin, AdminClientConfig config) {
        this.admin = admin;
        this.config = config;
    }

    /** Blocks until the session's state is an abort, which is final, or the ID has no transaction to remember. */
    void fence(String transactionalId) throws ExecutionException, InterruptedException {
        long startNanos = System.nanoTime();
        for (long delayMs = 0;
                System.nanoTime() - startNanos < TIMEOUT_NANOS;
                delayMs = Math.min(delayMs + 1, MAX_POLL_INTERVAL_MS)) {
            Thread.sleep(delayMs);
            TransactionDescription session = describeSession(transactionalId);
            // An abort after another initialisation would break the inference of TransactionOutcome.
            if (session == null || session.state() == TransactionState.EMPTY) {
                admin.fenceProducers(List.of(transactionalId)).all().get();
                return;
            } else if (session.state() == TransactionState.COMPLETE_ABORT) {
                return;
            } else if (session.state() == TransactionState.ONGOING
                    || session.state() == TransactionState.COMPLETE_COMMIT) {
                requestAbort(transactionalId, session);
            }
        }
        throw new TimeoutException("the coordinator did not finish the transaction of " + transactionalId);
    }

    private @Nullable TransactionDescription describeSession(String transactionalId)
            throws ExecutionException, InterruptedException {
        try {
            return admin.describeTransactions(List.of(transactionalId))
                    .description(transactionalId)
                    .get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof TransactionalIdNotFoundException) {
                return null;
            }
            throw e;
        }
    }

    /** Only the session's next state shows the outcome: an error usually means that the state changed meanwhile. */
    private void requestAbort(String transactionalId, TransactionDescription session) throws InterruptedException {
        EndTxnRequestData request = new EndTxnRequestData()
                .setTransactionalId(transactionalId)
                .setProducerId(session.producerId())
                .setProducerEpoch((short) session.producerEpoch())
                .setCommitted(false);
        try (BrokerConnections connections = new BrokerConnections(config)) {
            Errors error = ((EndTxnResponse)
                            connections.call(session.coordinatorId(), new EndTxnRequest.Builder(request, true)))
                    .error();
            if (error.exception() instanceof AuthorizationException denied) {
                throw denied;
            }
        } catch (IOException e) {
            // The next description finds the current coordinator.
        }
    }
}
