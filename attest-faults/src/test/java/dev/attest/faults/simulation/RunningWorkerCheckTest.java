package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlReader;
import dev.attest.control.WorkerId;
import dev.attest.faults.KnownBug;
import dev.attest.log.Log;
import dev.attest.recovery.RunningWorkerCheck;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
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

    /** This is the check of {@code recover repin} and {@code upgrade remove}. */
    @Test
    @KnownBug("worker after a pause of 60000 ms")
    void workerThatIsSilentForAMinuteCountsAsRunning() {
        assertFindsPausedWorker(60_000);
    }

    @Test
    void findsAWorkerThatIsSilentForFifteenSeconds() {
        pauseWorker(15_000);

        assertThat(findWorkerWithoutExit()).isPresent();
    }

    @Test
    void findsAPausedWorkerWhoseHeartbeatsHaveExpired() {
        pauseWorker(600_000);
        Log log = environment.cluster().connect();
        TopicPartition heartbeats = environment.getTopics().getHeartbeat();
        BlockingScheduling scheduling = createScheduling();
        long endOffset =
                scheduling.waitForResult("offsets", log.getOffsets(heartbeats)).end();
        scheduling.waitForResult("deletion", log.deleteRecords(heartbeats, endOffset));

        assertThat(findWorkerWithoutExit()).isPresent();
    }

    @Test
    void findsNoWorkerAfterAKill() {
        machine.setEnabled(false);
        machine.crash(false);
        runFor(500);

        assertThat(findRunningWorker()).isEmpty();
    }

    @Test
    void claimOfAKilledProcessDoesNotCountOnceItsSuccessorHasExited() {
        machine.setOnNextStart(process -> {
            machine.setEnabled(false);
            stopAfterJoining(process);
        });
        machine.crash(false);
        runFor(30_000);

        assertThat(findWorkerWithoutExit()).isEmpty();
    }

    private void stopAfterJoining(WorkerProcess process) {
        scheduler.schedule(1, () -> {
            if (process.getStatus() != null && process.getStatus().hasJoined()) {
                process.requestStop();
            } else {
                stopAfterJoining(process);
            }
        });
    }

    private void pauseWorker(long pauseMs) {
        var connection = machine.getProcess().getConnection();
        connection.setPaused(true);
        runFor(500);
        scheduler.schedule(pauseMs, () -> connection.setPaused(false));
    }

    private void assertFindsPausedWorker(long pauseMs) {
        pauseWorker(pauseMs);

        assertThat(findRunningWorker())
                .as("worker after a pause of %d ms", pauseMs)
                .isPresent();
    }

    private Optional<WorkerId> findRunningWorker() {
        return RunningWorkerCheck.findRunningWorker(
                environment.cluster().connect(),
                environment.getTopics().applicationId(),
                worker -> true,
                createScheduling());
    }

    private Optional<WorkerId> findWorkerWithoutExit() {
        Log log = environment.cluster().connect();
        BlockingScheduling scheduling = createScheduling();
        try (var control = new ControlReader(log, environment.getTopics().getControl(), scheduling)) {
            scheduling.waitUntil("the end of the control topic", () -> {
                control.poll(partition -> {});
                return control.isCaughtUp();
            });
            return RunningWorkerCheck.findWorkerWithoutExit(
                    log, environment.getTopics().applicationId(), control, scheduling);
        }
    }

    private BlockingScheduling createScheduling() {
        return new BlockingScheduling(scheduler, () -> scheduler.runFor(5));
    }
}
