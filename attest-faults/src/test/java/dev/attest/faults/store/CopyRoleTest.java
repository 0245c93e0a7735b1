package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.CopyRole;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskStore;
import dev.attest.testkit.simulation.SimulatedDisk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a restart, owners load their filters first, and copies that are not placed load none. */
class CopyRoleTest {
    private StoreProcess process;
    private TaskStore neighbor;

    @BeforeEach
    void restartWithTwoTasks() {
        SimulatedDisk disk = new SimulatedDisk(1);
        try (StoreProcess first = new StoreProcess(disk, 1)) {
            new RandomWorkload(first, new ModelLog(), 1, 100).runCommits(30);
            first.drainBackgroundWork();
        }
        process = new StoreProcess(disk, 2);
        TaskIdentity identity = StoreProcess.IDENTITY;
        neighbor = process.directory.openTask(new TaskIdentity(identity.clusterId(), identity.changelogTopicId(), 4));
    }

    @AfterEach
    void closeProcess() {
        process.close();
    }

    @Test
    void unplacedCopyLoadsNothing() {
        process.store.setRole(CopyRole.UNPLACED);
        assertThat(becomesWarm()).isFalse();
        process.store.setRole(CopyRole.STANDBY);
        assertThat(becomesWarm()).isTrue();
    }

    @Test
    void standbyWaitsUntilTheRecoveringTaskIsClosed() {
        neighbor.setRole(CopyRole.RECOVERING);
        assertThat(becomesWarm()).isFalse();
        neighbor.close();
        assertThat(becomesWarm()).isTrue();
    }

    @Test
    void promotedStandbyDoesNotWait() {
        neighbor.setRole(CopyRole.RECOVERING);
        assertThat(becomesWarm()).isFalse();
        process.store.setRole(CopyRole.RECOVERING);
        assertThat(becomesWarm()).isTrue();
    }

    @Test
    void writeBufferOfAWarmUpDoesNotPromoteAStandby() {
        neighbor.setRole(CopyRole.RECOVERING);
        process.store.openWriteBuffer(ModelState.DEFINITIONS);
        assertThat(becomesWarm()).isFalse();
    }

    private boolean becomesWarm() {
        process.drainBackgroundWork();
        return process.store.isWarm();
    }
}
