package dev.attest.commit;

import dev.attest.log.Log;
import dev.attest.runtime.Backoff;
import dev.attest.runtime.RandomIds;
import dev.attest.runtime.Scheduling;
import dev.attest.runtime.Stall;
import dev.attest.runtime.WorkerSettings;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one thread supplied with a session, and commits its tasks' staged work, one transaction at a time. */
public final class Committer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Committer.class);

    /** When Kafka is slow, input that arrives during the wait for it still joins the commit, for at most this time. */
    static final long MAX_WRITER_WAIT_MS = 500;

    private final Log log;
    private final WorkerSettings settings;
    private final Scheduling scheduling;
    private final InputDeferral deferral;
    private final ExpectedTasks expectedTasks;
    private final RandomGenerator random;
    private final CommitListener listener;
    private final Backoff sessionBackoff = new Backoff(50, 1_000);
    private final Set<Participant> staged = new LinkedHashSet<>();
    private final TransactionSizeLimit sizeLimit;
    private @Nullable Session session;
    private @Nullable Transaction transaction;
    private @Nullable CompletableFuture<?> preparation;
    private long nextSessionMs = Long.MIN_VALUE;
    private long nextCommitMs = Long.MIN_VALUE;
    private long stagedBytes;
    private long stalledSinceMs = Long.MAX_VALUE;
    private long lastFailureMs;
    private long acknowledgedBatchCount;
    private boolean isRetry;
    private long transactionBytes;
    private long throttledMsAtStart;
    private long throttledMs;

    /** Why the last session ended, until a transaction commits. */
    private @Nullable String lastEndReason;

    public Committer(
            Log log,
            WorkerSettings settings,
            Scheduling scheduling,
            InputDeferral deferral,
            RandomGenerator random,
            CommitListener listener) {
        this.deferral = deferral;
        this.log = log;
        this.settings = settings;
        this.scheduling = scheduling;
        this.random = random;
        this.listener = listener;
        sizeLimit = new TransactionSizeLimit(settings.writeBufferBytes());
        expectedTasks = new ExpectedTasks(scheduling);
    }

    /** Returns the current session if a claim may name it, or null. */
    public @Nullable Session getReadySession() {
        return session != null && session.isReady() ? session : null;
    }

    /** Enlists a task of the current session in the next transaction. */
    public void enlist(Participant participant, long addedBytes) {
        staged.add(participant);
        stagedBytes += addedBytes;
    }

    /** Lets the next transaction wait briefly for a task whose acquisition has begun. */
    public void expectTask(int partition) {
        expectedTasks.add(partition);
    }

    /** Ends the wait for a task that has processed the input which arrived before its acquisition. */
    public void markCaughtUp(int partition) {
        expectedTasks.remove(partition);
    }

    /** Starts the next transaction without waiting for the commit interval. */
    public void requestCommit() {
        nextCommitMs = Long.MIN_VALUE;
        deferral.suspend();
    }

    /** Fetches the input that waits for the next commit, and returns whether the tasks have processed it. */
    public boolean pollDeferredInput() {
        deferral.suspend();
        return deferral.pollInput();
    }

    /** Returns whether tasks must stop staging until the next transaction has started. */
    public boolean isFull() {
        return stagedBytes >= sizeLimit.getLimitBytes();
    }

    /** Returns the start of the oldest commit attempt since the last success or progress, or {@link Long#MAX_VALUE}. */
    public long getStalledSinceMs() {
        return stalledSinceMs;
    }

    /** Returns why the thread's work is not committed yet, or null if it has a session and no commit is pending. */
    public @Nullable Stall getStall(long nowMs) {
        if (stalledSinceMs == Long.MAX_VALUE && getReadySession() != null) {
            return null;
        }
        String detail = Objects.requireNonNullElse(
                session == null ? null : session.getWaitReason(), "waiting for the next commit");
        return new Stall(
                session != null && session.isThrottled() ? Stall.Cause.THROTTLED : Stall.Cause.COMMIT_PENDING,
                lastEndReason == null ? detail : detail + "; the previous session ended: " + lastEndReason,
                nowMs - Math.min(nowMs, stalledSinceMs));
    }

    /** Returns the total delay that Kafka's quotas have demanded for finished transactions. */
    public long getThrottledMs() {
        return throttledMs;
    }

    /** Ends the stall of a thread that has lost all its tasks, and so has no commit that could end it. */
    public void clearStall() {
        isRetry = false;
        stalledSinceMs = Long.MAX_VALUE;
    }

    /** Finishes or starts a transaction, or replaces the session. Returns whether tasks need another step. */
    public boolean poll() {
        if (session == null) {
            if (scheduling.hasReached(nextSessionMs)) {
                session = new Session(RandomIds.createId(random), log, scheduling);
            }
            return false;
        }
        boolean hasFinished = !session.hasEnded() && finishTransaction(session);
        String endReason = session.pollEndReason();
        if (endReason != null) {
            discardSession(session, endReason);
            return true;
        }
        return startTransaction(session) || hasFinished;
    }

    private boolean finishTransaction(Session current) {
        if (transaction == null) {
            return false;
        }
        recordProgress(current);
        if (!transaction.isDone()) {

            return false;
        }
        expectedTasks.recordCommitLatency(transaction.getElapsedMs(scheduling.getNowMs()));
        String failure = transaction.finish(listener, scheduling.getNowMs());
        transaction = null;
        isRetry = failure != null;
        long throttleMs = current.getThrottledMs() - throttledMsAtStart;
        throttledMs += throttleMs;
        sizeLimit.recordTransaction(transactionBytes, throttleMs, failure == null);
        if (failure == null) {
            lastEndReason = null;
            stalledSinceMs = Long.MAX_VALUE;
        } else {
            current.end("a transaction failed: " + failure);
        }
        return true;
    }

    /**
     * A large transaction can outlast the progress timeout, and the next owner would only repeat it. The batches of a retry
     * do not count: a worker whose transactions keep failing must lose its tasks.
     */
    private void recordProgress(Session current) {
        long count = current.getAcknowledgedBatchCount();
        if (count != acknowledgedBatchCount && !isRetry) {
            stalledSinceMs = scheduling.getNowMs();
        }
        acknowledgedBatchCount = count;
    }

    private boolean startTransaction(Session current) {
        if (transaction != null) {
            return false;
        }
        if (deferral.isWaitingForWriter() && (!current.isReady() || isFull() || isWriterReady(current))) {
            deferral.fetchNow();
        }
        long nowMs = scheduling.getNowMs();
        if (staged.isEmpty()) {
            // A failed attempt can have committed, which leaves nothing to retry.
            if (nowMs - lastFailureMs > settings.progressTimeoutMs() / 2) {
                stalledSinceMs = Long.MAX_VALUE;
            }
            return false;
        }
        boolean wasFull = isFull();
        if (!wasFull && !isCommitDue(current)) {
            return false;
        }
        preparation = null;
        expectedTasks.clear();
        nextCommitMs = deferral.scheduleNextCommit();
        transactionBytes = stagedBytes;
        throttledMsAtStart = current.getThrottledMs();
        transaction = Transaction.start(staged, current, scheduling);
        staged.clear();
        stagedBytes = 0;
        if (transaction != null) {

            stalledSinceMs = Math.min(stalledSinceMs, nowMs);
        }
        // A task that waits for its seal suspends the deferral.
        return wasFull || transaction == null || !deferral.isDeferred();
    }

    private boolean isCommitDue(Session current) {
        return isWriterReady(current) && deferral.pollInput() && expectedTasks.pollArrival();
    }

    private boolean isWriterReady(Session current) {
        if (!scheduling.hasReached(nextCommitMs)) {
            return false;
        }
        if (preparation == null) {
            preparation = current.prepareCommit();
            if (!preparation.isDone()) {
                var unused = scheduling.watch(preparation);
            }
        }
        return preparation.isDone() || scheduling.hasReached(nextCommitMs + MAX_WRITER_WAIT_MS);
    }

    private void discardSession(Session ended, String reason) {
        LOGGER.warn("Session {} ended; its tasks are verified again: {}", ended.getId(), reason);
        listener.onSessionEnd(ended.getId(), reason);
        lastEndReason = reason;
        session = null;
        transaction = null;
        preparation = null;
        staged.clear();
        stagedBytes = 0;
        lastFailureMs = scheduling.getNowMs();
        nextSessionMs = lastFailureMs + sessionBackoff.recordFailure(lastFailureMs);
    }

    @Override
    public void close() {
        if (session != null) {
            session.end("the worker stopped");
        }
    }
}
