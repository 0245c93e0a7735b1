package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.OrdersWorkload;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.runtime.SnapshotSettings;
import java.net.URI;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StagedRestoreTest extends LoadedFleetTestBase {
    @Override
    Workload createWorkload(int taskCount) {
        return new OrdersWorkload(scheduler);
    }

    @Override
    void prepareEnvironment() {
        environment.bucket().setSettings(process -> new SnapshotSettings(URI.create("s3://bucket/"), false, 5_000, 0));
    }

    @Test
    void jobWithARepartitionStageIsRefused() {
        startWorkers(1, 0, 2, 20_000);
        fleet.machines().get(0).setEnabled(false);
        fleet.crashAll(false);
        environment.cluster().createTopic(environment.getTopics().getChangelog(), 2, 1 << 20);
        RecoverProcess command = new RecoverProcess(
                environment, fleet, new History(environment.workload(), 2), StateDisk.createEmpty(1));

        assertThatThrownBy(() -> command.runCommand(
                        Set.of(),
                        recovery -> recovery.restoreTasks(environment.bucket().listTasks(), StateDisk.DIRECTORY)))
                .hasMessageContaining("the job has a repartition stage");
    }
}
