package dev.attest.bench.recovery;

import dev.attest.bench.report.Report;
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
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Injects the same faults into each system in turn, on the same brokers and the same cores. */
@Command(
        name = "recovery",
        mixinStandardHelpOptions = true,
        description = "Measures the longest wait of any input across a fault under load.")
public final class RecoveryCommand implements Callable<Integer> {
    @Mixin
    private TestbedOptions testbedOptions = new TestbedOptions();

    @Mixin
    private RecoveryOptions options = new RecoveryOptions();

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "NAME",
            defaultValue = "kill,restart",
            description =
                    "kill, pause, brief-pause, cut-off, cut-off-one-broker, kill-coordinator, destroy, destroy-two, slow-cpu, slow-disk, slow-disks, overload, rolling-restart, scale, kill-broker, stop-broker, kill-zone, pause-zone, restart-all, soak, restart, restart-uncached, restart-4x, disk-lost. With a cut-off, workers reach the brokers through a proxy for the whole run. slow-disk adds 20 ms to the reads of one worker, and slow-disks 2 ms to those of all; both need cc (default: ${DEFAULT-VALUE}).")
    private List<String> faultNames = List.of();

    @Option(
            names = "--rates",
            split = ",",
            paramLabel = "N",
            defaultValue = "2500",
            description = "Events/s per worker (default: ${DEFAULT-VALUE}).")
    private List<Integer> rates = List.of();

    @Option(
            names = "--brokers",
            defaultValue = "3",
            description = "1, or 3 or more for replication (default: ${DEFAULT-VALUE}).")
    private int brokerCount;

    @Option(
            names = "--commit-size",
            defaultValue = "20",
            description =
                    "Events per commit of the changelog that disk-lost writes for attest (default: ${DEFAULT-VALUE}).")
    private int commitSize;

    @Option(
            names = "--output-directory",
            defaultValue = "target/bench",
            description =
                    "Receives the waits through each fault's median injection, as CSV and SVG. Series of other systems stay (default: ${DEFAULT-VALUE}).")
    private Path outputDirectory = Path.of("");

    private Report report = new Report(null);
    private boolean hasFailedInjection;

    @Override
    public Integer call() throws IOException {
        List<SystemUnderTest> systems = testbedOptions.systems.createSystems();
        report = new Report(testbedOptions.tableFile);
        List<Fault> faults = faultNames.stream().map(Fault::parse).toList();
        if (brokerCount < 3 && (brokerCount != 1 || faults.stream().anyMatch(Fault::needsSeveralBrokers))) {
            throw new IllegalArgumentException(
                    "--brokers is " + brokerCount
                            + "; expected 3 or more, or 1 without kill-broker, stop-broker, kill-zone, pause-zone and cut-off-one-broker");
        }
        int workerCount = faults.stream()
                .mapToInt(fault ->
                        fault.layout.getWorkerCount(options) + (fault == Fault.SCALE ? options.addedWorkerCount : 0))
                .max()
                .orElseThrow();
        options.checkValues();
        int seriesCount = rates.size()
                * (int) systems.stream()
                        .flatMap(system -> faults.stream().filter(fault -> fault.isApplicableTo(system)))
                        .count();
        TimeBudget budget =
                new TimeBudget(InstantSource.system(), Duration.ofSeconds(options.timeLimitSeconds), seriesCount);
        try (Testbed testbed = new Testbed(
                testbedOptions,
                brokerCount,
                workerCount * options.coresPerWorker,
                options.responseDelayMs > 0 || faults.stream().anyMatch(Fault::needsProxy),
                options.replicationDelayMs)) {
            // In a reused directory, the first broker to start leads all partitions.
            new BrokerFailure(testbed.getCluster()).restoreBrokers();
            for (Layout layout : Layout.values()) {
                for (SystemUnderTest system : systems) {
                    List<Fault> selected = faults.stream()
                            .filter(fault -> fault.layout == layout && fault.isApplicableTo(system))
                            .toList();
                    if (!selected.isEmpty() && !budget.isExhausted()) {
                        runLayout(testbed, layout, system, selected, budget);
                    }
                }
            }
        }
        System.out.print(report.formatTable());
        if (budget.getUnmeasuredSeriesCount() > 0) {
            System.err.println("--time-limit-seconds left " + budget.getUnmeasuredSeriesCount() + " of " + seriesCount
                    + " series without an injection");
            return 1;
        }
        return hasFailedInjection ? 1 : 0;
    }

    private void runLayout(
            Testbed testbed, Layout layout, SystemUnderTest system, List<Fault> faults, TimeBudget budget)
            throws IOException {
        long liveIdCount = testbedOptions.liveIdCount * layout.stateMultiplier;
        long importedIdCount = system.canImportIds() ? testbedOptions.importedIdCount * layout.stateMultiplier : 0;
        // An import writes large commits, so those IDs arrive as payments instead.
        boolean hasSmallCommits = layout == Layout.SMALL_COMMITS && system instanceof AttestSystem;
        Input input = new Input(
                testbed,
                layout + "-" + system.name() + "-" + options.partitionCount,
                Workload.DEFAULT,
                options.partitionCount,
                hasSmallCommits ? liveIdCount + importedIdCount : liveIdCount,
                hasSmallCommits ? 0 : importedIdCount);
        try (Deployment deployment = new Deployment(testbed, system, input)) {
            if (hasSmallCommits && input.getTopic().sumEndOffsets() == 0) {
                new SmallCommitFill(testbed, deployment, commitSize).fillState();
            }
            deployment.importIds(layout.getWorkerCount(options), layout.standbyCount);
            try (ResultCheck check = deployment.startCheck()) {
                if (!deployment.isFilled()) {
                    deployment.fillState(check, layout.getWorkerCount(options), layout.standbyCount);
                }
                if (faults.stream().anyMatch(Fault::delaysReads)) {
                    deployment.enableReadDelays();
                }
                try (LoadedJob job =
                                new LoadedJob(deployment, check, layout, testbed.getWorkerCores(), options, budget);
                        Disturbances disturbances = new Disturbances(testbed.getCluster())) {
                    if (options.busyPercent > 0) {
                        disturbances.startBusyLoops(testbed.getWorkerCores(), options.busyPercent);
                    }
                    setResponseDelayMs(testbed, options.responseDelayMs);
                    runSeries(testbed, job, layout, faults);
                    setResponseDelayMs(testbed, 0);
                    job.finish();
                    report.addValue(
                            layout + " state",
                            system.name(),
                            "million results correct at the end",
                            check.checkAllInputs().getCorrectCount() / 1e6);
                }
            }
            if (options.isInputDiscarded) {
                deployment.deleteState(layout.getWorkerCount(options));
            }
        }
    }

    private void setResponseDelayMs(Testbed testbed, int delayMs) {
        if (options.responseDelayMs > 0) {
            testbed.getWorkerNetwork().setResponseDelayMs(delayMs);
        }
    }

    private void runSeries(Testbed testbed, LoadedJob job, Layout layout, List<Fault> faults) throws IOException {
        reportStateSize(job.deployment, layout);
        try {
            for (int rate : rates) {
                warmUp(job, layout, rate);
                report.addValue(
                        layout + " at " + rate + "/s",
                        job.deployment.getSystem().name(),
                        "one replicated append, ms",
                        PlainClients.measureAppendMs(testbed.getCluster()));
                for (Fault fault : faults) {
                    hasFailedInjection |=
                            !new FaultSeries(job, testbed, options, report, fault, rate).runInjections(outputDirectory);
                }
            }
        } catch (TimeBudget.ExhaustedException e) {
            System.err.println("--time-limit-seconds has passed: skipping the remaining series");
        }
    }

    private void warmUp(LoadedJob job, Layout layout, int rate) {
        job.setRate(rate);
        job.waitUntilSettled(layout.getWorkerCount(options), LoadedJob.REBUILD_TIMEOUT);
        Duration duration = Duration.ofSeconds(options.warmUpSeconds);
        Host.sleep(duration);
        long endMs = System.currentTimeMillis();
        job.waitUntilCaughtUp();
        report.addValue(
                layout + " at " + rate + "/s", job.deployment.getSystem().name(), "p99 without faults, ms", (double)
                        job.waits
                                .summarize(endMs - duration.toMillis() / 2, endMs)
                                .p99Ms());
    }

    private void reportStateSize(Deployment deployment, Layout layout) {
        String scenario = layout + " state";
        Input input = deployment.getInput();
        report.addValue(
                scenario,
                deployment.getSystem().name(),
                "million IDs",
                (input.getLiveIdCount() + input.getImportedIdCount()) / 1e6);
        for (int index = 0; index < layout.getWorkerCount(options); index++) {
            report.addValue(
                    scenario,
                    deployment.getSystem().name(),
                    "GB on a worker's disk",
                    Host.getDirectoryBytes(deployment.getStateDirectory(index)) / 1e9);
        }
    }
}
