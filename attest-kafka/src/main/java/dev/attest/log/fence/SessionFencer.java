package dev.attest.log.fence;

import dev.attest.log.fence.TransactionCoordinator.Description;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidPidMappingException;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Fences one transactional ID by aborting in its name, which raises the epoch past the one that the session knows. A
 * session learns a new epoch only from a durable commit, so a {@linkplain DurableState durable} abort is final.
 *
 * <p>The abort cites the epoch that was just read, so it takes effect once however many workers fence at once. {@code
 * Admin.fenceProducers} would make the coordinator serve them in turn, and would erase the outcome of the last
 * transaction, which the repair of a skipped marker needs. So would a second abort.
 */
public final class SessionFencer {
    private static final long MAX_POLL_INTERVAL_MS = 50;

    /** A healthy commit completes much earlier, so it costs no lookup in its partitions. */
    private static final long STUCK_CHECK_INTERVAL_MS = 1_000;

    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private final TransactionCoordinator coordinator;
    private final Function<Description, CompletableFuture<Boolean>> commitMarkerSearch;
    private final long timeoutMs;
    private final long startMs;
    private volatile @Nullable Description lastDescription;
    private volatile long searchedInterruptionCount = -1;
    private volatile long lastStuckCheckMs;

    private SessionFencer(
            TransactionCoordinator coordinator,
            Function<Description, CompletableFuture<Boolean>> commitMarkerSearch,
            long timeoutMs) {
        this.commitMarkerSearch = commitMarkerSearch;
        this.coordinator = coordinator;
        this.timeoutMs = timeoutMs;
        startMs = coordinator.getNowMs();
        lastStuckCheckMs = startMs;
    }

    /**
     * Completes once the abort is replicated, or the ID is a {@link StuckTransaction}. Its markers can follow later. Fails at the first permanent error, or when
     * an attempt ends after {@code timeoutMs}, and names the described state and the error.
     */
    public static CompletableFuture<Void> fenceSession(TransactionCoordinator coordinator, long timeoutMs) {
        return fenceSession(coordinator, session -> CompletableFuture.completedFuture(false), timeoutMs);
    }

    /** First completes the commit of an open transaction for which {@code commitMarkerSearch} gives true. */
    public static CompletableFuture<Void> fenceSession(
            TransactionCoordinator coordinator,
            Function<Description, CompletableFuture<Boolean>> commitMarkerSearch,
            long timeoutMs) {
        SessionFencer fencer = new SessionFencer(coordinator, commitMarkerSearch, timeoutMs);
        fencer.startAttempt(1);
        return fencer.result;
    }

    private void startAttempt(long retryDelayMs) {
        var unused = coordinator
                .describeTransaction()
                .thenCompose(this::tryFence)
                .whenComplete((isFenced, failure) -> {
                    Throwable error = failure instanceof CompletionException ? failure.getCause() : failure;
                    if (error == null && isFenced) {
                        result.complete(null);
                    } else if (error != null && !isTransient(error)) {
                        result.completeExceptionally(new KafkaException(describeState(), error));
                    } else if (coordinator.getNowMs() - startMs >= timeoutMs) {
                        result.completeExceptionally(new TimeoutException(
                                describeRemedy() + "no abort was acknowledged within " + timeoutMs + " ms; "
                                        + describeState(),
                                error));
                    } else {
                        var unusedRetry = coordinator
                                .createDelay(retryDelayMs)
                                .thenRun(() -> startAttempt(Math.min(retryDelayMs + 1, MAX_POLL_INTERVAL_MS)));
                    }
                });
    }

    /** Gives false if another attempt is needed. */
    private CompletableFuture<Boolean> tryFence(Description session) {
        lastDescription = session;
        if (session.epoch() == Short.MAX_VALUE || !coordinator.canSeeElections()) {
            return tryFenceByInitialization(session);
        }
        return switch (session.state()) {
            // An initialization can have erased an outcome, and an abort would then suggest a wrong one.
            case EMPTY -> session.epoch() == 0 ? tryAbort(session) : initializeProducer();
            case ONGOING -> tryEndOpenTransaction(session);
            case COMPLETE_COMMIT -> tryAbort(session);
            case PREPARE_COMMIT -> checkStuckCommit(session);
            case PREPARE_ABORT, COMPLETE_ABORT -> confirmAbort();
            default -> CompletableFuture.completedFuture(false);
        };
    }

    /**
     * An election can lose a commit whose markers have reached some partitions, and an abort would then tear the transaction.
     * The search runs once for each coordinator, because a busy session would outrun a fence that always waits for it.
     */
    private CompletableFuture<Boolean> tryEndOpenTransaction(Description session) {
        long interruptionCount = coordinator.getInterruptionCount();
        if (interruptionCount == searchedInterruptionCount) {
            return tryAbort(session);
        }
        return commitMarkerSearch.apply(session).thenCompose(hasMarker -> {
            if (hasMarker) {
                return coordinator.commitTransaction(session).thenApply(unused -> false);
            }
            searchedInterruptionCount = interruptionCount;
            return tryAbort(session);
        });
    }

    /**
     * For the last epoch, which no abort can raise, and for a client that cannot prove an abort durable. An initialization
     * is always a write, and replaces an exhausted producer ID, but only between transactions.
     */
    private CompletableFuture<Boolean> tryFenceByInitialization(Description session) {
        return switch (session.state()) {
            case EMPTY, COMPLETE_COMMIT, COMPLETE_ABORT -> initializeProducer();
            case ONGOING -> coordinator.abortTransaction(session).thenApply(unused -> false);
            default -> CompletableFuture.completedFuture(false);
        };
    }

    /**
     * In the state {@code COMPLETE_ABORT} the coordinator takes the request for a retry, and accepts it without a write.
     * So only {@code PREPARE_ABORT} shows that it has acknowledged an append.
     */
    private CompletableFuture<Boolean> tryAbort(Description session) {
        return DurableState.describeAfterWrite(coordinator, () -> coordinator.abortTransaction(session))
                .thenCompose(after -> isAborted(after) && after.state() == TransactionState.COMPLETE_ABORT
                        ? confirmAbort()
                        : CompletableFuture.completedFuture(isAborted(after)));
    }

    private CompletableFuture<Boolean> checkStuckCommit(Description session) {
        return coordinator.getNowMs() - lastStuckCheckMs < STUCK_CHECK_INTERVAL_MS
                ? CompletableFuture.completedFuture(false)
                : StuckTransaction.confirmStuck(coordinator, session)
                        .whenComplete((isStuck, failure) -> lastStuckCheckMs = coordinator.getNowMs());
    }

    private CompletableFuture<Boolean> confirmAbort() {
        return DurableState.describeAfterWrite(coordinator, coordinator::appendProbe)
                .thenApply(SessionFencer::isAborted);
    }

    private CompletableFuture<Boolean> initializeProducer() {
        return coordinator.initializeProducer().thenApply(unused -> true);
    }

    private static boolean isAborted(Description session) {
        return session.epoch() != Short.MAX_VALUE
                && (session.state() == TransactionState.PREPARE_ABORT
                        || session.state() == TransactionState.COMPLETE_ABORT);
    }

    /** Includes the errors which mean that the state has changed since its description. */
    private static boolean isTransient(Throwable error) {
        return error instanceof RetriableException
                || error instanceof ProducerFencedException
                || error instanceof InvalidProducerEpochException
                || error instanceof InvalidTxnStateException
                || error instanceof InvalidPidMappingException;
    }

    /** No partition need show a {@link StuckTransaction} any more. A newly elected coordinator repeats the markers. */
    private String describeRemedy() {
        Description session = lastDescription;
        return session != null && session.state() == TransactionState.PREPARE_COMMIT
                ? "if this lasts while all brokers are up, restart the transaction coordinator: "
                : "";
    }

    private String describeState() {
        Description session = lastDescription;
        return session == null
                ? "the transaction coordinator has not described the transactional ID"
                : "the transaction coordinator describes state " + session.state() + " at epoch " + session.epoch();
    }
}
