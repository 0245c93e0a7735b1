package dev.attest.worker;

import dev.attest.membership.SpeedReport;
import dev.attest.runtime.Scheduling;
import dev.attest.runtime.Speed;
import dev.attest.runtime.SpeedProbe;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this worker's CPU or disk is the bottleneck of its tasks. It measures only while input waits, until the
 * worker has recovered, or when the coordinator asks (journal/slow-workers.md). The control thread calls it; the getters
 * are thread-safe.
 */
final class SpeedMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpeedMonitor.class);
    private static final long PROBE_INTERVAL_MS = 3_000;
    private static final int MAX_DOUBLING_COUNT = 3;
    private static final long MAX_RECENT_AGE_MS = 2 * PROBE_INTERVAL_MS;
    private static final long RATE_WINDOW_MS = 1_000;

    /** A single slow result can be a garbage collection. */
    private static final int MIN_SLOW_RESULT_COUNT = 2;

    /** A worker that runs tasks for this long without lagging is fast enough, whatever its results. */
    private static final long SUFFICIENCY_MS = 60_000;

    private record Count(long timeMs, long processedCount) {}

    private final SpeedProbe probe;
    private final Scheduling scheduling;
    private final ArrayDeque<Count> counts = new ArrayDeque<>();
    private volatile @Nullable SpeedReport report;
    private @Nullable CompletableFuture<Speed> measurement;
    private @Nullable Speed speed;
    private boolean isBottleneck;
    private int slowResultCount;

    /** The normal results during the present wait, which has another cause, such as slow brokers. */
    private int needlessProbeCount;

    private long measuredMs = Long.MIN_VALUE / 2;
    private long normalSinceMs = Long.MAX_VALUE;
    private long sufficientSinceMs = Long.MAX_VALUE;
    private long waitMs;
    private long recordsPerSecond;

    SpeedMonitor(SpeedProbe probe, Scheduling scheduling) {
        this.probe = probe;
        this.scheduling = scheduling;
    }

    @Nullable
    SpeedReport getReport() {
        return report;
    }

    /** Returns the slow speed that makes this worker's input wait, or null. */
    @Nullable
    Speed findBottleneck() {
        SpeedReport current = report;
        return current == null ? null : current.findBottleneck();
    }

    /** Called several times a second, with the longest wait of a running task. */
    void recordLoad(List<CopyReport> copies, long longestWaitMs) {
        long nowMs = scheduling.getNowMs();
        waitMs = longestWaitMs;
        boolean isSufficient = waitMs < SpeedReport.MIN_LAGGING_WAIT_MS
                && copies.stream().anyMatch(copy -> copy.phase() == PhaseName.RUNNING);
        sufficientSinceMs = isSufficient ? Math.min(sufficientSinceMs, nowMs) : Long.MAX_VALUE;
        long processedCount =
                copies.stream().mapToLong(CopyReport::processedCount).sum();
        Count oldest = counts.peekFirst();
        if (oldest != null && nowMs > oldest.timeMs()) {
            recordsPerSecond = 1_000 * (processedCount - oldest.processedCount()) / (nowMs - oldest.timeMs());
        }
        counts.addLast(new Count(nowMs, processedCount));
        counts.removeIf(count -> count.timeMs() <= nowMs - RATE_WINDOW_MS);
    }

    /** {@code isRequested} is whether the coordinator compares this worker with a slow one. */
    void poll(boolean isRequested) {
        long nowMs = scheduling.getNowMs();
        if (measurement != null && measurement.isDone()) {
            if (measurement.isCompletedExceptionally()) {
                slowResultCount = 0;
            } else {
                recordResult(measurement.join(), nowMs);
            }
            measuredMs = nowMs;
            measurement = null;
        }
        boolean isRecent = nowMs - measuredMs < MAX_RECENT_AGE_MS;
        slowResultCount = isRecent ? slowResultCount : 0;
        updateBottleneck(nowMs);
        boolean isSuspect = waitMs >= SpeedReport.MIN_SUSPECT_WAIT_MS;
        boolean isUnconfirmed = slowResultCount > 0 && slowResultCount < MIN_SLOW_RESULT_COUNT;
        needlessProbeCount =
                isSuspect && !isRequested && !isBottleneck && slowResultCount == 0 ? needlessProbeCount : 0;
        long intervalMs = PROBE_INTERVAL_MS << Math.min(needlessProbeCount, MAX_DOUBLING_COUNT);
        boolean isDue = nowMs - measuredMs >= intervalMs || isUnconfirmed;
        if (measurement == null && isDue && (isSuspect || isBottleneck || isRequested)) {
            measurement = scheduling.watch(probe.measureSpeed());
        }
        report = speed == null
                ? null
                : new SpeedReport(speed, isRecent && !isUnconfirmed, isBottleneck, waitMs, recordsPerSecond);
    }

    private void recordResult(Speed result, long nowMs) {
        slowResultCount = result.isSlow() ? slowResultCount + 1 : 0;
        normalSinceMs = result.isSlow() ? Long.MAX_VALUE : Math.min(normalSinceMs, nowMs);
        if (isBottleneck && normalSinceMs <= nowMs - SpeedReport.RECOVERY_MS) {
            isBottleneck = false;
            LOGGER.info("The CPU and the disk of this worker have recovered");
        }
        needlessProbeCount++;
        speed = result;
    }

    private void updateBottleneck(long nowMs) {
        if (isBottleneck) {
            isBottleneck = sufficientSinceMs > nowMs - SUFFICIENCY_MS;
        } else if (speed != null
                && slowResultCount >= MIN_SLOW_RESULT_COUNT
                && waitMs >= SpeedReport.MIN_LAGGING_WAIT_MS) {
            isBottleneck = true;
            LOGGER.warn("Input has waited for {} ms: {}: {}", waitMs, speed.getCause(), speed.describeCause());
        }
    }
}
