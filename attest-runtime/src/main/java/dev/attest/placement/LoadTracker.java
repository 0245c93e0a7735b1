package dev.attest.placement;

import dev.attest.control.WorkerId;
import dev.attest.membership.Heartbeat;
import dev.attest.membership.Member;
import dev.attest.membership.MembershipSettings;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the owners' reports into task weights that change rarely. It measures the records that arrive, not those that
 * are processed, which a stall, the catch-up after it and a saturated worker would all distort. A new owner is
 * measured once it has caught up or is falling behind.
 */
final class LoadTracker {
    /** Long enough that a burst or an outage of a few seconds moves no task. */
    private static final double TIME_CONSTANT_MS = 60_000;

    /** A weight follows its measurement only when they differ by more than this fraction. */
    private static final double DEADBAND = 0.05;

    /** Every task counts this many records per second extra, so that a trickle of traffic moves nothing. */
    private static final double BASE_RATE = 20;

    /** Every task counts this fraction of the mean rate extra, for its commits, memory and disk. */
    private static final double BASE_FRACTION = 0.25;

    /** The time after which a reader has measured every running task. Balancing waits for it. */
    static final long WARM_UP_MS = 3 * MembershipSettings.DEFAULT.detailsIntervalMs();

    private static final long MIN_SAMPLE_INTERVAL_MS = 1_000;

    /** A task that has not caught up after this long is overloaded, and is measured regardless. */
    private static final long MAX_CATCH_UP_MS = 60_000;

    private static final long UNKNOWN_LAG = Long.MAX_VALUE;

    /** {@code firstUptimeMs} is that of the owner's first sample. An interval counts if it starts at a valid sample. */
    private record Sample(
            WorkerId worker, long firstUptimeMs, long uptimeMs, long arrivedCount, long inputLag, boolean isValid) {}

    private final @Nullable Sample[] samples;
    private final double[] rates;
    private final double[] measuredMs;
    private final double[] weights;

    /** For how long each task has worked off a backlog while hardly any input arrived. */
    private final double[] drainingMs;

    LoadTracker(int taskCount) {
        samples = new Sample[taskCount];
        rates = new double[taskCount];
        measuredMs = new double[taskCount];
        weights = new double[taskCount];
        drainingMs = new double[taskCount];
        Arrays.fill(weights, 1);
    }

    void onHeartbeat(Heartbeat heartbeat) {
        Heartbeat.Details details = heartbeat.details();
        for (CopyReport copy : details == null ? List.<CopyReport>of() : details.copies()) {
            if (copy.phase() == PhaseName.RUNNING && copy.inputLag() >= 0 && copy.partition() < samples.length) {
                addSample(copy, heartbeat);
            }
        }
    }

    private void addSample(CopyReport copy, Heartbeat heartbeat) {
        int partition = copy.partition();
        Sample previous = samples[partition];
        long uptimeMs = heartbeat.uptimeMs();
        long arrivedCount = copy.processedCount() + copy.inputLag();
        if (previous == null || !previous.worker().equals(heartbeat.worker())) {
            samples[partition] = new Sample(heartbeat.worker(), uptimeMs, uptimeMs, arrivedCount, UNKNOWN_LAG, false);
            return;
        }
        double elapsedMs = (double) (uptimeMs - previous.uptimeMs());
        if (elapsedMs < MIN_SAMPLE_INTERVAL_MS) {
            return;
        }
        long ownedMs = uptimeMs - previous.firstUptimeMs();
        // The lag is reported as 0 until the first fetch returns, and then the whole backlog seems to arrive at once.
        boolean isLagKnown = arrivedCount != previous.arrivedCount() || ownedMs >= WARM_UP_MS;
        long inputLag = isLagKnown ? copy.inputLag() : UNKNOWN_LAG;
        boolean isValid = previous.isValid()
                || inputLag <= Member.MAX_CAUGHT_UP_INPUT_LAG
                || copy.inputLag() > previous.inputLag()
                || ownedMs >= MAX_CATCH_UP_MS;
        samples[partition] =
                new Sample(heartbeat.worker(), previous.firstUptimeMs(), uptimeMs, arrivedCount, inputLag, isValid);
        double rate = 1000.0 * (arrivedCount - previous.arrivedCount()) / elapsedMs;
        boolean isDraining = rate <= BASE_RATE && copy.inputLag() > Member.MAX_CAUGHT_UP_INPUT_LAG;
        drainingMs[partition] = isDraining ? drainingMs[partition] + elapsedMs : 0;
        if (previous.isValid()) {
            measuredMs[partition] = Math.min(measuredMs[partition] + elapsedMs, Math.max(TIME_CONSTANT_MS, elapsedMs));
            rates[partition] += (rate - rates[partition]) * elapsedMs / measuredMs[partition];
        }
    }

    /** Recomputes the weights. A task that has not been measured yet keeps its own. */
    void updateWeights() {
        if (isDrainingBurst()) {
            Arrays.fill(measuredMs, 0);
        }
        int[] partitions = IntStream.range(0, rates.length)
                .filter(partition -> measuredMs[partition] >= MIN_SAMPLE_INTERVAL_MS)
                .toArray();
        double meanRate = Arrays.stream(partitions)
                .mapToDouble(partition -> Math.max(0, rates[partition]))
                .average()
                .orElse(0);
        double baseRate = Math.max(BASE_RATE, BASE_FRACTION * meanRate);
        for (int partition : partitions) {
            double weight = (Math.max(0, rates[partition]) + baseRate) / (meanRate + baseRate);
            if (Math.abs(weight - weights[partition]) > DEADBAND * weights[partition]) {
                weights[partition] = weight;
            }
        }
    }

    /** Returns whether each task has been measured, or is not catching up after a long {@code observedMs} of heartbeats. */
    boolean areWeightsKnown(long observedMs) {
        return observedMs >= WARM_UP_MS
                && !isDrainingBurst()
                && IntStream.range(0, samples.length)
                        .allMatch(partition -> measuredMs[partition] >= MIN_SAMPLE_INTERVAL_MS
                                || (observedMs >= 2 * WARM_UP_MS && !isCatchingUp(samples[partition])));
    }

    /** Each task's measurement has covered another part of a burst, such as an import, so they cannot be compared. */
    private boolean isDrainingBurst() {
        return Arrays.stream(drainingMs)
                        .filter(durationMs -> durationMs >= WARM_UP_MS)
                        .count()
                > drainingMs.length / 2;
    }

    private static boolean isCatchingUp(@Nullable Sample sample) {
        return sample != null && !sample.isValid() && sample.inputLag() != UNKNOWN_LAG;
    }

    double getWeight(int partition) {
        return weights[partition];
    }
}
