package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.CopyRole;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskStore;
import dev.attest.store.WindowedSetReader;
import dev.attest.store.WriteBuffer;
import dev.attest.testkit.simulation.SimulatedDisk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a restart, owners load their filters first, and copies that are not placed load none. */
class CopyRoleTest {
    private static final int LOOKUP_COUNT = 100;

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
        neighbor = openNeighbor(process);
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
    void coveredFiltersOfABacklogWaitForTheFirstCommitOfEveryRecoveringTask() {
        SimulatedDisk disk = new SimulatedDisk(3);
        writeLargeSet(disk);
        try (StoreProcess restarted = new StoreProcess(disk, 4)) {
            TaskStore replaying = openNeighbor(restarted);
            replaying.setRole(CopyRole.RECOVERING);
            restarted.store.setRole(CopyRole.RECOVERING);
            restarted.store.setInputLag(1_000_000);
            StoreLifecycleTest.commit(restarted.store, restarted.store.openWriteBuffer(ModelState.DEFINITIONS));
            restarted.drainBackgroundWork();
            assertThat(countReadsOfNewIds(restarted)).isGreaterThan(LOOKUP_COUNT / 2);

            StoreLifecycleTest.commit(replaying, replaying.openWriteBuffer(ModelState.DEFINITIONS));
            restarted.drainBackgroundWork();

            assertThat(countReadsOfNewIds(restarted)).isLessThan(LOOKUP_COUNT / 2);
        }
    }

    /** Leaves enough filters for a combined filter. */
    private static void writeLargeSet(SimulatedDisk disk) {
        try (StoreProcess writer = new StoreProcess(disk, 3)) {
            WriteBuffer buffer = writer.store.openWriteBuffer(ModelState.DEFINITIONS);
            for (int second = 0; second < ModelState.WINDOW_SECONDS; second++) {
                for (int index = 0; index < 600; index++) {
                    buffer.getWindowedSet(ModelState.SET_NAME)
                            .add(new byte[1], ModelState.encode(second + "-" + index), second);
                }
                StoreLifecycleTest.commit(writer.store, buffer);
                writer.drainBackgroundWork();
            }
        }
    }

    private static long countReadsOfNewIds(StoreProcess host) {
        WindowedSetReader set = host.store.readCommitted().getWindowedSet(ModelState.SET_NAME);
        long startCount = host.fileSystem.getOperationCount();
        for (int index = 0; index < LOOKUP_COUNT; index++) {
            assertThat(set.contains(new byte[1], ModelState.encode("new-" + index), ModelState.WINDOW_SECONDS))
                    .isFalse();
        }
        return host.fileSystem.getOperationCount() - startCount;
    }

    @Test
    void writeBufferOfAWarmUpDoesNotPromoteAStandby() {
        neighbor.setRole(CopyRole.RECOVERING);
        process.store.openWriteBuffer(ModelState.DEFINITIONS);
        assertThat(becomesWarm()).isFalse();
    }

    @Test
    void mergesWaitForTheRebuildOfAnOwnerButNotOfAStandby() {
        try (StoreProcess owner = new StoreProcess(new SimulatedDisk(3), 3)) {
            ModelLog log = new ModelLog();
            RandomWorkload workload = new RandomWorkload(owner, log, 3, 100);
            workload.runCommits(2);
            TaskStore rebuilt = openNeighbor(owner);
            rebuilt.planRebuild(log.readFrom(0).get(1).record());
            rebuilt.apply(log.readFrom(0).get(0));
            rebuilt.setRole(CopyRole.OWNER);
            for (int count = 0; count < 4; count++) {
                workload.runCommits(2);
                owner.drainBackgroundWork();
            }
            long unmergedBytes = owner.store.getDiskBytes();

            owner.drainBackgroundWork();
            assertThat(owner.store.getDiskBytes()).isEqualTo(unmergedBytes);

            rebuilt.setRole(CopyRole.STANDBY);
            owner.drainBackgroundWork();
            assertThat(owner.store.getDiskBytes()).isLessThan(unmergedBytes);
        }
    }

    private static TaskStore openNeighbor(StoreProcess host) {
        TaskIdentity identity = StoreProcess.IDENTITY;
        return host.directory.openTask(new TaskIdentity(identity.clusterId(), identity.changelogTopicId(), 4));
    }

    private boolean becomesWarm() {
        process.drainBackgroundWork();
        return process.store.isWarm();
    }
}
