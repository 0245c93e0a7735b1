package dev.attest.placement;

import dev.attest.control.WorkerId;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns the owners' record counts into task weights that change rarely. */
final class LoadTracker {
    /** Long enough that a broker outage and the catch-up after it stay within {@link #DEADBAND}. */
    private static final double TIME_CONSTANT_MS = 60_000;

    /** A weight follows its measurement only when they differ by more than this fraction. */
    private static final double DEADBAND = 0.2;

    /** Every task counts this many records per second extra, so that a trickle of traffic moves nothing. */
    private static final double BASE_RATE = 20;

    /** Every task counts this fraction of the mean rate extra, for its commits, memory and disk. */
    private static final double BASE_FRACTION = 0.25;

    /** The time after which a reader has two samples of every running task. Balancing waits for it. */
    static final long WARM_UP_MS = 3 * HeartbeatSender.DETAILS_INTERVAL_MS;

    private record Sample(WorkerId worker, long uptimeMs, long processedCount) {}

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
                addSample(
                        copy.partition(), new Sample(heartbeat.worker(), heartbeat.uptimeMs(), copy.processedCount()));
            }
        }
    }

    private void addSample(int partition, Sample sample) {
        Sample previous = samples[partition];
        samples[partition] = sample;
        if (previous != null
                && previous.worker().equals(sample.worker())
                && previous.uptimeMs() < sample.uptimeMs()
                && previous.processedCount() <= sample.processedCount()) {
            double elapsedMs = (double) (sample.uptimeMs() - previous.uptimeMs());
            double rate = 1000.0 * (sample.processedCount() - previous.processedCount()) / elapsedMs;
            measuredMs[partition] = Math.min(measuredMs[partition] + elapsedMs, Math.max(TIME_CONSTANT_MS, elapsedMs));
            rates[partition] += (rate - rates[partition]) * elapsedMs / measuredMs[partition];
        }
    }

    /** Recomputes the weights. A task that has not been measured yet keeps its own. */
    void updateWeights() {
        int[] partitions = IntStream.range(0, rates.length)
                .filter(partition -> measuredMs[partition] >= HeartbeatSender.DETAILS_INTERVAL_MS)
                .toArray();
        double meanRate = Arrays.stream(partitions)
                .mapToDouble(partition -> rates[partition])
                .average()
                .orElse(0);
        double baseRate = Math.max(BASE_RATE, BASE_FRACTION * meanRate);
        for (int partition : partitions) {
            double weight = (rates[partition] + baseRate) / (meanRate + baseRate);
            if (Math.abs(weight - weights[partition]) > DEADBAND * weights[partition]) {
                weights[partition] = weight;
            }
        }
    }

    double getWeight(int partition) {
        return weights[partition];
    }
}
