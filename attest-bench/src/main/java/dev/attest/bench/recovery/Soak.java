package dev.attest.bench.recovery;

import dev.attest.bench.testbed.Host;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.IntStream;

/** Runs the job without a failure, while a busy loop competes for each worker's cores. {@code results} receives the measures. */
record Soak(LoadedJob job, LocalCluster cluster, RecoveryOptions options, ObjDoubleConsumer<String> results) {
    private static final int WORKER_COUNT = Layout.STANDBY.workerCount;

    /** Stops process $1 for $2 seconds and continues it for $3, in turn. Unlike a CPU quota, it needs no privilege. */
    private static final String THROTTLE_SCRIPT =
            "trap 'kill -CONT $1; exit' TERM; while kill -STOP $1; do sleep $2; kill -CONT $1; sleep $3; done";

    void run() {
        List<ChildProcess> disturbances = startDisturbances();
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
                (sumCpuSeconds() - startCpuSeconds) / seconds / WORKER_COUNT);
        disturbances.forEach(ChildProcess::stop);
        job.waitUntilCaughtUp();
        results.accept("tasks moved", job.getMoveCount() - startMoveCount);
        results.accept("stall, s", job.waits.summarize(startMs, Long.MAX_VALUE).maxMs() / 1e3);
        for (String percentile : List.of("50", "99", "99.9")) {
            results.accept("p" + percentile + ", ms", (double)
                    job.waits.getPercentileMs(startMs, Long.MAX_VALUE, Double.parseDouble(percentile)));
        }
    }

    private List<ChildProcess> startDisturbances() {
        List<ChildProcess> processes = new ArrayList<>();
        for (int index = 0; index < WORKER_COUNT; index++) {
            processes.add(cluster.startProcess(
                    "busy-loop",
                    job.getCores(index).confineCommand(List.of("sh", "-c", "while :; do :; done")),
                    Map.of()));
            if (options.throttlePercent > 0) {
                List<String> command = List.of(
                        "sh",
                        "-c",
                        THROTTLE_SCRIPT,
                        "throttle",
                        String.valueOf(
                                job.deployment.getWorker(index).getHandle().pid()),
                        String.valueOf(options.throttlePercent / 1e3),
                        String.valueOf((100 - options.throttlePercent) / 1e3));
                processes.add(cluster.startProcess("throttle", command, Map.of()));
            }
        }
        return processes;
    }

    private double sumCpuSeconds() {
        return IntStream.range(0, WORKER_COUNT)
                .mapToDouble(index -> Host.getCpuSeconds(job.deployment.getWorker(index)))
                .sum();
    }
}
