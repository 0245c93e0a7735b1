package dev.attest.faults.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.cli.status.StatusSource;
import dev.attest.cli.status.StatusView;
import dev.attest.harness.check.CheckReport;
import dev.attest.harness.check.CheckSettings;
import dev.attest.harness.check.Checker;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.Installation;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.LoadGenerator;
import dev.attest.harness.load.LoadSettings;
import dev.attest.harness.load.Workload;
import dev.attest.task.Verdict;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One payments application, with topics of its own on a shared cluster: its workers, its load and its checker. */
public final class PaymentsJob implements AutoCloseable {
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);
    private static final int RESENT_EVENT_COUNT = 50_000;

    private final LocalCluster cluster;
    private final Path directory;
    private final String applicationId;
    private final int partitionCount;
    private final Duration window;
    private final Workload workload;
    private final StatusSource statusSource;
    private Checker checker;
    private String checkedPartitioner = "learned";
    private volatile BiPredicate<String, String> isImported = (merchantId, paymentId) -> false;
    private final Map<String, String> settings = new TreeMap<>();
    private final List<ChildProcess> workers = new ArrayList<>();
    private String jvmOptions = "-XX:TieredStopAtLevel=1";
    private LoadGenerator load;
    private long sentCount;
    private long committedCount;

    /** Creates the input and output topics, and starts to check them. */
    public PaymentsJob(
            LocalCluster cluster,
            Path directory,
            String applicationId,
            int partitionCount,
            Duration window,
            Workload workload) {
        this.cluster = cluster;
        this.directory = directory;
        this.applicationId = applicationId;
        this.partitionCount = partitionCount;
        this.window = window;
        this.workload = workload;
        cluster.createTopic(getInputTopic(), partitionCount);
        cluster.createTopic(getOutputTopic(), partitionCount);
        statusSource = new StatusSource(cluster.getBootstrapServers(), applicationId);
        checker = startChecker();
    }

    private Checker startChecker() {
        return Checker.start(new CheckSettings(cluster.getBootstrapServers(), getInputTopic(), getOutputTopic())
                .setWindow(window)
                .setPartitioner(checkedPartitioner)
                .setPreloadedIds((merchantId, paymentId) -> isImported.test(merchantId, paymentId)));
    }

    /** Checks the topics from their start again, after the log has lost results that were already read. */
    public void restartChecker() {
        checker.close();
        checker = startChecker();
    }

    /** Restarts the checker with the rules of {@code --partitioner partitioner}. */
    public void setCheckedPartitioner(String partitioner) {
        checkedPartitioner = partitioner;
        restartChecker();
    }

    /** Names the (merchant ID, payment ID) pairs whose payments must be duplicates. */
    public void setImportedIds(BiPredicate<String, String> isImported) {
        this.isImported = isImported;
    }

    public int getPartitionCount() {
        return partitionCount;
    }

    public int getWorkerCount() {
        return workers.size();
    }

    /** Returns the number of committed events that this class has sent. */
    public long getCommittedCount() {
        return committedCount;
    }

    public String getApplicationId() {
        return applicationId;
    }

    public String getInputTopic() {
        return applicationId + "-input";
    }

    public String getOutputTopic() {
        return applicationId + "-output";
    }

    /** Applies to the workers that are created from now on. */
    public void setProperty(String name, Object value) {
        settings.put(name, value.toString());
    }

    /** Applies to the workers that are created from now on. */
    public void addJvmOption(String option) {
        jvmOptions += " " + option;
    }

    public static String getWorkerName(int workerIndex) {
        return "worker-" + workerIndex;
    }

    /** Starts the next worker with {@code attest payments}. Worker indexes count from 0. */
    public ChildProcess startWorker(String... extraArguments) {
        return startWorker(Installation.getLauncher(), extraArguments);
    }

    /** Starts the next worker with the {@code attest} script {@code launcher}. */
    public ChildProcess startWorker(Path launcher, String... extraArguments) {
        List<String> command = new ArrayList<>(List.of(
                launcher.toString(),
                "payments",
                "--bootstrap-server=" + cluster.getBootstrapServers(),
                "--application-id=" + applicationId,
                "--input=" + getInputTopic(),
                "--output=" + getOutputTopic(),
                "--window=" + window.toSeconds() + "s",
                "--state-directory=" + getStateDirectory(workers.size()),
                "--name=" + getWorkerName(workers.size()),
                "--config=" + writeConfigFile(workers.size(), Map.of())));
        command.addAll(List.of(extraArguments));
        return startProcess(command);
    }

    /** Starts the next worker as {@code mainClass <configuration file> <input> <output> <window>}. */
    public ChildProcess startLibraryWorker(Class<?> mainClass) {
        Path configFile = writeConfigFile(
                workers.size(),
                Map.of(
                        "bootstrap.servers", cluster.getBootstrapServers(),
                        "application.id", applicationId,
                        "state.dir", getStateDirectory(workers.size()).toString(),
                        "worker.name", getWorkerName(workers.size())));
        return startProcess(List.of(
                ChildProcess.getJavaExecutable(),
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName(),
                configFile.toString(),
                getInputTopic(),
                getOutputTopic(),
                window.toString()));
    }

    /** Makes the properties so far apply to the next start of a worker of {@code attest payments}. */
    public void updateConfigFile(int workerIndex) {
        writeConfigFile(workerIndex, Map.of());
    }

    /** The client IDs of a worker begin with its name. */
    private Path writeConfigFile(int workerIndex, Map<String, String> extraSettings) {
        String name = getWorkerName(workerIndex);
        Map<String, String> merged = new TreeMap<>(settings);
        merged.putAll(extraSettings);
        merged.put("client.id", name);
        try {
            return Files.write(
                    directory.resolve(applicationId + "-" + name + ".properties"),
                    merged.entrySet().stream().map(Object::toString).toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private ChildProcess startProcess(List<String> command) {
        String logName = applicationId + "-" + getWorkerName(workers.size());
        workers.add(cluster.startProcess(logName, command, Map.of("JAVA_OPTS", jvmOptions)));
        return workers.get(workers.size() - 1);
    }

    public Path getStateDirectory(int workerIndex) {
        return directory.resolve(applicationId + "-worker-" + workerIndex);
    }

    public Path getTaskDirectory(int workerIndex, int partition) {
        return getStateDirectory(workerIndex).resolve(applicationId).resolve(Integer.toString(partition));
    }

    /** Runs {@code attest <command>} for this application. */
    public CommandResult runCommand(String command, String... arguments) {
        Stream<String> common = Stream.of(
                command, "--bootstrap-server=" + cluster.getBootstrapServers(), "--application-id=" + applicationId);
        return CommandResult.runAttest(
                Stream.concat(common, Stream.of(arguments)).toArray(String[]::new));
    }

    /** Sends the workload's next events in the background, until {@link #stopLoad}. */
    public void startLoad(UnaryOperator<LoadSettings> customizer) {
        load = LoadGenerator.start(customizer.apply(createLoadSettings().setRange(sentCount, Long.MAX_VALUE)));
    }

    public void stopLoad() {
        recordLoad(load.stop());
    }

    /** Sends the workload's next events. */
    public void sendEvents(long eventCount) {
        sendEvents(eventCount, UnaryOperator.identity());
    }

    public void sendEvents(long eventCount, UnaryOperator<LoadSettings> customizer) {
        recordLoad(LoadGenerator.run(customizer.apply(createLoadSettings().setRange(sentCount, eventCount))));
    }

    /** Waits for the result of every input so far, and asserts that all are correct. */
    public CheckReport checkResults() {
        CheckReport report = checker.checkAllInputs(IDLE_TIMEOUT);
        assertThat(report.isValid()).as("%s%n%s", report, formatLogs()).isTrue();
        return report;
    }

    /** Sends every event once more, including those of aborted transactions. */
    public void resendAllEvents() {
        committedCount +=
                LoadGenerator.run(createLoadSettings().setRange(0, sentCount)).committedCount();
    }

    /** Sends the first and the last events again, which exposes holes in the state, and checks every result. */
    public CheckReport resendAndCheck() {
        long count = Math.min(sentCount / 2, RESENT_EVENT_COUNT);
        committedCount += LoadGenerator.run(createLoadSettings().setRange(sentCount - count, count))
                .committedCount();
        committedCount +=
                LoadGenerator.run(createLoadSettings().setRange(0, count)).committedCount();
        CheckReport report = checkResults();
        assertThat(report.getCorrectCount()).isEqualTo(committedCount);
        assertThat(report.duplicateCount()).isPositive();
        return report;
    }

    /** Waits until every task runs and {@code condition} holds. */
    public StatusView waitForRunningTasks(Predicate<StatusView> condition) {
        try {
            return statusSource.waitForStatus(
                    "running tasks", status -> status.isEveryTaskRunning() && condition.test(status));
        } catch (IllegalStateException e) {
            throw new AssertionError(statusSource.findStatus() + "\n" + formatLogs(), e);
        }
    }

    /** Returns the verdicts, by partition, once every task runs. */
    public List<Verdict.Kind> waitForVerdicts() {
        return waitForRunningTasks(status -> true).tasks().stream()
                .map(task -> task.verdict().kind())
                .toList();
    }

    /** Asserts that no worker has ever deleted a task's files or halted one. */
    public void requireNoWipe() {
        requireNoWipe(halt -> false);
    }

    public void requireNoWipe(Predicate<String> isExpectedHalt) {
        workers.forEach(worker -> assertThat(worker.readLog()
                        .lines()
                        .filter(line -> line.contains("deleting the local state")
                                || (line.contains(": HALT:") && !isExpectedHalt.test(line))))
                .isEmpty());
    }

    @Override
    public void close() {
        if (load != null) {
            load.close();
        }
        workers.forEach(ChildProcess::kill);
        checker.close();
        statusSource.close();
    }

    private LoadSettings createLoadSettings() {
        return new LoadSettings(cluster.getBootstrapServers(), getInputTopic(), workload);
    }

    private void recordLoad(LoadGenerator.Report report) {
        sentCount = report.nextIndex();
        committedCount += report.committedCount();
    }

    private String formatLogs() {
        return workers.stream()
                .map(worker -> worker.getLogFile() + ":\n" + worker.readLog())
                .collect(Collectors.joining());
    }
}
