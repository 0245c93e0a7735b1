package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.data.Percentage.withPercentage;

import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.Route;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Failures and moves while the brokers or the workers have little capacity to spare. */
class PeakFailureTest extends EvenLoadTestBase {
    private static final int PEAK_TASK_COUNT = 24;
    private static final long MAX_ADDED_WAIT_MS = 300;

    private ToLongFunction<Route> routeDelaysMs = route -> 0;

    @Override
    int getTaskCount() {
        return PEAK_TASK_COUNT;
    }

    @Override
    void prepareProcess(WorkerProcess process) {
        super.prepareProcess(process);
        process.getConnection().setRouteDelays(route -> routeDelaysMs.applyAsLong(route));
    }

    /** One worker's lookups also wait in its own queue, on one broker for longer than the timeout of a probe. */
    @Test
    void killAndReturnOnSaturatedBrokersMoveOnlyTheirOwnTasks() {
        inputIntervalMs = 800;
        startLoad(5, 1);
        SplittableRandom random = new SplittableRandom(1);
        routeDelaysMs = route -> route.kind() == Route.Kind.ADMIN ? 100 : 200 + random.nextInt(400);
        getProcess(1)
                .getConnection()
                .setRouteDelays(route -> route.kind() != Route.Kind.ADMIN
                        ? routeDelaysMs.applyAsLong(route)
                        : route.target() instanceof TopicPartition partition && partition.partition() % 3 == 0
                                ? 1_000
                                : 300);
        runFor(20_000);
        assertThat(acquisitionCount).isZero();
        waits.setLimitMs(3 * waits.getLongestWaitMs());
        long taskCount = countTasks(0);

        killWorker(0);
        runFor(15_000);
        startWorker(0);

        assertThat(scheduler.runUntil(
                        () -> getProcess(0) != null && getStatus(0) != null && countTasks(0) == taskCount, 60_000))
                .isTrue();
        runFor(5_000);
        assertThat(acquisitionCount).isEqualTo(2 * taskCount);
    }

    /** Each lookup in the output takes longer than the progress timeout. */
    @Test
    void acquisitionCompletesAlthoughItsStepsExceedTheFirstTimeout() {
        startLoad(1, 0);
        killWorker(0);
        routeDelaysMs = route ->
                route.kind() == Route.Kind.ADMIN && route.target().toString().startsWith("totals") ? 12_000 : 0;
        startWorker(0);

        assertThat(scheduler.runUntil(() -> acquisitionCount == PEAK_TASK_COUNT, 120_000))
                .isTrue();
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
        assertThat(others)
                .allSatisfy(task -> assertThat(waits.getLongestWaitMs(task)).isLessThanOrEqualTo(limitMs));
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
