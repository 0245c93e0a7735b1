package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Partitioner;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.backup.ErasureSteps;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.faults.KnownBug;
import dev.attest.faults.simulation.TotalsOracle.Payment;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.payments.ImportBatch;
import dev.attest.payments.Payments;
import dev.attest.payments.Total;
import dev.attest.program.Erasure;
import dev.attest.recovery.ChangelogSource;
import dev.attest.runtime.SnapshotSettings;
import dev.attest.store.StoreDefinition;
import dev.attest.store.engine.KeyValueReplay;
import dev.attest.testkit.TestDriver;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Erasures in the payments job and in a library job. {@link SnapshotRestoreTest} has those that a restore must repeat. */
class ErasureTest {
    private static final Topic<String, String> EVENTS = Topic.of("events", Serdes.String(), Serdes.String());
    private static final Topic<String, String> REPORTS = Topic.of("reports", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, Long> COUNTS =
            KeyValueSpec.of("counts", Serdes.String(), Serdes.Long()).withTimeToLive(Duration.ofDays(1));
    private static final TimerSpec<String> REMINDERS = TimerSpec.of("reminders", Serdes.String());
    private static final WindowSpec<String, Long> HOURS =
            WindowSpec.tumbling("hours", Serdes.String(), Serdes.Long(), Duration.ofHours(1), Duration.ZERO);

    private ChangingJobRun run;
    private PaymentSender sender;
    private boolean isSending = true;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 6));
    }

    private void createPayments(long seed, Partitioner partitioner, Predicate<Scenario> condition) {
        run = new ChangingJobRun(
                seed,
                Payments.createApplication(
                        PaymentSender.INPUT, PaymentSender.OUTPUT, PaymentSender.WINDOW, partitioner),
                condition);
        sender = new PaymentSender(run);
    }

    private void startWorkers() {
        run.startWorkers();
        run.waitUntil("the first definition", () -> run.readControl().getAgreement() != null);
    }

    private void repeatInBackground(Runnable round) {
        if (isSending) {
            round.run();
            run.scheduler.schedule(200, () -> repeatInBackground(round));
        }
    }

    private String getMerchant(int partition, int index) {
        return TotalsOracle.getMerchant(partition, run.taskCount, index);
    }

    private void sendPayment(int partition, String merchant, String id) {
        sender.sendPayment(partition, new Payment(merchant, id, 100, sender.eventTimeMs));
    }

    /** Returns the offsets of all tombstones of {@code subject}, also those of crashed commands. */
    private List<Long> listErasedOffsets(int partition, String subject, String topic) {
        return run.readControl().getErasures().getTombstones(partition).values().stream()
                .filter(tombstone -> tombstone
                        .subjectHash()
                        .equals(Erasure.hashSubject(Workload.APPLICATION_ID, subject.getBytes(UTF_8))))
                .map(tombstone -> tombstone.positions().get(topic).offset())
                .toList();
    }

    /** The erasure must follow the records before the call, and precede those after it. */
    private void eraseAndCheckPosition(int partition, String subject, String topic) {
        long firstOffset = run.getEndOffset(topic, partition);
        run.startFaults();
        run.scheduler.schedule(6_000, run::stopFaults);
        long faultEndMs = run.scheduler.getMonotonicMs() + 6_001;
        var unused = run.eraseSubject(subject, 2);
        long lastOffset = run.getEndOffset(topic, partition);
        assertThat(listErasedOffsets(partition, subject, topic))
                .anyMatch(offset -> offset >= firstOffset && offset <= lastOffset);
        run.runFor(Math.max(0, faultEndMs - run.scheduler.getMonotonicMs()));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void totalsRestartExactlyAtEachErasureUnderFaults(long seed) {
        createPayments(seed, Partitioner.LEARNED, scenario -> true);
        startWorkers();
        repeatInBackground(() -> sender.sendRounds(1, 0.3, 0));
        for (int count = 0; count < 3; count++) {
            int partition = run.environment.drawPartition();
            String merchant = getMerchant(partition, count % 2);
            sendPayment(partition, merchant, "erased-" + count);
            eraseAndCheckPosition(partition, merchant, PaymentSender.INPUT);
        }
        isSending = false;
        var unused = run.eraseSubject("unknown", 0);
        sender.waitForResults();

        assertThat(run.readControl().getErasures().listRequests()).isEmpty();
        for (int partition = 0; partition < run.taskCount; partition++) {
            Map<Long, Set<String>> erasures = new HashMap<>();
            for (String merchant : List.of(getMerchant(partition, 0), getMerchant(partition, 1))) {
                listErasedOffsets(partition, merchant, PaymentSender.INPUT)
                        .forEach(offset -> erasures.computeIfAbsent(offset, absent -> new HashSet<>())
                                .add(merchant));
            }
            assertThat(run.readValues(PaymentSender.OUTPUT, partition))
                    .isEqualTo(TotalsOracle.computeResults(
                            partition, sender.getPayments(partition), PaymentSender.WINDOW, 0, erasures));
        }
    }

    /** The first owner has committed the erasure, and ends before it can publish it. */
    @Test
    void nextOwnerPublishesAnErasureWithoutRepeatingIt() {
        createPayments(1, Partitioner.LEARNED, scenario -> scenario.taskCount() == 2);
        run.environment
                .bucket()
                .setSettings(process -> new SnapshotSettings(URI.create("s3://bucket/"), false, 5_000, 20_000));
        startWorkers();
        String merchant = getMerchant(0, 0);
        String newcomer = getMerchant(1, 0);
        sendPayment(0, merchant, "first");
        run.environment.bucket().runDuringOutage(() -> {
            for (String subject : List.of(merchant, newcomer)) {
                RecoverProcess command = run.createCommand();
                Runnable erasure =
                        () -> ErasureSteps.eraseSubject(command, subject.getBytes(UTF_8), Duration.ofSeconds(20));
                assertThatThrownBy(erasure::run).hasMessageContaining("have not confirmed the erasure, such as [0]");
            }
            sendPayment(0, merchant, "second");
            sendPayment(1, newcomer, "first");
            run.runFor(5_000);
            run.getFleet().crashAll(true);
        });
        var unused = run.eraseSubject("unknown", 0);
        sendPayment(0, merchant, "third");
        sendPayment(1, newcomer, "second");
        sender.waitForResults();

        assertThat(listErasedOffsets(0, merchant, PaymentSender.INPUT)).containsExactly(1L);
        assertThat(run.environment.bucket().objects.keySet())
                .filteredOn(key -> key.contains("/erasures/"))
                .hasSize(1);
        assertThat(run.readValues(PaymentSender.OUTPUT, 0).get(2)).contains("\"total_minor\":200,");
        assertThat(run.readValues(PaymentSender.OUTPUT, 1).get(1)).contains("\"total_minor\":200,");
    }

    @Test
    void requestThatVanishesIsRepeated() {
        createPayments(1, Partitioner.LEARNED, scenario -> scenario.taskCount() == 1);
        startWorkers();
        sendPayment(0, "merchant", "p");
        List<Machine> machines = run.getFleet().listEnabled();
        machines.forEach(machine -> machine.setEnabled(false));
        run.getFleet().crashAll(false);
        run.scheduler.schedule(5_000, () -> {
            var request = new ControlRecord.ErasureRequest(
                    run.readControl().getErasures().listRequests().get(0));
            var unused = new ControlWriter(
                            run.cluster.connect(), run.environment.getTopics().getControl())
                    .appendTombstone(request);
        });
        run.scheduler.schedule(10_000, () -> machines.forEach(machine -> machine.setEnabled(true)));

        assertThat(run.eraseSubject("merchant", 0)).containsOnlyKeys(0);
    }

    /** As after a restore from a mirror, the tombstone's offset says nothing. */
    @Test
    void tombstoneOfAnotherTopicIdAppliesAtItsStreamTime() {
        createPayments(1, Partitioner.LEARNED, scenario -> scenario.taskCount() == 1);
        startWorkers();
        run.getFleet().crashAll(false);
        sender.sendRounds(20, 0, 0);
        String merchant = getMerchant(0, 0);
        Erasure tombstone = new Erasure(
                new UUID(1, 1),
                Erasure.hashSubject(Workload.APPLICATION_ID, merchant.getBytes(UTF_8)),
                new TreeMap<>(Map.of(PaymentSender.INPUT, new Erasure.Position(new UUID(2, 2), 3))),
                sender.getPayments(0).get(19).timestampMs());
        sender.sendRounds(20, 0, 0);
        var unused = new ControlWriter(
                        run.cluster.connect(), run.environment.getTopics().getControl())
                .append(new ControlRecord.CommittedErasure(0, tombstone));
        sender.waitForResults();

        assertThat(run.readValues(PaymentSender.OUTPUT, 0))
                .isEqualTo(TotalsOracle.computeResults(
                        0, sender.getPayments(0), PaymentSender.WINDOW, 0, Map.of(20L, Set.of(merchant))));
    }

    private void importTotal(int partition, String merchant) {
        ImportBatch batch = new ImportBatch();
        batch.addTotal(merchant.getBytes(UTF_8), "EUR".getBytes(UTF_8), new Total(5_000, 7));
        run.cluster.append(new ProducerRecord<>(
                Payments.IMPORTS.resolveName(Workload.APPLICATION_ID), partition, 0L, null, batch.toByteArray()));
    }

    @Test
    void repeatedImportDoesNotUndoAnErasure() {
        createPayments(1, Partitioner.MURMUR2, scenario -> true);
        startWorkers();
        importTotal(0, getMerchant(0, 0));
        assertThat(run.eraseSubject(getMerchant(0, 0), 0)).containsOnlyKeys(0);
        run.getFleet().machines().forEach(machine -> machine.replaceDisk(StateDisk.createEmpty(1)));
        importTotal(0, getMerchant(0, 0));
        importTotal(0, getMerchant(0, 1));
        run.runFor(60_000);
        sendPayment(0, getMerchant(0, 0), "p");
        sendPayment(0, getMerchant(0, 1), "p");
        run.runFor(10_000);

        assertThat(run.readValues(PaymentSender.OUTPUT, 0))
                .satisfiesExactly(
                        erased -> assertThat(erased).contains("\"total_minor\":100,"),
                        other -> assertThat(other).contains("\"total_minor\":5100,"));
    }

    @Test
    void importedTotalOfAnErasedMerchantIsRefusedWithoutItsName() {
        TestDriver driver = new TestDriver(Payments.createApplication(
                PaymentSender.INPUT, PaymentSender.OUTPUT, PaymentSender.WINDOW, Partitioner.ANY));
        byte[] merchant = "forgotten".getBytes(UTF_8);
        ImportBatch batch = new ImportBatch();
        batch.addTotal(merchant, "EUR".getBytes(UTF_8), new Total(5_000, 7));
        driver.send(Payments.IMPORTS, null, batch.toByteArray(), Workload.START_TIME_MS);
        assertThat(driver.eraseSubject(merchant)).containsExactly(0);
        driver.send(Payments.IMPORTS, null, batch.toByteArray(), Workload.START_TIME_MS);

        assertThat(driver.readCommitted(0, Payments::readImportLedger).refusal())
                .contains("erased merchant")
                .doesNotContain("forgotten");
    }

    @Test
    void refusalOfATotalHasNeitherItsMerchantNorAnAmount() {
        TestDriver driver = new TestDriver(Payments.createApplication(
                PaymentSender.INPUT, PaymentSender.OUTPUT, PaymentSender.WINDOW, Partitioner.ANY));
        driver.send(
                Topic.of(PaymentSender.INPUT, Serdes.String(), Serdes.String()),
                "forgotten",
                new TotalsOracle.Payment("forgotten", "id", 987_654_321, 0).formatValue(),
                Workload.START_TIME_MS);
        driver.processInput();
        ImportBatch batch = new ImportBatch();
        batch.addTotal("forgotten".getBytes(UTF_8), "EUR".getBytes(UTF_8), new Total(Long.MAX_VALUE, 1));
        driver.send(Payments.IMPORTS, null, batch.toByteArray(), Workload.START_TIME_MS);

        assertThat(driver.readCommitted(0, Payments::readImportLedger).refusal())
                .contains("overflow")
                .doesNotContain("forgotten", "987654321");
    }

    private void eraseInAnIdlePaymentsTask() {
        createPayments(
                2,
                Partitioner.LEARNED,
                scenario -> scenario.taskCount() == 1 && scenario.settings().truncationDelayMs() == 5_000);
        startWorkers();
        sendPayment(0, "forgotten", "p");
        assertThat(run.eraseSubject("forgotten", 0)).containsOnlyKeys(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void totalLeavesTheChangelogOfAnIdlePaymentsTask(boolean restarts) {
        eraseInAnIdlePaymentsTask();
        if (restarts) {
            run.getFleet().crashAll(true);
        }
        run.runFor(60_000);
        assertThat(isInChangelog("\bforgottenEUR".getBytes(UTF_8))).isFalse();

        String changelog = run.environment.getTopics().getChangelog();
        long endOffset = run.getEndOffset(changelog, 0);
        run.runFor(30_000);
        assertThat(run.getEndOffset(changelog, 0))
                .as("the end without a further rewrite")
                .isEqualTo(endOffset);
    }

    /** An unshared directory never shortens the changelog, and a shared one only after a second worker has read it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void totalLeavesTheChangelogThatSnapshotsDoNotShorten(boolean isShared) {
        createPayments(
                2,
                Partitioner.LEARNED,
                scenario -> scenario.taskCount() == 1
                        && scenario.workerCount() == 1
                        && scenario.settings().truncationDelayMs() == 5_000);
        run.environment
                .bucket()
                .setSettings(
                        process -> new SnapshotSettings(URI.create("file:///snapshots/"), isShared, 5_000, 10_000));
        startWorkers();
        sendPayment(0, "forgotten", "p");
        run.runFor(15_000);
        assertThat(run.eraseSubject("forgotten", 0)).containsOnlyKeys(0);
        run.runFor(60_000);

        assertThat(isInChangelog("\bforgottenEUR".getBytes(UTF_8))).isFalse();
    }

    @Test
    @KnownBug("the payment ID in the changelog")
    void paymentIdLeavesTheChangelogOfAnIdlePaymentsTask() {
        eraseInAnIdlePaymentsTask();
        run.runFor(3 * PaymentSender.WINDOW.toMillis());

        assertThat(run.readRecords(run.environment.getTopics().getChangelog(), 0))
                .as("the payment ID in the changelog")
                .noneMatch(
                        record -> record.value() != null && containsBytes(record.value(), "forgotten".getBytes(UTF_8)));
    }

    @Test
    @KnownBug("a hash that anyone can compute")
    void tombstoneDoesNotConfirmAGuessedSubject() {
        createPayments(1, Partitioner.LEARNED, scenario -> scenario.taskCount() == 1);
        startWorkers();
        sendPayment(0, "forgotten", "p");

        assertThat(run.eraseSubject("forgotten", 0).get(0).subjectHash())
                .as("a hash that anyone can compute")
                .isNotEqualTo(Erasure.hashSubject(Workload.APPLICATION_ID, "forgotten".getBytes(UTF_8)));
    }

    @Test
    @KnownBug("keys that the paused task has read")
    void erasureReadsOnlyTheKeysOfItsSubject() {
        AtomicInteger readCount = new AtomicInteger();
        TestDriver driver = new TestDriver(Application.builder()
                .addStore(COUNTS)
                .addInput(
                        EVENTS, task -> record -> task.getKeyValueStore(COUNTS).put(record.getKey(), 1L))
                .addErasure(COUNTS, key -> {
                    readCount.incrementAndGet();
                    return key.getBytes(UTF_8);
                })
                .build());
        IntStream.range(0, 100).forEach(index -> driver.send(EVENTS, "user-" + index, "login", Workload.START_TIME_MS));
        assertThat(driver.eraseSubject("user-1".getBytes(UTF_8))).containsExactly(0);

        assertThat(readCount.get()).as("keys that the paused task has read").isLessThan(100);
    }

    private static Application createVersion(boolean hasNotes) {
        KeyValueSpec<String, String> notes = KeyValueSpec.of("notes", Serdes.String(), Serdes.String());
        ApplicationBuilder builder = Application.builder()
                .addOutput(REPORTS, Partitioning.SAME_AS_INPUT)
                .addStore(COUNTS)
                .addErasure(COUNTS, key -> key.getBytes(UTF_8))
                .addInput(EVENTS, task -> record -> {
                    task.getKeyValueStore(COUNTS).put(record.getKey(), 1L);
                    if (hasNotes) {
                        task.getOutput(REPORTS).emit(record.getKey(), "noted");
                        task.getKeyValueStore(notes).put(record.getKey(), record.getValue());
                    }
                });
        return (hasNotes ? builder.addStore(notes).addErasure(notes, key -> key.getBytes(UTF_8)) : builder).build();
    }

    @Test
    @KnownBug("disks with the note")
    void erasureCoversAStoreThatARollbackHasRemoved() {
        run = new ChangingJobRun(1, createVersion(false), scenario -> scenario.taskCount() == 1);
        startWorkers();
        run.deploy(createVersion(true), () -> run.runFor(5_000));
        run.sendRecord("events", 0, Workload.START_TIME_MS, "ann", "secret");
        run.waitUntil("the first report", () -> run.readValues("reports", 0).size() == 1);
        run.deploy(createVersion(false), () -> run.runFor(5_000));
        assertThat(run.eraseSubject("ann", 0)).containsOnlyKeys(0);
        run.runFor(90_000);

        assertThat(countDisksWith("secret".getBytes(UTF_8)))
                .as("disks with the note")
                .isZero();
    }

    /** The merchant has its IDs in a task to which the partitioner that is named later does not send it. A retry would be accepted elsewhere. */
    @Test
    void partitionCheckStillKnowsAnErasedMerchant() {
        createPayments(1, Partitioner.ANY, scenario -> scenario.taskCount() == 2 && scenario.workerCount() == 1);
        startWorkers();
        String merchant = getMerchant(1, 0);
        sendPayment(0, merchant, "p");
        assertThat(run.eraseSubject(merchant, 0)).containsOnlyKeys(0);

        Application named = Payments.createApplication(
                PaymentSender.INPUT, PaymentSender.OUTPUT, PaymentSender.WINDOW, Partitioner.MURMUR2);
        assertThatThrownBy(() -> run.deploy(named, () -> run.runFor(60_000)))
                .hasMessageContaining("its state has keys that partitioner murmur2 puts in other partitions");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void totalLeavesTheDisksTheChangelogAndTheSnapshots(boolean hasSnapshots, boolean restartsBeforeTheSweep) {
        createPayments(
                2,
                Partitioner.LEARNED,
                scenario -> scenario.workerCount() == 2
                        && scenario.taskCount() == 1
                        && scenario.settings().standbyCount() > 0
                        && scenario.settings().truncationDelayMs() == 5_000
                        && scenario.storeOptions().mergeFanIn() == 4
                        && scenario.storeOptions().memtableBytes() == 20_000);
        if (hasSnapshots) {
            run.environment
                    .bucket()
                    .setSettings(process -> new SnapshotSettings(URI.create("s3://bucket/"), false, 5_000, 10_000));
        }
        startWorkers();
        // The size of these totals keeps ordinary merges away from the oldest run.
        IntStream.range(0, 1_000).forEach(index -> sendPayment(0, "other-" + index, "p"));
        sendPayment(0, "forgotten", "p");
        run.runFor(30_000);
        byte[] key = "\bforgottenEUR".getBytes(UTF_8);
        assertThat(countDisksWith(key)).isEqualTo(2);
        assertThat(isInSnapshots(key)).isEqualTo(hasSnapshots);
        assertThat(hasSnapshots || isInChangelog(key)).isTrue();

        var unused = run.eraseSubject("forgotten", 0);
        run.runFor(15_000);
        assertThat(countDisksWith(key)).isZero();
        if (restartsBeforeTheSweep) {
            run.getFleet().crashAll(false);
            run.runFor(15_000);
        }
        if (hasSnapshots) {
            // Three intervals and the retention, without any input.
            run.runFor(30_000);
        } else {
            // A window and twice the truncation delay.
            sender.sendRounds((int) PaymentSender.WINDOW.toSeconds() + 60, 0, 1_000);
        }
        assertThat(isInSnapshots(key)).isFalse();
        assertThat(isInChangelog(key)).isFalse();
        assertThat(run.readRecords(run.environment.getTopics().getControl().topic(), 0))
                .noneMatch(
                        record -> record.value() != null && containsBytes(record.value(), "forgotten".getBytes(UTF_8)));
    }

    private long countDisksWith(byte[] key) {
        return run.getFleet().machines().stream()
                .filter(machine -> isOnDisk(machine, key))
                .count();
    }

    /** A run has each key-value entry uncompressed. */
    private static boolean isOnDisk(Machine machine, byte[] key) {
        var disk = machine.getDisk().device();
        return disk.listFiles().stream().anyMatch(file -> containsBytes(disk.readFile(file), key));
    }

    private boolean isInSnapshots(byte[] key) {
        return run.environment.bucket().objects.values().stream().anyMatch(object -> containsBytes(object, key));
    }

    private boolean isInChangelog(byte[] key) {
        AtomicBoolean isFound = new AtomicBoolean();
        try (ChangelogSource source = run.createCommand().openChangelog()) {
            source.readCommits(
                    0,
                    source.getOffsets(0).start(),
                    0,
                    commit -> isFound.compareAndSet(
                            false, KeyValueReplay.findWrittenValue(commit, "totals", key) != null));
        }
        return isFound.get();
    }

    private static boolean containsBytes(byte[] content, byte[] part) {
        return new String(content, ISO_8859_1).contains(new String(part, ISO_8859_1));
    }

    /** Counts each user's events by their value, reminds of each after a day, and sums each hour. */
    private static Application createLibraryJob() {
        return Application.builder()
                .addOutput(REPORTS, Partitioning.SAME_AS_INPUT)
                .addStore(COUNTS)
                .addInput(EVENTS, task -> {
                    KeyValueStore<String, Long> counts = task.getKeyValueStore(COUNTS);
                    return record -> {
                        String key = record.getKey() + "/" + record.getValue();
                        long count = Objects.requireNonNullElse(counts.get(key), 0L) + 1;
                        counts.put(key, count);
                        task.getTimers(REMINDERS)
                                .schedule(
                                        record.getKey(),
                                        record.getTimestampMs()
                                                + Duration.ofDays(1).toMillis());
                        task.getWindowStore(HOURS)
                                .update(record.getKey(), record.getTimestampMs(), () -> 0L, sum -> sum + 1);
                        task.getOutput(REPORTS).emit(record.getKey(), key + "=" + count);
                    };
                })
                .addTimers(
                        REMINDERS,
                        task -> (user, timeMs) -> task.getOutput(REPORTS).emit(user, "reminder " + user))
                .addWindows(
                        HOURS,
                        task -> (user, window, sum) -> task.getOutput(REPORTS).emit(user, "hour " + user))
                .addErasure(COUNTS, key -> key.substring(0, key.indexOf('/')).getBytes(UTF_8))
                .addErasure(REMINDERS, user -> user.getBytes(UTF_8))
                .addErasure(HOURS, user -> user.getBytes(UTF_8))
                .build();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 300})
    void entriesOfAnIdleTaskLeaveTheChangelogAcrossCrashes(int crashDelayMs) {
        run = new ChangingJobRun(
                2,
                createLibraryJob(),
                scenario -> scenario.taskCount() == 1 && scenario.settings().truncationDelayMs() == 5_000);
        startWorkers();
        run.sendRecord("events", 0, Workload.START_TIME_MS, "ann", "secret");
        IntStream.range(0, 2_000)
                .forEach(index -> run.sendRecord("events", 0, Workload.START_TIME_MS, "bob", "value-" + index));
        run.waitUntil("all reports", () -> run.readValues("reports", 0).size() == 2_001);
        String changelog = run.environment.getTopics().getChangelog();
        Predicate<ConsumerRecord<byte[], byte[]>> hasEntry =
                record -> record.value() != null && containsBytes(record.value(), "secret".getBytes(UTF_8));
        assertThat(run.readRecords(changelog, 0)).anyMatch(hasEntry);

        var unused = run.eraseSubject("ann", 0);
        run.runFor(crashDelayMs);
        run.getFleet().crashAll(true);
        run.runFor(90_000);

        assertThat(run.readRecords(changelog, 0)).noneMatch(hasEntry);
    }

    /** The subject has more entries than one page of the scan, so a crash can fall inside it. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void allEntriesOfASubjectGoAtOnePositionUnderFaults(long seed) {
        run = new ChangingJobRun(seed, createLibraryJob(), scenario -> scenario.taskCount() == 1);
        startWorkers();
        List<String> keys = new ArrayList<>();
        Runnable round = () -> {
            for (String user : List.of("ann", "bob")) {
                String value = Integer.toString(keys.size() * 37 % 600);
                keys.add(user + "/" + value);
                run.sendRecord("events", 0, Workload.START_TIME_MS, user, value);
            }
        };
        IntStream.range(0, 300).forEach(index -> round.run());
        repeatInBackground(round);
        eraseAndCheckPosition(0, "ann", "events");
        isSending = false;
        IntStream.range(0, 300).forEach(index -> round.run());
        run.waitUntil("all reports", () -> run.readValues("reports", 0).size() >= keys.size());

        List<Long> erasedOffsets = listErasedOffsets(0, "ann", "events");
        Map<String, Long> counts = new HashMap<>();
        List<String> expected = new ArrayList<>();
        for (String key : keys) {
            if (erasedOffsets.contains((long) expected.size())) {
                counts.keySet().removeIf(stored -> stored.startsWith("ann/"));
            }
            expected.add(key + "=" + counts.merge(key, 1L, Long::sum));
        }
        assertThat(run.readValues("reports", 0)).isEqualTo(expected);
    }

    @Test
    void totalLeavesACopyThatHasMovedAway() {
        createPayments(
                2,
                Partitioner.LEARNED,
                scenario -> scenario.workerCount() == 2
                        && scenario.taskCount() == 1
                        && scenario.settings().standbyCount() == 0);
        startWorkers();
        sendPayment(0, "forgotten", "p");
        run.runFor(40_000);
        byte[] key = "\bforgottenEUR".getBytes(UTF_8);
        Machine owner = run.getFleet().listEnabled().stream()
                .filter(machine -> isOnDisk(machine, key))
                .findFirst()
                .orElseThrow();
        owner.setEnabled(false);
        owner.crash(false);
        var unused = run.eraseSubject("forgotten", 0);
        run.runFor(40_000);
        assertThat(countDisksWith(key)).isOne();

        owner.setEnabled(true);
        run.runFor(90_000);
        assertThat(countDisksWith(key)).isZero();
    }

    /** The copy has the tombstone, so it is kept. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void totalLeavesACopyThatHasMovedAwayBeforeItsMerge(long seed) {
        createPayments(
                seed,
                Partitioner.LEARNED,
                scenario -> scenario.workerCount() == 2
                        && scenario.taskCount() == 1
                        && scenario.settings().standbyCount() == 0);
        startWorkers();
        IntStream.range(0, 1_000).forEach(index -> sendPayment(0, "other-" + index, "p"));
        sendPayment(0, "forgotten", "p");
        run.runFor(40_000);
        byte[] key = "\bforgottenEUR".getBytes(UTF_8);
        Machine owner = run.getFleet().listEnabled().stream()
                .filter(machine -> isOnDisk(machine, key))
                .findFirst()
                .orElseThrow();
        var unused = Objects.requireNonNull(owner.getProcess()).eraseSubject("forgotten".getBytes(UTF_8));
        byte[] storeName = StoreDefinition.ERASURES.name().getBytes(UTF_8);
        var disk = owner.getDisk().device();
        for (int elapsedMs = 0;
                disk.listFiles().stream()
                        .noneMatch(file ->
                                file.toString().endsWith("MANIFEST") && containsBytes(disk.readFile(file), storeName));
                elapsedMs++) {
            assertThat(elapsedMs)
                    .as("the wait for a checkpoint with the erasure")
                    .isLessThan(60_000);
            run.runFor(1);
        }
        owner.setEnabled(false);
        owner.crash(false);
        run.runFor(40_000);
        assertThat(isOnDisk(owner, key)).isTrue();

        owner.setOnNextStart(process -> process.pauseJobs(40_000));
        owner.setEnabled(true);
        run.runFor(90_000);
        assertThat(isOnDisk(owner, storeName)).as("the copy").isTrue();
        assertThat(isOnDisk(owner, key)).as("the erased total").isFalse();
    }

    @Test
    void workerWithoutASnapshotStoreWritesTheTombstoneToThatOfTheSnapshots() {
        createPayments(1, Partitioner.LEARNED, scenario -> scenario.taskCount() == 1);
        SimulatedBucket bucket = run.environment.bucket();
        bucket.setSettings(process -> new SnapshotSettings(URI.create("s3://bucket/"), false, 5_000, 20_000));
        startWorkers();
        sendPayment(0, "merchant", "p");
        run.runFor(20_000);
        bucket.setSettings(process -> new SnapshotSettings(null, false, 5_000, 20_000));
        run.getFleet().crashAll(false);

        assertThat(run.eraseSubject("merchant", 0)).containsOnlyKeys(0);
        assertThat(bucket.objects.keySet()).anyMatch(key -> key.contains("/erasures/"));
    }

    @Test
    void erasedTimersAndWindowsDoNotFire() {
        TestDriver driver = new TestDriver(createLibraryJob());
        driver.send(EVENTS, "ann", "login", Workload.START_TIME_MS);
        driver.send(EVENTS, "bob", "login", Workload.START_TIME_MS);
        assertThat(driver.eraseSubject("ann".getBytes(UTF_8))).containsExactly(0);
        assertThat(driver.eraseSubject("ann".getBytes(UTF_8))).isEmpty();
        driver.crashAndRebuild();
        driver.send(
                EVENTS,
                "cleo",
                "login",
                Workload.START_TIME_MS + Duration.ofDays(2).toMillis());

        assertThat(driver.readOutput(REPORTS))
                .extracting(InputRecord::getValue)
                .containsExactly("ann/login=1", "bob/login=1", "hour bob", "reminder bob", "cleo/login=1");
    }

    @Test
    void stageIsRefused() {
        Topic<String, String> stage = Topic.managed("stage", Serdes.String(), Serdes.String());
        ApplicationBuilder builder = Application.builder()
                .addStore(COUNTS)
                .addInput(EVENTS, Processors.forward(stage))
                .addRepartition(stage, task -> record -> {})
                .addErasure(COUNTS, key -> null);
        assertThatThrownBy(builder::build).hasMessageContaining("without a repartition stage");
    }
}
