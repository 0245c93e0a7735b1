package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.data.Percentage.withPercentage;

import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Failures and moves while the brokers or the workers have little capacity to spare. */
class PeakFailureTest extends EvenLoadTestBase {
    private static final int PEAK_TASK_COUNT = 24;
    private static final long MAX_ADDED_WAIT_MS = 300;

    private long maxLatencyMs = 2;

    @Override
    int getTaskCount() {
        return PEAK_TASK_COUNT;
    }

    @Override
    void prepareProcess(WorkerProcess process) {
        super.prepareProcess(process);
        process.getConnection().setMaxLatencyMs(maxLatencyMs);
    }

    /** Round trips often exceed the timeout of a broker probe. */
    @Test
    void killsAndReturnsOnSaturatedBrokersMoveOnlyTheirOwnTasks() {
        inputIntervalMs = 400;
        startLoad(5, 1);
        maxLatencyMs = 700;
        fleet.listProcesses().forEach(process -> process.getConnection().setMaxLatencyMs(maxLatencyMs));
        runFor(50_000);
        assertThat(acquisitionCount).isZero();
        waits.setLimitMs(2 * waits.getLongestWaitMs());

        for (int index = 0; index < 2; index++) {
            long taskCount = countTasks(index);
            acquisitionCount = 0;
            killWorker(index);
            runFor(15_000);
            startWorker(index);
            runFor(45_000);

            assertThat(countTasks(index)).isEqualTo(taskCount);
            assertThat(acquisitionCount).isEqualTo(2 * taskCount);
        }
    }

    @Test
    void threeTimesTheCapacityDelaysAllTasksAlikeAndMovesNone() {
        startLoad(4, 1);

        inputIntervalMs = 20;
        runFor(60_000);

        assertThat(acquisitionCount).isZero();
        // A worker that is always busy has processed the first 20 s of this input.
        assertThat(IntStream.range(0, PEAK_TASK_COUNT).mapToLong(waits::getLongestWaitMs))
                .allSatisfy(waitMs -> assertThat(waitMs).isCloseTo(40_000, withPercentage(25)));
    }

    @Test
    void scalingOutAndBackAndARollingRestartAddLittleToTheWaits() {
        inputIntervalMs = 300;
        startLoad(2, 1);
        limitAddedWait();

        IntStream.range(2, 6).forEach(this::startWorker);
        runFor(20_000);
        assertThat(IntStream.range(0, 6).mapToLong(this::countTasks)).containsOnly(4L);

        for (int index = 0; index < 6; index++) {
            startWorker(index);
            getProcess(index).requestStop();
            runFor(5_000);
        }
        for (int index = 2; index < 6; index++) {
            fleet.machines().get(index).setEnabled(false);
            getProcess(index).requestStop();
        }
        runFor(10_000);
        assertThat(fleet.listProcesses()).hasSize(2);
    }

    @Test
    void rebuildAfterTheLossOfAnOwnerAndItsStandbyDelaysNoOtherTask() {
        startLoad(5, 1);
        int partition = listPartitions(0, PhaseName.RUNNING).get(0);
        int standbyIndex = IntStream.range(1, 5)
                .filter(index -> listPartitions(index, PhaseName.STANDBY).contains(partition))
                .findFirst()
                .orElseThrow();
        List<Integer> others = IntStream.range(1, 5)
                .filter(index -> index != standbyIndex)
                .boxed()
                .flatMap(index -> listPartitions(index, PhaseName.RUNNING).stream())
                .toList();
        long limitMs = measureSteadyWaitMs() + MAX_ADDED_WAIT_MS;

        killWorker(0);
        killWorker(standbyIndex);
        runFor(15_000);

        assertThat(fleet.countCopies(partition, PhaseName.RUNNING)).isOne();
        assertThat(others).allSatisfy(task -> assertThat(waits.getLongestWaitMs(task)).isLessThanOrEqualTo(limitMs));
    }

    private void limitAddedWait() {
        waits.setLimitMs(measureSteadyWaitMs() + MAX_ADDED_WAIT_MS);
    }

    private long measureSteadyWaitMs() {
        waits.setLimitMs(Long.MAX_VALUE);
        runFor(3_000);
        return waits.getLongestWaitMs();
    }

    private List<Integer> listPartitions(int workerIndex, PhaseName phase) {
        return getStatus(workerIndex).report().copies().stream()
                .filter(copy -> copy.phase() == phase)
                .map(CopyReport::partition)
                .toList();
    }

    private void killWorker(int index) {
        fleet.machines().get(index).setEnabled(false);
        fleet.machines().get(index).crash(false);
    }

    /** A machine whose process still runs starts the next one when that has ended. */
    private void startWorker(int index) {
        fleet.machines().get(index).setOnNextStart(this::prepareProcess);
        fleet.machines().get(index).setEnabled(true);
    }
}
