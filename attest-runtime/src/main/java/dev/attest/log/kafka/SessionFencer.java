package dev.attest.log.kafka;

import dev.attest.log.kafka.protocol.BrokerConnections;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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

/**
 * Fences a session by aborting in its name, which raises the epoch past the one that the session knows. A session
 * learns a new epoch only from a successful commit, so an abort is final.
 *
 * <p>The abort cites the epoch that was just read, so it takes effect once however many workers fence at once. {@code
 * Admin.fenceProducers} would make the coordinator serve them in turn, and would erase the outcome of the last
 * transaction, which {@link dev.attest.log.kafka.marker.MarkerGuard} needs.
 */
final class SessionFencer implements Client {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long MAX_POLL_INTERVAL_MS = 50;

    private final Admin admin;
    private final AdminClientConfig config;
    private final ExecutorService executor = Executors.newCachedThreadPool(task -> Futures.createThread("fence", task));

    SessionFencer(Admin admin, Map<String, Object> adminSettings) {
        this.admin = admin;
        config = new AdminClientConfig(adminSettings);
    }

    /** Completes once the abort is in the transaction log. Its markers can follow later. */
    CompletableFuture<Void> fence(String transactionalId) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        fenceSession(transactionalId);
                    } catch (ExecutionException | InterruptedException e) {
                        throw new CompletionException(e);
                    }
                },
                executor);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    /** A new client can select a bootstrap server that is silent, so the first connect timeouts are short. */
    private void fenceSession(String transactionalId) throws ExecutionException, InterruptedException {
        long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
        for (long connectTimeoutMs = BrokerConnections.CONNECT_TIMEOUT_MS;
                ;
                connectTimeoutMs = Math.min(2 * connectTimeoutMs, BrokerConnections.MAX_CONNECT_TIMEOUT_MS)) {
            // The attempts share a connection: a session can commit, and change its epoch, during each handshake.
            try (BrokerConnections connections = new BrokerConnections(config, connectTimeoutMs)) {
                for (long delayMs = 1;
                        !tryFence(transactionalId, connections);
                        delayMs = Math.min(delayMs + 1, MAX_POLL_INTERVAL_MS)) {
                    if (System.nanoTime() - deadlineNanos > 0) {
                        throw new TimeoutException("the coordinator did not finish the session's last transaction");
                    }
                    Thread.sleep(delayMs);
                }
                return;
            } catch (IOException e) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new TimeoutException("no answer from the coordinator of " + transactionalId, e);
                }
                Thread.sleep(MAX_POLL_INTERVAL_MS);
            }
        }
    }

    private boolean tryFence(String transactionalId, BrokerConnections connections)
            throws ExecutionException, IOException, InterruptedException {
        TransactionDescription session = Futures.ignoreErrors(
                        admin.describeTransactions(List.of(transactionalId)).description(transactionalId),
                        TransactionalIdNotFoundException.class)
                .get()
                .orElse(null);
        if (session == null || session.state() == TransactionState.EMPTY) {
            // There is no outcome to keep. If something erased one, an abort would now suggest a wrong outcome.
            admin.fenceProducers(List.of(transactionalId)).all().get();
            return true;
        }
        return switch (session.state()) {
            case PREPARE_ABORT, COMPLETE_ABORT -> true;
            case ONGOING, COMPLETE_COMMIT -> tryAbort(transactionalId, session, connections);
            default -> false;
        };
    }

    /** Returns false if the session's state or its coordinator may have changed since {@code session}. */
    private static boolean tryAbort(
            String transactionalId, TransactionDescription session, BrokerConnections connections)
            throws IOException, InterruptedException {
        EndTxnRequestData request = new EndTxnRequestData()
                .setTransactionalId(transactionalId)
                .setProducerId(session.producerId())
                .setProducerEpoch((short) session.producerEpoch())
                .setCommitted(false);
        Errors error = ((EndTxnResponse) connections.call(
                        session.coordinatorId(),
                        new EndTxnRequest.Builder(request, /* isTransactionV2Enabled= */ true)))
                .error();
        if (error.exception() instanceof AuthorizationException denied) {
            throw denied;
        }
        return error == Errors.NONE;
    }
}
