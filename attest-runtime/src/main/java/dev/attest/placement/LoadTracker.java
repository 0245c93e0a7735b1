package dev.attest.placement;

import dev.attest.control.WorkerId;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the owners' reports into task weights that change rarely. It measures the records that arrive, not those that
 * are processed, which a stall, the catch-up after it and a saturated worker would all distort.
 */
final class LoadTracker {
    /** Long enough that a burst or an outage of a few seconds stays within {@link #DEADBAND}. */
    private static final double TIME_CONSTANT_MS = 60_000;

    /** A weight follows its measurement only when they differ by more than this fraction. */
    private static final double DEADBAND = 0.2;

    /** Every task counts this many records per second extra, so that a trickle of traffic moves nothing. */
    private static final double BASE_RATE = 20;

    /** Every task counts this fraction of the mean rate extra, for its commits, memory and disk. */
    private static final double BASE_FRACTION = 0.25;

    /** The time after which a reader has measured every running task. Balancing waits for it. */
    static final long WARM_UP_MS = 3 * HeartbeatSender.DETAILS_INTERVAL_MS;

    private static final long MIN_SAMPLE_INTERVAL_MS = 1_000;

    /** {@code isLagKnown} is false for an owner's first report, which can precede its first fetch. */
    private record Sample(WorkerId worker, long uptimeMs, long arrivedCount, boolean isLagKnown) {}

    private final @Nullable Sample[] samples;
    private final double[] rates;
    private final double[] measuredMs;
    private final double[] weights;

    LoadTracker(int taskCount) {
        samples = new Sample[taskCount];
        rates = new double[taskCount];
        measuredMs = new double[taskCount];
        weights = new double[taskCount];
        Arrays.fill(weights, 1);
    }

    void onHeartbeat(Heartbeat heartbeat) {
        Heartbeat.Details details = heartbeat.details();
        for (CopyReport copy : details == null ? List.<CopyReport>of() : details.copies()) {
            if (copy.phase() == PhaseName.RUNNING && copy.partition() < samples.length) {
                addSample(copy, heartbeat);
            }
        }
    }

    private void addSample(CopyReport copy, Heartbeat heartbeat) {
        int partition = copy.partition();
        Sample previous = samples[partition];
        boolean isSameOwner = previous != null && previous.worker().equals(heartbeat.worker());
        Sample sample = new Sample(
                heartbeat.worker(), heartbeat.uptimeMs(), copy.processedCount() + copy.inputLag(), isSameOwner);
        if (previous == null || !isSameOwner) {
            samples[partition] = sample;
            return;
        }
        double elapsedMs = (double) (sample.uptimeMs() - previous.uptimeMs());
        if (elapsedMs >= MIN_SAMPLE_INTERVAL_MS) {
            samples[partition] = sample;
            if (previous.isLagKnown()) {
                double rate = 1000.0 * (sample.arrivedCount() - previous.arrivedCount()) / elapsedMs;
                measuredMs[partition] =
                        Math.min(measuredMs[partition] + elapsedMs, Math.max(TIME_CONSTANT_MS, elapsedMs));
                rates[partition] += (rate - rates[partition]) * elapsedMs / measuredMs[partition];
            }
        }
    }

    /** Recomputes the weights. A task that has not been measured yet keeps its own. */
    void updateWeights() {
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

    double getWeight(int partition) {
        return weights[partition];
    }
}
