package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.Route;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker is asked to stop while it has the only copy of each task. */
class GracefulStopTest extends LoadedFleetTestBase {
    @Test
    void workerRunsItsTasksForAsLongAsTheirNewCopiesAdvance() {
        WorkerProcess leaving = stopOwnerBesideSlowWorker(8_000);

        for (int second = 0; second < 110; second++) {
            runFor(1_000);
            assertThat(countCopies(PhaseName.RUNNING))
                    .as("running tasks after %d s; one can be in its handover", second)
                    .isGreaterThanOrEqualTo(TASK_COUNT - 1);
        }

        assertThat(leaving.isAlive()).isFalse();
    }

    @Test
    void workerExitsIfNoNewCopyAdvances() {
        WorkerProcess leaving = stopOwnerBesideSlowWorker(3_600_000);

        runFor(35_000);

        assertThat(leaving.isAlive()).isFalse();
    }

    /** Only the first exit and the first return of the third worker restart the timeout. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void crashLoopDoesNotProlongAStuckStop(boolean replacesDisk, boolean announcesExit) {
        startWorkers(1, 2);
        Machine crashing = fleet.machines().get(2);
        startSlowWorker(fleet.machines().get(1), 3_600_000);
        startSlowWorker(crashing, 3_600_000);
        WorkerProcess leaving = stopOwner();

        for (int crashCount = 0; crashCount < 8; crashCount++) {
            if (crashCount == 5) {
                assertThat(leaving.isAlive()).as("alive after 25 s").isTrue();
            }
            crashing.setEnabled(false);
            if (announcesExit) {
                crashing.getProcess().requestStop();
            } else {
                crashing.crash(false);
            }
            runFor(2_000);
            assertThat(crashing.getProcess()).isNull();
            if (replacesDisk) {
                crashing.replaceDisk(StateDisk.createEmpty(environment.drawSeed()));
            }
            startSlowWorker(crashing, 3_600_000);
            runFor(3_000);
        }

        assertThat(leaving.isAlive()).as("alive after 40 s").isFalse();
    }

    private WorkerProcess stopOwnerBesideSlowWorker(long rebuildMs) {
        startWorkers(1, 1);
        startSlowWorker(fleet.machines().get(1), rebuildMs);
        return stopOwner();
    }

    /** The new worker can read one more changelog partition every {@code rebuildMs}. */
    private void startSlowWorker(Machine machine, long rebuildMs) {
        long startMs = scheduler.getMonotonicMs();
        String changelog = environment.getTopics().getChangelog();
        machine.setOnNextStart(process -> process.getConnection()
                .setRoutesDown(route -> IntStream.range(
                                (int) ((scheduler.getMonotonicMs() - startMs) / rebuildMs), TASK_COUNT)
                        .anyMatch(partition ->
                                route.equals(new Route(Route.Kind.FETCH, new TopicPartition(changelog, partition))))));
        machine.setEnabled(true);
    }

    private WorkerProcess stopOwner() {
        runFor(10_000);
        WorkerProcess leaving = fleet.machines().get(0).getProcess();
        fleet.machines().get(0).setEnabled(false);
        leaving.requestStop();
        return leaving;
    }
}
