package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReconnectTest extends LoadedFleetTestBase {
    /** A stall that lasted on would get the worker evicted, and its standbys replaced. */
    @Test
    void workerThatHasLostItsTasksReportsNoStall() {
        startWorkers(3, 1);
        WorkerProcess victim = fleet.machines().get(2).getProcess();

        waitUntilCommitting(victim);
        victim.getConnection().setPaused(true);
        // No commit will end the stall.
        producer.stop();
        runFor(6_000);
        assertThat(victim.getStatus().report().stalledMs()).isGreaterThan(5_000);
        victim.getConnection().setPaused(false);
        runFor(3_000);
        assertThat(victim.getStatus().report().stalledMs()).isLessThan(1_000);
    }

    /** Tasks can return before the worker has noticed that it had none. Without input, no commit follows. */
    @Test
    void workerWhoseIdleTasksReturnAtOnceReportsNoStall() {
        startWorkers(3, 1);
        for (int round = 0; round < 30; round++) {
            WorkerProcess victim = fleet.machines().get(round % 3).getProcess();
            waitUntilCommitting(victim);
            victim.getConnection().setPaused(true);
            producer.stop();
            runFor(6_000);
            victim.getConnection().setPaused(false);
            runFor(3_000);
            assertThat(victim.getStatus().report().stalledMs())
                    .as("round %d", round)
                    .isLessThan(1_000);
            producer.start(environment.scenario().maxInputGapMs());
            runFor(30_000);
        }
    }

    private void waitUntilCommitting(WorkerProcess process) {
        for (int elapsedMs = 0;
                elapsedMs < 10_000 && process.getStatus().report().stalledMs() == 0;
                elapsedMs++) {
            runFor(1);
        }
    }
}
