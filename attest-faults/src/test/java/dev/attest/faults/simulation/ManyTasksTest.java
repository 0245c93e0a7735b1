package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.history.Event;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With this many tasks, a loop steps an idle one about once a second, so a missing wakeup exceeds each limit here. */
class ManyTasksTest extends LoadedFleetTestBase {
    private static final int MANY_TASK_COUNT = 2_048;

    private final List<Event> events = new ArrayList<>();

    @Test
    void noEventWaitsForAnIdleStep() {
        startWorkers(2, 1, MANY_TASK_COUNT, 15_000);
        producer.stop();
        recorder.addInvariant(events::add);

        assertThat(countEvents(Event.Applying.class, producer::appendToAll, 300))
                .as("commits of new input that owners and standbys have applied")
                .isEqualTo(2 * MANY_TASK_COUNT);
        assertThat(countEvents(Event.StateRead.class, this::readAllTasks, 10)).isEqualTo(MANY_TASK_COUNT);
        assertThat(countEvents(Event.Verified.class, this::destroyWorker, 1_400))
                .as("failovers, after a failure timeout of 1,000 ms")
                .isEqualTo(MANY_TASK_COUNT / 2);
    }

    @ParameterizedTest
    @ValueSource(longs = {410_004, 410_028})
    void promisesHoldAndIdleWorkersSleepWithNinetyOneTasks(long seed) {
        Simulation simulation = new Simulation(seed, null, 91, null);
        var coverage = simulation.run();
        if (!coverage.getCounts().containsKey("final rebuild")) {
            // A run ends with a rebuild only with a probability of one half.
            simulation.awaitRebuild();
        }
        assertThat(coverage.getCounts()).containsKey("final rebuild");
    }

    /** Returns the number of events of {@code type} within {@code durationMs} of an action on idle workers. */
    private long countEvents(Class<? extends Event> type, Runnable action, long durationMs) {
        runFor(2_000);
        events.clear();
        action.run();
        runFor(durationMs);
        return events.stream().filter(type::isInstance).count();
    }

    private void readAllTasks() {
        for (WorkerProcess process : fleet.listProcesses()) {
            for (int partition = 0; partition < MANY_TASK_COUNT; partition++) {
                process.readCommitted(partition);
            }
        }
    }

    private void destroyWorker() {
        Machine machine = fleet.machines().get(1);
        machine.crash(false);
        machine.setEnabled(false);
    }
}
