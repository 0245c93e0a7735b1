package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedPeerNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Workers that all reach Kafka, while their peer connections fail again and again. */
class PeerFirewallTest extends LoadedFleetTestBase {
    private long initialOffset;

    @BeforeEach
    void startFleet() {
        startWorkers(4, 1);
        initialOffset = getControlPartition().getOffsets().end();
    }

    @ParameterizedTest
    @EnumSource(names = {"DROP", "RESET"})
    void firewallMovesNothing(SimulatedPeerNetwork.Fault fault) {
        toggleFault(fault, 5);

        assertThat(countNewClaims()).isZero();
    }

    @Test
    void proxyThatClosesConnectionsMisleadsOnlyOnce() {
        toggleFault(SimulatedPeerNetwork.Fault.CLOSE, 1);
        runFor(120_000);
        initialOffset = getControlPartition().getOffsets().end();

        toggleFault(SimulatedPeerNetwork.Fault.CLOSE, 5);

        assertThat(countNewClaims()).isZero();
    }

    @Test
    void killedWorkerIsReplacedBeforeTheFailureTimeout() {
        fleet.machines().get(1).setEnabled(false);
        fleet.machines().get(1).crash(false);

        runFor(environment.scenario().settings().failureTimeoutMs() / 2);

        assertThat(countNewClaims()).isPositive();
        assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(TASK_COUNT);
    }

    private SimulatedPartition getControlPartition() {
        return environment.cluster().getPartition(environment.getTopics().getControl());
    }

    private long countNewClaims() {
        return getControlPartition().readCommitted(initialOffset).stream()
                .filter(record -> record.value() != null
                        && ControlCodec.decodeValue(record.value()) instanceof ControlRecord.Claim)
                .count();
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
