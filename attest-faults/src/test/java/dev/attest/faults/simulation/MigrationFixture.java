package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Partitioner;
import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.control.FirstStartOptions;
import dev.attest.execution.ApplicationProgram;
import dev.attest.execution.InputPhase;
import dev.attest.log.Topics;
import dev.attest.migration.ApplicationTasks;
import dev.attest.migration.Cluster;
import dev.attest.migration.Cutover;
import dev.attest.migration.CutoverRequest;
import dev.attest.migration.Exporter;
import dev.attest.migration.Importer;
import dev.attest.migration.OldSystem;
import dev.attest.migration.TopicView;
import dev.attest.payments.ImportLedger;
import dev.attest.payments.Payments;
import dev.attest.payments.Total;
import dev.attest.peer.PeerNetwork;
import dev.attest.recovery.ChangelogSource;
import dev.attest.runtime.Loop;
import dev.attest.runtime.TransferSettings;
import dev.attest.runtime.WorkerSettings;
import dev.attest.store.FeatureLevel;
import dev.attest.store.StoreOptions;
import dev.attest.store.engine.StateDirectories;
import dev.attest.task.WorkerListener;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedCrash;
import dev.attest.testkit.simulation.SimulatedDisk;
import dev.attest.testkit.simulation.SimulatedFileSystem;
import dev.attest.testkit.simulation.SimulatedLog;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedTransaction;
import dev.attest.worker.Worker;
import dev.attest.worker.WorkerEnvironment;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Several payments applications on one simulated cluster, their commands, and a model of the expected results. */
final class MigrationFixture {
    /** The body of a command. */
    interface Command {
        void run(Cluster cluster) throws IOException, InterruptedException;
    }

    /** A payment with the result that one uninterrupted application gives it. */
    record ExpectedResult(TopicPartition partition, long offset, String value) {}

    /** A group without members or producers to fence, like that of an attest application. */
    private record MemberlessGroup(TopicView input, String groupId) implements OldSystem {
        @Override
        public String getGroupId() {
            return groupId;
        }

        @Override
        public void reportFenceGap(String outputTopic) {}

        @Override
        public Optional<Map<Integer, Long>> pollFinalOffsets(@Nullable String outputTopic, boolean isKnownStopped) {
            return Optional.of(input.fetchGroupOffsets(groupId));
        }
    }

    static final Duration WINDOW = Duration.ofSeconds(210);
    static final PrintWriter OUTPUT = new PrintWriter(Writer.nullWriter());
    private static final long TIMEOUT_MS = 120_000;

    final Scheduler scheduler;
    final SimulatedCluster cluster;
    final List<ExpectedResult> expectedResults = new ArrayList<>();
    private final List<Job> jobs = new ArrayList<>();
    private final Path directory;
    private final Map<String, Long> acceptedSeconds = new TreeMap<>();
    private final Map<String, Total> totals = new TreeMap<>();
    private long timeSeconds = Scheduler.START_EPOCH_MS / 1000 - 1_000_000;
    private boolean killsCommands;
    private int killCount;

    MigrationFixture(long seed, Path directory) {
        this.directory = directory;
        scheduler = new Scheduler(seed);
        cluster = new SimulatedCluster(scheduler);
    }

    /** From now on, each command is killed at random steps, and repeated until it ends. */
    void enableKills() {
        killsCommands = true;
    }

    int getKillCount() {
        return killCount;
    }

    void runCommand(Command command) {
        for (int count = killsCommands ? scheduler.getRandom().nextInt(5) : 0; count > 0; count--) {
            boolean countsOnlyWrites = scheduler.drawChance(0.5);
            AtomicLong stepCount = new AtomicLong(
                    countsOnlyWrites ? scheduler.getRandom().nextInt(25) : scheduler.drawLogUniform(3_000));
            if (tryCommand(command, isWrite -> (isWrite || !countsOnlyWrites) && stepCount.getAndDecrement() <= 0)) {
                return;
            }
        }
        long deadlineMs = scheduler.getMonotonicMs() + TIMEOUT_MS;
        assertThat(tryCommand(command, isWrite -> scheduler.getMonotonicMs() > deadlineMs))
                .as(() -> "the command has ended; "
                        + jobs.stream()
                                .map(job -> job.id + ": halts " + job.readHalts() + ", offsets "
                                        + cluster.getGroupOffsets(job.id))
                                .toList())
                .isTrue();
    }

    /** Returns false if the command was killed. */
    boolean tryCommand(Command command, Predicate<Boolean> isKilledAtStep) {
        MigrationProcess process = new MigrationProcess(cluster, scheduler, isKilledAtStep);
        try {
            command.run(process);
            return true;
        } catch (SimulatedCrash e) {
            killCount++;
            return false;
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        } finally {
            process.kill();
        }
    }

    /** Timestamps never decrease, so the stream time of a payment is its timestamp under any partitioning. */
    void sendPayments(String topic, int count) {
        for (int index = 0; index < count; index++) {
            SplittableRandom random = scheduler.getRandom();
            timeSeconds += random.nextInt(10);
            String merchant = "m" + random.nextInt(8);
            String id = "p" + random.nextInt(8);
            long amount = 1L + random.nextInt(100);
            byte[] key = merchant.getBytes(UTF_8);
            var partition = new TopicPartition(
                    topic,
                    Partitioner.MURMUR2.selectPartition(
                            key, listPartitions(topic).size()));
            var record = createPayment(partition, merchant, id, amount, 1000 * timeSeconds);
            long offset = cluster.append(record);
            if (scheduler.drawChance(0.1)) {
                abortRecord(record);
            }
            boolean isDuplicate =
                    timeSeconds - acceptedSeconds.getOrDefault(merchant + "," + id, 0L) <= WINDOW.toSeconds();
            Total total = totals.getOrDefault(merchant, new Total(0, 0));
            if (!isDuplicate) {
                total = new Total(total.totalMinor() + amount, total.paymentCount() + 1);
                totals.put(merchant, total);
                acceptedSeconds.put(merchant + "," + id, timeSeconds);
            }
            expectedResults.add(new ExpectedResult(
                    partition,
                    offset,
                    "{\"status\":\"%s\",\"payment_id\":\"%s\",\"currency\":\"EUR\",\"total_minor\":%d,\"payment_count\":%d,\"partition\":%d,\"offset\":%d}"
                            .formatted(
                                    isDuplicate ? "duplicate" : "accepted",
                                    id,
                                    total.totalMinor(),
                                    total.paymentCount(),
                                    partition.partition(),
                                    offset)));
        }
    }

    static ProducerRecord<byte[], byte[]> createPayment(
            TopicPartition partition, String merchant, String id, long amount, long timestampMs) {
        String value = "{\"payment_id\":\"%s\",\"amount_minor\":%d,\"currency\":\"EUR\"}".formatted(id, amount);
        return new ProducerRecord<>(
                partition.topic(), partition.partition(), timestampMs, merchant.getBytes(UTF_8), value.getBytes(UTF_8));
    }

    static Command createCutover(CutoverRequest request, @Nullable String groupId) {
        return process -> Cutover.runCutover(
                process,
                request,
                groupId == null
                        ? null
                        : new MemberlessGroup(TopicView.requireInput(process, request.inputTopic()), groupId),
                Optional::empty,
                OUTPUT);
    }

    void abortRecord(ProducerRecord<byte[], byte[]> record) {
        SimulatedTransaction transaction = cluster.beginTransaction();
        transaction.append(record);
        transaction.abort();
    }

    /** Writes the model's state as the files of another system's snapshot. */
    List<Path> writeSnapshot() {
        return List.of(
                writeFile(
                        "ids.csv",
                        "merchant_id,payment_id,timestamp_ms",
                        acceptedSeconds.entrySet().stream().map(id -> id.getKey() + "," + 1000 * id.getValue())),
                writeFile(
                        "totals.csv",
                        "merchant_id,currency,total_minor,payment_count",
                        totals.entrySet().stream()
                                .map(total -> total.getKey() + ",EUR,"
                                        + total.getValue().totalMinor() + ","
                                        + total.getValue().paymentCount())));
    }

    Path writeFile(String name, String header, Stream<String> rows) {
        try {
            return Files.write(
                    directory.resolve(name),
                    Stream.concat(Stream.of(header), rows).toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    List<SimulatedPartition> listPartitions(String topic) {
        return cluster.listPartitions().stream()
                .filter(partition -> partition.getName().topic().equals(topic))
                .toList();
    }

    void waitUntil(String description, BooleanSupplier condition) {
        assertThat(scheduler.runUntil(condition, TIMEOUT_MS)).as(description).isTrue();
    }

    /** Asserts that {@code topic} gets exactly the {@code selected} results, in the order of each partition. */
    void assertResults(String topic, Predicate<ExpectedResult> selected) {
        List<String> expected = expectedResults.stream()
                .filter(selected)
                .sorted(Comparator.comparing(result -> result.partition().partition()))
                .map(ExpectedResult::value)
                .toList();
        assertThat(readResults(topic, expected.size())).containsExactlyElementsOf(expected);
    }

    /** Returns all results of {@code topic} by partition, after waiting for {@code expectedCount}. */
    List<String> readResults(String topic, int expectedCount) {
        Supplier<List<String>> actual = () -> listPartitions(topic).stream()
                .flatMap(partition -> partition.readCommitted(0).stream())
                .map(record -> new String(record.value(), UTF_8))
                .toList();
        for (long elapsedMs = 0; elapsedMs < TIMEOUT_MS && actual.get().size() < expectedCount; elapsedMs += 1_000) {
            scheduler.runFor(1_000);
        }
        // A surplus result can follow the timeout of a transaction.
        scheduler.runFor(15_000);
        return actual.get();
    }

    /** A payments application with one worker. */
    final class Job {
        final String id;
        final String input;
        private final String output;
        private SimulatedDisk disk = new SimulatedDisk(scheduler.getRandom().nextLong());
        private final boolean awaitsCutover;
        private Supplier<CompletableFuture<ImportLedger>> ledgerReader;
        private Runnable killer = () -> {};
        private Function<byte[], CompletableFuture<?>> eraser;

        Job(String id, String input, String output, int taskCount, boolean awaitsCutover) {
            this.id = id;
            this.input = input;
            this.output = output;
            this.awaitsCutover = awaitsCutover;
            cluster.createTopics(Topics.createInternal(id), taskCount, 1 << 20);
            Stream.of(input, output, Payments.IMPORTS.resolveName(id))
                    .filter(topic -> listPartitions(topic).isEmpty())
                    .forEach(topic -> cluster.createTopic(topic, taskCount, 1 << 20));
            restartWorker(WINDOW);
            jobs.add(this);
        }

        ImportLedger readFirstLedger() {
            CompletableFuture<ImportLedger> ledger = ledgerReader.get();
            assertThat(scheduler.runUntil(ledger::isDone, TIMEOUT_MS)).isTrue();
            return ledger.join();
        }

        void eraseMerchant(String merchant) {
            CompletableFuture<?> erasure = eraser.apply(merchant.getBytes(UTF_8));
            assertThat(scheduler.runUntil(erasure::isDone, TIMEOUT_MS)).isTrue();
            assertThat(erasure).isCompleted();
        }

        void killWorker() {
            killer.run();
        }

        void replaceDisk() {
            killWorker();
            disk = new SimulatedDisk(scheduler.getRandom().nextLong());
        }

        void restartWorker(Duration window) {
            killWorker();
            SimulatedLog log = cluster.connect(id);
            SimulatedFileSystem fileSystem = disk.mount();
            var program = new ApplicationProgram(
                    Payments.createApplication(input, output, window, Partitioner.LEARNED, awaitsCutover), id);
            Worker worker = new Worker(
                    new WorkerSettings(
                            id,
                            "worker",
                            "",
                            1,
                            0,
                            100,
                            16 << 20,
                            200,
                            1_000,
                            10_000,
                            3_600_000,
                            30_000,
                            FeatureLevel.LATEST),
                    program,
                    new WorkerEnvironment(
                            log,
                            StateDirectories.open(
                                    fileSystem,
                                    Path.of("/state"),
                                    StoreOptions.forTests(),
                                    Runnable::run,
                                    scheduler.getRandom()),
                            scheduler,
                            scheduler.getRandom().split(),
                            new WorkerListener() {},
                            PeerNetwork.DISABLED,
                            TransferSettings.DEFAULT,
                            // As with --await-cutover.
                            new FirstStartOptions(Set.of(FirstStartOptions.ANY_APPLICATION), null)));
            for (Loop loop : worker.getActors()) {
                SimulatedThread thread = new SimulatedThread(
                        scheduler, 2, () -> fileSystem.isKilled() ? SimulatedThread.IDLE : loop.step());
                loop.setWakeup(thread::wake);
                thread.wake();
            }
            ledgerReader = () -> worker.readCommitted(
                    0, (reader, commit) -> program.readCommittedState(reader, commit, Payments::readImportLedger));
            eraser = worker::eraseSubject;
            killer = () -> {
                log.getConnection().kill();
                fileSystem.kill();
                disk.losePower();
            };
        }

        /** Returns the backup's {@code positions.csv}. */
        Path exportState() {
            Path backup = directory.resolve("backup-" + id);
            runCommand(process -> Exporter.exportState(process, new Exporter.Request(id, "", backup, 1, 0, 1), OUTPUT));
            return backup.resolve("positions.csv");
        }

        void importBackup(Path positionsFile) {
            try (Stream<Path> files = Files.list(positionsFile.getParent())) {
                importFiles(files.filter(file -> !file.equals(positionsFile))
                        .sorted()
                        .toList());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        void importFiles(List<Path> files) {
            runCommand(process -> Importer.importFiles(process, createImport(files), OUTPUT));
        }

        Importer.Request createImport(List<Path> files) {
            return new Importer.Request(
                    id, input, files, Partitioner.MURMUR2, directory, Duration.ofMillis(TIMEOUT_MS), 1);
        }

        /** Returns the reason of each halted task. */
        Map<Integer, String> readHalts() {
            Map<Integer, String> halts = new TreeMap<>();
            for (var record :
                    cluster.getPartition(Topics.createInternal(id).getControl()).readCommitted(0)) {
                if (record.value() != null
                        && ControlCodec.decodeValue(record.value()) instanceof ControlRecord.Halt halt) {
                    halts.put(halt.partition(), halt.reason());
                }
            }
            return halts;
        }

        List<InputPhase.Kind> readPhases() {
            List<InputPhase.Kind> phases = new ArrayList<>();
            var unused = tryCommand(
                    process -> {
                        try (ChangelogSource changelog = process.openChangelog(id)) {
                            IntStream.range(0, changelog.getPartitionCount())
                                    .forEach(task -> phases.add(InputPhase.fromProgress(
                                                    ApplicationTasks.readLastProgress(changelog, task), input)
                                            .kind()));
                        }
                    },
                    isWrite -> false);
            return phases;
        }
    }
}
