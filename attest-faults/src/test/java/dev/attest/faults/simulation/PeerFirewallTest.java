package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlRecord;
import dev.attest.faults.simulation.history.Event;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedPeerNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Workers that all reach Kafka, while their peer connections fail again and again. */
class PeerFirewallTest extends LoadedFleetTestBase {
    private int claimCount;

    @BeforeEach
    void startFleet() {
        startWorkers(4, 1);
        recorder.addInvariant(event -> {
            if (event instanceof Event.ControlAppended appended && appended.record() instanceof ControlRecord.Claim) {
                claimCount++;
            }
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"DROP", "RESET"})
    void firewallMovesNothing(SimulatedPeerNetwork.Fault fault) {
        toggleFault(fault, 5);

        assertThat(claimCount).isZero();
    }

    @Test
    void proxyThatClosesConnectionsMisleadsOnlyOnce() {
        toggleFault(SimulatedPeerNetwork.Fault.CLOSE, 1);
        runFor(120_000);
        claimCount = 0;

        toggleFault(SimulatedPeerNetwork.Fault.CLOSE, 5);

        assertThat(claimCount).isZero();
    }

    @Test
    void killedWorkerIsReplacedBeforeTheFailureTimeout() {
        fleet.machines().get(1).setEnabled(false);
        fleet.machines().get(1).crash(false);

        runFor(environment.scenario().settings().failureTimeoutMs() / 2);

        assertThat(claimCount).isPositive();
        assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(TASK_COUNT);
    }

    /** Each round injects the fault at one worker after another, until all have it. */
    private void toggleFault(SimulatedPeerNetwork.Fault fault, int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            for (WorkerProcess process : fleet.listProcesses()) {
                process.getPeers().setFault(fault);
                runFor(3_000);
            }
            fleet.listProcesses().forEach(process -> process.getPeers().setFault(SimulatedPeerNetwork.Fault.NONE));
            runFor(5_000);
            assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(TASK_COUNT);
        }
    }
}
