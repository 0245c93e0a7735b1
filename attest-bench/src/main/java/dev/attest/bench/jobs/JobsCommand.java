package dev.attest.bench.jobs;

import dev.attest.bench.report.Report;
import dev.attest.bench.system.SystemOptions;
import dev.attest.bench.system.SystemUnderTest;
import dev.attest.bench.testbed.Host;
import dev.attest.bench.testbed.Testbed;
import dev.attest.bench.testbed.TestbedOptions;
import dev.attest.harness.cluster.ChildProcess;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Gives a new worker one backlog after another, and times each from its commit to its last result. */
@Command(
        name = "jobs",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Measures scans, timers, windows, joins and repartitioning on one core.")
public final class JobsCommand implements Callable<Integer> {
    private static final long FIRST_BACKLOG_EVENT_COUNT = 50_000;
    private static final int WARM_UP_BACKLOG_SECONDS = 2;

    @Mixin
    private SystemOptions systemOptions = new SystemOptions();

    @Option(
            names = "--jobs",
            split = ",",
            paramLabel = "NAME",
            defaultValue = "scans,timers,windows,hopping,joins,repartition",
            description = "The jobs to run.")
    private List<JobKind> kinds = List.of();

    @Option(
            names = "--inputs",
            split = ",",
            paramLabel = "KEYS:WINDOW[:zipf]",
            defaultValue = "1000:10000,1000000:1000000,1000000:1000000:zipf",
            description = "The number of keys, the events per window, and whether the keys are skewed.")
    private List<String> shapeTexts = List.of();

    @Option(names = "--partitions", defaultValue = "8", description = "The partition count of each topic.")
    private int partitionCount;

    @Option(names = "--runs", defaultValue = "1", description = "Runs of each system, each with other input.")
    private int runCount;

    @Option(
            names = "--warm-up-seconds",
            defaultValue = "30",
            description = "CPU time of untimed processing, of at least two windows.")
    private int warmUpSeconds;

    @Option(names = "--seconds", defaultValue = "10", description = "Timed processing, rounded up to whole windows.")
    private int measuredSeconds;

    private int applicationCount;

    @Override
    public Integer call() throws IOException {
        List<SystemUnderTest> systems = systemOptions.createSystems();
        List<InputShape> shapes = shapeTexts.stream().map(InputShape::parse).toList();
        if (partitionCount < 1 || runCount < 1 || measuredSeconds < 1) {
            throw new IllegalArgumentException("--partitions, --runs and --seconds must be at least 1");
        }
        Report report = new Report(null);
        try (Testbed testbed = new Testbed(CommandLine.populateCommand(new TestbedOptions()), 1, 1)) {
            for (JobKind kind : kinds) {
                for (InputShape shape : shapes) {
                    for (int run = 0; run < runCount; run++) {
                        for (SystemUnderTest system : systems) {
                            JobSpec spec = new JobSpec("job" + ++applicationCount, kind, shape.windowMs());
                            double rate = measureRate(testbed, system, spec, shape, run);
                            report.addValue(kind + " " + shape, system.name(), "events/s", rate);
                        }
                    }
                }
            }
        }
        System.out.print(report.formatTable());
        return 0;
    }

    private double measureRate(Testbed testbed, SystemUnderTest system, JobSpec spec, InputShape shape, long seed)
            throws IOException {
        String servers = testbed.getCluster().getBootstrapServers();
        try (JobDeployment deployment = new JobDeployment(
                        testbed,
                        spec,
                        partitionCount,
                        directory -> system.createLibraryCommand(AttestJobs.class, StreamsJobs.class, directory));
                EventWriter input = new EventWriter(servers, spec, shape, partitionCount, seed);
                ResultReader results = deployment.openResults()) {
            ChildProcess worker = deployment.getWorker();
            // The worker starts after this commit, so it reads a table before the events that need it.
            input.writeBacklog(roundUp(FIRST_BACKLOG_EVENT_COUNT, spec));
            input.commitBacklog();
            long startNanos = System.nanoTime();
            deployment.startWorker();
            results.verifyResults(input.getExpectedResults(), worker);
            double rate = roundUp(FIRST_BACKLOG_EVENT_COUNT, spec) / getSecondsSince(startNanos);
            do {
                rate = runBacklog(roundUp(rate * WARM_UP_BACKLOG_SECONDS, spec), input, results, worker);
            } while (Host.getCpuSeconds(worker) < warmUpSeconds);
            testbed.getWorkerCores().confineProcess(worker.getHandle());
            return runBacklog(roundUp(rate * measuredSeconds, spec), input, results, worker);
        }
    }

    /** Returns events per second of wall-clock time, or of CPU time if that is more: it includes the work between backlogs. */
    private static double runBacklog(long eventCount, EventWriter input, ResultReader results, ChildProcess worker) {
        double startCpuSeconds = Host.getCpuSeconds(worker);
        input.writeBacklog(eventCount);
        long startNanos = System.nanoTime();
        input.commitBacklog();
        results.verifyResults(input.getExpectedResults(), worker);
        double wallSeconds = getSecondsSince(startNanos);
        return eventCount / Math.max(wallSeconds, Host.getCpuSeconds(worker) - startCpuSeconds);
    }

    private static double getSecondsSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e9;
    }

    private static long roundUp(double eventCount, JobSpec spec) {
        return (long) Math.ceil(eventCount / spec.windowMs()) * spec.windowMs();
    }
}
