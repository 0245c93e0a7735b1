package dev.attest.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlState;
import dev.attest.control.WorkerId;
import dev.attest.membership.Heartbeat;
import dev.attest.membership.Reachability;
import dev.attest.runtime.Stall;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ClusterStatusBuilderTest {
    private static final Stall HALT = new Stall(Stall.Cause.HALTED, "the control topic diverged at offset 59", 5_000);

    @Test
    void showsTheHaltOfACopyThatNoPlacementNames() {
        ClusterStatus.Task task = buildTask(createHeartbeat(PhaseName.HALTED, HALT));

        assertThat(task.owner()).isNotNull();
        assertThat(task.owner().report().stall()).isEqualTo(HALT);
    }

    @Test
    void showsNoHaltWhileAnotherCopyCanRunTheTask() {
        assertThat(buildTask(createHeartbeat(PhaseName.HALTED, HALT), createHeartbeat(PhaseName.STANDBY, null))
                        .owner())
                .isNull();
    }

    private static ClusterStatus.Task buildTask(Heartbeat... heartbeats) {
        return ClusterStatusBuilder.build(List.of(0), null, List.of(heartbeats), new ControlState())
                .tasks()
                .get(0);
    }

    private static Heartbeat createHeartbeat(PhaseName phase, Stall stall) {
        UUID id = new UUID(0, phase.name().hashCode());
        CopyReport copy = CopyReport.createWithoutStall(0, phase, 0, 0, 0, null, false, 0, 0)
                .withStall(stall);
        return new Heartbeat(
                new WorkerId(id, id),
                0,
                Heartbeat.State.ACTIVE,
                0,
                new Heartbeat.Details(phase.name(), "", 1, List.of(copy), Reachability.UNKNOWN),
                0);
    }
}
