package dev.attest.bench.throughput;

import dev.attest.bench.report.Report;
import dev.attest.bench.system.WorkerSpec;
import dev.attest.bench.testbed.Cores;
import dev.attest.bench.testbed.Deployment;
import dev.attest.bench.testbed.Host;
import dev.attest.bench.testbed.Input;
import dev.attest.bench.testbed.ResultCheck;
import dev.attest.harness.check.WaitRecorder;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.load.LoadGenerator;
import dev.attest.harness.load.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** Measures one worker's CPU use and waits while input arrives at a fixed rate. */
record SteadyRun(ThroughputScenario scenario, ThroughputOptions options, Deployment deployment, Cores cores) {
    private static final int RATE = 2_500;
    private static final int HOT_RATE = 150_000;
    private static final Workload HOT_WORKLOAD = Workload.DEFAULT.withSeed(2).withMerchants(1, 0);

    /** {@code check} must have seen a result for every input so far. */
    void run(ResultCheck check, Report report) {
        Input input = deployment.getInput();
        ChildProcess worker = deployment.startWorker(0, cores, 1, 0, WorkerSpec.Traffic.STEADY);
        // The JIT compiler needs more events than a low rate gives it in any practical warm-up.
        input.extendTo(input.getTopic().sumEndOffsets() + options.backlogCount / 20);
        deployment.waitForResults(check);
        WaitRecorder waits = check.startRecordingWaits();
        List<LoadGenerator> loads = new ArrayList<>(List.of(input.startLoad(RATE)));
        if (scenario.mode() == ThroughputScenario.Mode.HOT_MERCHANT) {
            loads.add(input.startLoad(HOT_WORKLOAD.withSeed(input.getTopic().sumEndOffsets()), HOT_RATE));
        }
        warmUp(worker, report);
        long startMs = System.currentTimeMillis();
        double startCpuSeconds = Host.getCpuSeconds(worker);
        Map<TopicPartition, Long> startOffsets = deployment.getOutput().listEndOffsets();
        long startInputCount = input.getTopic().sumEndOffsets();
        Host.sleep(Duration.ofSeconds(options.measuredSeconds));
        long endMs = System.currentTimeMillis();
        double cpuSeconds = Host.getCpuSeconds(worker) - startCpuSeconds;
        Map<TopicPartition, Long> endOffsets = deployment.getOutput().listEndOffsets();
        long inputCount = input.getTopic().sumEndOffsets() - startInputCount;
        loads.forEach(LoadGenerator::stop);
        deployment.waitForResults(check);
        deployment.stopWorkers();

        String system = deployment.getSystem().name();
        double seconds = (endMs - startMs) / 1e3;
        WaitRecorder.Summary summary = waits.summarize(startMs, endMs);
        report.addValue(
                scenario.name(),
                system,
                "events/s",
                deployment.getOutput().countRecords(startOffsets, endOffsets) / seconds);
        report.addValue(scenario.name(), system, "cores used", cpuSeconds / seconds);
        report.addValue(scenario.name(), system, "wait p50, ms", (double) summary.p50Ms());
        report.addValue(scenario.name(), system, "wait p99, ms", (double) summary.p99Ms());
        if (scenario.mode() == ThroughputScenario.Mode.HOT_MERCHANT) {
            report.addValue(scenario.name(), system, "offered events/s", inputCount / seconds);
            List<Long> maxima = waits.getMaxMsByPartition(startMs, endMs).values().stream()
                    .sorted(Comparator.reverseOrder())
                    .toList();
            report.addValue(scenario.name(), system, "longest wait outside the slowest partition, ms", maxima.get(1));
        }
    }

    /** A warm-up of a minute or more also shows what the JIT compiler costs. */
    private void warmUp(ChildProcess worker, Report report) {
        int firstSeconds = Math.min(60, options.warmUpSeconds);
        double startCpuSeconds = Host.getCpuSeconds(worker);
        Host.sleep(Duration.ofSeconds(firstSeconds));
        if (firstSeconds == 60) {
            report.addValue(
                    scenario.name(),
                    deployment.getSystem().name(),
                    "cores used in the first minute",
                    (Host.getCpuSeconds(worker) - startCpuSeconds) / firstSeconds);
        }
        Host.sleep(Duration.ofSeconds(options.warmUpSeconds - firstSeconds));
    }
}
