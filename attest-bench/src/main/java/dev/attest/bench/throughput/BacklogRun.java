package dev.attest.bench.throughput;

import dev.attest.bench.report.Report;
import dev.attest.bench.system.WorkerSpec;
import dev.attest.bench.testbed.Cores;
import dev.attest.bench.testbed.Deployment;
import dev.attest.bench.testbed.Host;
import dev.attest.bench.testbed.Testbed;
import dev.attest.bench.testbed.Topic;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.TopicPartition;

/** Starts one worker on filled state and a backlog, and measures it once it is warm. */
record BacklogRun(
        Testbed testbed, ThroughputScenario scenario, ThroughputOptions options, Deployment deployment, Cores cores) {
    private static final double WARM_UP_SHARE = 0.45;
    /** Near the end of a backlog, only the busiest partitions have input left. */
    private static final double USABLE_SHARE = 0.9;

    private record Sample(long nanos, double cpuSeconds, Map<TopicPartition, Long> offsets) {}

    void run(Report report) {
        long startCount = deployment.getOutput().sumEndOffsets();
        long backlogCount = (long) (options.backlogCount * Math.sqrt(scenario.coreCount()));
        testbed.runOnAllCores(() -> deployment.getInput().extendTo(startCount + backlogCount));
        long availableBytes = options.availableMegabytes * 1_000_000;
        MemoryBallast ballast = availableBytes > 0 ? new MemoryBallast(availableBytes) : null;
        try (ballast) {
            measureWorker(report, startCount, backlogCount);
        }
    }

    private void measureWorker(Report report, long startCount, long backlogCount) {
        ChildProcess worker = deployment.startWorker(0, cores, scenario.coreCount(), 0, WorkerSpec.Traffic.BACKLOG);
        AtomicBoolean isEvicting = new AtomicBoolean(scenario.mode() == ThroughputScenario.Mode.UNCACHED);
        CompletableFuture<Void> evictor = CompletableFuture.runAsync(() -> {
            while (isEvicting.get()) {
                Host.evictFromPageCache(deployment.getStateDirectory(0));
            }
        });
        try {
            // The markers that end an earlier run's transactions are not results.
            waitForOutput(worker, startCount + 4L * scenario.partitionCount(), 600);
            Sample first =
                    waitForOutput(worker, startCount + (long) (WARM_UP_SHARE * backlogCount), options.warmUpSeconds);
            Sample last =
                    waitForOutput(worker, startCount + (long) (USABLE_SHARE * backlogCount), options.measuredSeconds);
            double residentMegabytes = Host.getPeakResidentMegabytes(worker);
            double cachedMegabytes = MemoryBallast.readMemoryBytes("Cached") / 1e6;
            deployment.stopWorkers();
            long eventCount = deployment.getOutput().countRecords(first.offsets, last.offsets);
            String system = deployment.getSystem().name();
            report.addValue(scenario.name(), system, "events/s", eventCount * 1e9 / (last.nanos - first.nanos));
            report.addValue(
                    scenario.name(),
                    system,
                    "CPU per event, us",
                    (last.cpuSeconds - first.cpuSeconds) * 1e6 / eventCount);
            report.addValue(scenario.name(), system, "peak resident MB", residentMegabytes);
            if (options.availableMegabytes > 0) {
                long stateBytes = Host.getDirectoryBytes(deployment.getStateDirectory(0));
                report.addValue(scenario.name(), system, "state on disk, MB", stateBytes / 1e6);
                report.addValue(scenario.name(), system, "page cache of the machine, MB", cachedMegabytes);
            }
        } finally {
            isEvicting.set(false);
            evictor.join();
        }
    }

    /**
     * Waits until the output reaches {@code offsetSum} or the time is up, and then for the next commit. Sampling just
     * after a commit keeps a long commit interval from distorting the rate.
     */
    private Sample waitForOutput(ChildProcess worker, long offsetSum, int timeoutSeconds) {
        Topic output = deployment.getOutput();
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
        while (output.sumEndOffsets() < offsetSum && System.nanoTime() < deadlineNanos) {
            worker.requireAlive();
            Host.sleep(Duration.ofMillis(100));
        }
        long reachedSum = output.sumEndOffsets();
        ClusterAdmin.waitUntil("a commit on " + output.name(), () -> output.sumEndOffsets() > reachedSum);
        return new Sample(System.nanoTime(), Host.getCpuSeconds(worker), output.listEndOffsets());
    }
}
