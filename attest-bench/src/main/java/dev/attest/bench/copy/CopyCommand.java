package dev.attest.bench.copy;

import dev.attest.bench.report.Report;
import dev.attest.bench.system.SystemUnderTest;
import dev.attest.bench.testbed.Deployment;
import dev.attest.bench.testbed.Input;
import dev.attest.bench.testbed.ResultCheck;
import dev.attest.bench.testbed.Testbed;
import dev.attest.bench.testbed.TestbedOptions;
import dev.attest.harness.load.Workload;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times new copies of each system in turn, on the same broker and the same cores. */
@Command(
        name = "copy",
        mixinStandardHelpOptions = true,
        description = "Measures how fast a worker with one core gets copies of running tasks, and their p99 meanwhile.")
public final class CopyCommand implements Callable<Integer> {
    private static final int PARTITION_COUNT = 12;

    @Mixin
    private TestbedOptions testbedOptions = new TestbedOptions();

    @Option(
            names = "--new-workers",
            defaultValue = "3",
            paramLabel = "N",
            description = "How often a worker with an empty disk joins the only other one (default: ${DEFAULT-VALUE}).")
    private int newWorkerCount;

    @Option(
            names = "--lost-workers",
            defaultValue = "0",
            paramLabel = "N",
            description =
                    "How often one of three workers then leaves, and the others replace its copies (default: ${DEFAULT-VALUE}).")
    private int lostWorkerCount;

    @Option(names = "--rate", defaultValue = "2500", description = "Events/s meanwhile (default: ${DEFAULT-VALUE}).")
    private int rate;

    @Option(names = "--merchants", defaultValue = "100000", description = "Default: ${DEFAULT-VALUE}.")
    private int merchantCount;

    @Option(
            names = "--skew",
            defaultValue = "1",
            description = "The Zipf exponent of the merchants; 0 is uniform (default: ${DEFAULT-VALUE}).")
    private double skew;

    @Override
    public Integer call() throws IOException {
        List<SystemUnderTest> systems = testbedOptions.systems.createSystems();
        if (!systems.stream().allMatch(SystemUnderTest::isDistributed)) {
            throw new IllegalArgumentException("--systems has a system without standbys; expected attest or streams");
        }
        if (rate < 1) {
            throw new IllegalArgumentException("--rate is " + rate + "; expected 1 or more");
        }
        Workload workload = Workload.DEFAULT.withMerchants(merchantCount, skew);
        Report report = new Report(testbedOptions.tableFile);
        try (Testbed testbed = new Testbed(testbedOptions, 1, lostWorkerCount > 0 ? 3 : 2)) {
            for (SystemUnderTest system : systems) {
                measureSystem(testbed, system, workload, report);
            }
        }
        System.out.print(report.formatTable());
        return 0;
    }

    private void measureSystem(Testbed testbed, SystemUnderTest system, Workload workload, Report report)
            throws IOException {
        Input input = new Input(
                testbed,
                "copy-" + merchantCount + "-" + Math.round(100 * skew) + "-" + system.name(),
                workload,
                PARTITION_COUNT,
                testbedOptions.liveIdCount,
                testbedOptions.importedIdCount);
        try (Deployment deployment = new Deployment(testbed, system, input)) {
            deployment.importIds(1, 1);
            try (ResultCheck check = deployment.startCheck()) {
                if (!deployment.isFilled()) {
                    deployment.fillState(check, 1, 1);
                }
                try (CopyRun run = new CopyRun(deployment, check, testbed.getWorkerCores(), rate, report)) {
                    for (int round = 0; round < newWorkerCount; round++) {
                        run.measureNewWorker();
                    }
                    for (int round = 0; round < lostWorkerCount; round++) {
                        run.measureLostWorker();
                    }
                    run.finish();
                }
            }
        }
    }
}
