package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.config.AttestConfig;
import dev.attest.faults.simulation.history.Event;
import dev.attest.metrics.WorkerHealth;
import dev.attest.runtime.Speed;
import dev.attest.runtime.Stall;
import dev.attest.task.CopyReport;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowWorkerTest extends EvenLoadTestBase {
    private static final Speed SLOW_DISK = new Speed(100, 20_000);
    private static final Speed SLOW_CPU = new Speed(10, 100);
    private static final long MAX_WAIT_MS = 3_000;

    private final WorkerHealth health =
            new WorkerHealth(AttestConfig.of(Map.of("bootstrap.servers", "localhost:1", "application.id", "payments")));

    /** One of the three workers is the coordinator. */
    @ParameterizedTest
    @CsvSource({"0, SLOW_DISK", "1, SLOW_CPU", "2, SLOW_DISK"})
    void slowWorkerHasNoTaskUntilItHasRecovered(int index, Stall.Cause cause) {
        startLoad(3, 1);
        waits.setLimitMs(MAX_WAIT_MS);

        setSpeed(index, cause == Stall.Cause.SLOW_CPU ? SLOW_CPU : SLOW_DISK);
        runFor(80_000);

        assertThat(countTasks(index)).isZero();
        assertThat(acquisitionCount).isEqualTo(TASK_COUNT / 3);
        assertThat(findReadinessProblem(index))
                .hasValueSatisfying(problem -> assertThat(problem).contains(cause.name()));
        assertThat(findReadinessProblem((index + 1) % 3)).isEmpty();

        setSpeed(index, SimulatedHardware.NORMAL_SPEED);
        runFor(30_000);

        assertThat(countTasks(index)).isEqualTo(TASK_COUNT / 3);
        assertThat(findReadinessProblem(index)).isEmpty();
    }

    @Test
    void invariantFailsIfNoWorkerCanTakeTheTasks() {
        startLoad(1, 0);
        waits.setLimitMs(MAX_WAIT_MS);

        setSpeed(0, SLOW_DISK);

        assertThatThrownBy(() -> runFor(30_000)).hasMessageContaining("InputWaitIsBounded");
    }

    @Test
    void soleSlowWorkerReportsItsCauseAndIsNotReady() {
        startLoad(1, 0);

        setSpeed(0, SLOW_DISK);
        runFor(30_000);

        assertThat(getStatus(0).report().copies())
                .extracting(CopyReport::stall)
                .allMatch(stall -> stall == null || stall.cause() == Stall.Cause.SLOW_DISK);
        // A task has no stall for a second after its turn.
        for (int partition = 0; partition < TASK_COUNT; partition++) {
            int index = partition;
            assertThat(scheduler.runUntil(() -> hasStall(index, Stall.Cause.SLOW_DISK), 2_000))
                    .isTrue();
        }
        assertThat(findReadinessProblem(0))
                .hasValueSatisfying(problem -> assertThat(problem).contains("20.0 ms"));
    }

    @Test
    void tasksWithoutStandbysMoveOnceOtherWorkersHaveCopies() {
        startLoad(3, 0);
        waits.setLimitMs(2 * MAX_WAIT_MS);

        setSpeed(0, SLOW_DISK);
        runFor(60_000);

        assertThat(countTasks(0)).isZero();
        assertThat(acquisitionCount).isEqualTo(TASK_COUNT / 3);
    }

    @Test
    void throttledProcessThatIsStoppedPeriodicallyLosesItsTasksOnce() {
        startLoad(3, 1);
        waits.setLimitMs(MAX_WAIT_MS);

        setSpeed(0, SLOW_CPU);
        for (int period = 0; period < 600; period++) {
            Runnable resume = getProcess(0).pause();
            runFor(90);
            resume.run();
            runFor(10);
        }

        assertThat(countTasks(0)).isZero();
        assertThat(acquisitionCount).isEqualTo(TASK_COUNT / 3);
    }

    @Test
    void newCoordinatorGivesNoTaskBack() {
        startLoad(3, 1);
        setSpeed(0, SLOW_DISK);
        runFor(20_000);

        for (int index = 1; index < 3; index++) {
            getProcess(index).requestStop();
            runFor(40_000);
            assertThat(countTasks(0)).isZero();
        }
    }

    @Test
    void nothingMovesIfAllDisksAreSlow() {
        startLoad(3, 1);

        IntStream.range(0, 3).forEach(index -> setSpeed(index, SLOW_DISK));
        runFor(120_000);

        assertThat(waits.getLongestWaitMs()).isGreaterThan(30_000);
        assertThat(acquisitionCount).isZero();
    }

    /** The workers notice the end of the fault at different times. */
    @Test
    void nothingMovesAfterAFaultOfAllDisks() {
        startLoad(3, 1);

        IntStream.range(0, 3).forEach(index -> setSpeed(index, SLOW_DISK));
        runFor(8_000);
        inputIntervalMs = 2_000;
        for (int index = 0; index < 3; index++) {
            runFor(6_000);
            setSpeed(index, SimulatedHardware.NORMAL_SPEED);
        }
        runFor(30_000);

        assertThat(acquisitionCount).isZero();
    }

    @Test
    void nothingMovesIfTheFasterWorkersLagToo() {
        startLoad(3, 1);
        inputIntervalMs = 25;
        runFor(10_000);

        setSpeed(0, SLOW_DISK);
        runFor(60_000);

        assertThat(waits.getLongestWaitMs()).isGreaterThan(30_000);
        assertThat(acquisitionCount).isZero();
    }

    /** Balancing by load gives its owner's other tasks away. */
    @Test
    void partitionThatIsTooHotForAnyWorkerStays() {
        startLoad(3, 1);
        recorder.addInvariant(event -> assertThat(event instanceof Event.Verified verified
                        && verified.copy().partition() == 0)
                .as("task 0 has moved")
                .isFalse());

        hotRecordCount = 30;
        runFor(120_000);

        assertThat(waits.getLongestWaitMs()).isGreaterThan(30_000);
        assertThat(acquisitionCount).isLessThan(TASK_COUNT / 2);
    }

    /** Each of two workers uses 90% of its core, so the slow one still adds a third to the throughput. */
    @Test
    void moveThatAddsLagIsUndoneAndNotRepeated() {
        inputIntervalMs = 70;
        startLoad(2, 1);

        setSpeed(0, new Speed(33, 100));
        assertThat(scheduler.runUntil(() -> countTasks(0) == 0, 10_000)).isTrue();
        runFor(60_000);
        assertThat(countTasks(0)).isEqualTo(TASK_COUNT / 2);

        acquisitionCount = 0;
        runFor(120_000);
        assertThat(acquisitionCount).isZero();
    }

    @Test
    void workerThatIsSlowAgainAndAgainWaitsEverLongerForItsTasks() {
        startLoad(3, 1);
        waits.setLimitMs(MAX_WAIT_MS);

        for (int period = 0; period < 10; period++) {
            setSpeed(0, SLOW_DISK);
            runFor(10_000);
            setSpeed(0, SimulatedHardware.NORMAL_SPEED);
            runFor(20_000);
        }

        assertThat(acquisitionCount).isLessThanOrEqualTo(5 * 2 * TASK_COUNT / 3);
    }

    private boolean hasStall(int partition, Stall.Cause cause) {
        return fleet.listCopies(partition).stream()
                .anyMatch(copy -> copy.stall() != null && copy.stall().cause() == cause);
    }

    private void setSpeed(int index, Speed speed) {
        getProcess(index).getHardware().setSpeed(speed);
    }

    private Optional<String> findReadinessProblem(int index) {
        return health.findReadinessProblem(getStatus(index));
    }
}
