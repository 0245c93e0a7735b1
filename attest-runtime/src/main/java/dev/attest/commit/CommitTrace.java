package dev.attest.commit;

import dev.attest.log.TransactionWriter;
import dev.attest.runtime.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports the {@link CommitPhase}s of one thread to its listener, and logs their percentiles at level DEBUG. */
final class CommitTrace {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommitTrace.class);
    private static final long REPORT_INTERVAL_MS = 10_000;

    /** Observing the markers takes several requests. */
    private static final long MARKER_SAMPLE_INTERVAL_MS = 2_000;

    private final Clock clock;
    private final CommitListener listener;
    private final Map<CommitPhase, List<Long>> durationsMs = new EnumMap<>(CommitPhase.class);
    private @Nullable CompletableFuture<Long> markerDelayMs;
    private long nextMarkerSampleMs = Long.MIN_VALUE;
    private long reportStartMs;
    private int commitCount;

    CommitTrace(Clock clock, CommitListener listener) {
        this.clock = clock;
        this.listener = listener;
        reportStartMs = clock.getMonotonicMs();
    }

    void recordPhase(CommitPhase phase, long durationMs) {
        listener.onCommitPhase(phase, durationMs);
        if (LOGGER.isDebugEnabled()) {
            durationsMs.computeIfAbsent(phase, unused -> new ArrayList<>()).add(durationMs);
        }
    }

    /** Records the last commit of {@code writer}, which followed {@code writerWaitMs} and {@code sealMs} on this thread. */
    void recordCommit(TransactionWriter writer, long writerWaitMs, long sealMs) {
        TransactionWriter.Timings timings = writer.getLastTimings();
        recordPhase(CommitPhase.WAIT_FOR_WRITER, writerWaitMs + timings.waitMs());
        recordPhase(CommitPhase.ENCODE, sealMs + timings.encodeMs());
        recordPhase(CommitPhase.ADD_PARTITIONS, timings.addPartitionsMs());
        recordPhase(CommitPhase.PRODUCE, timings.produceMs());
        recordPhase(CommitPhase.END_TRANSACTION, timings.endTransactionMs());
        if (!LOGGER.isDebugEnabled()) {
            return;
        }
        long nowMs = clock.getMonotonicMs();
        commitCount++;
        sampleMarkers(writer, nowMs);
        if (nowMs - reportStartMs >= REPORT_INTERVAL_MS) {
            LOGGER.debug(formatReport(1000.0 * commitCount / (nowMs - reportStartMs), durationsMs));
            durationsMs.clear();
            commitCount = 0;
            reportStartMs = nowMs;
        }
    }

    private void sampleMarkers(TransactionWriter writer, long nowMs) {
        if (markerDelayMs != null && markerDelayMs.isDone()) {
            if (!markerDelayMs.isCompletedExceptionally()) {
                recordPhase(CommitPhase.MARKERS, markerDelayMs.join());
            }
            markerDelayMs = null;
        }
        if (markerDelayMs == null && nowMs >= nextMarkerSampleMs) {
            nextMarkerSampleMs = nowMs + MARKER_SAMPLE_INTERVAL_MS;
            markerDelayMs = writer.measureMarkerDelayMs();
        }
    }

    static String formatReport(double commitsPerSecond, Map<CommitPhase, List<Long>> durationsMs) {
        StringBuilder report = new StringBuilder(
                String.format(Locale.ROOT, "commits/s=%.1f; p50/p90/max ms (count):", commitsPerSecond));
        durationsMs.forEach((phase, samples) -> {
            Collections.sort(samples);
            int count = samples.size();
            report.append(String.format(
                    Locale.ROOT,
                    " %s=%d/%d/%d(%d)",
                    phase.name().toLowerCase(Locale.ROOT),
                    samples.get((count - 1) / 2),
                    samples.get((9 * count - 1) / 10),
                    samples.get(count - 1),
                    count));
        });
        return report.toString();
    }
}
