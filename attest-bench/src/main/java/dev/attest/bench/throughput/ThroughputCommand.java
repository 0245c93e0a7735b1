package dev.attest.bench.throughput;

import dev.attest.bench.report.Report;
import dev.attest.bench.system.SystemUnderTest;
import dev.attest.bench.testbed.Cores;
import dev.attest.bench.testbed.Deployment;
import dev.attest.bench.testbed.Host;
import dev.attest.bench.testbed.Input;
import dev.attest.bench.testbed.ResultCheck;
import dev.attest.bench.testbed.Testbed;
import dev.attest.bench.testbed.TestbedOptions;
import dev.attest.bench.testbed.Topic;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the systems in turn on one broker, on the same input and the same cores. */
@Command(
        name = "throughput",
        mixinStandardHelpOptions = true,
        description = "Measures one worker: events/s, CPU, memory, disk and latency.")
public final class ThroughputCommand implements Callable<Integer> {
    @Mixin
    private TestbedOptions testbedOptions = new TestbedOptions();

    @Mixin
    private ThroughputOptions options = new ThroughputOptions();

    @Option(
            names = "--scenarios",
            split = ",",
            paramLabel = "NAME",
            defaultValue = "steady,backlog",
            description =
                    "steady, backlog, backlog-4-cores, uncached, hot-merchant, retry-storm, prefixed-ids, long-ids, 1-partition, N-partitions for any N, 1m-merchants, 9m-merchants, large-totals, Nm-totals for N million imported totals (default: ${DEFAULT-VALUE}).")
    private List<String> scenarioNames = List.of();

    private Report report = new Report(null);

    @Override
    public Integer call() throws IOException {
        List<SystemUnderTest> systems = testbedOptions.systems.createSystems();
        report = new Report(testbedOptions.tableFile);
        List<ThroughputScenario> scenarios =
                scenarioNames.stream().map(ThroughputScenario::parse).toList();
        int coreCount =
                scenarios.stream().mapToInt(ThroughputScenario::coreCount).max().orElseThrow();
        try (Testbed testbed = new Testbed(testbedOptions, 1, coreCount)) {
            for (ThroughputScenario scenario : scenarios) {
                runScenario(testbed, scenario, systems);
            }
        }
        System.out.print(report.formatTable());
        return 0;
    }

    private void runScenario(Testbed testbed, ThroughputScenario scenario, List<SystemUnderTest> systems)
            throws IOException {
        Cores cores = testbed.getWorkerCores().select(0, scenario.coreCount());
        boolean isSteady = scenario.mode() == ThroughputScenario.Mode.STEADY
                || scenario.mode() == ThroughputScenario.Mode.HOT_MERCHANT;
        Input input = new Input(
                        testbed,
                        scenario.inputName(),
                        scenario.workload(),
                        scenario.partitionCount(),
                        testbedOptions.liveIdCount,
                        testbedOptions.importedIdCount)
                .setOpeningTotals(scenario.mode() == ThroughputScenario.Mode.OPENING_TOTALS);
        List<Deployment> deployments = new ArrayList<>();
        for (SystemUnderTest system : systems) {
            Deployment deployment = new Deployment(testbed, system, input);
            deployments.add(deployment);
            deployment.importIds(1, 0);
            deployment.importTotals();
        }
        for (Deployment deployment : deployments) {
            if (!deployment.isFilled()) {
                fillAndMeasureSize(deployment, scenario);
            }
        }
        if (isSteady) {
            runSteady(scenario, deployments, cores);
            return;
        }
        for (int run = 0; run < options.runCount; run++) {
            deployments.forEach(
                    deployment -> new BacklogRun(testbed, scenario, options, deployment, cores).run(report));
        }
        for (Deployment deployment : options.isCheckDeferred ? List.<Deployment>of() : deployments) {
            try (ResultCheck check = deployment.startCheck()) {
                testbed.runOnAllCores(check::checkAndDeleteResults);
            }
        }
    }

    private void runSteady(ThroughputScenario scenario, List<Deployment> deployments, Cores cores) throws IOException {
        Map<Deployment, ResultCheck> checks = new LinkedHashMap<>();
        for (int run = 0; run < options.runCount; run++) {
            for (Deployment deployment : deployments) {
                if (!checks.containsKey(deployment)) {
                    checks.put(deployment, deployment.startCheck());
                }
                ResultCheck check = Objects.requireNonNull(checks.get(deployment));
                deployment.fillState(check, 1, 0);
                new SteadyRun(scenario, options, deployment, cores).run(check, report);
                check.checkAndDeleteResults();
            }
        }
        checks.values().forEach(ResultCheck::close);
    }

    /** Sizes are reported only after exactly one window of input, when every accepted ID is still live. */
    private void fillAndMeasureSize(Deployment deployment, ThroughputScenario scenario) throws IOException {
        try (ResultCheck check = deployment.startCheck()) {
            deployment.fillState(check, 1, 0);
            if (deployment.getInput().getTopic().sumEndOffsets() == testbedOptions.liveIdCount
                    && scenario.mode() != ThroughputScenario.Mode.OPENING_TOTALS) {
                double idCount = (double) check.checkAllInputs().acceptedCount() + deployment.getImportedIdCount();
                String row = scenario.inputName() + " state";
                String system = deployment.getSystem().name();
                long changelogBytes = deployment.listChangelogTopics().stream()
                        .mapToLong(Topic::getSizeBytes)
                        .sum();
                report.addValue(
                        row,
                        system,
                        "disk bytes per ID",
                        Host.getDirectoryBytes(deployment.getStateDirectory(0)) / idCount);
                report.addValue(row, system, "changelog bytes per ID", changelogBytes / idCount);
            }
        }
    }
}
