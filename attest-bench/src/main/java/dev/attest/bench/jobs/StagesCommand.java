package dev.attest.bench.jobs;

import dev.attest.bench.report.Report;
import dev.attest.bench.system.AttestSystem;
import dev.attest.bench.system.SystemOptions;
import dev.attest.bench.system.SystemUnderTest;
import dev.attest.bench.testbed.Testbed;
import dev.attest.bench.testbed.TestbedOptions;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures each {@link StageChain} on a new worker: first its CPU time in a backlog, then its waits at a low rate. */
@Command(
        name = "stages",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        defaultValueProvider = StagesCommand.Defaults.class,
        description = "Measures the wait and the CPU time of ordered and unordered repartition stages on one core.")
public final class StagesCommand implements Callable<Integer> {
    static final class Defaults implements CommandLine.IDefaultValueProvider {
        @Override
        public @Nullable String defaultValue(CommandLine.Model.ArgSpec argument) {
            return argument.equals(argument.command().findOption("--systems")) ? "attest" : null;
        }
    }

    private static final int WARM_UP_BACKLOG_COUNT = 3;

    @Mixin
    private SystemOptions systemOptions = new SystemOptions();

    @Option(
            names = "--stages",
            split = ",",
            paramLabel = "N",
            defaultValue = "1,2",
            description = "The stage count of each job.")
    private List<Integer> stageCounts = List.of();

    @Option(names = "--partitions", defaultValue = "8", description = "The partition count of each topic.")
    private int partitionCount;

    @Option(names = "--runs", defaultValue = "1", description = "Runs of each system, each with other input.")
    private int runCount;

    @Option(names = "--records", defaultValue = "1000000", description = "The record count of each backlog.")
    private int recordCount;

    @Option(names = "--seconds", defaultValue = "15", description = "The duration of the measurement of waits.")
    private int measuredSeconds;

    private int applicationCount;

    @Override
    public Integer call() throws IOException {
        List<AttestSystem> systems = systemOptions.createSystems().stream()
                .map(StagesCommand::requireAttest)
                .toList();
        if (Stream.concat(stageCounts.stream(), Stream.of(runCount, recordCount, measuredSeconds, partitionCount - 1))
                .anyMatch(count -> count < 1)) {
            throw new IllegalArgumentException(
                    "--stages, --runs, --records and --seconds must be at least 1, and --partitions at least 2");
        }
        Report report = new Report(null);
        try (Testbed testbed = new Testbed(CommandLine.populateCommand(new TestbedOptions()), 1, 1)) {
            for (int stageCount : stageCounts) {
                for (int run = 0; run < runCount; run++) {
                    for (AttestSystem system : systems) {
                        measureChain(testbed, system, new StageChain(stageCount, false), report);
                        measureChain(testbed, system, new StageChain(stageCount, true), report);
                    }
                }
            }
        }
        System.out.print(report.formatTable());
        return 0;
    }

    private static AttestSystem requireAttest(SystemUnderTest system) {
        if (system instanceof AttestSystem attest) {
            return attest;
        }
        throw new IllegalArgumentException("--systems has '" + system.name() + "'; expected versions of attest");
    }

    private void measureChain(Testbed testbed, AttestSystem system, StageChain chain, Report report)
            throws IOException {
        JobSpec spec = new JobSpec("chain" + ++applicationCount, JobKind.REPARTITION, 0);
        ObjDoubleConsumer<String> row =
                (measure, value) -> report.addValue(chain.toString(), system.name(), measure, value);
        try (JobDeployment deployment = new JobDeployment(
                        testbed,
                        spec,
                        partitionCount,
                        directory -> Stream.concat(
                                        system.createLibraryCommand(StageChain.class, directory).stream(),
                                        chain.formatArguments().stream())
                                .toList());
                ResultReader results = deployment.openResults();
                StageLoad load = new StageLoad(
                        testbed.getCluster().getBootstrapServers(),
                        spec,
                        partitionCount,
                        results,
                        deployment.getWorker())) {
            deployment.startWorker();
            for (int index = 0; index < WARM_UP_BACKLOG_COUNT; index++) {
                load.measureBacklog(recordCount, chain.isOrdered());
            }
            testbed.getWorkerCores().confineProcess(deployment.getWorker().getHandle());
            row.accept("CPU microseconds per record", load.measureBacklog(recordCount, chain.isOrdered()));
            List<Long> waitsMs = load.measureWaitsMs(measuredSeconds * StageLoad.RECORDS_PER_SECOND);
            row.accept("median wait (ms)", waitsMs.get(waitsMs.size() / 2).doubleValue());
            row.accept("p99 wait (ms)", waitsMs.get(waitsMs.size() * 99 / 100).doubleValue());
        }
    }
}
