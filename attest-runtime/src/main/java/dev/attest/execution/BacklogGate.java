package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.program.ExecutionContext;
import dev.attest.program.LogQueries;

/**
 * Keeps a task from running far ahead of an added partition that it does not know yet, whose records would then find their state
 * expired. The timestamps of a partition may advance by {@link #MAX_LEAD_MS} beyond a record that was fetched before a probe of the
 * partition counts. Live input is covered by the worker's periodic probes, and a backlog needs one of its own.
 * Windows and timers tolerate no lead, so in their jobs every record that advances time needs a later probe.
 */
final class BacklogGate {
    static final long MAX_LEAD_MS = 10_000;

    private static final long SAMPLE_INTERVAL_MS = 1_000;

    private final boolean mayLead;
    private final InputLayout layout;
    private final LogQueries queries;
    private final CoveringRequest<Boolean> probe;

    private long limitMs;
    private long nextSampleMs;

    /** A timestamp that was fetched before the periodic probe with the number {@link #awaitedProbeNumber} began. */
    private long sampleMs;

    private long awaitedProbeNumber;

    BacklogGate(Application application, InputQueue queue, InputLayout layout, ExecutionContext context) {
        mayLead = application.windows().isEmpty() && application.timers().isEmpty();
        this.layout = layout;
        queries = context.queries();
        probe = new CoveringRequest<>(queue, "the partition counts of the inputs", layout::requestProbe);
        // The acquisition has described the topic after the last commit.
        sampleMs = context.progress().streamTimeMs();
    }

    /** Throws {@link PendingAnswerException} unless the first record of the queue, with a valid {@code timestampMs}, may be processed. */
    void checkTimestamp(long timestampMs) {
        if (timestampMs <= nextSampleMs) {
            return;
        }
        if (mayLead) {
            takeSample(timestampMs);
        } else {
            probe.requireAnswer();
            nextSampleMs = timestampMs;
        }
    }

    private void takeSample(long timestampMs) {
        if (queries.getPassedProbeNumber() >= awaitedProbeNumber && !layout.isOutdated()) {
            limitMs = Math.max(limitMs, sampleMs + MAX_LEAD_MS);
            sampleMs = timestampMs;
            awaitedProbeNumber = queries.getStartedProbeCount() + 1;
        }
        if (timestampMs > limitMs) {
            probe.requireAnswer();
            limitMs = timestampMs + MAX_LEAD_MS;
        }
        nextSampleMs = Math.min(limitMs, timestampMs + SAMPLE_INTERVAL_MS);
    }
}
