package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.faults.KnownBug;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.log.OutputIndex;
import dev.attest.recovery.CompleteTransaction;
import dev.attest.recovery.DamagedLog;
import dev.attest.recovery.Reseed;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedTransaction;
import dev.attest.testkit.simulation.SimulatedTransactionLog;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two coordinators decide one transaction of the payments job in opposite ways. {@code SimulationTest} adds other faults and jobs. */
class TornTransactionTest extends LoadedFleetTestBase {
    private static final long RECOVERY_DURATION_MS = 20_000;
    private static final long MARKER_REPAIR_DURATION_MS = 70_000;
    private static final Pattern SOURCE = Pattern.compile("\"partition\":(\\d+),\"offset\":(\\d+)");

    private int taskCount = 1;
    private boolean isLibraryJob;

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void everyInputHasOneResult(boolean isCommitDurable, boolean isChangelogAborted) {
        taskCount = 6;
        startWorkers(2, 1, taskCount, 10_000);

        tearTransaction(isCommitDurable, isChangelogAborted);
        producer.appendToAll();

        assertOneResultPerInput();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void repairThatIsTornOrAbortedIsRepaired(boolean isChangelogAborted, boolean isRepairAbortedInChangelog) {
        startWorkers(1, 0, taskCount, 10_000);

        tearTransaction(false, isChangelogAborted);
        addConflict(false, partition -> true);
        tearTransaction(true, isRepairAbortedInChangelog);

        assertOneResultPerInput();
    }

    /** A writer's first index names offset 0. With one task the output is exclusive, and with two it is shared. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void searchForAnAbortedFirstCommitSkipsEarlierOutput(int count) {
        taskCount = count;
        startWorkers(1, 0, taskCount, 5_000);
        producer.stop();
        for (int index = 0; index < 100_000; index++) {
            environment
                    .cluster()
                    .append(new ProducerRecord<>(getOutput().getName().topic(), 0, null, new byte[1]));
        }
        producer.start(300);
        runFor(RECOVERY_DURATION_MS);
        producer.stop();
        runFor(2_000);
        fleet.crashAll(false);
        runFor(RECOVERY_DURATION_MS);
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        long changelogEnd = changelog.getOffsets().end();
        producer.appendTo(0);
        assertThat(scheduler.runUntil(
                        () -> changelog.readUncommitted(changelogEnd).stream()
                                .anyMatch(record ->
                                        OutputIndex.decodeRecord(changelog.getName(), record.key(), record.value())
                                                != null),
                        2_000))
                .isTrue();
        fleet.crashAll(false);
        environment.cluster().getTransactionLog().moveCoordinator();
        long readCount = getOutput().getBatchReadCount();

        assertOneResultPerInput();

        assertThat(getOutput().getBatchReadCount() - readCount)
                .as("pages of the output")
                .isLessThan(100);
    }

    @Test
    void openTransactionOfAnotherProducerDoesNotDelayTheRepair() {
        startWorkers(1, 0, taskCount, 10_000);
        SimulatedTransaction foreign = environment.cluster().beginTransaction();
        foreign.append(new ProducerRecord<>(getOutput().getName().topic(), 0, null, new byte[1]));

        tearTransaction(false, false);
        runFor(RECOVERY_DURATION_MS);

        assertThat(fleet.countCopies(0, PhaseName.RUNNING)).isOne();
        foreign.abort();
        assertOneResultPerInput();
    }

    @Test
    void abortAfterALostOutputMarkerAndDecisionIsRepaired() {
        stopWorkerAfterCommit();
        getOutput().loseLastMarkerAndDecision();

        restartWorker();

        assertOneResultPerInput();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void lostOutputMarkerOfACompletedTransactionIsRestored(int count) {
        taskCount = count;
        stopWorkerAfterCommit();
        getOutput().loseLastMarker();
        restartWorker();

        producer.start(300);
        runFor(MARKER_REPAIR_DURATION_MS);

        assertOneResultPerInput();
    }

    @Test
    @KnownBug("stable offset without the ACL")
    void missingOutputMarkerIsRestoredWithOnlyTheRequiredAcls() {
        stopWorkerAfterCommit();
        environment.cluster().denyMarkerWrites();
        getOutput().loseLastMarker();
        long endOffset = getOutput().getOffsets().end();
        restartWorker();

        runFor(MARKER_REPAIR_DURATION_MS);

        assertThat(getOutput().getLastStableOffset())
                .as("stable offset without the ACL")
                .isGreaterThan(endOffset);
    }

    /** With several tasks, the one that checks the output partition has no record of the transaction. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void acquisitionAcceptsTheRestoredMarkerOfTheLastCommit(int count) {
        taskCount = count;
        stopWorkerAfterCommit();
        restartWorker();
        producer.appendTo(taskCount - 1);
        runFor(2_000);
        getOutput().loseLastMarker();
        runFor(MARKER_REPAIR_DURATION_MS);

        fleet.crashAll(false);
        restartWorker();

        assertOneResultPerInput();
    }

    /** With several tasks, the output still has all records of the transaction's first task. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void transactionThatLostItsLastRecordGetsNoCommitMarker(int count) {
        taskCount = count;
        startWorkers(1, 0, taskCount, 10_000);
        producer.stop();
        runFor(2_000);
        commitOneTransactionOfAllTasks();
        fleet.machines().get(0).setEnabled(false);
        fleet.crashAll(false);
        runFor(1_000);
        Runnable abortTransaction = getOutput().loseLastMarker();
        getOutput().loseTail(getOutput().getOffsets().end() - 1);
        long stableOffset = getOutput().getLastStableOffset();
        assertThat(stableOffset).isLessThan(getOutput().getOffsets().end());
        restartWorker();

        runFor(MARKER_REPAIR_DURATION_MS);

        assertThat(getOutput().getLastStableOffset()).as("stable offset").isEqualTo(stableOffset);
        abortTransaction.run();
        runFor(MARKER_REPAIR_DURATION_MS);
        assertThat(fleet.listProcesses().get(0).getStatus().report().copies())
                .hasSize(count)
                .allSatisfy(copy -> assertThat(copy.verdict().reason()).contains("has lost committed results"));
    }

    @Test
    void lostMarkerOfASharedOutputIsRestoredWhileItsTaskIsHalted() {
        taskCount = 3;
        stopWorkerAfterCommit();
        getOutput().loseLastMarker();
        var writer = new ControlWriter(
                environment.cluster().connect(), environment.getTopics().getControl());
        for (int task = 0; task < 2; task++) {
            var halt = writer.append(new ControlRecord.Halt(task, "another finding"));
            assertThat(scheduler.runUntil(halt::isDone, 1_000)).isTrue();
        }
        restartWorker();

        runFor(MARKER_REPAIR_DURATION_MS);

        assertThat(fleet.countCopies(0, PhaseName.RUNNING)).isZero();
        assertThat(listResults(2)).isEqualTo(listInputs(2));
    }

    @Test
    void lostAbortMarkerOfAnOutputIsNotReplacedByACommitMarker() {
        stopWorkerAfterCommit();
        restartWorker();
        long outputEnd = getOutput().getOffsets().end();
        producer.appendTo(0);
        assertThat(scheduler.runUntil(() -> getOutput().getOffsets().end() > outputEnd, 2_000))
                .isTrue();
        fleet.machines().get(0).setEnabled(false);
        fleet.crashAll(false);
        assertThat(scheduler.runUntil(() -> getOutput().getLastStableOffset() > outputEnd, 120_000))
                .isTrue();
        assertThat(getOutput().readCommitted(outputEnd)).isEmpty();
        Runnable abortTransaction = getOutput().loseLastMarker();
        restartWorker();

        runFor(MARKER_REPAIR_DURATION_MS);

        assertThat(getOutput().getLastStableOffset()).isEqualTo(outputEnd);
        abortTransaction.run();
        assertOneResultPerInput();
    }

    /** The abort marker stands for an operator's, and for that of the producer's next transaction. */
    @Test
    void abortMarkerAfterALostOutputMarkerHaltsTheTask() {
        stopWorkerAfterCommit();
        long lastInput = listInputs(0).get(listInputs(0).size() - 1);
        getOutput().loseLastMarker().run();
        restartWorker();

        assertThat(readLastHaltReason())
                .contains("has lost committed results", "offsets " + lastInput + " to " + lastInput);
        assertThat(listResults(0)).last().matches(offset -> offset < lastInput);

        runAction(TornTransactionTest::resumeTask);
        assertOneResultPerInput();
    }

    @Test
    void secondMarkerThatOutlivesTheFirstHaltsNothing() {
        startWorkers(1, 0, taskCount, 10_000);
        stopWorkerAtConflict(false, partition -> false);
        long secondMarkerOffset = getOutput().getOffsets().end() - 1;
        int resultCount = listResults(0).size();
        producer.appendToAll();
        fleet.machines().get(0).setEnabled(true);
        assertThat(scheduler.runUntil(() -> listResults(0).size() > resultCount, RECOVERY_DURATION_MS))
                .isTrue();
        fleet.crashAll(false);
        getOutput().deleteBefore(secondMarkerOffset);
        getOutput().electLeader();

        restartWorker();

        assertThat(fleet.countCopies(0, PhaseName.RUNNING)).isOne();
    }

    @Test
    void deletedMarkerOfAnUnauditedTransactionHaltsTheTask() {
        startWorkers(1, 0, taskCount, 10_000);
        stopWorkerAtConflict(true, partition -> false);
        int resultCount = listResults(0).size();
        getOutput().deleteBefore(getOutput().getOffsets().end());

        restartWorker();

        assertThat(readLastHaltReason())
                .contains("can be torn", getOutput().getName().toString());

        runAction(log -> CompleteTransaction.commitRemainders(log, List.of(0)));
        runAction(TornTransactionTest::resumeTask);
        producer.stop();
        runFor(RECOVERY_DURATION_MS);
        assertThat(listResults(0))
                .isEqualTo(listInputs(0).subList(resultCount, listInputs(0).size()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void tearOfAnOlderReleaseLosesNoResult(boolean isChangelogAborted) {
        assertTearOfAnOlderReleaseIsRepaired(isChangelogAborted);
    }

    private void assertTearOfAnOlderReleaseIsRepaired(boolean isChangelogAborted) {
        startWorkers(1, 0, taskCount, 10_000);
        environment.cluster().setOmittingOutputIndexes(true);
        environment.cluster().setOmittingChangelogHeaders(true);
        runFor(2_000);
        stopWorkerAtConflict(false, partition -> isChangelog(partition) == isChangelogAborted);
        environment.cluster().setOmittingOutputIndexes(false);
        environment.cluster().setOmittingChangelogHeaders(false);
        restartWorker();

        assertOneResultPerInput();
    }

    @Test
    void delayedMarkerInAnExclusiveOutputHaltsTheTask() {
        assertDelayedMarkerRepeatsNoResult();

        assertThat(fleet.listCopies(0))
                .singleElement()
                .satisfies(copy -> assertThat(copy.verdict().reason()).contains("whose results are in"));
        runAction(TornTransactionTest::resumeTask);
        assertOneResultPerInput();
    }

    @Test
    void delayedMarkerInTheChangelogIsRepaired() {
        startWorkers(1, 0, taskCount, 10_000);

        environment.cluster().getTransactionLog().deliverDelayedMarker(this::isChangelog);

        assertOneResultPerInput();
    }

    @Test
    void openTransactionBelowTheLogStartIsNoLostMarker() {
        startWorkers(1, 0, taskCount, 5_000);
        producer.stop();
        runFor(2_000);
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        environment
                .cluster()
                .beginTransaction()
                .append(new ProducerRecord<>(changelog.getName().topic(), 0, null, new byte[1]));
        long commitOffset = changelog.getOffsets().end();
        producer.appendToAll();
        runFor(2_000);
        changelog.deleteBefore(commitOffset);

        fleet.crashAll(false);
        runFor(RECOVERY_DURATION_MS);

        assertThat(fleet.listCopies(0))
                .singleElement()
                .satisfies(copy -> assertThat(copy.phase()).isNotEqualTo(PhaseName.HALTED));
    }

    private void assertDelayedMarkerRepeatsNoResult() {
        startWorkers(1, 0, taskCount, 10_000);
        environment.cluster().getTransactionLog().deliverDelayedMarker(partition -> !isChangelog(partition));
        runFor(RECOVERY_DURATION_MS);

        for (int task = 0; task < taskCount; task++) {
            assertThat(listResults(task)).as("results after the delayed marker").doesNotHaveDuplicates();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oppositeMarkersInTheChangelogHaltTheTaskAfterTheOutputHasExpired(boolean isChangelogAborted) {
        startWorkers(1, 0, taskCount, 10_000);
        stopWorkerAtConflict(isChangelogAborted, partition -> isChangelog(partition) == isChangelogAborted);
        getOutput().deleteBefore(getOutput().getOffsets().end());

        restartWorker();
        assertThat(fleet.countCopies(0, PhaseName.HALTED)).as("halted copies").isOne();
        runAction(TornTransactionTest::resumeTask);
        runFor(RECOVERY_DURATION_MS);

        assertThat(fleet.listCopies(0)).singleElement().satisfies(copy -> {
            assertThat(copy.phase()).isEqualTo(PhaseName.HALTED);
            assertThat(copy.verdict().reason())
                    .contains("has opposite markers", getOutput().getName().toString(), "complete-transaction");
        });
        assertThat(listResults(0)).isEmpty();

        runAction(log -> CompleteTransaction.commitRemainders(log, List.of(0)));
        runAction(TornTransactionTest::resumeTask);
        runFor(RECOVERY_DURATION_MS);

        List<Long> results = listResults(0);
        assertThat(results).isNotEmpty();
        assertThat(listInputs(0)).endsWith(results.toArray(Long[]::new));
    }

    @Test
    void verifiedTransactionWithOppositeMarkersHaltsNoIdleTaskAfterTheOutputHasExpired() {
        startWorkers(1, 0, taskCount, 10_000);
        producer.stop();
        runFor(2_000);
        scheduler.schedule(0, producer::appendToAll);
        stopWorkerAtConflict(false, partition -> false);
        fleet.machines().get(0).setEnabled(true);
        assertOneResultPerInput();
        getOutput().deleteBefore(getOutput().getOffsets().end());

        fleet.crashAll(false);
        runFor(RECOVERY_DURATION_MS);

        assertThat(fleet.countCopies(0, PhaseName.RUNNING)).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void abortedRepairWithOppositeMarkersHidesNoTear(boolean isChangelogAborted) {
        startWorkers(1, 0, taskCount, 10_000);

        tearTransaction(false, isChangelogAborted);
        addConflict(true, partition -> true);

        assertOneResultPerInput();
    }

    /** The changelog has only the durable decision, as for a transaction that has aborted everywhere. */
    @Test
    void tearWhoseMarkerIsDeletedBeforeTheNextAcquisitionRepeatsNoResult() {
        startWorkers(1, 0, taskCount, 10_000);
        stopWorkerAtConflict(false, this::isChangelog);
        List<Long> results = new ArrayList<>(listResults(0));
        getOutput().deleteBefore(getOutput().getOffsets().end());

        restartWorker();

        results.addAll(listResults(0));
        assertThat(results).as("results before and after the deletion").doesNotHaveDuplicates();
    }

    @Test
    @KnownBug("commit records of the visible result")
    void readerSeesNoResultOfATornTransaction() {
        startWorkers(1, 0, taskCount, 10_000);
        producer.stop();
        runFor(2_000);
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        long changelogEnd = changelog.getOffsets().end();
        int resultCount = listResults(0).size();
        producer.appendTo(0);

        stopWorkerAtConflict(false, this::isChangelog);

        assertThat(changelog.readCommitted(changelogEnd))
                .filteredOn(record -> record.key() == null)
                .as("commit records of the visible result")
                .hasSize(listResults(0).size() - resultCount);
    }

    @Test
    void tearBeforeTheFirstCheckpointWhoseMarkerIsDeletedHaltsTheTask() {
        startWorkers(1, 0, taskCount, 0);
        producer.stop();
        producer.appendTo(0);
        stopWorkerAtConflict(false, this::isChangelog);
        assertThat(listResults(0)).as("results of the torn transaction").isNotEmpty();
        getOutput().deleteBefore(getOutput().getOffsets().end());

        restartWorker();

        assertThat(listResults(0)).as("results after the deletion").isEmpty();
        assertThat(readLastHaltReason()).contains("can be torn");
    }

    /** With one task the output is exclusive, so the aborted records are known to be the task's. */
    @Test
    void tearWhoseOutputIndexIsLostIsRepaired() {
        tearTransactionAndLoseItsIndex();

        assertOneResultPerInput();
    }

    @Test
    void tearWhoseIndexOfASharedOutputIsLostHaltsTheTask() {
        taskCount = 2;
        tearTransactionAndLoseItsIndex();

        assertThat(readLastHaltReason()).contains("is torn", "the output index of its records in");

        runAction(log -> CompleteTransaction.commitRemainders(log, List.of(0)));
        runAction(log -> Resume.clearHalts(log, List.of(0), RecoveryTestBase.SKIP));
        runFor(RECOVERY_DURATION_MS);
        assertThat(fleet.countCopies(0, PhaseName.RUNNING))
                .as("running copies after the recovery")
                .isOne();
    }

    /** The changelog loses the last record of the transaction before its commit marker arrives. */
    private void tearTransactionAndLoseItsIndex() {
        startWorkers(1, 0, taskCount, 10_000);
        producer.stop();
        runFor(2_000);
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        long startOffset = changelog.getOffsets().end();
        AtomicBoolean isDecided = new AtomicBoolean();
        addConflict(true, partition -> {
            isDecided.set(true);
            return !isChangelog(partition);
        });
        producer.appendTo(0);
        assertThat(scheduler.runUntil(isDecided::get, RECOVERY_DURATION_MS)).isTrue();
        fleet.machines().get(0).setEnabled(false);
        fleet.crashAll(false);
        changelog.truncateTo(changelog.readUncommitted(startOffset).stream()
                .filter(record -> OutputIndex.decodeRecord(changelog.getName(), record.key(), record.value()) != null)
                .findFirst()
                .orElseThrow()
                .offset());
        runFor(1_000);
        restartWorker();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void operatorRepairsTheTransactionBeforeItsOwnCommit(boolean isChangelogAborted) {
        startWorkers(1, 0, taskCount, 10_000);
        stopWorkerAtConflict(false, partition -> isChangelog(partition) == isChangelogAborted);
        var halt = new ControlWriter(
                        environment.cluster().connect(), environment.getTopics().getControl())
                .append(new ControlRecord.Halt(0, "another finding"));
        assertThat(scheduler.runUntil(halt::isDone, 1_000)).isTrue();

        Consumer<DamagedLog> reseed =
                log -> Reseed.writeCopies(log, List.of(0), StateDisk.DIRECTORY, ResultPolicy.EXACT);

        runAction(reseed);
        runAction(TornTransactionTest::resumeTask);
        restartWorker();

        assertOneResultPerInput();
    }

    @Test
    void taskWhoseAbortedResultsAreDeletedHaltsUntilTheOperatorAcceptsTheLoss() {
        startWorkers(1, 0, taskCount, 10_000);
        stopWorkerAtConflict(false, partition -> !isChangelog(partition));
        long markerOffset = getOutput().getOffsets().end() - 1;
        getOutput().deleteBefore(markerOffset);

        restartWorker();

        assertThat(fleet.listCopies(0)).singleElement().satisfies(copy -> {
            assertThat(copy.phase()).isEqualTo(PhaseName.HALTED);
            assertThat(copy.verdict().reason())
                    .contains("is torn", getOutput().getName().toString(), "complete-transaction");
        });
        assertThat(getOutput().readCommitted(0)).isEmpty();

        runAction(log -> CompleteTransaction.commitRemainders(log, List.of(0)));
        runAction(log -> Resume.clearHalts(log, List.of(0), RecoveryTestBase.REPEAT));
        producer.appendToAll();
        runFor(RECOVERY_DURATION_MS);

        List<Long> results = listResults(0);
        assertThat(results).isNotEmpty();
        assertThat(listInputs(0)).endsWith(results.toArray(Long[]::new));
    }

    /** All tasks share one output partition. */
    @Override
    void prepareEnvironment() {
        environment.cluster().createTopic(environment.getTopics().outputs().get(0), 1, 1 << 20);
    }

    @Test
    void repairWhoseOnlyEvidenceIsItsResultIsNotRepeated() {
        startWorkers(1, 0, taskCount, 10_000);
        stopWorkerAtConflict(true, partition -> !isChangelog(partition));
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        long repairOffset = changelog.getOffsets().end();
        int tornCount = listResults(0).size();
        fleet.machines().get(0).setEnabled(true);
        assertThat(scheduler.runUntil(() -> listResults(0).size() > tornCount, RECOVERY_DURATION_MS))
                .isTrue();
        fleet.machines().get(0).replaceDisk(StateDisk.createEmpty(1));
        List<Long> results = listResults(0);

        changelog.truncateTo(repairOffset);
        environment.cluster().getGroupOffsets().clear();
        runFor(RECOVERY_DURATION_MS);

        assertThat(listResults(0)).isEqualTo(results);
        assertThat(readLastHaltReason()).contains("whose results are in");
        assertThatThrownBy(() -> runAction(TornTransactionTest::resumeTask))
                .hasMessageContaining("can include its repair");
        assertThat(listResults(0)).isEqualTo(results);

        runAction(log -> CompleteTransaction.commitRemainders(log, List.of(0)));

        assertThat(listResults(0)).as("results after the second repair").isEqualTo(results);
    }

    @Test
    void repairKeepsTheEvidenceOfAnElectionAfterTheTornCommit() {
        taskCount = 2;
        startWorkers(1, 0, taskCount, 10_000);
        producer.stop();
        runFor(2_000);
        producer.appendTo(0);
        stopWorkerAtConflict(false, this::isChangelog);
        environment.getPartition(environment.getTopics().getChangelog(), 0).electLeader();
        var unused = new ControlWriter(
                        environment.cluster().connect(), environment.getTopics().getControl())
                .append(new ControlRecord.Halt(0, "a worker's finding"));
        runFor(1_000);

        isLibraryJob = true;
        runAction(log -> CompleteTransaction.commitRemainders(log, List.of(0)));

        assertThatThrownBy(() -> runAction(TornTransactionTest::resumeTask))
                .hasMessageContaining("Task 0, unverified results");
    }

    @Test
    void openRepairOfAForgottenSessionHaltsTheTask() {
        startWorkers(1, 0, 1, 10_000);
        stopWorkerAtConflict(true, partition -> !isChangelog(partition));
        var transactionLog = environment.cluster().getTransactionLog();
        long sessionOffset = transactionLog.getEndOffset();
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        fleet.machines().get(0).setEnabled(true);
        assertThat(scheduler.runUntil(() -> !changelog.listOpenTransactions().isEmpty(), RECOVERY_DURATION_MS))
                .isTrue();
        fleet.crashAll(false);

        transactionLog.truncateTo(sessionOffset, id -> true);
        runFor(60_000);

        assertThat(readLastHaltReason()).contains(changelog.getName() + " has lost the marker");
    }

    private void tearTransaction(boolean isCommitDurable, boolean isChangelogAborted) {
        addConflict(isCommitDurable, partition -> isChangelog(partition) == isChangelogAborted);
    }

    private void addConflict(boolean isCommitDurable, Predicate<TopicPartition> isAborted) {
        environment
                .cluster()
                .getTransactionLog()
                .tearTransaction(new SimulatedTransactionLog.Conflict(isCommitDurable, isAborted));
    }

    private void stopWorkerAtConflict(boolean isCommitDurable, Predicate<TopicPartition> isAborted) {
        AtomicBoolean isDecided = new AtomicBoolean();
        addConflict(isCommitDurable, partition -> {
            isDecided.set(true);
            return isAborted.test(partition);
        });
        assertThat(scheduler.runUntil(isDecided::get, RECOVERY_DURATION_MS)).isTrue();
        producer.stop();
        fleet.machines().get(0).setEnabled(false);
        fleet.crashAll(false);
        runFor(1_000);
    }

    /** An idle thread commits its first input at once, so the input follows another commit. The next can still divide it. */
    private void commitOneTransactionOfAllTasks() {
        long transactionCount = 0;
        for (int attempt = 0; attempt < 20 && transactionCount != 1; attempt++) {
            long idleEnd = getOutput().getOffsets().end();
            producer.appendTo(0);
            assertThat(scheduler.runUntil(() -> getOutput().getLastStableOffset() > idleEnd, 2_000))
                    .isTrue();
            long startOffset = getOutput().getOffsets().end();
            for (int index = 0; index < 20; index++) {
                producer.appendToAll();
            }
            runFor(2_000 + 7L * attempt);
            transactionCount = getOutput().listBatchHeaders(startOffset).stream()
                    .filter(batch -> !batch.isMarker())
                    .map(batch -> batch.getTransactionId())
                    .distinct()
                    .count();
        }
        assertThat(transactionCount).as("transactions of the last input").isOne();
    }

    private void stopWorkerAfterCommit() {
        startWorkers(1, 0, taskCount, 10_000);
        producer.stop();
        runFor(2_000);
        producer.appendToAll();
        runFor(2_000);
        fleet.machines().get(0).setEnabled(false);
        fleet.crashAll(false);
        runFor(1_000);
    }

    private void restartWorker() {
        producer.appendToAll();
        fleet.machines().get(0).setEnabled(true);
        runFor(RECOVERY_DURATION_MS);
    }

    private void runAction(Consumer<DamagedLog> action) {
        History history = new History(environment.workload(), taskCount);
        RecoverProcess process = new RecoverProcess(
                environment, fleet, history, fleet.machines().get(0).getDisk());
        if (isLibraryJob) {
            process.disableResultFormat();
        }
        assertThat(process.runAction(action)).isTrue();
    }

    private static void resumeTask(DamagedLog log) {
        Resume.clearHalts(log, List.of(0), ResultPolicy.EXACT);
    }

    private void assertOneResultPerInput() {
        runFor(RECOVERY_DURATION_MS);
        producer.stop();
        runFor(RECOVERY_DURATION_MS);
        for (int task = 0; task < taskCount; task++) {
            assertThat(listResults(task))
                    .as("input offsets of the results of task %d", task)
                    .isEqualTo(listInputs(task));
        }
    }

    private List<Long> listInputs(int task) {
        return environment.getPartition(environment.listExternalInputs().get(0), task).readCommitted(0).stream()
                .map(ConsumerRecord::offset)
                .toList();
    }

    private List<Long> listResults(int task) {
        return getOutput().readCommitted(0).stream()
                .flatMap(result -> SOURCE.matcher(new String(result.value(), StandardCharsets.UTF_8))
                        .results())
                .filter(match -> Integer.parseInt(match.group(1)) == task)
                .map(match -> Long.valueOf(match.group(2)))
                .toList();
    }

    private SimulatedPartition getOutput() {
        return environment.getPartition(environment.getTopics().outputs().get(0), 0);
    }

    private boolean isChangelog(TopicPartition partition) {
        return partition.topic().equals(environment.getTopics().getChangelog());
    }
}
