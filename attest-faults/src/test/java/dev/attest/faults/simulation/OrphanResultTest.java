package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.log.PublishedOffset;
import dev.attest.recovery.DamagedLog;
import dev.attest.recovery.Repin;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A power loss removes a session from the changelog, the control topic, the group and the coordinator, but not its results. */
class OrphanResultTest extends LoadedFleetTestBase {
    private static final List<Integer> TASKS = List.of(0, 1);
    private static final long ROUND_DURATION_MS = 35_000;

    /** 2 partitions are exclusive. Of 40 shared ones, a task tracks only some. */
    private int outputPartitionCount;

    /** If true, only the results themselves show whose they are. */
    private boolean areIdsHidden;

    private IntToLongFunction takeoverOffsets;

    @Override
    Workload createWorkload(int taskCount) {
        PaymentsWorkload workload = new PaymentsWorkload(scheduler, taskCount);
        return areIdsHidden ? workload.enableResultFormat(takeoverOffsets) : workload;
    }

    @Override
    void prepareEnvironment() {
        if (areIdsHidden) {
            environment.cluster().hideOtherTransactionalIds();
        }
        environment.cluster().createTopic(getOutputTopic(), outputPartitionCount, 1 << 20);
    }

    @ParameterizedTest
    @CsvSource({"3, false", "40, false", "3, true", "40, true"})
    void sharedResultsOfAForgottenSessionHaltUntilTheirRepeatIsAccepted(int partitionCount, boolean hidesIds) {
        areIdsHidden = hidesIds;
        startAndStopWorker(partitionCount);
        assertLossRepeatsNoResult();

        assertThatThrownBy(() -> resumeTask(ResultPolicy.EXACT)).hasMessageContaining("--repeat-results");
        int resultCount = countResults();
        resumeTask(RecoveryTestBase.REPEAT);
        runWorker();
        assertThat(countResults()).isEqualTo(resultCount + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exclusiveResultsOfAForgottenSessionAreReplayedWithoutARepeat(boolean hidesIds) {
        areIdsHidden = hidesIds;
        startAndStopWorker(TASKS.size());
        assertLossRepeatsNoResult();

        int resultCount = countResults();
        resumeTask(ResultPolicy.EXACT);
        producer.appendTo(0);
        runWorker();
        assertThat(countResults()).isEqualTo(resultCount + 1);
    }

    @ParameterizedTest
    @CsvSource({"2, false", "3, false", "2, true", "3, true"})
    void lossJustAfterAResumeHaltsAgain(int partitionCount, boolean hidesIds) {
        areIdsHidden = hidesIds;
        startAndStopWorker(partitionCount);
        assertLossRepeatsNoResult();
        resumeTask(RecoveryTestBase.REPEAT);

        assertLossRepeatsNoResult();
    }

    @ParameterizedTest
    @CsvSource({"2, false", "3, false", "2, true", "3, true"})
    void resultsShowTheLossOfAllButTheIdentityRecord(int partitionCount, boolean hidesIds) {
        areIdsHidden = hidesIds;
        startAndStopWorker(partitionCount);
        int resultCount = countResults();

        loseAllButTheIdentityRecord();
        runWorker();

        assertThat(countResults()).isEqualTo(resultCount);
        assertThat(readLastHaltReason()).contains("whose results are in");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void lossOfAllButTheIdentityRecordHaltsAfterItsResultsHaveExpired(int partitionCount) {
        startAndStopWorker(partitionCount);
        for (int partition = 0; partition < partitionCount; partition++) {
            SimulatedPartition output = environment.getPartition(getOutputTopic(), partition);
            output.deleteBefore(output.getOffsets().end());
        }

        loseAllButTheIdentityRecord();
        runWorker();

        assertThat(countResults()).isZero();
        assertThat(readLastHaltReason()).contains("before that was audited");
    }

    private void loseAllButTheIdentityRecord() {
        long identityOffset = getControl().readCommitted(0).stream()
                .filter(record -> record.value() != null
                        && ControlCodec.decodeValue(record.value()) instanceof ControlRecord.Identity)
                .findFirst()
                .orElseThrow()
                .offset();

        TASKS.forEach(task -> getChangelog(task).truncateTo(0));
        loseOtherEvidence(identityOffset + 1);
    }

    @ParameterizedTest
    @CsvSource({"2, false", "3, false", "40, false", "2, true", "3, true"})
    void electionsWithAnotherSystemsTransactionsHaltNothing(int partitionCount, boolean hidesIds) {
        areIdsHidden = hidesIds;
        startAndStopWorker(partitionCount);
        int resultCount = countResults();
        SimulatedTransaction foreign = environment.cluster().beginTransaction();
        // It is the result of the same position in another input.
        long inputEnd = environment
                .getPartition(environment.listExternalInputs().get(0), 0)
                .getOffsets()
                .end();
        String value =
                "{\"status\":\"rejected\",\"reason\":\"key is null\",\"partition\":0,\"offset\":" + inputEnd + "}";
        foreign.append(new ProducerRecord<>(getOutputTopic(), 0, null, value.getBytes(StandardCharsets.UTF_8)));
        foreign.commit();

        TASKS.forEach(task -> getChangelog(task).electLeader());
        getControl().electLeader();
        environment.cluster().getGroupOffsets().clear();
        environment.cluster().forgetTransactionalIds();
        producer.appendToAll();
        runWorker();

        assertThat(countResults()).isEqualTo(resultCount + 1 + TASKS.size());
    }

    /** The lost session's receipt survives for task 1, and a delayed request has restored the earlier one of task 0. */
    @Test
    void receiptOfAnotherTaskExemptsNoSession() {
        startAndStopWorker(3);
        var groupOffsets = environment.cluster().getGroupOffsets();
        Map<TopicPartition, PublishedOffset> earlierOffsets = new HashMap<>(groupOffsets);
        earlierOffsets.keySet().removeIf(partition -> partition.partition() != 0);
        long changelogEnd = getChangelog(0).getOffsets().end();
        long controlEnd = getControl().getOffsets().end();
        fleet.machines().get(0).setEnabled(true);
        runFor(10_000);
        producer.appendToAll();
        stopWorkerAfter(5_000);
        int resultCount = countResults();

        getChangelog(0).truncateTo(changelogEnd);
        getControl().truncateTo(controlEnd);
        groupOffsets.putAll(earlierOffsets);
        fleet.machines().get(0).replaceDisk(StateDisk.createEmpty(1));
        runWorker();

        assertThat(countResults()).isEqualTo(resultCount);
    }

    @Test
    void namedResultsHaltOnlyTheirOwnTask() {
        areIdsHidden = true;
        startAndStopWorker(3);
        long changelogEnd = getChangelog(0).getOffsets().end();
        producer.appendTo(0);
        fleet.machines().get(0).setEnabled(true);
        stopWorkerAfter(5_000);
        getChangelog(0).truncateTo(changelogEnd);
        getChangelog(1).electLeader();
        int resultCount = countResults();

        producer.appendToAll();
        runWorker();

        assertThat(countResults()).isEqualTo(resultCount + 1);
    }

    /** The task tracks every second partition, so the counts vary the one that gets the result. */
    @ParameterizedTest
    @ValueSource(ints = {40, 41, 42, 43})
    void firstResultInASharedPartitionShowsTheLossOfItsCommit(int partitionCount) {
        outputPartitionCount = partitionCount;
        startWorkers(1, 0, TASKS.size(), 0);
        producer.stop();
        stopWorkerAfter(10_000);

        assertLossRepeatsNoResult();
    }

    /** A worker with {@code --start-from-group} has these offsets once the application has run. */
    @Test
    void resultsShowTheLossToAWorkerThatHasTakenOver() {
        areIdsHidden = true;
        takeoverOffsets = partition -> Long.MAX_VALUE;
        startAndStopWorker(3);

        assertLossRepeatsNoResult();
    }

    /** The deleted start stands for a truncation that only a lost checkpoint permitted. */
    @Test
    void truncatedChangelogWithoutACheckpointExplainsNoResult() {
        startAndStopWorker(3);
        long changelogEnd = getChangelog(0).getOffsets().end();
        producer.appendTo(0);
        runWorker();
        int resultCount = countResults();

        getChangelog(0).truncateTo(changelogEnd);
        getChangelog(1).deleteBefore(1);
        getChangelog(1).truncateTo(1);
        loseOtherEvidence(getControl().getOffsets().end());
        runWorker();

        assertThat(countResults()).isEqualTo(resultCount);
    }

    @Test
    void repinAfterTheLossOfTheControlTopicHaltsATaskThatHasLostEveryCommit() {
        startAndStopWorker(TASKS.size());
        int resultCount = countResults();
        // Its first barrier remains.
        getChangelog(0).truncateTo(1);
        loseOtherEvidence(0);
        environment.cluster().createTopic(getControl().getName().topic(), 1, 1 << 20);

        runAction(Repin::replaceIdentity);
        runWorker();

        assertThat(countResults()).isEqualTo(resultCount);
    }

    @Test
    void sharedResultsShowALossBeforeTheFirstCheckpointAfterARepinOfTheControlTopic() {
        outputPartitionCount = 3;
        startWorkers(1, 0, TASKS.size(), 0);
        assertThat(scheduler.runUntil(() -> countResults() > 0, 60_000)).isTrue();
        producer.stop();
        runFor(300);
        long changelogEnd = getChangelog(0).getOffsets().end();
        SimulatedPartition input =
                environment.getPartition(environment.listExternalInputs().get(0), 0);
        long inputEnd = input.getOffsets().end();
        producer.appendTo(0);
        stopWorkerAfter(300);
        assertThat(getChangelog(0).readCommitted(0))
                .noneMatch(record -> Arrays.equals(record.key(), "audit".getBytes(StandardCharsets.UTF_8)));
        getChangelog(0).truncateTo(changelogEnd);
        input.truncateTo(inputEnd);
        loseOtherEvidence(0);
        environment.cluster().createTopic(getControl().getName().topic(), 1, 1 << 20);

        runAction(Repin::replaceIdentity);
        runWorker();

        assertThat(readLastHaltReason()).contains("whose results are in");
    }

    private void startAndStopWorker(int partitionCount) {
        outputPartitionCount = partitionCount;
        startWorkers(1, 0, TASKS.size(), 5_000);
        producer.stop();
        stopWorkerAfter(5_000);
    }

    /** Task 0 commits one result in a new session, of which Kafka then keeps nothing else. */
    private void assertLossRepeatsNoResult() {
        long changelogEnd = getChangelog(0).getOffsets().end();
        long controlEnd = getControl().getOffsets().end();
        int earlierCount = countResults();
        producer.appendTo(0);
        runWorker();
        int resultCount = countResults();
        assertThat(resultCount).isGreaterThan(earlierCount);

        getChangelog(0).truncateTo(changelogEnd);
        loseOtherEvidence(controlEnd);
        runWorker();

        assertThat(countResults()).as("results after the loss").isEqualTo(resultCount);
        assertThat(readLastHaltReason()).contains("whose results are in");
    }

    private void loseOtherEvidence(long controlEnd) {
        getControl().truncateTo(controlEnd);
        environment.cluster().getGroupOffsets().clear();
        environment.cluster().forgetTransactionalIds();
        fleet.machines().get(0).replaceDisk(StateDisk.createEmpty(1));
    }

    private void runWorker() {
        fleet.machines().get(0).setEnabled(true);
        stopWorkerAfter(ROUND_DURATION_MS);
    }

    private void stopWorkerAfter(long delayMs) {
        runFor(delayMs);
        fleet.machines().get(0).setEnabled(false);
        fleet.crashAll(false);
        runFor(1_000);
    }

    private void resumeTask(ResultPolicy policy) {
        runAction(log -> Resume.clearHalts(log, List.of(0), policy));
    }

    private void runAction(Consumer<DamagedLog> action) {
        assertThat(new RecoverProcess(
                                environment,
                                fleet,
                                new History(environment.workload(), TASKS.size()),
                                fleet.machines().get(0).getDisk())
                        .runAction(action))
                .isTrue();
    }

    private int countResults() {
        return IntStream.range(0, outputPartitionCount)
                .map(partition -> environment
                        .getPartition(getOutputTopic(), partition)
                        .readCommitted(0)
                        .size())
                .sum();
    }

    private String getOutputTopic() {
        return environment.getTopics().outputs().get(0);
    }

    private SimulatedPartition getChangelog(int task) {
        return environment.getPartition(environment.getTopics().getChangelog(), task);
    }

    private SimulatedPartition getControl() {
        return environment.cluster().getPartition(environment.getTopics().getControl());
    }
}
