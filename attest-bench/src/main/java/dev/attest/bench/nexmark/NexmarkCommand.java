package dev.attest.bench.nexmark;

import dev.attest.bench.report.Report;
import dev.attest.bench.system.SystemOptions;
import dev.attest.bench.system.SystemUnderTest;
import dev.attest.bench.testbed.Testbed;
import dev.attest.bench.testbed.TestbedOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Gives a new worker one backlog after another, and times the last on one core. */
@Command(
        name = "nexmark",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Measures Nexmark's queries on the DSL and on Kafka Streams, on one core.")
public final class NexmarkCommand implements Callable<Integer> {
    private static final long FIRST_BACKLOG_EVENT_COUNT = 100_000;
    private static final int WARM_UP_BACKLOG_SECONDS = 2;

    /** Bounds the disk space and the model's memory. */
    private static final long MAX_BACKLOG_EVENT_COUNT = 6_000_000;

    @Mixin
    private SystemOptions systemOptions = new SystemOptions();

    @Option(
            names = "--queries",
            split = ",",
            paramLabel = "NAME",
            defaultValue = "Q0,Q1,Q2,Q3,Q4,Q5,Q6,Q7,Q8,Q9,Q11,Q13",
            description = "The queries to run.")
    private List<Query> queries = List.of();

    @Option(names = "--partitions", defaultValue = "8", description = "The partition count of each topic.")
    private int partitionCount;

    @Option(names = "--runs", defaultValue = "1", description = "Runs of each system, each with other input.")
    private int runCount;

    @Option(names = "--warm-up-seconds", defaultValue = "30", description = "CPU time of untimed processing.")
    private int warmUpSeconds;

    @Option(names = "--seconds", defaultValue = "10", description = "Timed processing, of at most 6 million events.")
    private int measuredSeconds;

    @Option(
            names = "--wait-seconds",
            defaultValue = "10",
            description = "The duration of the measurement of waits, for queries without windowed results. 0 omits it.")
    private int waitSeconds;

    private int applicationCount;

    @Override
    public Integer call() throws IOException {
        List<SystemUnderTest> systems = systemOptions.createSystems();
        if (partitionCount < 1 || runCount < 1 || measuredSeconds < 1) {
            throw new IllegalArgumentException("--partitions, --runs and --seconds must be at least 1");
        }

        Report report = new Report(null);
        try (Testbed testbed = new Testbed(CommandLine.populateCommand(new TestbedOptions()), 1, 1)) {
            for (Query query : queries) {
                for (int seed = 0; seed < runCount; seed++) {
                    for (SystemUnderTest system : systems) {
                        measureQuery(testbed, system, query, seed, report);
                    }
                }
            }
        }
        System.out.print(report.formatTable());
        return 0;
    }

    private void measureQuery(Testbed testbed, SystemUnderTest system, Query query, long seed, Report report)
            throws IOException {
        try (QueryRun run = new QueryRun(testbed, system, query, "query" + ++applicationCount, partitionCount, seed)) {
            double rate = run.runBacklog(FIRST_BACKLOG_EVENT_COUNT).perSecond();
            do {
                rate = run.runBacklog(countEvents(rate, WARM_UP_BACKLOG_SECONDS))
                        .perSecond();
            } while (run.getCpuSeconds() < warmUpSeconds);
            run.confineToOneCore();
            QueryRun.Rates rates = run.runBacklog(countEvents(rate, measuredSeconds));
            report.addValue(query.name(), system.name(), "events/s", rates.perSecond());
            report.addValue(query.name(), system.name(), "events per CPU second", rates.perCpuSecond());
            if (waitSeconds > 0 && !query.hasUpdates()) {
                double waitMs = run.measureMedianWaitMs(Duration.ofSeconds(waitSeconds));
                report.addValue(query.name(), system.name(), "median wait (ms)", waitMs);
            }
        }
    }

    private static long countEvents(double rate, int seconds) {
        return Math.max(FIRST_BACKLOG_EVENT_COUNT, Math.min(MAX_BACKLOG_EVENT_COUNT, (long) (rate * seconds)));
    }
}
