package dev.attest.bench.testbed;

import dev.attest.bench.system.AssignmentReader;
import dev.attest.bench.system.AttestSystem;
import dev.attest.bench.system.Job;
import dev.attest.bench.system.StreamsSystem;
import dev.attest.bench.system.SystemUnderTest;
import dev.attest.bench.system.WorkerSpec;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.PaymentSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One system on one input topic: its workers, their state directories and its output. */
public final class Deployment implements AutoCloseable {
    private static final String CHECKED_OFFSETS_FILE = "checked-offsets";
    private static final String IMPORTED_FILE = "imported";
    private static final String IMPORTED_TOTALS_FILE = "imported-totals";

    private final Testbed testbed;
    private final SystemUnderTest system;
    private final Input input;
    private final Job job;
    private final Topic output;
    private final Path directory;
    private final SortedMap<Integer, ChildProcess> workers = new TreeMap<>();
    private @Nullable ReadDelay readDelay;

    public Deployment(Testbed testbed, SystemUnderTest system, Input input) throws IOException {
        this.testbed = testbed;
        this.system = system;
        this.input = input;
        LocalCluster cluster = testbed.getCluster();
        Topic topic = input.getTopic();
        job = new Job(
                cluster.getBootstrapServers(),
                system.name() + "-on-" + topic.name(),
                topic.name(),
                topic.partitionCount());
        output = new Topic(cluster, job.getOutputTopic(), job.partitionCount());
        output.createIfAbsent();
        directory = Files.createDirectories(testbed.getDirectory().resolve(job.applicationId()));
    }

    public Job getJob() {
        return job;
    }

    public SystemUnderTest getSystem() {
        return system;
    }

    public Input getInput() {
        return input;
    }

    public Topic getOutput() {
        return output;
    }

    public static String getWorkerName(int index) {
        return "worker" + index;
    }

    public Path getStateDirectory(int index) {
        return directory.resolve(getWorkerName(index));
    }

    /** Starts worker {@code index} on the state that it had before, if any. */
    public ChildProcess startWorker(
            int index, Cores cores, int threadCount, int standbyCount, WorkerSpec.Traffic traffic) {
        List<String> command = system.createCommand(new WorkerSpec(
                job.withBootstrapServers(testbed.getWorkerBootstrapServers()),
                getStateDirectory(index),
                threadCount,
                standbyCount,
                traffic));
        Map<String, String> environment = new HashMap<>(Map.of("JAVA_HOME", System.getProperty("java.home")));
        if (readDelay != null) {
            environment.putAll(readDelay.createEnvironment(getStateDirectory(index)));
        }
        ChildProcess worker = new ChildProcess(
                cores.confineCommand(command),
                environment,
                directory.resolve(getWorkerName(index) + ".log"),
                ChildProcess.Lifetime.ATTACHED);
        workers.put(index, worker);
        return worker.start();
    }

    /** Enables {@link #setReadDelay} for the workers that start from now on. */
    public void enableReadDelays() throws IOException {
        readDelay = new ReadDelay(directory);
    }

    /** Adds {@code delay} to each read of the state of worker {@code index}. */
    public void setReadDelay(int index, Duration delay) {
        Objects.requireNonNull(readDelay, "read delays are not enabled").setDelay(getStateDirectory(index), delay);
    }

    public ChildProcess getWorker(int index) {
        return Objects.requireNonNull(workers.get(index));
    }

    /** Sends SIGTERM to all workers and waits until they have ended. */
    public void stopWorkers() {
        workers.values().forEach(worker -> worker.getHandle().destroy());
        workers.values().forEach(ChildProcess::stop);
        workers.clear();
    }

    /** Sends SIGKILL to all workers. */
    public void killWorkers() {
        workers.values().forEach(ChildProcess::kill);
        workers.clear();
    }

    /** Imports the IDs, if any, unless an earlier run has. All systems that share an input must do so before any fills it. */
    public void importIds(int workerCount, int standbyCount) throws IOException {
        Path marker = directory.resolve(IMPORTED_FILE);
        if (getImportedIdCount() == 0 || Files.exists(marker)) {
            return;
        }
        if (input.getTopic().sumEndOffsets() > 0) {
            throw new IllegalArgumentException("--imported-ids needs a new --directory for system " + system.name()
                    + ", because topic " + job.inputTopic() + " already has input");
        }
        if (system instanceof AttestSystem attest) {
            startOnAllCores(workerCount, standbyCount);
            testbed.runOnAllCores(() -> new AttestImport(testbed, job, attest.launcher())
                    .importIds(
                            input.getWorkload(),
                            getImportedIdCount(),
                            () -> workers.values().forEach(ChildProcess::requireAlive)));
            stopWorkers();
        } else {
            testbed.runOnAllCores(() -> new StreamsImport(testbed, job, input.getWorkload(), getImportedIdCount())
                    .importIds(IntStream.range(0, workerCount)
                            .mapToObj(this::getStateDirectory)
                            .toList()));
        }
        Files.createFile(marker);
    }

    /** Imports the input's opening totals, if any, into one worker, unless an earlier run has. */
    public void importTotals() throws IOException {
        Path marker = directory.resolve(IMPORTED_TOTALS_FILE);
        if (!input.hasOpeningTotals() || Files.exists(marker)) {
            return;
        }
        if (system instanceof AttestSystem attest) {
            startOnAllCores(1, 0);
            testbed.runOnAllCores(
                    new AttestTotalsImport(testbed, job, attest.launcher(), input.getWorkload())::importTotals);
            stopWorkers();
        } else if (system instanceof StreamsSystem) {
            testbed.runOnAllCores(
                    new StreamsTotalsImport(testbed, job, input.getWorkload(), getStateDirectory(0))::importTotals);
        } else {
            throw new IllegalArgumentException("system " + system.name() + " cannot import totals");
        }
        Files.createFile(marker);
    }

    /** Processes all input, and at least one window of it, with {@code workerCount} workers on all cores. */
    public void fillState(ResultCheck check, int workerCount, int standbyCount) {
        startOnAllCores(workerCount, standbyCount);
        testbed.runOnAllCores(() -> {
            input.extendTo(input.getLiveIdCount());
            waitForResults(check);
        });
        stopWorkers();
        check.checkAndDeleteResults();
    }

    private void startOnAllCores(int workerCount, int standbyCount) {
        int threadCount =
                Math.max(1, Math.min(job.partitionCount(), testbed.getAllCores().size() * 2 / 3) / workerCount);
        for (int index = 0; index < workerCount; index++) {
            startWorker(index, testbed.getAllCores(), threadCount, standbyCount, WorkerSpec.Traffic.BACKLOG);
        }
    }

    /** Runs {@link ResultCheck#checkAllInputs}, but fails as soon as every worker has exited. */
    public void waitForResults(ResultCheck check) {
        CompletableFuture<?> checked = CompletableFuture.runAsync(check::checkAllInputs);
        CompletableFuture<?> exited = CompletableFuture.allOf(workers.values().stream()
                .map(worker -> worker.getHandle().onExit())
                .toArray(CompletableFuture<?>[]::new));
        CompletableFuture.anyOf(checked, exited).join();
        if (!checked.isDone()) {
            workers.values().forEach(ChildProcess::requireAlive);
        }
    }

    /** Returns whether an earlier run has already processed a window of input. */
    public boolean isFilled() {
        return output.sumEndOffsets() >= input.getLiveIdCount();
    }

    /** Makes later checks expect no results for the input so far. It still feeds their model. */
    public void skipResults() {
        ResultCheck.writeOffsets(
                directory.resolve(CHECKED_OFFSETS_FILE),
                input.getTopic().listEndOffsets().entrySet().stream()
                        .sorted(Comparator.comparingInt(end -> end.getKey().partition()))
                        .map(Map.Entry::getValue)
                        .toList());
    }

    public ResultCheck startCheck() throws IOException {
        PaymentSource source = new PaymentSource(input.getWorkload());
        long importedCount = getImportedIdCount();
        return new ResultCheck(
                job,
                output,
                directory.resolve(CHECKED_OFFSETS_FILE),
                input.getLiveIdCount() + importedCount,
                (merchantId, paymentId) ->
                        importedCount > 0 && source.containsPayment(importedCount, merchantId, paymentId),
                merchantId -> input.hasOpeningTotals() ? source.getOpeningTotal(merchantId) : null);
    }

    public AssignmentReader openAssignmentReader() {
        return system.openAssignmentReader(job, testbed.getCluster().getAdmin(), directory.resolve("status.log"));
    }

    public List<Topic> listChangelogTopics() {
        return system.listChangelogTopics(job).stream()
                .map(name -> new Topic(testbed.getCluster(), name, job.partitionCount()))
                .toList();
    }

    /** Deletes the state directories and the changelog. The logs stay. */
    public void deleteState(int workerCount) {
        IntStream.range(0, workerCount).mapToObj(this::getStateDirectory).forEach(Host::deleteDirectory);
        ClusterAdmin.getResult(testbed.getCluster()
                .getAdmin()
                .deleteTopics(listChangelogTopics().stream().map(Topic::name).toList())
                .all());
    }

    @Override
    public void close() {
        killWorkers();
    }

    public long getImportedIdCount() {
        return system.canImportIds() ? input.getImportedIdCount() : 0;
    }
}
