package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.audit.EvidenceReader;
import dev.attest.audit.OutputAudit;
import dev.attest.audit.OutputTopics;
import dev.attest.audit.TaskHistory;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.log.BatchHeader;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.OffsetRange;
import dev.attest.recovery.DamagedLog;
import dev.attest.recovery.Repin;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Stall;
import dev.attest.store.FeatureLevel;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only an output loses records, or has an election without a loss. */
class OutputAuditTest extends LoadedFleetTestBase {
    private static final int AUDITED_TASK_COUNT = 2;
    private static final long ROUND_DURATION_MS = 35_000;
    private static final Pattern SOURCE = Pattern.compile("\"partition\":(\\d+),\"offset\":(\\d+)");

    /** With one partition for each task they are exclusive; any other count partitions by key hash. */
    private int outputPartitionCount = AUDITED_TASK_COUNT;

    private FeatureLevel maxFeatureLevel = FeatureLevel.LATEST;

    @Override
    FeatureLevel getMaxFeatureLevel() {
        return maxFeatureLevel;
    }

    @Override
    void prepareEnvironment() {
        environment.cluster().createTopic(getOutputTopic(), outputPartitionCount, 1 << 20);
    }

    static Stream<Arguments> listLossCases() {
        return IntStream.range(0, 24)
                .mapToObj(bits -> Arguments.of(1 + bits / 8, (bits & 1) != 0, (bits & 2) != 0, (bits & 4) != 0));
    }

    @ParameterizedTest
    @MethodSource("listLossCases")
    void lostTailHaltsEachWriterWithItsInputRange(
            int partitionCount, boolean isOwnerDown, boolean isAudited, boolean isRefilled) {
        outputPartitionCount = partitionCount;
        startIdleWorker();
        long lossOffset = getOutput().getOffsets().end();
        produceFor(10_000);
        runFor(isAudited ? ROUND_DURATION_MS : 0);
        Map<Integer, LongSummaryStatistics> lostInputs = summarizeInputs(lossOffset);
        setWorkerEnabled(!isOwnerDown);

        truncateOutput(lossOffset, isRefilled);
        setWorkerEnabled(true);
        runFor(ROUND_DURATION_MS);

        assertHaltsName(lostInputs);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noLaterResultCommitsAfterALostTail(boolean isOwnerDown) {
        startIdleWorker();
        long lossOffset = getOutput().getOffsets().end();
        produceFor(5_000);
        Map<Integer, LongSummaryStatistics> lostInputs = summarizeInputs(lossOffset);
        setWorkerEnabled(!isOwnerDown);

        getOutput().truncateTo(lossOffset);
        setWorkerEnabled(true);
        produceFor(8_000);

        assertThat(getOutput().readCommitted(lossOffset)).as("later results").isEmpty();
        assertHaltsName(lostInputs);
    }

    @Test
    void lossOfCommitsWithoutCheckpointsIsNamedFromItsStart() {
        maxFeatureLevel = FeatureLevel.LEVEL_3;
        startIdleWorker();
        long lossOffset = getOutput().getOffsets().end();
        produceFor(5_000);
        Map<Integer, LongSummaryStatistics> lostInputs = summarizeInputs(lossOffset);
        setWorkerEnabled(false);
        getOutput().truncateTo(lossOffset);
        setWorkerEnabled(true);
        runFor(ROUND_DURATION_MS);

        assertHaltsName(lostInputs);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void staleReplicaWithALongerTailHaltsTheTask(boolean isOwnerDown) {
        startIdleWorker();
        int staleEpoch = getOutput().getLeaderEpoch();
        long lossOffset = getOutput().getOffsets().end();
        getOutput().electLeader();
        produceFor(5_000);
        runFor(ROUND_DURATION_MS);
        Map<Integer, LongSummaryStatistics> lostInputs = summarizeInputs(lossOffset);
        setWorkerEnabled(!isOwnerDown);
        getOutput().electStaleReplica(staleEpoch, lossOffset, /* recordCount= */ 100);
        setWorkerEnabled(true);
        runFor(ROUND_DURATION_MS);

        assertHaltsName(lostInputs);
    }

    @Test
    void writeAfterARefilledTailStartsTheAuditAtOnce() {
        startIdleWorker();
        long lossOffset = getOutput().getOffsets().end();
        produceFor(5_000);
        Map<Integer, LongSummaryStatistics> lostInputs = summarizeInputs(lossOffset);

        truncateOutput(lossOffset, /* isRefilled= */ true);
        produceFor(3_000);

        assertHaltsName(lostInputs);
    }

    @Test
    void resultsOfEarlierOwnersAndEpochsAreStillAudited() {
        startIdleWorker();
        long lossOffset = getOutput().getOffsets().end();
        for (int index = 0; index < 3; index++) {
            produceFor(5_000);
            getOutput().electLeader();
            fleet.crashAll(false);
            runFor(ROUND_DURATION_MS);
        }
        Map<Integer, LongSummaryStatistics> lostInputs = summarizeInputs(lossOffset);

        truncateOutput(lossOffset, /* isRefilled= */ true);
        runFor(ROUND_DURATION_MS);

        assertHaltsName(lostInputs);
    }

    /** The marker stands for that of the producer's next transaction, and for the repair of a skipped marker. */
    @Test
    void committedPartOfATransactionHaltsTheTask() {
        startIdleWorker();
        for (int index = 0; index < 20; index++) {
            producer.appendTo(0);
        }
        runFor(2_000);
        long lossOffset = getOutput().getOffsets().end() - 2;
        Map<Integer, LongSummaryStatistics> lostInputs = summarizeInputs(lossOffset);

        getOutput().truncateTo(lossOffset);
        var unused = environment
                .cluster()
                .connect()
                .writeCommitMarker(
                        getOutput().getName(),
                        getOutput().listOpenTransactions().get(0));
        runFor(ROUND_DURATION_MS);

        assertThat(getOutput().listOpenTransactions()).isEmpty();
        assertThat(readHaltRange(0).end()).isGreaterThan(lostInputs.get(0).getMax());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void electionsWithCompactionRetentionAndCrashesHaltNothing(int partitionCount) {
        outputPartitionCount = partitionCount;
        startWorkers(2, 1, AUDITED_TASK_COUNT, 5_000);
        for (int step = 0; step < 40; step++) {
            long expiredOffset = getOutput().getLastStableOffset();
            runFor(step % 10 == 0 ? 2 * ROUND_DURATION_MS : 0);
            getOutput().deleteBefore(step % 10 == 0 ? expiredOffset : 0);
            getOutput().electLeader();
            if (step % 7 == 0) {
                fleet.crashAll(false);
            }
            runFor(3_000);
            getOutput().compact(getOutput().getOffsets().end(), 86_400_000);
        }

        assertAllTasksRun();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossOfAnotherProducersRecordsHaltsNothing(boolean isOwnerDown) {
        startIdleWorker();
        long lossOffset = getOutput().getOffsets().end();
        appendForeignRecords(lossOffset + 50);
        runFor(ROUND_DURATION_MS);
        setWorkerEnabled(!isOwnerDown);

        getOutput().truncateTo(lossOffset);
        setWorkerEnabled(true);
        produceFor(5_000);

        assertAllTasksRun();
    }

    @ParameterizedTest
    @CsvSource({"true, true, false", "false, false, false", "false, true, true"})
    void expiredResultsHaltOnlyIfAnElectionPrecededTheirAudit(boolean isAudited, boolean hasElection, boolean halts) {
        startIdleWorker();
        runFor(isAudited ? ROUND_DURATION_MS : 0);
        setWorkerEnabled(false);

        if (hasElection) {
            getOutput().electLeader();
        }
        getOutput().deleteBefore(getOutput().getOffsets().end());
        setWorkerEnabled(true);
        runFor(ROUND_DURATION_MS);

        assertThat(fleet.countCopies(0, halts ? PhaseName.HALTED : PhaseName.RUNNING))
                .isOne();
    }

    @Test
    void stoppingWorkerAuditsItsResultsSoThatTheyCanExpire() {
        startWorkers(1, 0, AUDITED_TASK_COUNT, 10_000);
        fleet.machines().get(0).setEnabled(false);
        fleet.machines().get(0).getProcess().requestStop();
        runFor(10_000);

        getOutput().electLeader();
        getOutput().deleteBefore(getOutput().getOffsets().end());
        setWorkerEnabled(true);

        assertAllTasksRun();
    }

    @ParameterizedTest
    @CsvSource({"2, 10000", "2, 10130", "2, 10470", "3, 10000", "3, 10260", "3, 10710"})
    void outputsOfAStoppedWorkerCanExpireAcrossAChangelogElection(int partitionCount, long durationMs) {
        outputPartitionCount = partitionCount;
        startWorkers(1, 0, AUDITED_TASK_COUNT, durationMs);
        fleet.machines().get(0).setEnabled(false);
        fleet.machines().get(0).getProcess().requestStop();
        runFor(60_000);
        getChangelog().electLeader();
        getOutput().deleteBefore(getOutput().getOffsets().end());
        setWorkerEnabled(true);

        assertAllTasksRun();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void expiredResultsOfLostCommitsHaltTheTask(int partitionCount) {
        outputPartitionCount = partitionCount;
        startIdleWorker();
        runFor(ROUND_DURATION_MS);
        long changelogEnd = getChangelog().getOffsets().end();
        produceFor(2_000);
        setWorkerEnabled(false);
        getChangelog().truncateTo(changelogEnd);
        fleet.machines().get(0).replaceDisk(StateDisk.createEmpty(1));
        environment.cluster().getGroupOffsets().clear();
        getOutput().deleteBefore(getOutput().getOffsets().end());
        setWorkerEnabled(true);
        runFor(20_000);

        assertThat(readLastHaltReason()).contains("can have lost commits");
    }

    @Test
    void lossBeforeTheFirstCheckpointHaltsAfterTheOutputHasExpired() {
        startWorkers(1, 0, AUDITED_TASK_COUNT, 0);
        assertThat(scheduler.runUntil(() -> !getOutput().readCommitted(0).isEmpty(), 60_000))
                .isTrue();
        long lossOffset = getOutput().getLastStableOffset();
        assertThat(scheduler.runUntil(
                        () -> !getOutput().readCommitted(lossOffset).isEmpty(), 60_000))
                .isTrue();
        setWorkerEnabled(false);
        assertThat(countCheckpoints()).isZero();
        truncateOutput(lossOffset, /* isRefilled= */ true);
        getOutput().deleteBefore(getOutput().getOffsets().end());
        setWorkerEnabled(true);
        runFor(2 * ROUND_DURATION_MS);

        assertThat(readLastHaltReason()).contains(getOutput().getName().toString(), "They are those of offsets");
    }

    @ParameterizedTest
    @CsvSource({"2, false", "2, true", "3, false", "3, true"})
    void lostTailHaltsTheTaskAfterItsUnauditedCommitsAreDeleted(int partitionCount, boolean isOwnerDown) {
        outputPartitionCount = partitionCount;
        startIdleWorker();
        long lossOffset = getOutput().getOffsets().end();
        produceFor(5_000);
        Set<Integer> writers = summarizeInputs(lossOffset).keySet();
        deleteCommitsWithResults(isOwnerDown);
        getOutput().truncateTo(lossOffset);
        setWorkerEnabled(true);
        runFor(ROUND_DURATION_MS);

        assertThat(writers)
                .isNotEmpty()
                .allSatisfy(task -> assertThat(
                                fleet.listCopies(task).get(0).verdict().reason())
                        .contains(getOutput().getName() + " has had a leader election", "offsets 0 to "));
        setWorkerEnabled(false);
        assertThatThrownBy(() -> resumeTasks(writers, ResultPolicy.EXACT)).hasMessageContaining("can have lost");
        resumeTasks(IntStream.range(0, AUDITED_TASK_COUNT).boxed().toList(), RecoveryTestBase.SKIP);
        setWorkerEnabled(true);
        assertAllTasksRun();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletedCommitsHaltNothingAfterAnAuditedElectionButALaterLossDoes(boolean isOwnerDown) {
        startIdleWorker();
        getOutput().electLeader();
        runFor(ROUND_DURATION_MS);
        long lossOffset = getOutput().getOffsets().end();
        produceFor(5_000);
        deleteCommitsWithResults(isOwnerDown);
        setWorkerEnabled(true);
        assertAllTasksRun();

        getOutput().truncateTo(lossOffset);
        runFor(ROUND_DURATION_MS);

        assertThat(fleet.countCopies(0, PhaseName.HALTED)).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitThatHasLostItsIndexHaltsTheTaskOnlyIfItsOutputHasAnElection(boolean isResultLost) {
        startIdleWorker();
        runFor(ROUND_DURATION_MS);
        long changelogEnd = getChangelog().getOffsets().end();
        long lossOffset = getOutput().getOffsets().end();
        producer.appendTo(0);
        runFor(500);
        setWorkerEnabled(false);
        Map<Integer, LongSummaryStatistics> lostInputs = summarizeInputs(lossOffset);

        getChangelog()
                .truncateTo(getChangelog().readCommitted(changelogEnd).stream()
                        .filter(record -> record.key() != null)
                        .findFirst()
                        .orElseThrow()
                        .offset());
        var unused = environment
                .cluster()
                .connect()
                .writeCommitMarker(
                        getChangelog().getName(),
                        getChangelog().listOpenTransactions().get(0));
        if (isResultLost) {
            getOutput().truncateTo(lossOffset);
        }
        setWorkerEnabled(true);
        runFor(ROUND_DURATION_MS);

        long offset = lostInputs.get(0).getMin();
        assertThat(readLastHaltReason())
                .matches(isResultLost ? ".* can have been lost.*offsets " + offset + " to " + offset + " of.*" : "");
    }

    /** The producer's next commit marker decides the transaction in the changelog, and none does in the output. */
    @Test
    void commitThatHasLostItsIndexAndItsOutputMarkerHaltsTheRunningTask() {
        startIdleWorker();
        runFor(ROUND_DURATION_MS);
        long changelogEnd = getChangelog().getOffsets().end();
        producer.appendTo(0);
        while (getChangelog().readCommitted(changelogEnd).isEmpty()) {
            runFor(1);
        }
        runFor(50);

        getOutput().truncateTo(getOutput().getOffsets().end() - 1);
        getChangelog()
                .truncateTo(getChangelog().readCommitted(changelogEnd).stream()
                        .filter(record -> record.key() != null)
                        .findFirst()
                        .orElseThrow()
                        .offset());
        var unused = environment
                .cluster()
                .connect()
                .writeCommitMarker(
                        getChangelog().getName(),
                        getChangelog().listOpenTransactions().get(0));
        runFor(ROUND_DURATION_MS);

        assertThat(readLastHaltReason()).contains("can have been lost");
    }

    @Test
    void deletedCommitRecordOfExpiredResultsProvesNoLoss() {
        startIdleWorker();
        runFor(ROUND_DURATION_MS);
        producer.appendTo(0);
        runFor(500);

        // Only the output index and the marker of the last commit remain.
        getChangelog().deleteBefore(getChangelog().getOffsets().end() - 2);
        getOutput().deleteBefore(getOutput().getOffsets().end());
        getOutput().electLeader();
        runFor(2 * ROUND_DURATION_MS);

        assertThat(readLastHaltReason()).contains("so they can have been lost");
    }

    @Test
    void resultsInARecreatedOutputAreAuditedAfterACrashBeforeTheirCheckpoint() {
        startIdleWorker();
        setWorkerEnabled(false);
        environment.cluster().createTopic(getOutputTopic(), outputPartitionCount, 1 << 20);
        runAction(Repin::replaceIdentity);
        producer.appendTo(0);
        long checkpointCount = countCheckpoints();
        setWorkerEnabled(true);
        assertThat(scheduler.runUntil(() -> !getOutput().readCommitted(0).isEmpty(), 60_000))
                .isTrue();
        setWorkerEnabled(false);
        assertThat(countCheckpoints()).isEqualTo(checkpointCount);
        setWorkerEnabled(true);
        assertAllTasksRun();

        getOutput().truncateTo(0);
        runFor(ROUND_DURATION_MS);

        assertThat(readLastHaltReason()).contains("has lost committed results");
    }

    /** Deletes all commits. An unreachable output defers the audit until the owner has rewritten the state. */
    private void deleteCommitsWithResults(boolean isOwnerDown) {
        var connection = fleet.machines().get(0).getProcess().getConnection();
        connection.setRoutesDown(route -> route.target().equals(getOutput().getName()));
        for (int task = 0; task < AUDITED_TASK_COUNT; task++) {
            SimulatedPartition changelog =
                    environment.getPartition(environment.getTopics().getChangelog(), task);
            changelog.deleteBefore(changelog.getOffsets().end());
        }
        runFor(ROUND_DURATION_MS);
        assertThat(countCheckpoints()).isZero();
        setWorkerEnabled(!isOwnerDown);
        connection.setRoutesDown(route -> false);
    }

    private void resumeTasks(Collection<Integer> tasks, ResultPolicy policy) {
        runAction(log -> Resume.clearHalts(log, List.copyOf(tasks), policy));
    }

    private void runAction(Consumer<DamagedLog> action) {
        assertThat(new RecoverProcess(
                                environment,
                                fleet,
                                new History(environment.workload(), AUDITED_TASK_COUNT),
                                fleet.machines().get(0).getDisk())
                        .runAction(action))
                .isTrue();
    }

    @Test
    void lostMarkerBehindALaterTransactionIsRestoredWithoutAnEarlierCheckpoint() {
        startIdleWorker();
        environment.cluster().setMaxMarkerDelayMs(400);
        long changelogStart;
        List<BatchHeader> batches;
        do {
            changelogStart = getChangelog().getOffsets().end();
            long outputStart = getOutput().getOffsets().end();
            for (int index = 0; index < 2; index++) {
                producer.appendTo(0);
                runFor(110);
            }
            runFor(2_000);
            batches = getOutput().listBatchHeaders(outputStart);
        } while (batches.stream().filter(BatchHeader::isMarker).count() != 2
                || batches.get(0).producerId()
                        != batches.get(batches.size() - 1).producerId()
                || batches.stream().map(BatchHeader::producerId).distinct().count() != 2
                || getChangelog().readCommitted(changelogStart).stream().anyMatch(OutputAuditTest::isCheckpoint));
        runFor(ROUND_DURATION_MS);

        getChangelog().deleteBefore(changelogStart);
        getOutput().loseLastMarker();
        runFor(ROUND_DURATION_MS);

        assertThat(getOutput().readCommitted(batches.get(0).baseOffset())).hasSize(2);
    }

    @Test
    void acceptedLossHaltsNoMoreAndALaterOneDoes() {
        startIdleWorker();
        getOutput().truncateTo(0);
        runFor(ROUND_DURATION_MS);
        clearHalt();
        assertThat(fleet.countCopies(0, PhaseName.HALTED))
                .as("halted copies before the acceptance")
                .isOne();

        Log log = environment.cluster().connect();
        LogDescription description =
                environment.cluster().describeTopics(environment.getTopics().listAll());
        SimulatedPartition changelog = getChangelog();
        var unused = EvidenceReader.runCheck(
                log,
                new BlockingScheduling(scheduler, () -> runFor(10)),
                reader -> OutputAudit.acceptLosses(
                        log,
                        new TaskHistory(
                                reader,
                                changelog.getName(),
                                description
                                        .topics()
                                        .get(changelog.getName().topic())
                                        .id(),
                                changelog.getOffsets().end()),
                        description,
                        OutputTopics.UNKNOWN));
        clearHalt();
        getOutput().electLeader();
        produceFor(5_000);
        assertAllTasksRun();
        getOutput().truncateTo(0);
        runFor(ROUND_DURATION_MS);

        assertThat(fleet.countCopies(0, PhaseName.HALTED)).isOne();
    }

    @Test
    void unavailableOutputDefersTheCheckpointButNotTheAcquisition() {
        outputPartitionCount = 1;
        startIdleWorker();

        getOutput().beginOutage();
        fleet.crashAll(false);
        long checkpointCount = countCheckpoints();
        assertAllTasksRun();
        assertThat(countCheckpoints()).isEqualTo(checkpointCount);
        getOutput().endOutage();
        runFor(ROUND_DURATION_MS);

        assertThat(countCheckpoints()).isGreaterThan(checkpointCount);
    }

    @Test
    void lateMarkersDelayARoundButMakeItReadNoBatch() {
        startWorkers(1, 0, AUDITED_TASK_COUNT, ROUND_DURATION_MS);
        var changelog = environment.getPartition(environment.getTopics().getChangelog(), 0);
        long readCount = changelog.getBatchReadCount();
        long checkpointCount = countCheckpoints();

        environment.cluster().setMaxMarkerDelayMs(2_000);
        runFor(10 * ROUND_DURATION_MS);

        assertThat(changelog.getBatchReadCount()).isEqualTo(readCount);
        assertThat(countCheckpoints()).isGreaterThanOrEqualTo(checkpointCount + 10);
    }

    @Test
    void idleTaskAppendsNoCheckpoint() {
        startIdleWorker();
        runFor(ROUND_DURATION_MS);
        long checkpointCount = countCheckpoints();

        runFor(3 * ROUND_DURATION_MS);

        assertThat(countCheckpoints()).isPositive().isEqualTo(checkpointCount);
    }

    @Test
    void acquisitionWithoutAnElectionReadsNoForeignRecords() {
        startWorkers(2, 1, 1, 20_000);
        producer.stop();
        runFor(2_000);
        long plainMs = measureAcquisitionMs();
        appendForeignRecords(200_000);

        assertThat(measureAcquisitionMs()).isLessThan(plainMs + 200);
    }

    @Test
    void stationaryStableOffsetIsReportedUntilItsTransactionEnds() {
        startWorkers(1, 0, AUDITED_TASK_COUNT, 5_000);
        SimulatedTransaction hanging = environment.cluster().beginTransaction();
        long offset = hanging.append(new ProducerRecord<>(getOutputTopic(), 0, null, new byte[1]));
        runFor(2 * ROUND_DURATION_MS);

        assertThat(fleet.listCopies(0).get(0).stall()).satisfies(stall -> {
            assertThat(stall.cause()).isEqualTo(Stall.Cause.OPEN_OUTPUT_TRANSACTION);
            assertThat(stall.detail()).contains(getOutput().getName().toString(), "--start-offset " + offset);
        });
        hanging.abort();
        runFor(ROUND_DURATION_MS);
        assertThat(fleet.listCopies(0).get(0).stall()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostCommitWhoseResultsHaveLostTheirMarkerHaltsUntilTheyAreAborted(boolean isIdForgotten) {
        startIdleWorker();
        StateDisk earlierDisk = fleet.machines().get(0).getDisk().copy(1);
        var earlierOffsets = Map.copyOf(environment.cluster().getGroupOffsets());
        long changelogEnd = getChangelog().getOffsets().end();
        long outputEnd = getOutput().getOffsets().end();
        producer.appendTo(0);
        runFor(2_000);
        setWorkerEnabled(false);

        fleet.machines().get(0).replaceDisk(earlierDisk);
        environment.cluster().getGroupOffsets().putAll(earlierOffsets);
        getChangelog().truncateTo(changelogEnd);
        Runnable abortTransaction = getOutput().loseLastMarker();
        if (isIdForgotten) {
            environment.cluster().forgetTransactionalIds();
        }
        setWorkerEnabled(true);
        runFor(20_000);

        assertThat(fleet.listCopies(0).get(0).verdict().reason())
                .contains(getOutput().getName() + " has lost the marker", "at offset " + outputEnd, "recover apply");
        abortTransaction.run();
        clearHalt();
        assertThat(getOutput().readCommitted(outputEnd)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostMarkerInTheChangelogHaltsTheTask(boolean isSessionForgotten) {
        startIdleWorker();
        setWorkerEnabled(!isSessionForgotten);

        getChangelog().loseLastMarker();
        if (isSessionForgotten) {
            environment.cluster().forgetTransactionalIds();
            deleteControlRecord("producers/0");
        }
        setWorkerEnabled(true);
        runFor(2 * ROUND_DURATION_MS);

        assertThat(readLastHaltReason()).contains(getChangelog().getName() + " has lost the marker");
    }

    @Test
    void lostMarkerHaltsTheTaskAfterItsRecordsAreDeleted() {
        startIdleWorker();
        setWorkerEnabled(false);
        getChangelog().loseLastMarker();
        getChangelog().deleteBefore(getChangelog().getOffsets().end());
        setWorkerEnabled(true);
        runFor(ROUND_DURATION_MS);

        assertThat(fleet.countCopies(0, PhaseName.HALTED)).isOne();
    }

    @Test
    void resultsShowTheLossOfEveryCommitWithoutABaseline() {
        startIdleWorker();
        setWorkerEnabled(false);

        getChangelog().truncateTo(0);
        fleet.machines().get(0).replaceDisk(StateDisk.createEmpty(1));
        environment.cluster().getGroupOffsets().clear();
        deleteControlRecord("baseline/0/0");
        setWorkerEnabled(true);
        runFor(20_000);

        assertThat(readLastHaltReason())
                .contains("whose results are in " + getOutput().getName());
    }

    private long measureAcquisitionMs() {
        fleet.crashAll(false);
        assertThat(scheduler.runUntil(() -> fleet.countCopies(0, PhaseName.ACQUIRING) > 0, 60_000))
                .isTrue();
        long startMs = scheduler.getMonotonicMs();
        assertThat(scheduler.runUntil(() -> fleet.countCopies(0, PhaseName.RUNNING) > 0, 60_000))
                .isTrue();
        return scheduler.getMonotonicMs() - startMs;
    }

    private void startIdleWorker() {
        startWorkers(1, 0, AUDITED_TASK_COUNT, 8_000);
        producer.stop();
        runFor(2_000);
    }

    private void produceFor(long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 500) {
            producer.appendToAll();
            runFor(500);
        }
    }

    private void setWorkerEnabled(boolean isEnabled) {
        fleet.machines().get(0).setEnabled(isEnabled);
        if (!isEnabled) {
            fleet.crashAll(false);
            runFor(1_000);
        }
    }

    private void truncateOutput(long offset, boolean isRefilled) {
        long end = getOutput().getOffsets().end();
        getOutput().truncateTo(offset);
        appendForeignRecords(isRefilled ? end + 5 : 0);
    }

    private void appendForeignRecords(long endOffset) {
        while (getOutput().getOffsets().end() < endOffset) {
            environment.cluster().append(new ProducerRecord<>(getOutputTopic(), 0, new byte[1], new byte[1]));
        }
    }

    private void clearHalt() {
        deleteControlRecord("halt/0");
    }

    private void deleteControlRecord(String key) {
        environment
                .cluster()
                .append(new ProducerRecord<>(
                        environment.getTopics().getControl().topic(), 0, key.getBytes(StandardCharsets.UTF_8), null));
        runFor(20_000);
    }

    /** Returns the input offsets of the results from {@code outputOffset} on, by task. */
    private Map<Integer, LongSummaryStatistics> summarizeInputs(long outputOffset) {
        return getOutput().readCommitted(outputOffset).stream()
                .flatMap(result -> SOURCE.matcher(new String(result.value(), StandardCharsets.UTF_8))
                        .results())
                .collect(Collectors.groupingBy(
                        match -> Integer.valueOf(match.group(1)),
                        Collectors.summarizingLong(match -> Long.parseLong(match.group(2)))));
    }

    /** Each input of {@link #produceFor} has a commit of its own, so the ranges are exact. */
    private void assertHaltsName(Map<Integer, LongSummaryStatistics> lostInputs) {
        assertThat(lostInputs).isNotEmpty();
        for (int task = 0; task < AUDITED_TASK_COUNT; task++) {
            LongSummaryStatistics lost = lostInputs.get(task);
            assertThat(fleet.listCopies(task).get(0).phase())
                    .as("phase of task %d", task)
                    .isEqualTo(lost == null ? PhaseName.RUNNING : PhaseName.HALTED);
            if (lost != null) {
                assertThat(readHaltRange(task)).isEqualTo(new OffsetRange(lost.getMin(), lost.getMax() + 1));
            }
        }
    }

    private OffsetRange readHaltRange(int task) {
        String reason = fleet.listCopies(task).get(0).verdict().reason();
        Matcher range = Pattern.compile("offsets (\\d+) to (\\d+) of "
                        + environment.listExternalInputs().get(0) + "-" + task)
                .matcher(reason);
        assertThat(reason).contains(getOutput().getName() + " has lost committed results");
        assertThat(range.find()).as(reason).isTrue();
        return new OffsetRange(Long.parseLong(range.group(1)), Long.parseLong(range.group(2)) + 1);
    }

    private void assertAllTasksRun() {
        runFor(ROUND_DURATION_MS);
        for (int task = 0; task < AUDITED_TASK_COUNT; task++) {
            assertThat(fleet.countCopies(task, PhaseName.RUNNING))
                    .as("running copies among %s", fleet.listCopies(task))
                    .isOne();
        }
    }

    private long countCheckpoints() {
        return getChangelog().readCommitted(0).stream()
                .filter(OutputAuditTest::isCheckpoint)
                .count();
    }

    private static boolean isCheckpoint(ConsumerRecord<byte[], byte[]> record) {
        return Arrays.equals(record.key(), "audit".getBytes(StandardCharsets.UTF_8));
    }

    private String getOutputTopic() {
        return environment.getTopics().outputs().get(0);
    }

    private SimulatedPartition getOutput() {
        return environment.getPartition(getOutputTopic(), 0);
    }

    private SimulatedPartition getChangelog() {
        return environment.getPartition(environment.getTopics().getChangelog(), 0);
    }
}
