package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Partitioning;
import dev.attest.api.Topic;
import dev.attest.backup.ErasureSteps;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.control.ErasureTerms;
import dev.attest.execution.PartialErasures;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.program.Erasure;
import dev.attest.program.InputEnds;
import dev.attest.recovery.ChangelogSource;
import dev.attest.runtime.Stall;
import dev.attest.store.FeatureLevel;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An erasure applies at the position of its request, however late a task sees it and however many entries it has. */
class ErasurePositionTest {
    private static final Topic<String, String> EVENTS = Topic.of("events", Serdes.String(), Serdes.String());
    private static final Topic<String, String> REPORTS = Topic.of("reports", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, Long> ENTRIES =
            KeyValueSpec.of("entries", Serdes.String(), Serdes.Long());

    /** Few entries then exceed the limits of a page and of a commit. */
    private static final String KEY_PADDING = "x".repeat(1_000);

    private static final Application JOB = createBuilder().build();

    private ChangingJobRun run;
    private int recordCount;

    /** Each record adds as many entries as its value says, and reports how many its user then has. */
    private static ApplicationBuilder createBuilder() {
        return Application.builder()
                .addOutput(REPORTS, Partitioning.SAME_AS_INPUT)
                .addStore(ENTRIES)
                .addInput(EVENTS, task -> {
                    KeyValueStore<String, Long> entries = task.getKeyValueStore(ENTRIES);
                    return record -> {
                        String prefix = record.getKey() + "/";
                        for (int index = 0; index < Integer.parseInt(record.getValue()); index++) {
                            entries.put(
                                    prefix + record.getPartition() + "/" + record.getOffset() + "/" + index
                                            + KEY_PADDING,
                                    1L);
                        }
                        task.getOutput(REPORTS)
                                .emit(
                                        record.getKey(),
                                        record.getKey() + "="
                                                + entries.scanPrefix(prefix).count());
                    };
                })
                .addErasure(ENTRIES, key -> key.substring(0, key.indexOf('/')).getBytes(UTF_8));
    }

    private void createRun(long seed) {
        run = new ChangingJobRun(
                seed,
                JOB,
                scenario -> scenario.taskCount() == 1 && scenario.storeOptions().memtableBytes() >= 20_000);
    }

    private void startWorkers() {
        run.startWorkers();
        sendRecord(0, "first", 1);
        waitForReports();
    }

    private void sendRecord(int partition, String user, int entryCount) {
        run.sendRecord("events", partition, Workload.START_TIME_MS, user, Integer.toString(entryCount));
        recordCount++;
    }

    private List<String> waitForReports() {
        run.waitUntil("all reports", () -> run.readValues("reports", 0).size() == recordCount);
        return run.readValues("reports", 0);
    }

    private void runWithoutWorkers(Runnable action) {
        List<Machine> machines = run.getFleet().listEnabled();
        machines.forEach(machine -> machine.setEnabled(false));
        run.getFleet().crashAll(false);
        action.run();
        machines.forEach(machine -> machine.setEnabled(true));
    }

    private void requestUntilTimeout(String user) {
        RecoverProcess command = run.createCommand();
        assertThatThrownBy(() -> ErasureSteps.eraseSubject(command, user.getBytes(UTF_8), Duration.ofSeconds(5)))
                .hasMessageContaining("have not confirmed the erasure");
    }

    private ControlWriter createWriter() {
        return new ControlWriter(
                run.cluster.connect(), run.environment.getTopics().getControl());
    }

    private static Erasure createRequest(String user) {
        return Erasure.createRequest(
                UUID.nameUUIDFromBytes(user.getBytes(UTF_8)),
                Erasure.hashSubject(Workload.APPLICATION_ID, user.getBytes(UTF_8)));
    }

    @Test
    void recordAfterATimeoutSurvivesTheErasureAndItsConfirmation() {
        createRun(1);
        startWorkers();
        runWithoutWorkers(() -> {
            sendRecord(0, "ann", 100);
            requestUntilTimeout("ann");
            sendRecord(0, "ann", 7);
        });
        waitForReports();
        assertThat(run.eraseSubject("unknown", 0)).isEmpty();
        assertThat(run.eraseSubject("ann", 0)).containsOnlyKeys(0);
        sendRecord(0, "ann", 0);
        assertThat(run.eraseSubject("ann", 0)).containsOnlyKeys(0);
        sendRecord(0, "ann", 0);

        assertThat(waitForReports()).containsExactly("first=1", "ann=100", "ann=7", "ann=7", "ann=0");
    }

    @Test
    void requestWithoutTermsFollowsAllEarlierInput() {
        createRun(1);
        startWorkers();
        runWithoutWorkers(() -> {
            sendRecord(0, "ann", 100);
            var unused = createWriter().append(new ControlRecord.ErasureRequest(createRequest("ann")));
        });
        run.waitUntil(
                "the tombstone",
                () -> !run.readControl().getErasures().getTombstones(0).isEmpty());
        sendRecord(0, "ann", 1);
        assertThat(run.eraseSubject("unknown", 0)).isEmpty();

        assertThat(waitForReports()).containsExactly("first=1", "ann=100", "ann=1");
        assertThat(run.readControl().getErasures().listRequests()).isEmpty();
    }

    /** The first erasure adds the store of the tombstones, whose acquisition would find the partition. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void erasureFollowsTheRecordOfAPartitionThatWasJustAdded(long seed) {
        createRun(seed);
        startWorkers();
        assertThat(run.eraseSubject("first", 0)).containsOnlyKeys(0);
        run.runFor(5_000);
        run.cluster.addPartition("events");
        sendRecord(1, "ann", 5);

        assertThat(run.eraseSubject("ann", 0)).containsOnlyKeys(0);
        sendRecord(1, "ann", 0);
        assertThat(waitForReports()).endsWith("ann=5", "ann=0");
    }

    /** Neither request's offsets are at or below the other's in both partitions. */
    @Test
    void requestsWithCrossingOffsetsBothApply() {
        createRun(1);
        startWorkers();
        run.cluster.addPartition("events");
        UUID topicId = run.cluster
                .describeTopics(List.of("events"))
                .topics()
                .get("events")
                .id();
        runWithoutWorkers(() -> {
            for (int partition = 0; partition < 2; partition++) {
                String user = partition == 0 ? "ann" : "bob";
                sendRecord(partition, user, 1);
                List<Long> offsets = partition == 0 ? List.of(2L, 0L) : List.of(1L, 1L);
                InputEnds ends = new InputEnds(new TreeMap<>(Map.of("events", new InputEnds.Topic(topicId, offsets))));
                var unused = createWriter()
                        .append(new ControlRecord.ErasureRequest(
                                createRequest(user), Optional.of(new ErasureTerms(ends, false, 0))));
            }
        });

        run.waitUntil(
                "both tombstones",
                () -> run.readControl().getErasures().getTombstones(0).size() == 2);
        assertThat(waitForReports()).containsExactlyInAnyOrder("first=1", "ann=1", "bob=1");
    }

    private boolean hasPartialCommit() {
        try (ChangelogSource source = run.createCommand().openChangelog()) {
            return PartialErasures.isPending(Objects.requireNonNull(source.findLastCommit(0))
                    .record()
                    .getHeader()
                    .progress());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void successorFinishesThePagesBeforeItsFirstRecord(boolean losesDisks) {
        createRun(1);
        startWorkers();
        IntStream.range(0, 30).forEach(index -> sendRecord(0, "ann", 500));
        waitForReports();
        runWithoutWorkers(() -> {
            requestUntilTimeout("ann");
            sendRecord(0, "ann", 3);
            sendRecord(0, "first", 0);
        });
        while (!hasPartialCommit()) {
            assertThat(run.readControl().getErasures().getTombstones(0)).isEmpty();
        }
        runWithoutWorkers(() -> {
            run.runFor(1_000);
            assertThat(hasPartialCommit()).isTrue();
            // Only the commit then knows the erasure.
            var unused = createWriter()
                    .appendTombstone(new ControlRecord.ErasureRequest(
                            run.readControl().getErasures().listRequests().get(0)));
            if (losesDisks) {
                run.getFleet().machines().forEach(machine -> machine.replaceDisk(StateDisk.createEmpty(1)));
            }
        });

        assertThat(waitForReports()).endsWith("ann=15000", "ann=3", "first=1");
        run.waitUntil(
                "the tombstone",
                () -> !run.readControl().getErasures().getTombstones(0).isEmpty());
        assertThat(hasPartialCommit()).isFalse();
    }

    @Test
    void noReadSeesAPartOfThePages() {
        createRun(1);
        startWorkers();
        IntStream.range(0, 30).forEach(index -> sendRecord(0, "ann", 500));
        waitForReports();
        var erasure = run.getFleet().listProcesses().get(0).eraseSubject("ann".getBytes(UTF_8));
        List<CompletableFuture<String>> reads = new ArrayList<>();
        while (!erasure.isDone()) {
            run.getFleet()
                    .listProcesses()
                    .forEach(worker -> reads.add(worker.readProgress(0)
                            .handle((progress, failure) -> failure != null
                                    ? failure.getMessage()
                                    : "partial: " + PartialErasures.isPending(progress))));
            run.runFor(10);
        }

        assertThat(reads.stream().map(read -> read.getNow("pending")))
                .doesNotContain("partial: true")
                .anyMatch(answer -> answer.contains("the task applies an erasure"));
    }

    @Test
    void erasureThatExceedsOneCommitWaitsForFeatureLevel5() {
        createRun(1);
        ControlWriter writer = createWriter();
        var unusedHold = writer.append(new ControlRecord.LevelHold());
        var unusedLevel = writer.append(new ControlRecord.Level(FeatureLevel.LEVEL_4));
        run.runFor(1_000);
        startWorkers();
        IntStream.range(0, 11).forEach(index -> sendRecord(0, "ann", 5_000));
        waitForReports();
        runWithoutWorkers(() -> {
            requestUntilTimeout("ann");
            sendRecord(0, "ann", 3);
        });
        run.waitUntil("the stall", () -> run.getFleet().hasStall(Stall.Cause.UPGRADE_PENDING));
        assertThat(hasPartialCommit()).isFalse();

        var unusedRelease = writer.appendTombstone(new ControlRecord.LevelHold());
        assertThat(waitForReports()).endsWith("ann=55000", "ann=3");
    }

    /** Each commit of each task lists the live requests. */
    @Test
    void requestsOfACrashedWorkerAreRemovedWhenTheyExpire() {
        createRun(1);
        startWorkers();
        var unused = run.getFleet().listProcesses().get(0).eraseSubject("first".getBytes(UTF_8));
        while (run.readControl().getErasures().listRequests().isEmpty()) {
            run.runFor(1);
        }
        runWithoutWorkers(() -> requestUntilTimeout("ann"));
        assertThat(run.readControl().getErasures().listRequests()).hasSize(2);

        run.runFor(Duration.ofMinutes(11).toMillis());
        assertThat(run.readControl().getErasures().listRequests())
                .as("the request of the command, which a repetition can still confirm")
                .extracting(Erasure::subjectHash)
                .containsExactly(createRequest("ann").subjectHash());
        sendRecord(0, "first", 0);
        assertThat(waitForReports()).containsExactly("first=1", "first=0");
    }

    @Test
    void openTransactionOfAnUnmergedInputDelaysNoOtherInputDuringAnErasure() {
        SimulatedTransaction transaction = eraseBehindAnOpenTransaction();
        sendRecord(0, "ann", 1);
        run.runFor(10_000);

        assertThat(run.readValues("reports", 0))
                .as("reports while the transaction is open")
                .contains("ann=1");

        transaction.commit();
        run.runFor(5_000);
        sendRecord(0, "first", 0);
        assertThat(waitForReports()).endsWith("first=0");
    }

    /** A record with 0 entries only reads. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void laterRecordOfTheSubjectWaitsForAnErasureBehindAnOpenTransaction(int entryCount) {
        SimulatedTransaction transaction = eraseBehindAnOpenTransaction();
        sendRecord(0, "first", entryCount);
        run.runFor(10_000);
        assertThat(run.readValues("reports", 0)).hasSize(2);

        transaction.commit();
        sendRecord(0, "first", 0);

        assertThat(waitForReports()).endsWith("first=" + entryCount, "first=" + entryCount);
    }

    /** The transaction has a record that adds an entry of the subject "first". */
    private SimulatedTransaction eraseBehindAnOpenTransaction() {
        Application job = createBuilder()
                .addInput(
                        Topic.of("notes", Serdes.String(), Serdes.String()),
                        InputMode.UNMERGED,
                        task -> record -> task.getKeyValueStore(ENTRIES).put("first/note", 1L))
                .build();
        run = new ChangingJobRun(1, job, scenario -> scenario.taskCount() == 1);
        startWorkers();
        SimulatedTransaction transaction = run.cluster.beginTransaction();
        transaction.append(new ProducerRecord<>("notes", 0, Workload.START_TIME_MS, null, new byte[1]));
        sendRecord(0, "bob", 1);
        waitForReports();
        requestUntilTimeout("first");
        return transaction;
    }

    /** Each key takes a millisecond, so the scan outlasts progress.timeout.ms. A successor would begin it again. */
    @Test
    void longScanIsReportedAsAnErasureAndMovesNoTask() {
        int entryCount = 20_000;
        AtomicInteger readCount = new AtomicInteger();
        Application job = Application.builder()
                .addOutput(REPORTS, Partitioning.SAME_AS_INPUT)
                .addStore(ENTRIES)
                .addInput(EVENTS, task -> record -> {
                    for (int index = 0; index < Integer.parseInt(record.getValue()); index++) {
                        task.getKeyValueStore(ENTRIES).put(record.getOffset() + "/" + index, 1L);
                    }
                    task.getOutput(REPORTS).emit(record.getKey(), "");
                })
                .addErasure(ENTRIES, key -> {
                    readCount.incrementAndGet();
                    run.getFleet()
                            .listProcesses()
                            .forEach(process -> process.getHardware().chargeStep(1_000));
                    return key.getBytes(UTF_8);
                })
                .build();
        run = new ChangingJobRun(
                1,
                job,
                scenario -> scenario.taskCount() == 1
                        && scenario.workerCount() == 2
                        && scenario.settings().standbyCount() == 1
                        && scenario.settings().progressTimeoutMs() == 3_000
                        && scenario.settings().failureTimeoutMs() == 1_000
                        && scenario.storeOptions().memtableBytes() >= 20_000);
        run.startWorkers();
        IntStream.range(0, entryCount / 10_000).forEach(index -> sendRecord(0, "bob", 10_000));
        waitForReports();
        run.runFor(10_000);

        var erasure = run.getFleet().listProcesses().get(0).eraseSubject("unknown".getBytes(UTF_8));
        run.waitUntil("the scan", () -> readCount.get() > 0);
        long startMs = run.scheduler.getMonotonicMs();
        sendRecord(0, "ann", 0);
        run.runFor(5_000);
        assertThat(run.getFleet().listCopies(0))
                .filteredOn(copy -> copy.stall() != null)
                .singleElement()
                .satisfies(copy -> assertThat(copy.stall().detail()).contains("an erasure"));
        run.waitUntil("the erasure", erasure::isDone);

        assertThat(run.scheduler.getMonotonicMs() - startMs)
                .as("the scan's duration")
                .isGreaterThan(10_000);
        assertThat(readCount.get()).as("keys that were read").isEqualTo(entryCount);
    }

    @Test
    void concurrentErasuresTakeAFewControlRecordsEach() {
        createRun(1);
        startWorkers();
        int count = 1_200;
        IntStream.range(0, count).forEach(index -> sendRecord(0, "user-" + index, 1));
        waitForReports();
        String control = run.environment.getTopics().getControl().topic();
        long startOffset = run.getEndOffset(control, 0);
        WorkerProcess worker = run.getFleet().listProcesses().get(0);
        var results = IntStream.range(0, count)
                .mapToObj(index -> worker.eraseSubject(("user-" + index).getBytes(UTF_8)))
                .toList();
        run.waitUntil("the erasures", () -> results.stream().allMatch(CompletableFuture::isDone));

        assertThat(results).allSatisfy(result -> assertThat(result.join()).containsExactly(0));
        assertThat(run.getEndOffset(control, 0) - startOffset).isLessThan(5L * count);
        assertThat(run.readControl().getErasures().listRequests()).isEmpty();
    }
}
