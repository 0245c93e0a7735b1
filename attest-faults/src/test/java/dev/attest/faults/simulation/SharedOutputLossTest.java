package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.log.PublishedOffset;
import dev.attest.recovery.CompleteTransaction;
import dev.attest.recovery.DamagedLog;
import dev.attest.recovery.Reseed;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.recovery.SetAside;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.Route;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedTransactionLog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The changelog loses a commit whose results are in partitions that two tasks share. */
class SharedOutputLossTest extends LoadedFleetTestBase {
    private static final int OUTPUT_PARTITION_COUNT = 3;

    @Override
    void prepareEnvironment() {
        environment.cluster().createTopic(environment.getTopics().outputs().get(0), OUTPUT_PARTITION_COUNT, 1 << 20);
    }

    @Test
    void groupShowsTheLoss() {
        assertThat(countRepeatedResults(topic -> false)).isZero();
    }

    @Test
    void noResultRepeatsWhileTheGroupLags() {
        assertThat(countRepeatedResults(this::isInput)).as("repeated results").isZero();
        assertThat(fleet.listCopies(0))
                .singleElement()
                .satisfies(copy -> assertThat(copy.verdict().reason()).contains("has lost the record of"));
    }

    @Test
    void resumeSupersedesTheReceiptOnlyIfResultsMayRepeat() {
        assertThat(countRepeatedResults(this::isInput)).isZero();

        assertThatThrownBy(() -> resumeTask(ResultPolicy.EXACT)).hasMessageContaining("--repeat-results");
        resumeTask(RecoveryTestBase.REPEAT);
        runFor(20_000);

        assertThat(fleet.countCopies(0, PhaseName.RUNNING)).isOne();
    }

    @Test
    void repairOfAnEarlierCommitKeepsTheReceiptValid() {
        startWorkers(1, 0, 2, 5_000);
        producer.stop();
        runFor(10_000);
        Machine machine = fleet.machines().get(0);
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        StateDisk earlierDisk = machine.getDisk().copy(1);
        producer.appendToAll();
        runFor(3_000);
        long earlierEnd = changelog.getOffsets().end();
        producer.appendToAll();
        runFor(3_000);
        int resultCount = countResults();

        machine.replaceDisk(earlierDisk);
        changelog.loseTail(earlierEnd);
        changelog.loseLastMarker().run();
        environment.cluster().getGroupOffsets().keySet().removeIf(partition -> isInput(partition.topic()));
        runFor(20_000);

        assertThat(countResults()).isEqualTo(resultCount);
        assertThat(fleet.countCopies(0, PhaseName.HALTED)).isOne();
    }

    /** The results of task 1 look like those of lost commits once its changelog is deleted. */
    @Test
    void tearThatSuspectedLostCommitsKeepFromARepairIsNotTakenForLostResults() {
        startWorkers(1, 0, 2, 5_000);
        producer.stop();
        runFor(40_000);
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        SimulatedPartition otherChangelog =
                environment.getPartition(environment.getTopics().getChangelog(), 1);
        producer.appendTo(1);
        runFor(500);
        var transactionLog = environment.cluster().getTransactionLog();
        transactionLog.tearTransaction(
                new SimulatedTransactionLog.Conflict(true, partition -> !partition.equals(changelog.getName())));
        producer.appendTo(0);
        assertThat(scheduler.runUntil(() -> !transactionLog.hasPendingTear(), 20_000))
                .isTrue();
        fleet.machines().get(0).setEnabled(false);
        fleet.crashAll(false);
        runFor(15_000);

        otherChangelog.deleteBefore(otherChangelog.getOffsets().end());
        changelog.electLeader();
        IntStream.range(0, OUTPUT_PARTITION_COUNT)
                .forEach(partition -> environment
                        .getPartition(environment.getTopics().outputs().get(0), partition)
                        .electLeader());
        fleet.machines().get(0).setEnabled(true);
        runFor(20_000);

        assertThat(fleet.listCopies(0))
                .singleElement()
                .satisfies(
                        copy -> assertThat(copy.verdict().reason()).contains("unless they are those of another task"));
    }

    @Test
    void lostRepairIsRepeatedOnlyByTheOperator() {
        startWorkers(1, 0, 1, 5_000);
        producer.stop();
        runFor(10_000);
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        Machine machine = fleet.machines().get(0);
        StateDisk earlierDisk = machine.getDisk().copy(1);
        int countBeforeTear = countResults();
        var transactionLog = environment.cluster().getTransactionLog();
        transactionLog.tearTransaction(
                new SimulatedTransactionLog.Conflict(true, partition -> !partition.equals(changelog.getName())));
        AtomicLong repairOffset = new AtomicLong();
        transactionLog.tearTransaction(new SimulatedTransactionLog.Conflict(true, partition -> {
            repairOffset.set(changelog.getLastStableOffset());
            return false;
        }));
        producer.appendToAll();
        assertThat(scheduler.runUntil(() -> countResults() > countBeforeTear, 20_000))
                .isTrue();
        machine.setEnabled(false);
        fleet.crashAll(false);
        runFor(3_000);
        int resultCount = countResults();

        machine.replaceDisk(earlierDisk);
        changelog.loseTail(repairOffset.get());
        machine.setEnabled(true);
        runFor(20_000);

        assertThat(countResults()).as("results after the loss of the repair").isEqualTo(resultCount);
        assertThat(fleet.listCopies(0))
                .singleElement()
                .satisfies(copy -> assertThat(copy.verdict().reason()).contains("has lost the record of"));
        machine.setEnabled(false);
        fleet.crashAll(false);
        assertThatThrownBy(() -> resumeTask(ResultPolicy.EXACT)).isInstanceOf(IllegalStateException.class);
        assertThatThrownBy(() -> runAction(
                        log -> Reseed.writeCopies(log, List.of(0), StateDisk.DIRECTORY, RecoveryTestBase.REPEAT)))
                .hasMessageContaining("complete-transaction");
        runFor(3_000);
        assertThat(countResults()).isEqualTo(resultCount);

        runAction(log -> CompleteTransaction.commitRemainders(log, List.of(0)));
        resumeTask(RecoveryTestBase.REPEAT);
        machine.setEnabled(true);
        runFor(20_000);
        assertThat(fleet.countCopies(0, PhaseName.RUNNING)).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void lostMarkerIsRecoveredExactlyByTheStepsThatTheHaltNames(boolean hasDiskTheCommit) {
        startWorkers(1, 0, 2, 5_000);
        producer.stop();
        runFor(10_000);
        Machine machine = fleet.machines().get(0);
        StateDisk earlierDisk = machine.getDisk().copy(1);
        producer.appendToAll();
        runFor(10_000);

        machine.replaceDisk(hasDiskTheCommit ? machine.getDisk().copy(2) : earlierDisk);
        Runnable abortTransaction = environment
                .getPartition(environment.getTopics().getChangelog(), 0)
                .loseLastMarker();
        runFor(20_000);
        assertThat(fleet.listCopies(0))
                .singleElement()
                .satisfies(copy ->
                        assertThat(copy.verdict().reason()).contains("has lost the marker", "complete-transaction"));
        int inputCountWithoutResult = countInputs() - countResults();

        abortTransaction.run();
        runAction(log -> CompleteTransaction.commitRemainders(log, List.of(0)));
        machine.setEnabled(false);
        fleet.crashAll(false);
        runAction(log -> SetAside.moveCopies(log, List.of(), StateDisk.DIRECTORY, false));
        resumeTask(ResultPolicy.EXACT);
        machine.setEnabled(true);
        producer.appendToAll();
        runFor(20_000);

        assertThat(fleet.listCopies(0)).singleElement().matches(copy -> copy.phase() == PhaseName.RUNNING);
        assertThat(countInputs() - countResults()).isEqualTo(inputCountWithoutResult);
    }

    private int countInputs() {
        return IntStream.range(0, 2)
                .map(partition -> environment
                        .getPartition(environment.listExternalInputs().get(0), partition)
                        .readCommitted(0)
                        .size())
                .sum();
    }

    private void resumeTask(ResultPolicy policy) {
        runAction(log -> Resume.clearHalts(log, List.of(0), policy));
    }

    private void runAction(Consumer<DamagedLog> action) {
        assertThat(new RecoverProcess(
                                environment,
                                fleet,
                                new History(environment.workload(), 2),
                                fleet.machines().get(0).getDisk())
                        .runAction(action))
                .isTrue();
    }

    private boolean isInput(String topic) {
        return environment.getTopics().inputs().contains(topic);
    }

    @Test
    void noResultRepeatsAfterTheGroupLosesItsReceiptToo() {
        assertThat(countRepeatedResults(topic -> true)).as("repeated results").isZero();
    }

    /** Kafka checks no epoch in an {@code OffsetCommit} request from outside the group, so the last one to arrive counts. */
    @Test
    void noResultRepeatsAfterADelayedRequestRestoresAnOlderReceipt() {
        assertNoResultRepeatsAfterAFailover(/* isRequestDelayed= */ true);
    }

    @Test
    void receiptOfASuccessorShowsTheLossOfItsCommit() {
        assertNoResultRepeatsAfterAFailover(/* isRequestDelayed= */ false);

        assertThat(fleet.countCopies(0, PhaseName.HALTED)).isOne();
    }

    /** The changelog loses a successor's commit. If {@code isRequestDelayed}, a copy of the fenced session's request follows it. */
    private void assertNoResultRepeatsAfterAFailover(boolean isRequestDelayed) {
        startWorkers(1, 0, 1, 5_000);
        producer.stop();
        runFor(10_000);
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        var groupOffsets = environment.cluster().getGroupOffsets();
        PublishedOffset fencedReceipt = groupOffsets.get(changelog.getName());
        assertThat(fencedReceipt).isNotNull();
        fleet.crashAll(false);
        runFor(20_000);
        long earlierEnd = changelog.getOffsets().end();
        producer.appendToAll();
        runFor(3_000);
        int resultCount = countResults();
        assertThat(groupOffsets.get(changelog.getName())).isNotEqualTo(fencedReceipt);

        if (isRequestDelayed) {
            groupOffsets.put(changelog.getName(), fencedReceipt);
        }
        fleet.machines().get(0).replaceDisk(StateDisk.createEmpty(1));
        changelog.loseTail(earlierEnd);
        groupOffsets.keySet().removeIf(partition -> isInput(partition.topic()));
        runFor(20_000);

        assertThat(countResults()).as("results after the delayed receipt").isEqualTo(resultCount);
    }

    @Test
    void ownerKeepsTheReceiptOfALostCommit() {
        assertWriteAfterLossRepeatsNoResult(/* isTailRefilled= */ false, /* restartsBeforeLoss= */ false);

        assertThat(fleet.countCopies(0, PhaseName.HALTED)).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noResultRepeatsAfterAnotherWriterRefillsTheLostOffsets(boolean restartsBeforeLoss) {
        assertWriteAfterLossRepeatsNoResult(/* isTailRefilled= */ true, restartsBeforeLoss);

        assertThat(fleet.countCopies(0, PhaseName.HALTED)).isOne();
    }

    /** The previous owner can commit until it is fenced. The test postpones that commit's receipt until then. */
    @Test
    void receiptFromJustBeforeTheFenceShowsTheLoss() {
        startWorkers(1, 0, 1, 5_000);
        producer.stop();
        runFor(10_000);
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        var groupOffsets = environment.cluster().getGroupOffsets();
        var earlierOffsets = Map.copyOf(groupOffsets);
        long earlierEnd = changelog.getOffsets().end();
        producer.appendToAll();
        runFor(3_000);
        int resultCount = countResults();
        PublishedOffset lastReceipt = groupOffsets.get(changelog.getName());

        Machine machine = fleet.machines().get(0);
        machine.replaceDisk(StateDisk.createEmpty(1));
        changelog.loseTail(earlierEnd);
        groupOffsets.putAll(earlierOffsets);
        assertThat(scheduler.runUntil(() -> fleet.countCopies(0, PhaseName.ACQUIRING) > 0, 60_000))
                .isTrue();
        machine.getProcess()
                .getConnection()
                .setRoutesDown(
                        new Route(Route.Kind.FETCH, environment.getTopics().getControl())::equals);
        runFor(1_000);
        groupOffsets.put(changelog.getName(), lastReceipt);
        machine.getProcess().getConnection().setRoutesDown(route -> false);
        runFor(20_000);

        assertThat(countResults()).as("results after the fence").isEqualTo(resultCount);
        assertThat(fleet.countCopies(0, PhaseName.HALTED)).isOne();
    }

    /** The owner writes again before it notices the loss. That transaction aborts, at its commit request or at a fence. */
    private void assertWriteAfterLossRepeatsNoResult(boolean isTailRefilled, boolean restartsBeforeLoss) {
        startWorkers(1, 0, 1, 5_000);
        producer.stop();
        runFor(10_000);
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        long earlierEnd = changelog.getOffsets().end();
        producer.appendToAll();
        runFor(3_000);
        int resultCount = countResults();
        if (restartsBeforeLoss) {
            fleet.crashAll(false);
            runFor(20_000);
        }

        long lostEnd = changelog.getOffsets().end();
        changelog.loseTail(earlierEnd);
        while (isTailRefilled && changelog.getOffsets().end() < lostEnd) {
            var foreign = environment.cluster().beginTransaction();
            foreign.append(new ProducerRecord<>(changelog.getName().topic(), 0, null, new byte[1]));
            foreign.abort();
        }
        AtomicBoolean isAborted = new AtomicBoolean();
        environment
                .cluster()
                .getTransactionLog()
                .tearTransaction(new SimulatedTransactionLog.Conflict(false, partition -> {
                    isAborted.set(true);
                    return true;
                }));
        SimulatedPartition input =
                environment.getPartition(environment.listExternalInputs().get(0), 0);
        long inputEnd = input.getOffsets().end();
        producer.appendToAll();
        assertThat(scheduler.runUntil(() -> isAborted.get() || fleet.countCopies(0, PhaseName.RUNNING) == 0, 20_000))
                .isTrue();
        fleet.machines().get(0).replaceDisk(StateDisk.createEmpty(1));
        environment.cluster().getGroupOffsets().keySet().removeIf(partition -> isInput(partition.topic()));
        runFor(20_000);

        assertThat(countResults())
                .as("results after the replacement of the receipt")
                .isLessThanOrEqualTo(resultCount + input.readCommitted(inputEnd).size());
    }

    /** The group keeps its offsets from before the lost commit in the topics that {@code isOffsetStale} selects. */
    private int countRepeatedResults(Predicate<String> isOffsetStale) {
        startWorkers(1, 0, 2, 5_000);
        producer.stop();
        runFor(10_000);
        Machine machine = fleet.machines().get(0);
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        StateDisk earlierDisk = machine.getDisk().copy(1);
        long earlierEnd = changelog.getOffsets().end();
        var earlierOffsets = Map.copyOf(environment.cluster().getGroupOffsets());
        producer.appendToAll();
        runFor(3_000);
        int resultCount = countResults();

        machine.replaceDisk(earlierDisk);
        changelog.loseTail(earlierEnd);
        earlierOffsets.forEach((partition, offset) -> {
            if (isOffsetStale.test(partition.topic())) {
                environment.cluster().getGroupOffsets().put(partition, offset);
            }
        });
        runFor(20_000);
        return countResults() - resultCount;
    }

    private int countResults() {
        return IntStream.range(0, OUTPUT_PARTITION_COUNT)
                .map(partition -> environment
                        .getPartition(environment.getTopics().outputs().get(0), partition)
                        .readCommitted(0)
                        .size())
                .sum();
    }
}
