package dev.attest.control;

import dev.attest.runtime.Backoff;
import dev.attest.runtime.Scheduling;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends for a caller that compares the control view with what it should hold. No append is repeated: after a failure,
 * the caller compares again.
 */
public final class Reconciler {
    private static final Logger LOGGER = LoggerFactory.getLogger(Reconciler.class);
    private static final long MAX_BACKOFF_MS = 2_000;

    private final ControlWriter writer;
    private final ControlView control;
    private final Scheduling scheduling;
    private final Backoff backoff = new Backoff(20, MAX_BACKOFF_MS);
    private final List<CompletableFuture<Long>> appends = new ArrayList<>();
    private long readyAtMs = Long.MIN_VALUE;

    public Reconciler(ControlWriter writer, ControlView control, Scheduling scheduling) {
        this.writer = writer;
        this.control = control;
        this.scheduling = scheduling;
    }

    /** Returns whether each earlier append is visible in the view, or has failed and its backoff has passed. */
    public boolean pollReady() {
        appends.removeIf(append ->
                append.isDone() && !append.isCompletedExceptionally() && append.join() < control.getPosition());
        if (!appends.isEmpty() && appends.stream().allMatch(CompletableFuture::isCompletedExceptionally)) {
            long delayMs = backoff.recordFailure(scheduling.getNowMs());
            if (delayMs == MAX_BACKOFF_MS) {
                LOGGER.warn(
                        "Cannot append to {}: {}",
                        writer.partition().topic(),
                        Scheduling.describeFailure(appends.get(0)));
            }
            readyAtMs = scheduling.getNowMs() + delayMs;
            appends.clear();
        }
        return appends.isEmpty() && scheduling.hasReached(readyAtMs);
    }

    public void append(ControlRecord record) {
        appends.add(scheduling.watch(writer.append(record)));
    }

    public void appendTombstone(ControlRecord record) {
        appends.add(scheduling.watch(writer.appendTombstone(record)));
    }
}
