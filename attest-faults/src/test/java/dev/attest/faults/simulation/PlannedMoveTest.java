package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.task.PhaseName;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlannedMoveTest extends LoadedFleetTestBase {
    @Test
    void ownerRunsItsTasksUntilABusyReceiverClaimsThem() {
        startWorkers(2, 1, TASK_COUNT, 20_000);
        WorkerProcess leaving = fleet.machines().get(0).getProcess();
        List<SimulatedThread> threads = fleet.machines().get(1).getProcess().getThreads();
        SimulatedThread receiverThread = threads.get(threads.size() - 1);
        receiverThread.pause();
        fleet.machines().get(0).setEnabled(false);
        leaving.requestStop();

        runFor(4_000);
        assertThat(leaving.isAlive()).isTrue();
        assertThat(leaving.getStatus().report().copies())
                .filteredOn(copy -> copy.phase() == PhaseName.RUNNING)
                .hasSize(TASK_COUNT / 2);

        receiverThread.resume();
        runFor(2_000);
        assertThat(leaving.isAlive()).isFalse();
        assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(TASK_COUNT);
    }
}
