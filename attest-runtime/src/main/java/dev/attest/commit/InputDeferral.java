package dev.attest.commit;

import dev.attest.log.LogReader;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Scheduling;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets a lightly loaded thread fetch its input once per commit. The commit waits until that input is processed, so it
 * has newer records than it would have after periodic fetches ({@code journal/steady-cpu.md}). After a late commit, the
 * fetch waits until Kafka is ready for the next one, so slow brokers get fewer requests ({@code journal/broker-load.md}).
 */
public final class InputDeferral {
    /** Periodic fetches delay a record by about as much. */
    private static final double MAX_AVERAGE_DELAY_MS = 15;

    /** The average falls from here to the limit in about ten commits. */
    private static final double SUSPENDED_DELAY_MS = 50;

    private static final double SMOOTHING_FACTOR = 0.125;
    private static final long MIN_INTERVAL_MS = 50;

    /** Inputs are merged with each other as they arrive. */
    private static final long MAX_INTERVAL_MS = 250;

    private final LogReader reader;
    private final Scheduling scheduling;
    private final long intervalMs;

    /** The deferred fetch, until its records are processed. */
    private @Nullable CompletableFuture<?> fetch;

    private long fetchAtMs = Long.MIN_VALUE;
    private long commitAtMs;
    private long lastCommitMs;
    private boolean isDeferred;
    private boolean isFetchedBeforeStep;
    private boolean hasProcessedInStep;
    private long stepStartMs;

    /** Since {@code lastCommitMs}. The brokers' response time is left out, because periodic fetches wait for it too. */
    private long processingMs;

    private double averageDelayMs = SUSPENDED_DELAY_MS;

    public InputDeferral(LogReader reader, Scheduling scheduling, long commitIntervalMs) {
        this.reader = reader;
        this.scheduling = scheduling;
        intervalMs = commitIntervalMs;
    }

    /** Precedes a step of all tasks. */
    public void startStep() {
        isFetchedBeforeStep = fetch != null && fetch.isDone();
        hasProcessedInStep = false;
        stepStartMs = scheduling.getNowMs();
    }

    public void recordProcessing() {
        hasProcessedInStep = true;
    }

    public void finishStep() {
        if (hasProcessedInStep) {
            processingMs += scheduling.getNowMs() - stepStartMs;
        } else if (isFetchedBeforeStep) {
            finishWait();
            if (averageDelayMs > MAX_AVERAGE_DELAY_MS) {
                scheduling.scheduleStep(0);
            }
        }
    }

    /** Fetches the deferred input now, and returns to periodic fetches for the next commits. A step follows the wait. */
    public void suspend() {
        averageDelayMs = Math.max(averageDelayMs, SUSPENDED_DELAY_MS);
        fetchNow();
    }

    /** Returns whether the fetch waits for {@link #fetchNow}, at most for {@link Committer#MAX_WRITER_WAIT_MS}. */
    boolean isWaitingForWriter() {
        return fetch != null && fetchAtMs > Math.max(commitAtMs, scheduling.getNowMs());
    }

    void fetchNow() {
        if (fetch != null && scheduling.getNowMs() < fetchAtMs) {
            scheduleFetch(scheduling.getNowMs());
        }
    }

    /** Returns whether no deferred input is left, or one commit interval has passed in the wait for it. */
    boolean pollInput() {
        if (fetch != null && scheduling.hasReached(fetchAtMs + intervalMs)) {
            // A silent broker must not delay every commit.
            suspend();
            finishWait();
        }
        return fetch == null;
    }

    /** Returns the time of the commit after the one that starts now, and defers the input until then if that is quick. */
    long scheduleNextCommit() {
        long nowMs = scheduling.getNowMs();
        double delayMs = (double) processingMs * intervalMs / Math.max(Math.max(1, intervalMs), nowMs - lastCommitMs);
        averageDelayMs += SMOOTHING_FACTOR * (delayMs - averageDelayMs);
        processingMs = 0;
        lastCommitMs = nowMs;
        boolean isLate = isDeferred && nowMs - commitAtMs > MAX_AVERAGE_DELAY_MS;
        isDeferred = nowMs >= fetchAtMs
                && averageDelayMs <= MAX_AVERAGE_DELAY_MS
                && intervalMs >= MIN_INTERVAL_MS
                && intervalMs <= MAX_INTERVAL_MS;
        finishWait();
        if (!isDeferred) {
            return nowMs + intervalMs;
        }
        commitAtMs = Clock.computeNextTickMs(nowMs, intervalMs);
        scheduleFetch(commitAtMs + (isLate ? Committer.MAX_WRITER_WAIT_MS : 0));
        return commitAtMs;
    }

    boolean isDeferred() {
        return isDeferred;
    }

    private void scheduleFetch(long timeMs) {
        fetchAtMs = timeMs;
        fetch = scheduling.watch(reader.deferFetches(timeMs - scheduling.getNowMs()));
        isFetchedBeforeStep = false;
    }

    private void finishWait() {
        fetch = null;
        isFetchedBeforeStep = false;
    }
}
