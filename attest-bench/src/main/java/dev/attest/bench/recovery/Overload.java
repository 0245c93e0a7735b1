package dev.attest.bench.recovery;

import dev.attest.bench.testbed.Host;
import dev.attest.harness.cluster.LocalCluster;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.ObjDoubleConsumer;

/** Offers more input than the workers can process. They are throttled, so that brokers and clients are not the limit. */
record Overload(LoadedJob job, LocalCluster cluster, RecoveryOptions options, ObjDoubleConsumer<String> results) {
    private static final int THROTTLE_PERCENT = 75;
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(5);

    void run() {
        int steadyRate = job.getRate();
        int startMoveCount = job.getMoveCount();
        long startMs = System.currentTimeMillis();
        DoubleSummaryStatistics rates = new DoubleSummaryStatistics();
        try (Disturbances disturbances = new Disturbances(cluster)) {
            for (int index = 0; index < job.workerCount; index++) {
                disturbances.throttleProcess(job.deployment.getWorker(index), THROTTLE_PERCENT);
            }
            job.setRate(options.overloadRate);
            while (System.currentTimeMillis() < startMs + 1_000L * options.faultSeconds) {
                rates.accept(measureRate());
                job.readAssignment();
            }
        }
        job.setRate(steadyRate);
        job.waitUntilCaughtUp();
        results.accept("offered events per processed event", options.overloadRate / rates.getAverage());
        results.accept("events/s per worker", rates.getAverage());
        results.accept("events/s per worker in the worst 5 s", rates.getMin());
        results.accept("tasks moved", job.getMoveCount() - startMoveCount);
        List<Long> waitsMs = job.waits.getMaxMsByPartition(startMs, Long.MAX_VALUE).values().stream()
                .sorted()
                .toList();
        results.accept("stall of the median task, s", waitsMs.get(waitsMs.size() / 2) / 1e3);
        results.accept("stall, s", waitsMs.get(waitsMs.size() - 1) / 1e3);
    }

    /** Returns the results per second and worker. */
    private double measureRate() {
        long startMs = System.currentTimeMillis();
        long startCount = job.deployment.getOutput().sumEndOffsets();
        Host.sleep(SAMPLE_INTERVAL);
        long resultCount = job.deployment.getOutput().sumEndOffsets() - startCount;
        return 1e3 * resultCount / (System.currentTimeMillis() - startMs) / job.workerCount;
    }
}
