package dev.attest.cli.cluster;

import dev.attest.cli.common.ExitCodes;
import dev.attest.cli.common.JobOptions;
import dev.attest.cli.common.TextTable;
import dev.attest.cli.status.StatusSource;
import dev.attest.cli.status.StatusView;
import dev.attest.cli.status.TaskRow;
import dev.attest.harness.check.CheckReport;
import dev.attest.harness.check.CheckSettings;
import dev.attest.harness.check.Checker;
import dev.attest.harness.check.WaitRecorder;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.Directories;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.LoadGenerator;
import dev.attest.harness.load.LoadSettings;
import dev.attest.harness.load.Workload;
import dev.attest.task.PhaseName;
import dev.attest.task.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description =
                "Starts a cluster, kills a worker under load, shows the verdicts and the stall, checks every result and cleans up.")
public final class DemoCommand implements Callable<Integer> {
    private static final int BROKER_COUNT = 3;
    private static final int WORKER_COUNT = 3;
    private static final int PARTITION_COUNT = 6;
    private static final long PHASE_MS = 3000;
    /** A record that arrives this long before a kill can still be waiting for its result. */
    private static final long CRASH_MARGIN_MS = 1000;

    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);
    private static final String KILLED_WORKER = "worker-1";

    @Option(names = "--rate", paramLabel = "N", description = "Payments per second. Default: ${DEFAULT-VALUE}.")
    int eventsPerSecond = 2500;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory("attest-demo-");
        Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(directory)));
        System.out.println(
                "Starting " + BROKER_COUNT + " Kafka brokers (no fsync: their data is temporary) in " + directory);
        try (LocalCluster cluster = LocalCluster.start(directory, BROKER_COUNT, BrokerOptions.createForTests())) {
            System.out.println("Starting " + WORKER_COUNT + " workers on " + PARTITION_COUNT + " partitions");
            Map<String, ChildProcess> workers =
                    PaymentsCluster.startJob(cluster, directory, PARTITION_COUNT, Collections.nCopies(WORKER_COUNT, 0));
            CheckReport report = runScenario(cluster.getBootstrapServers(), workers);
            System.out.println("\nChecked every result against an independent model\n" + report);
            return report.isValid() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
        }
    }

    private CheckReport runScenario(String servers, Map<String, ChildProcess> workers) throws InterruptedException {
        JobOptions job = new JobOptions();
        Workload workload = Workload.DEFAULT.withSeed(System.nanoTime()).withMalformedShare(0.001);
        System.out.println(
                "Sending " + eventsPerSecond + " payments per second, with duplicates and malformed records");
        try (StatusSource source = new StatusSource(servers, PaymentsCluster.APPLICATION_ID);
                Checker checker = Checker.start(new CheckSettings(servers, job.inputTopic, job.outputTopic));
                LoadGenerator load = LoadGenerator.start(
                        new LoadSettings(servers, job.inputTopic, workload).setRate(eventsPerSecond))) {
            WaitRecorder waits = checker.startRecordingWaits(WaitRecorder.Origin.INPUT_VISIBLE);
            Thread.sleep(PHASE_MS);
            Set<Integer> lostTasks =
                    findTasks(source.waitForStatus("standbys and balanced tasks", DemoCommand::isSettled));
            long steadyStartMs = System.currentTimeMillis();
            Thread.sleep(PHASE_MS);

            System.out.println("\n1. SIGKILL to " + KILLED_WORKER + ". Standbys take over its tasks " + lostTasks);
            long failoverStartMs = System.currentTimeMillis() - CRASH_MARGIN_MS;
            Objects.requireNonNull(workers.get(KILLED_WORKER)).kill();
            printRecovery(source, checker, status -> findTasks(status).isEmpty(), lostTasks::contains);

            System.out.println("\n2. SIGKILL to all workers. They restart, and verify their own disks against the log");
            long restartStartMs = System.currentTimeMillis() - CRASH_MARGIN_MS;
            workers.values().forEach(ChildProcess::kill);
            workers.values().forEach(ChildProcess::start);
            printRecovery(source, checker, status -> true, partition -> true);

            load.stop();
            CheckReport report = checker.checkAllInputs(IDLE_TIMEOUT);
            System.out.printf(
                    Locale.ROOT,
                    "%nWait from a payment's commit to its visible result%n"
                            + "  steady, p99:        %,6d ms%n"
                            + "  stall 1, failover:  %,6d ms%n"
                            + "  stall 2, restart:   %,6d ms%n",
                    waits.summarize(steadyStartMs, failoverStartMs).p99Ms(),
                    waits.summarize(failoverStartMs, restartStartMs).maxMs(),
                    waits.summarize(restartStartMs, Long.MAX_VALUE).maxMs());
            return report;
        }
    }

    private static void printRecovery(
            StatusSource source, Checker checker, Predicate<StatusView> isRecovered, IntPredicate isAffected)
            throws InterruptedException {
        StatusView recovered =
                source.waitForStatus("the recovery", status -> status.isEveryTaskRunning() && isRecovered.test(status));
        TextTable table = new TextTable("TASK", "WORKER", "VERDICT", "REASON");
        for (TaskRow task : recovered.tasks()) {
            if (isAffected.test(task.partition())) {
                Verdict verdict = Objects.requireNonNull(task.verdict());
                table.addRow(task.partition(), task.worker(), verdict.kind(), verdict.reason());
            }
        }
        System.out.print(table);
        checker.checkAllInputs(IDLE_TIMEOUT);
        Thread.sleep(PHASE_MS);
    }

    private static boolean isSettled(StatusView status) {
        return status.isEveryTaskRunning()
                && !findTasks(status).isEmpty()
                && status.tasks().stream()
                        .allMatch(task -> task.standbys().stream()
                                .anyMatch(standby -> standby.phase().equals(PhaseName.STANDBY.name())));
    }

    private static Set<Integer> findTasks(StatusView status) {
        return status.tasks().stream()
                .filter(task -> KILLED_WORKER.equals(task.worker()))
                .map(TaskRow::partition)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static void cleanUp(Path directory) {
        List<ProcessHandle> children = ProcessHandle.current().children().toList();
        children.forEach(ProcessHandle::destroyForcibly);
        children.forEach(child -> child.onExit().join());
        Directories.deleteRecursively(directory);
    }
}
