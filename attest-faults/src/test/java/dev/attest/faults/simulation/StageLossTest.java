package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.workload.OrdersWorkload;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.testkit.simulation.Route;
import dev.attest.testkit.simulation.SimulatedPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition of a repartition stage loses records that its task has not read, so that only their writers can notice. */
class StageLossTest extends LoadedFleetTestBase {
    private static final int PARTITION_COUNT = 3;
    private static final long ROUND_DURATION_MS = 35_000;

    @Override
    Workload createWorkload(int taskCount) {
        return new OrdersWorkload(scheduler);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostTailHaltsItsWriters(boolean isOwnerDown) {
        startWorkers(1, 0, PARTITION_COUNT, 5_000);
        SimulatedPartition stage =
                environment.getPartition(environment.getTopics().managed().get(0), 0);
        Machine machine = fleet.machines().get(0);
        machine.getProcess().getConnection().setRoutesDown(new Route(Route.Kind.FETCH, stage.getName())::equals);
        runFor(1_000);
        long lossOffset = stage.getOffsets().end();
        runFor(3_000);
        producer.stop();
        runFor(1_000);
        assertThat(stage.readCommitted(lossOffset)).isNotEmpty();

        if (isOwnerDown) {
            fleet.crashAll(false);
        }
        stage.truncateTo(lossOffset);
        fleet.listProcesses().forEach(process -> process.getConnection().setRoutesDown(route -> false));
        runFor(2 * ROUND_DURATION_MS);

        assertThat(readLastHaltReason())
                .contains(stage.getName() + " has lost committed results from offset " + lossOffset)
                .containsPattern("offsets \\d+ to \\d+ of "
                        + environment.listExternalInputs().get(0));
    }
}
