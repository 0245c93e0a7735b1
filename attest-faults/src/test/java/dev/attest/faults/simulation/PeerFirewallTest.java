package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.faults.simulation.history.Event;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedPeerNetwork;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Workers that all reach Kafka, while their peer connections fail again and again. */
class PeerFirewallTest extends LoadedFleetTestBase {
    private long initialOffset;
    private int interruptionCount;

    /** A worker that claims its own task again after a fence can append what looks like a renewal. */
    @Override
    void addObservers() {
        recorder.addInvariant(event -> {
            if (event instanceof Event.Transitioned transition && transition.from() == PhaseName.RUNNING) {
                interruptionCount++;
            }
        });
    }

    @BeforeEach
    void startFleet() {
        startWorkers(4, 1);
        resetCounts();
    }

    private void resetCounts() {
        initialOffset = getControlPartition().getOffsets().end();
        interruptionCount = 0;
    }

    @ParameterizedTest
    @EnumSource(names = {"DROP", "RESET"})
    void firewallMovesNothing(SimulatedPeerNetwork.Fault fault) {
        toggleFault(fault, 5);

        assertThat(interruptionCount).isZero();
        assertThat(countNewClaims()).isZero();
    }

    @Test
    void proxyThatClosesConnectionsMisleadsOnlyOnce() {
        toggleFault(SimulatedPeerNetwork.Fault.CLOSE, 1);
        runFor(120_000);
        assertThat(interruptionCount).isPositive();
        resetCounts();

        toggleFault(SimulatedPeerNetwork.Fault.CLOSE, 5);

        assertThat(interruptionCount).isZero();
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

    /** Omits the renewals of a producer rotation, which a worker appends while it still holds a claim on the task. */
    private long countNewClaims() {
        Map<ByteBuffer, ControlRecord.Claim> liveClaims = new HashMap<>();
        long count = 0;
        for (var record : getControlPartition().readCommitted(0)) {
            if (record.value() == null) {
                liveClaims.remove(ByteBuffer.wrap(record.key()));
            } else if (ControlCodec.decodeValue(record.value()) instanceof ControlRecord.Claim claim) {
                boolean isRenewal = liveClaims.values().stream()
                        .anyMatch(live -> live.partition() == claim.partition()
                                && live.worker().equals(claim.worker()));
                count += record.offset() >= initialOffset && !isRenewal ? 1 : 0;
                liveClaims.put(ByteBuffer.wrap(record.key()), claim);
            }
        }
        return count;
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
