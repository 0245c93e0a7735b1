package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.OrdersWorkload;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.recovery.Recovery;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The records of a repartition stage are the only evidence that a task has lost commits. */
class StageOrphanTest extends LoadedFleetTestBase {
    private static final int PARTITION_COUNT = 3;

    private boolean isOrdered;
    private long truncationDelayMs = super.getTruncationDelayMs();

    @Override
    Workload createWorkload(int taskCount) {
        return isOrdered ? new OrdersWorkload(scheduler) : new RelayWorkload();
    }

    @Override
    long getTruncationDelayMs() {
        return truncationDelayMs;
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void lostCommitsHaltTheTaskUntilTheirRepeatIsAccepted(boolean isStageTruncated, boolean hasOrderedStage) {
        isOrdered = hasOrderedStage;
        startWorkers(1, 0, PARTITION_COUNT, 5_000);
        producer.stop();
        runFor(40_000);
        Map<SimulatedPartition, Long> ends = environment.cluster().listPartitions().stream()
                .collect(Collectors.toMap(
                        partition -> partition,
                        partition -> partition.getOffsets().end()));
        long recordCount = countStageRecords();
        for (int index = 0; index < 30; index++) {
            producer.appendTo(0);
        }
        runFor(5_000);
        stopWorker();
        assertThat(countStageRecords()).isGreaterThan(recordCount);

        ends.forEach((partition, end) -> {
            String topic = partition.getName().topic();
            if (listStage().contains(partition)) {
                partition.deleteBefore(isStageTruncated ? partition.getOffsets().end() - 1 : 0);
            } else if (partition.getName().partition() == 0
                    && (topic.equals(environment.getTopics().getChangelog())
                            || environment.getTopics().outputs().contains(topic))) {
                partition.truncateTo(end);
            }
        });
        environment.cluster().getGroupOffsets().clear();
        fleet.machines().get(0).replaceDisk(StateDisk.createEmpty(1));
        recordCount = countStageRecords();
        fleet.machines().get(0).setEnabled(true);
        runFor(20_000);

        assertThat(fleet.listCopies(0).get(0).verdict().reason())
                .contains(isStageTruncated ? "can have lost commits" : "whose results are in");
        assertThat(countStageRecords()).isEqualTo(recordCount);
        stopWorker();
        assertThatThrownBy(() -> new RecoverProcess(
                                environment,
                                fleet,
                                new History(environment.workload(), PARTITION_COUNT),
                                fleet.machines().get(0).getDisk())
                        .runAction(log -> Resume.clearHalts(log, List.of(0), RecoveryTestBase.SKIP)))
                .hasMessageContaining("it would repeat results");
    }

    @Test
    void taskWithoutACheckpointHaltsIfTheStageHasDeletedRecords() {
        startWorkers(1, 0, PARTITION_COUNT, 5_000);
        producer.stop();
        runFor(5_000);
        stopWorker();
        getChangelog().truncateTo(0);
        environment.getPartition("output", 0).truncateTo(0);
        listStage().forEach(stage -> stage.deleteBefore(stage.getOffsets().end()));
        environment.cluster().getGroupOffsets().clear();
        fleet.machines().get(0).replaceDisk(StateDisk.createEmpty(1));

        fleet.machines().get(0).setEnabled(true);
        runFor(20_000);

        assertThat(fleet.listCopies(0).get(0).verdict().reason()).contains("can have lost commits");
        assertThat(countStageRecords()).isZero();
    }

    @Test
    void resumeNeedsAnAcceptanceAfterTheOtherTasksHaveTruncatedTheirIndexes() {
        truncationDelayMs = 4_000;
        startWorkers(1, 0, PARTITION_COUNT, 5_000);
        producer.stop();
        runFor(40_000);
        long changelogEnd = getChangelog().getOffsets().end();
        long outputEnd = environment.getPartition("output", 0).getOffsets().end();
        for (int index = 0; index < 30; index++) {
            producer.appendTo(0);
        }
        runFor(500);
        var unused = new ControlWriter(
                        environment.cluster().connect(), environment.getTopics().getControl())
                .append(new ControlRecord.Halt(0, "a worker's finding"));
        runFor(500);
        getChangelog().truncateTo(changelogEnd);
        environment.getPartition("output", 0).truncateTo(outputEnd);
        produceForOtherTasks();
        produceForOtherTasks();
        stopWorker();
        environment.cluster().getGroupOffsets().clear();

        assertThatThrownBy(() -> new RecoverProcess(
                                environment,
                                fleet,
                                new History(environment.workload(), PARTITION_COUNT),
                                StateDisk.createEmpty(1))
                        .runAction(log -> Resume.clearHalts(log, List.of(0), ResultPolicy.EXACT)))
                .hasMessageContaining("Task 0, unverified results");
    }

    @Test
    void lostControlTopicLeavesTheResultsAfterAnElectionUnverified() {
        startWorkers(1, 0, PARTITION_COUNT, 5_000);
        producer.stop();
        runFor(40_000);
        long changelogEnd = getChangelog().getOffsets().end();
        long outputEnd = environment.getPartition("output", 0).getOffsets().end();
        producer.appendTo(0);
        runFor(500);
        stopWorker();
        getChangelog().truncateTo(changelogEnd);
        environment.getPartition("output", 0).truncateTo(outputEnd);
        environment.cluster().getGroupOffsets().clear();
        environment.cluster().createTopic(environment.getTopics().getControl().topic(), 1, 1 << 20);

        assertThatThrownBy(() -> new RecoverProcess(
                                environment,
                                fleet,
                                new History(environment.workload(), PARTITION_COUNT),
                                StateDisk.createEmpty(1))
                        .runCommand(Set.of(), Recovery::resumeTasks))
                .hasMessageContaining("Task 0, unverified results");
    }

    private SimulatedPartition getChangelog() {
        return environment.getPartition(environment.getTopics().getChangelog(), 0);
    }

    @Test
    void stageKeepsWhatAHaltedTaskMustSearch() {
        truncationDelayMs = 4_000;
        startWorkers(1, 0, PARTITION_COUNT, 5_000);
        producer.stop();
        runFor(20_000);
        ControlWriter writer = new ControlWriter(
                environment.cluster().connect(), environment.getTopics().getControl());
        ControlRecord.Halt halt = new ControlRecord.Halt(0, "a worker's finding");
        var unused = writer.append(halt);
        runFor(5_000);
        long searchOffset = listStage().get(1).getOffsets().end();
        produceForOtherTasks();
        assertThat(listStage().get(1).getOffsets().start()).isLessThanOrEqualTo(searchOffset);

        environment.getPartition(environment.getTopics().getChangelog(), 0).electLeader();
        var unusedTombstone = writer.appendTombstone(halt);
        produceForOtherTasks();

        assertThat(fleet.countCopies(0, PhaseName.RUNNING)).isOne();
        assertThat(listStage().get(1).getOffsets().start()).isGreaterThan(searchOffset);
    }

    @Test
    void stageKeepsItsRecordsWhileATaskHasNoCheckpoint() {
        truncationDelayMs = 4_000;
        startWorkers(1, 0, PARTITION_COUNT, 5_000);
        producer.stop();
        ControlWriter writer = new ControlWriter(
                environment.cluster().connect(), environment.getTopics().getControl());
        var unused = writer.append(new ControlRecord.Halt(0, "a worker's finding"));
        runFor(5_000);
        environment.getPartition(environment.getTopics().getChangelog(), 0).truncateTo(0);
        long searchOffset = listStage().get(1).getOffsets().end();

        produceForOtherTasks();

        assertThat(listStage().get(1).getOffsets().start()).isLessThanOrEqualTo(searchOffset);
    }

    private void produceForOtherTasks() {
        for (int index = 0; index < 300; index++) {
            producer.appendTo(1 + index % 2);
            runFor(200);
        }
    }

    private void stopWorker() {
        fleet.machines().get(0).setEnabled(false);
        fleet.crashAll(false);
        runFor(1_000);
    }

    private long countStageRecords() {
        return listStage().stream()
                .flatMap(partition -> partition.readCommitted(0).stream())
                .count();
    }

    private List<SimulatedPartition> listStage() {
        return environment.cluster().listPartitions().stream()
                .filter(partition -> environment
                        .getTopics()
                        .managed()
                        .contains(partition.getName().topic()))
                .toList();
    }
}
