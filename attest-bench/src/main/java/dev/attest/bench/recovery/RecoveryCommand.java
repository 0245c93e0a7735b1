package dev.attest.bench.recovery;

import dev.attest.bench.report.Report;
import dev.attest.bench.report.WaitPlot;
import dev.attest.bench.system.Assignment;
import dev.attest.bench.system.AttestSystem;
import dev.attest.bench.system.SystemUnderTest;
import dev.attest.bench.testbed.Deployment;
import dev.attest.bench.testbed.Host;
import dev.attest.bench.testbed.Input;
import dev.attest.bench.testbed.ResultCheck;
import dev.attest.bench.testbed.Testbed;
import dev.attest.bench.testbed.TestbedOptions;
import dev.attest.harness.load.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Injects the same faults into each system in turn, on the same brokers and the same cores. */
@Command(
        name = "recovery",
        mixinStandardHelpOptions = true,
        description = "Measures the longest wait of any input across a fault under load.")
public final class RecoveryCommand implements Callable<Integer> {
    private static final int PARTITION_COUNT = 12;

    @Mixin
    private TestbedOptions testbedOptions = new TestbedOptions();

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "NAME",
            defaultValue = "kill,restart",
            description =
                    "kill, pause, kill-coordinator, destroy, rolling-restart, scale, kill-broker, soak, restart, restart-uncached, restart-4x, disk-lost (default: ${DEFAULT-VALUE}).")
    private List<String> faultNames = List.of();

    @Option(
            names = "--rates",
            split = ",",
            paramLabel = "N",
            defaultValue = "2500",
            description = "Events/s per worker (default: ${DEFAULT-VALUE}).")
    private List<Integer> rates = List.of();

    @Option(
            names = "--injections",
            defaultValue = "3",
            description = "Of each fault, at each rate (default: ${DEFAULT-VALUE}).")
    private int injectionCount;

    @Option(
            names = "--cores-per-worker",
            defaultValue = "2",
            description = "Each worker has one processing thread (default: ${DEFAULT-VALUE}).")
    private int coresPerWorker;

    @Option(
            names = "--brokers",
            defaultValue = "3",
            description = "1, or 3 for replication (default: ${DEFAULT-VALUE}).")
    private int brokerCount;

    @Option(
            names = "--commit-size",
            defaultValue = "20",
            description =
                    "Events per commit of the changelog that disk-lost writes for attest (default: ${DEFAULT-VALUE}).")
    private int commitSize;

    @Option(
            names = "--soak-seconds",
            defaultValue = "60",
            description = "The length of the soak (default: ${DEFAULT-VALUE}).")
    private int soakSeconds;

    @Option(
            names = "--output-directory",
            defaultValue = "target/bench",
            description =
                    "Receives the waits through each fault's last injection, as CSV and SVG (default: ${DEFAULT-VALUE}).")
    private Path outputDirectory = Path.of("");

    private final Report report = new Report();
    private final Map<String, WaitPlot> plots = new LinkedHashMap<>();

    @Override
    public Integer call() throws IOException {
        List<SystemUnderTest> systems = testbedOptions.systems.createSystems();
        List<Fault> faults = faultNames.stream().map(Fault::parse).toList();
        if (brokerCount != 3 && (brokerCount != 1 || faults.contains(Fault.KILL_BROKER))) {
            throw new IllegalArgumentException(
                    "--brokers is " + brokerCount + "; expected 3, or 1 without kill-broker");
        }
        int workerCount = faults.stream()
                .mapToInt(fault -> fault.layout.workerCount + (fault == Fault.SCALE ? 1 : 0))
                .max()
                .orElseThrow();
        try (Testbed testbed = new Testbed(testbedOptions, brokerCount, workerCount * coresPerWorker)) {
            for (Layout layout : Layout.values()) {
                for (SystemUnderTest system : systems) {
                    List<Fault> selected = faults.stream()
                            .filter(fault -> fault.layout == layout && fault.isApplicableTo(system))
                            .toList();
                    if (!selected.isEmpty()) {
                        runLayout(testbed, layout, system, selected);
                    }
                }
            }
        }
        for (Map.Entry<String, WaitPlot> plot : plots.entrySet()) {
            plot.getValue().writeFiles(outputDirectory, plot.getKey());
        }
        System.out.print(report.formatTable());
        return 0;
    }

    private void runLayout(Testbed testbed, Layout layout, SystemUnderTest system, List<Fault> faults)
            throws IOException {
        String inputName = layout.name().toLowerCase(Locale.ROOT).replace('_', '-') + "-" + system.name();
        Input input = new Input(
                testbed,
                inputName,
                Workload.DEFAULT,
                PARTITION_COUNT,
                testbedOptions.liveIdCount * layout.stateMultiplier);
        Deployment deployment = new Deployment(testbed, system, input);
        if (layout == Layout.SMALL_COMMITS
                && system instanceof AttestSystem
                && input.getTopic().sumEndOffsets() == 0) {
            new SmallCommitFill(testbed, deployment, commitSize).fillState();
        }
        try (deployment;
                ResultCheck check = deployment.startCheck()) {
            deployment.fillState(check, layout.workerCount, layout.standbyCount);
            for (int rate : rates) {
                try (LoadedJob job =
                        new LoadedJob(deployment, check, layout, testbed.getWorkerCores(), coresPerWorker, rate)) {
                    faults.forEach(fault -> injectRepeatedly(testbed, job, fault, rate));
                    job.finish();
                }
            }
        }
    }

    private void injectRepeatedly(Testbed testbed, LoadedJob job, Fault fault, int rate) {
        String scenario = fault + " at " + rate + "/s";
        String system = job.deployment.getSystem().name();
        long faultMs = 0;
        for (int round = 0; round < (fault == Fault.SOAK ? 1 : injectionCount); round++) {
            Assignment assignment = job.waitUntilSettled(fault.layout.workerCount);
            // The random part varies the fault's position in the commit and heartbeat intervals.
            Host.sleep(Duration.ofMillis(1500 + ThreadLocalRandom.current().nextInt(1000)));
            faultMs = new FaultInjector(
                            job,
                            assignment,
                            testbed.getCluster(),
                            (measure, value) -> report.addValue(scenario, system, measure, value))
                    .injectFault(fault, round, Duration.ofSeconds(soakSeconds));
        }
        job.waitUntilSettled(fault.layout.workerCount);
        plots.computeIfAbsent(
                        fault + "-" + rate,
                        name -> new WaitPlot("Longest wait for a result: " + scenario + " per worker"))
                .addSeries(system, job.waits.getSeries(100), faultMs);
    }
}
