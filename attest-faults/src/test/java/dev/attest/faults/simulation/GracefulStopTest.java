package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.Route;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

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

    /** The new worker can read one more changelog partition every {@code rebuildMs}. */
    private WorkerProcess stopOwnerBesideSlowWorker(long rebuildMs) {
        startWorkers(1, 1);
        long startMs = scheduler.getMonotonicMs();
        String changelog = environment.getTopics().getChangelog();
        fleet.machines()
                .get(1)
                .setOnNextStart(process -> process.getConnection()
                        .setRoutesDown(route -> IntStream.range(
                                        (int) ((scheduler.getMonotonicMs() - startMs) / rebuildMs), TASK_COUNT)
                                .anyMatch(partition -> route.equals(
                                        new Route(Route.Kind.FETCH, new TopicPartition(changelog, partition))))));
        fleet.machines().get(1).setEnabled(true);
        runFor(10_000);
        WorkerProcess leaving = fleet.machines().get(0).getProcess();
        fleet.machines().get(0).setEnabled(false);
        leaving.requestStop();
        return leaving;
    }
}
