package dev.attest.bench.recovery;

import dev.attest.bench.testbed.Host;
import dev.attest.harness.cluster.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.IntStream;

/** Runs the job without a failure, while a busy loop competes for each worker's cores. {@code results} receives the measures. */
record Soak(LoadedJob job, LocalCluster cluster, RecoveryOptions options, ObjDoubleConsumer<String> results) {
    void run() {
        Disturbances disturbances = startDisturbances();
        long startMs = System.currentTimeMillis();
        double startCpuSeconds = sumCpuSeconds();
        int startMoveCount = job.getMoveCount();
        for (int second = 1; System.currentTimeMillis() < startMs + 1_000L * options.soakSeconds; second++) {
            Host.sleep(Duration.ofSeconds(1));
            job.readAssignment();
            if (second % 60 == 0) {
                job.deleteCheckedRecords();
            }
        }
        double seconds = (System.currentTimeMillis() - startMs) / 1e3;
        results.accept("length, s", seconds);
        results.accept(
                "cores used per worker, without the busy loop",
                (sumCpuSeconds() - startCpuSeconds) / seconds / job.workerCount);
        disturbances.close();
        job.waitUntilCaughtUp();
        results.accept("tasks moved", job.getMoveCount() - startMoveCount);
        results.accept("stall, s", job.waits.summarize(startMs, Long.MAX_VALUE).maxMs() / 1e3);
        for (String percentile : List.of("50", "99", "99.9")) {
            results.accept("p" + percentile + ", ms", (double)
                    job.waits.getPercentileMs(startMs, Long.MAX_VALUE, Double.parseDouble(percentile)));
        }
    }

    private Disturbances startDisturbances() {
        Disturbances disturbances = new Disturbances(cluster);
        for (int index = 0; index < job.workerCount; index++) {
            disturbances.startBusyLoop(job.getCores(index));
            if (options.throttlePercent > 0) {
                disturbances.throttleProcess(job.deployment.getWorker(index), options.throttlePercent);
            }
        }
        return disturbances;
    }

    private double sumCpuSeconds() {
        return IntStream.range(0, job.workerCount)
                .mapToDouble(index -> Host.getCpuSeconds(job.deployment.getWorker(index)))
                .sum();
    }
}
