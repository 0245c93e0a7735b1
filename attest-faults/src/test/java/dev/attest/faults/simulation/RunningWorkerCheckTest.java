package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.WorkerId;
import dev.attest.faults.KnownBug;
import dev.attest.recovery.RunningWorkerCheck;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The guard of the commands that need every worker stopped. */
class RunningWorkerCheckTest extends LoadedFleetTestBase {
    private Machine machine;

    @BeforeEach
    void startWorker() {
        startWorkers(1, 0, 1, 5_000);
        machine = fleet.machines().get(0);
    }

    @Test
    void findsAWorkerWhoseHeartbeatsThePartitionCannotAccept() {
        SimulatedPartition heartbeats =
                environment.cluster().getPartition(environment.getTopics().getHeartbeat());
        var connection = machine.getProcess().getConnection();
        connection.setPaused(true);
        runFor(500);
        // The outage begins after the check has read the end offset, and outlasts its silence timeout.
        scheduler.schedule(100, heartbeats::beginOutage);
        scheduler.schedule(30_000, () -> {
            heartbeats.endOutage();
            connection.setPaused(false);
        });

        assertThat(findRunningWorker()).isPresent();
    }

    @Test
    void findsAWorkerThatIsSilentForFiveSeconds() {
        assertFindsPausedWorker(5_000);
    }

    @Test
    @KnownBug("worker after a pause of 15000 ms")
    void findsAWorkerThatIsSilentForFifteenSeconds() {
        assertFindsPausedWorker(15_000);
    }

    @Test
    void findsNoWorkerAfterAKill() {
        machine.setEnabled(false);
        machine.crash(false);
        runFor(500);

        assertThat(findRunningWorker()).isEmpty();
    }

    private void assertFindsPausedWorker(long pauseMs) {
        var connection = machine.getProcess().getConnection();
        connection.setPaused(true);
        runFor(500);
        scheduler.schedule(pauseMs, () -> connection.setPaused(false));

        assertThat(findRunningWorker())
                .as("worker after a pause of %d ms", pauseMs)
                .isPresent();
    }

    private Optional<WorkerId> findRunningWorker() {
        return RunningWorkerCheck.findRunningWorker(
                environment.cluster().connect(),
                environment.getTopics().applicationId(),
                worker -> true,
                new BlockingScheduling(scheduler, () -> scheduler.runFor(5)));
    }
}
