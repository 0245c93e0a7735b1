package dev.attest.faults.simulation;

import dev.attest.faults.simulation.history.History;
import dev.attest.runtime.Stall;
import dev.attest.store.CommitPoint;
import dev.attest.store.InputProgress;
import java.time.Duration;

/**
 * Corrects slow workers' clocks as an operator does after {@link Stall.Cause#CLOCK_DISAGREEMENT}, but only if a gap in
 * the task's input, or its advance since a first timestamp beyond the workers' clock, justifies that stall.
 */
record ClockCorrection(Environment environment, Fleet fleet, History history, InputProducer producer) {
    private static final long MAX_GAP_MS = Duration.ofHours(1).toMillis();

    void correctSlowClocks() {
        boolean isJustified = fleet.listStatuses().stream()
                .flatMap(status -> status.report().copies().stream())
                .anyMatch(copy -> copy.stall() != null
                        && copy.stall().cause() == Stall.Cause.CLOCK_DISAGREEMENT
                        && hasInputGap(copy.partition()));
        if (isJustified) {
            environment.recorder().note("slow clocks corrected", "");
            long nowMs = environment.scheduler().getEpochMs();
            var clocks =
                    fleet.listProcesses().stream().map(WorkerProcess::getClock).toList();
            long slowCount =
                    clocks.stream().filter(clock -> clock.getEpochMs() < nowMs).count();
            long fastCount =
                    clocks.stream().filter(clock -> clock.getEpochMs() > nowMs).count();
            // A worker keeps the time of a former, slow majority until another majority replaces it.
            boolean needsFastClocks = slowCount > 0 && 2 * fastCount >= clocks.size();
            clocks.stream()
                    .filter(clock -> needsFastClocks || clock.getEpochMs() < nowMs)
                    .forEach(clock -> clock.setEpochOffsetMs(0));
        }
    }

    /** Returns whether an input's next record is over {@link #MAX_GAP_MS} ahead of stream time, or of the slowest clock plus the task's {@code clock-lead}. A backlog is no gap. */
    private boolean hasInputGap(int partition) {
        CommitPoint lastCommit = history.getLastCommit(partition);
        if (lastCommit == null) {
            return false;
        }
        InputProgress progress = lastCommit.header().progress();
        long limitMs = Math.min(progress.streamTimeMs(), computeLeadingClockMs(progress)) + MAX_GAP_MS;
        return producer.getLastEventTimeMs() > limitMs
                && history.listInputPartitions(partition).stream()
                        .flatMap(input -> environment
                                .cluster()
                                .getPartition(input)
                                .readCommitted(history.getFirstUnprocessed(input.topic(), input.partition()))
                                .stream()
                                .limit(1))
                        .anyMatch(record -> record.timestamp() > limitMs);
    }

    /** Returns {@link Long#MAX_VALUE} without a lead. A worker can remember the slowest clock after that has gone. */
    private long computeLeadingClockMs(InputProgress progress) {
        String value = progress.attributes().get("clock-lead");
        if (value == null) {
            return Long.MAX_VALUE;
        }
        String[] fields = value.split(";", -1);
        long slowestClockMs = environment.scheduler().getEpochMs() + SkewedClock.MIN_EPOCH_OFFSET_MS;
        return Math.max(Long.parseLong(fields[0]), slowestClockMs + Long.parseLong(fields[1]));
    }
}
