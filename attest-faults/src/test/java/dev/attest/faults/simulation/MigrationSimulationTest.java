package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.control.HaltNote;
import dev.attest.control.PublishedCommit;
import dev.attest.execution.HandoverState;
import dev.attest.execution.InputPhase;
import dev.attest.faults.simulation.MigrationFixture.Job;
import dev.attest.log.PublishedOffset;
import dev.attest.log.Topics;
import dev.attest.migration.CutoverRequest;
import dev.attest.migration.Reset;
import dev.attest.migration.RetiredInput;
import dev.attest.migration.Risk;
import dev.attest.payments.ImportBatch;
import dev.attest.payments.ImportContent;
import dev.attest.program.Erasure;
import dev.attest.recovery.ChangelogSource;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.store.CommitChain;
import dev.attest.store.CommitHash;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputProgress;
import dev.attest.store.commit.MetadataCommits;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs export, import, cut-over and reset on the simulated cluster, and compares every result with a sequential model. */
class MigrationSimulationTest {
    private enum Procedure {
        RESTORE,
        RESTORE_WITH_GROUP,
        RESTORE_TO_NEW_OUTPUT,
        NEW_INPUT,
        FOREIGN_SNAPSHOT
    }

    private static final IntSummaryStatistics KILL_COUNTS = new IntSummaryStatistics();

    @TempDir
    Path directory;

    private MigrationFixture fixture;

    @BeforeEach
    void createFixture() {
        fixture = new MigrationFixture(1, directory);
    }

    @AfterAll
    static void requireKills() {
        assertThat(KILL_COUNTS.getSum()).as("killed commands").isGreaterThanOrEqualTo(KILL_COUNTS.getCount());
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("migration.seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void resultsAreExactAfterKillsOfCommandsAndWorkers(long seed) {
        fixture = new MigrationFixture(seed, directory);
        fixture.enableKills();
        Procedure procedure = Procedure.values()[(int) (seed % Procedure.values().length)];
        int taskCount = 1 + fixture.scheduler.getRandom().nextInt(3);
        switch (procedure) {
            case FOREIGN_SNAPSHOT -> takeOverForeignSystem(taskCount);
            case NEW_INPUT -> moveToNewInput(taskCount);
            default -> restoreBackup(procedure, taskCount);
        }
        KILL_COUNTS.accept(fixture.getKillCount());
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void backupOfAGrownInputIsRestoredExactly(long seed) {
        fixture = new MigrationFixture(seed, directory);
        fixture.enableKills();
        int taskCount = 1 + fixture.scheduler.getRandom().nextInt(3);
        Job old = startOldJob(taskCount);
        // The input grows before the export, after it, or both.
        if (seed % 3 != 0) {
            growInput(taskCount);
        }
        Path positions = old.exportState();
        if (seed % 3 != 1) {
            growInput(taskCount);
        }
        Job next = fixture.new Job("new", "input", "output", taskCount, true);
        Runnable stopDisturbances = startDisturbances(next);

        next.importBackup(positions);
        fixture.runCommand(createCutover(createRequest(next, positions, null), seed % 2 == 0));

        stopDisturbances.run();
        assertThat(fixture.readResults("output", fixture.expectedResults.size()))
                .containsExactlyInAnyOrderElementsOf(fixture.expectedResults.stream()
                        .map(MigrationFixture.ExpectedResult::value)
                        .toList());
        KILL_COUNTS.accept(fixture.getKillCount());
    }

    @Test
    void backupOfAGrownInputNeedsItsTaskCount() {
        fixture = new MigrationFixture(1, directory);
        Job old = startOldJob(2);
        growInput(2);
        Path positions = old.exportState();
        Job next = fixture.new Job("new", "input", "output", 4, true);

        assertThatThrownBy(() -> next.importBackup(positions)).hasMessageContaining("task.count=2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "erasure", "lost history"})
    void resetTellsThePredecessorWhatItCanLack(String event) {
        fixture = new MigrationFixture(1, directory);
        Job old = startOldJob(1);
        Path positions = old.exportState();
        old.killWorker();
        Job next = fixture.new Job("new", "input", "output", 1, true);
        next.importBackup(positions);
        fixture.runCommand(createCutover(createRequest(next, positions, null), false));
        next.killWorker();
        TopicPartition control = Topics.createInternal("new").getControl();
        if (event.equals("erasure")) {
            var unused = new ControlWriter(fixture.cluster.connect(), control)
                    .append(new ControlRecord.CommittedErasure(0, Erasure.createRequest(new UUID(0, 1), "hash")));
        } else if (event.equals("lost history")) {
            fixture.cluster.getPartition(control).readCommitted(0).stream()
                    .filter(record -> new String(record.key(), UTF_8).matches("import/.*|predecessors"))
                    .forEach(record ->
                            fixture.cluster.append(new ProducerRecord<>(control.topic(), 0, record.key(), null)));
        }
        fixture.scheduler.runFor(1_000);

        fixture.runCommand(cluster -> new Reset(cluster, "new", null, true).resetApplication(false));

        ControlRecord.Halt halt =
                fixture.cluster.getPartition(Topics.createInternal("old").getControl()).readCommitted(0).stream()
                        .filter(record -> new String(record.key(), UTF_8).equals("halt/0"))
                        .map(record -> (ControlRecord.Halt) ControlCodec.decodeValue(record.value()))
                        .reduce((earlier, later) -> later)
                        .orElseThrow();
        assertThat(halt.hasNote(HaltNote.IMPORTS_RESET)).isEqualTo(!event.equals("nothing"));
    }

    /**
     * The workers of a waiting region ignore the mirrored offsets of their own group, and its output has no result. Those offsets
     * can be {@code missingOffsetCount} above the input's end.
     */
    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void positionsBeforeTheOffsetsOfTheOwnGroupNeedAnAcceptance(int missingOffsetCount) {
        Job next = fixture.new Job("new", "input", "output", 1, true);
        Path positions = writeEndPositions();
        fixture.scheduler.runFor(10_000);
        fixture.sendPayments("input", 60);
        SimulatedPartition input = fixture.listPartitions("input").get(0);
        fixture.cluster
                .getGroupOffsets("new")
                .put(
                        input.getName(),
                        new PublishedOffset(
                                input.getOffsets().end() + missingOffsetCount,
                                new PublishedCommit(new UUID(0, 1), 0, 9, CommitHash.NONE).encodeMetadata()));

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(
                            () -> fixture.runCommand(createCutover(createRequest(next, positions, List.of()), false)))
                    .hasMessageContainingAll("has already processed", "--repeat-results");
        }
        assertThat(fixture.listPartitions("output").get(0).readCommitted(0)).isEmpty();

        fixture.runCommand(MigrationFixture.createCutover(
                new CutoverRequest(
                        next.id,
                        next.input,
                        positions,
                        List.of(),
                        true,
                        false,
                        Set.of(Risk.REPEATED_RESULTS),
                        Set.of()),
                null));
        fixture.assertResults("output", result -> true);
    }

    @Test
    void positionsBeforeTheResultsInTheOutputNeedAnAcceptance() throws IOException {
        Job old = fixture.new Job("old", "input", "output", 2, false);
        Path stalePositions = Files.copy(writeEndPositions(), directory.resolve("stale.csv"));
        fixture.sendPayments("input", 60);
        fixture.assertResults("output", result -> true);
        old.killWorker();
        fixture.runCommand(cluster -> new Reset(cluster, "old", null, true).resetApplication(false));
        Job next = fixture.new Job("new", "input", "output", 2, true);

        assertThatThrownBy(
                        () -> fixture.runCommand(createCutover(createRequest(next, stalePositions, List.of()), false)))
                .hasMessageContainingAll("already has results", "--repeat-results");
        fixture.assertResults("output", result -> true);

        fixture.runCommand(MigrationFixture.createCutover(
                new CutoverRequest(
                        next.id,
                        next.input,
                        stalePositions,
                        List.of(),
                        true,
                        false,
                        Set.of(Risk.REPEATED_RESULTS),
                        Set.of()),
                null));
        assertThat(fixture.readResults("output", 120)).hasSize(120);
    }

    @Test
    void startWithoutImportsBesideResultsOfALostInputNeedsAnAcceptance() {
        Job old = fixture.new Job("old", "input", "output", 2, false);
        fixture.sendPayments("input", 60);
        fixture.assertResults("output", result -> true);
        old.killWorker();
        fixture.runCommand(cluster -> new Reset(cluster, "old", null, true).resetApplication(false));
        fixture.listPartitions("input")
                .forEach(input -> input.deleteBefore(input.getOffsets().end()));
        Job next = fixture.new Job("new", "input", "output", 2, true);
        var cutover = createCutover(createRequest(next, writeEndPositions(), List.of()), false);

        assertThatThrownBy(() -> fixture.runCommand(cutover))
                .hasMessageContainingAll("has no imported rows, but topic output has results", "--accept");
    }

    @Test
    void restoreBeforeAnIncompleteSeriesOfResultsNeedsAnAcceptance() {
        Job old = startOldJob(1);
        Path positions = old.exportState();
        fixture.sendPayments("input", 20);
        fixture.assertResults("output", result -> true);
        var output = fixture.listPartitions("output").get(0);
        output.deleteBefore(output.getOffsets().end() - 10);
        Job next = fixture.new Job("new", "input", "output", 1, true);
        next.importBackup(positions);

        assertThatThrownBy(() -> fixture.runCommand(createCutover(createRequest(next, positions, null), false)))
                .hasMessageContainingAll("already has results", "--repeat-results");
    }

    @Test
    void cutoverOfOneTaskIsRepeatedAfterARecoveryHasMovedTheStartOfAnother() {
        Job job = fixture.new Job("new", "input", "output", 2, true);
        var cutover = createCutover(createRequest(job, writeEndPositions(), List.of()), false);
        fixture.runCommand(cutover);
        fixture.sendPayments("input", 60);
        fixture.assertResults("output", result -> true);
        job.killWorker();
        fixture.scheduler.runFor(60_000);
        commitHandover(job, 0, offset -> new HandoverState(0, offset, false));
        commitHandover(job, 1, offset -> new HandoverState(offset, offset, true));
        job.restartWorker(MigrationFixture.WINDOW);

        assertThatThrownBy(() -> fixture.runCommand(cutover)).hasMessageContaining("--accept");
    }

    /** Appends a commit with the handover that {@code handoverAtOffset} gives for the task's input position. */
    private void commitHandover(Job job, int task, LongFunction<HandoverState> handoverAtOffset) {
        var scheduling = new BlockingScheduling(fixture.scheduler, () -> fixture.scheduler.runFor(5));
        try (var source = new ChangelogSource(fixture.cluster.connect(), job.id, () -> scheduling)) {
            CommitHeader last = source.findLastCommit(task).record().getHeader();
            InputProgress progress = handoverAtOffset
                    .apply(last.progress().positions().get(job.input).offset())
                    .replaceAttribute(last.progress(), job.input);
            String changelog = Topics.createInternal(job.id).getChangelog();
            var transaction = fixture.cluster.beginTransaction();
            MetadataCommits.createProgressCommit(
                            new CommitChain(last, source.getOffsets(task).end(), last.sessionId(), last.claimOffset()),
                            progress)
                    .encodeParts(1 << 20)
                    .forEach(part -> transaction.append(new ProducerRecord<>(changelog, task, null, part)));
            transaction.commit();
        }
    }

    /** The model needs the payments in timestamp order, so they follow the discovery of the partitions. */
    private void growInput(int addedCount) {
        for (int count = 0; count < addedCount; count++) {
            fixture.cluster.addPartition("input");
        }
        fixture.scheduler.runFor(2_000);
        fixture.sendPayments("input", 40);
        fixture.scheduler.runFor(2_000);
    }

    private void restoreBackup(Procedure procedure, int taskCount) {
        Job old = startOldJob(taskCount);
        Path positions = old.exportState();
        Set<MigrationFixture.ExpectedResult> exported = Set.copyOf(fixture.expectedResults);
        boolean hasNewOutput = procedure == Procedure.RESTORE_TO_NEW_OUTPUT;
        Job next = fixture.new Job("new", "input", hasNewOutput ? "new-output" : "output", taskCount, true);
        // The old application keeps running, so only the fence stops it.
        Runnable stopDisturbances = startDisturbances(next);
        next.importBackup(positions);
        fixture.runCommand(
                createCutover(createRequest(next, positions, null), procedure == Procedure.RESTORE_WITH_GROUP));
        assertThat(next.readPhases()).containsOnly(InputPhase.Kind.LIVE);
        stopDisturbances.run();

        fixture.assertResults("output", result -> true);
        if (hasNewOutput) {
            fixture.assertResults("new-output", result -> !exported.contains(result));
        }
        old.killWorker();
        fixture.runCommand(cluster -> new Reset(cluster, "old", null, true).resetApplication(false));
        assertThat(fixture.cluster.listPartitions())
                .noneMatch(partition -> partition.getName().topic().startsWith("old-"));
    }

    private void moveToNewInput(int taskCount) {
        Path positions = startOldJob(taskCount).exportState();
        Job next = fixture
        .new Job(
                "new",
                "new-input",
                "new-output",
                1 + fixture.scheduler.getRandom().nextInt(4),
                true);
        Runnable stopDisturbances = startDisturbances(next);
        next.importBackup(positions);
        fixture.runCommand(createCutover(createRequest(next, null, null), false));
        stopDisturbances.run();

        fixture.assertResults("new-output", result -> result.partition().topic().equals("new-input"));
    }

    private void takeOverForeignSystem(int taskCount) {
        Job next = fixture.new Job("new", "input", "output", taskCount, true);
        fixture.sendPayments("input", 60);
        List<Path> files = fixture.writeSnapshot();
        Path positions = writeEndPositions();
        fixture.sendPayments("input", 60);
        Set<MigrationFixture.ExpectedResult> foreign = Set.copyOf(fixture.expectedResults);
        fixture.listPartitions("input")
                .forEach(partition -> fixture.cluster
                        .getGroupOffsets("old")
                        .put(
                                partition.getName(),
                                new PublishedOffset(partition.getOffsets().end(), "")));
        Runnable stopDisturbances = startDisturbances(next);
        next.importFiles(files);
        fixture.runCommand(createCutover(createRequest(next, positions, files), true));
        stopDisturbances.run();

        fixture.assertResults("output", result -> !foreign.contains(result));
    }

    @Test
    void workersFinishAKilledCutoverWithItsWindow() {
        Job next = fixture.new Job("new", "input", "new-output", 1, true);
        Path positions = startOldJob(1).exportState();
        Set<MigrationFixture.ExpectedResult> exported = Set.copyOf(fixture.expectedResults);
        assertThat(next.readPhases()).containsOnly(InputPhase.Kind.HELD);
        next.importBackup(positions);
        assertThat(next.readPhases()).containsOnly(InputPhase.Kind.LOADING);
        fixture.sendPayments("input", 300);
        AtomicBoolean hasFinalHandover = new AtomicBoolean();
        fixture.cluster.addListener((sessionId, records) -> {
            if (records.stream()
                    .anyMatch(record -> record.topic().equals("new-import")
                            && !ImportContent.findTakeoverOffsets(record.value(), 0)
                                    .isEmpty())) {
                hasFinalHandover.set(true);
                next.killWorker();
            }
        });
        assertThat(fixture.tryCommand(
                        createCutover(createRequest(next, positions, null), false), isWrite -> hasFinalHandover.get()))
                .isFalse();
        assertThat(next.readPhases()).containsOnly(InputPhase.Kind.REPLAYING);

        next.restartWorker(Duration.ofDays(30));

        fixture.assertResults("new-output", result -> !exported.contains(result));
        assertThat(next.readPhases()).containsOnly(InputPhase.Kind.LIVE);
    }

    @Test
    void cutoverFinishesAHandoverThatBeganWithoutAPlan() {
        Job next = fixture.new Job("new", "input", "output", 2, true);
        fixture.sendPayments("input", 40);
        // Release 0.3.0 sent these records. Its command was killed between the takeovers of the two tasks.
        for (int task = 0; task < 2; task++) {
            ImportBatch batch = new ImportBatch();
            batch.addHandover(0, 5, task == 0, 0);
            fixture.cluster.append(new ProducerRecord<>("new-import", task, 0L, null, batch.toByteArray()));
            fixture.cluster.getGroupOffsets("old").put(new TopicPartition("input", task), new PublishedOffset(5, ""));
        }

        fixture.runCommand(createCutover(createRequest(next, null, null), true));

        fixture.assertResults("output", result -> result.offset() >= 5);
    }

    @Test
    void cutoverNeedsEveryExpectedImport() {
        Job next = fixture.new Job("new", "input", "output", 1, true);
        fixture.sendPayments("input", 10);
        List<Path> files = fixture.writeSnapshot();
        Path positions = writeEndPositions();
        next.importFiles(files.subList(0, 1));

        assertRefusal(createRequest(next, positions, null), "--no-imports");
        assertRefusal(createRequest(next, positions, files), "totals.csv");
    }

    @Test
    void latePaymentInTheRetiredInputHaltsOnlyTheTasksOfItsMerchant() {
        Path positions = startOldJob(2).exportState();
        Job next = fixture.new Job("new", "new-input", "new-output", 4, true);
        next.importBackup(positions);
        fixture.runCommand(createCutover(createRequest(next, null, null), false));
        // The tasks' state has the old input, so the check does not depend on the control topic.
        RetiredInput retired = RetiredInput.findInProperties(
                        next.readFirstLedger().properties())
                .orElseThrow();
        MigrationFixture.Command check = cluster -> retired.haltAffectedTasks(cluster, "new");
        fixture.abortRecord(new ProducerRecord<>("input", 0, null, new byte[0]));
        fixture.scheduler.runFor(1_000);
        fixture.runCommand(check);
        assertThat(next.readHalts()).isEmpty();

        long offset = fixture.cluster.append(new ProducerRecord<>("input", 1, null, new byte[0]));
        fixture.runCommand(check);

        assertThat(next.readHalts())
                .containsOnlyKeys(1, 3)
                .allSatisfy((task, reason) ->
                        assertThat(reason).contains("input-1 from offset " + offset + " to " + (offset + 1)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletedInputOutdatesTheBackupOnlyIfPaymentsFollowedIt(boolean hasPayments) {
        Job old = startOldJob(1);
        Job next = fixture.new Job("new", "new-input", "new-output", 1, true);
        next.importBackup(old.exportState());
        fixture.sendPayments("input", hasPayments ? 10 : 0);
        for (int count = 0; count < 20; count++) {
            fixture.abortRecord(new ProducerRecord<>("input", 0, null, new byte[0]));
            fixture.scheduler.runFor(1_000);
        }
        old.killWorker();
        fixture.cluster.deleteTopic("input");
        var drained = new CutoverRequest("new", "new-input", null, null, true, true, Set.of(), Set.of());

        assertRefusal(createRequest(next, null, null), hasPayments ? "has continued" : "--old-input-drained");
        if (hasPayments) {
            assertRefusal(drained, "has continued");
        } else {
            fixture.runCommand(createCutover(drained, false));
        }
    }

    @Test
    void hashAcceptsOnlyThePrintedLoss() {
        Job next = fixture.new Job("new", "new-input", "new-output", 1, true);
        next.importBackup(startOldJob(1).exportState());
        Function<String, CutoverRequest> acceptance = refusal -> new CutoverRequest(
                "new",
                "new-input",
                null,
                null,
                true,
                false,
                Set.of(),
                Set.of(refusal.replaceAll("(?s).*--accept (\\w+).*", "$1")));
        fixture.cluster.append(new ProducerRecord<>("input", 0, null, new byte[0]));
        String first = assertRefusal(createRequest(next, null, null), "payments that the totals would lack");
        fixture.cluster.append(new ProducerRecord<>("input", 0, null, new byte[0]));

        String second = assertRefusal(acceptance.apply(first), "payments that the totals would lack");

        fixture.runCommand(createCutover(acceptance.apply(second), false));
        assertThat(next.readPhases()).containsOnly(InputPhase.Kind.LIVE);
    }

    @Test
    void receiptsOfManyFilesWithLongPathsCostLinearChangelogSpace() {
        Job next = fixture.new Job("new", "input", "output", 1, true);
        List<Path> files = IntStream.range(0, 500)
                .mapToObj(index -> fixture.writeFile(
                        "x".repeat(160) + index + ".csv",
                        "merchant_id,payment_id,timestamp_ms",
                        Stream.of("m,p" + index + ",1700000000000")))
                .toList();

        next.importFiles(files);
        fixture.runCommand(createCutover(createRequest(next, null, files), false));

        assertThat(fixture.listPartitions("new-changelog").get(0).readCommitted(0).stream()
                        .filter(record -> record.value() != null)
                        .mapToLong(record -> record.value().length)
                        .sum())
                .isLessThan(20_000L * files.size());
    }

    private String assertRefusal(CutoverRequest request, String expectedMessage) {
        return assertThatThrownBy(() -> fixture.runCommand(createCutover(request, false)))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining(expectedMessage)
                .actual()
                .getMessage();
    }

    private Job startOldJob(int taskCount) {
        Job old = fixture.new Job("old", "input", "output", taskCount, false);
        fixture.sendPayments("input", 60);
        fixture.assertResults("output", result -> true);
        return old;
    }

    private Path writeEndPositions() {
        return fixture.writeFile(
                "starts.csv",
                "partition,next_offset",
                fixture.listPartitions("input").stream()
                        .map(partition -> partition.getName().partition() + ","
                                + partition.getOffsets().end()));
    }

    /** Sends payments to {@code job} and crashes its worker, until the result is called. */
    private Runnable startDisturbances(Job job) {
        AtomicBoolean isStopped = new AtomicBoolean();
        scheduleDisturbance(job, isStopped);
        return () -> {
            isStopped.set(true);
            job.restartWorker(MigrationFixture.WINDOW);
            fixture.sendPayments(job.input, 40);
        };
    }

    private void scheduleDisturbance(Job job, AtomicBoolean isStopped) {
        fixture.scheduler.schedule(fixture.scheduler.getRandom().nextInt(300), () -> {
            if (!isStopped.get()) {
                fixture.sendPayments(job.input, 1);
                if (fixture.scheduler.drawChance(0.02)) {
                    job.restartWorker(MigrationFixture.WINDOW);
                }
                scheduleDisturbance(job, isStopped);
            }
        });
    }

    private static CutoverRequest createRequest(Job job, @Nullable Path positions, @Nullable List<Path> imports) {
        return new CutoverRequest(job.id, job.input, positions, imports, true, false, Set.of(), Set.of());
    }

    private static MigrationFixture.Command createCutover(CutoverRequest request, boolean followsGroup) {
        return MigrationFixture.createCutover(request, followsGroup ? "old" : null);
    }
}
