package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.CopyRole;
import dev.attest.store.InputProgress;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreDefinition;
import dev.attest.store.StoreOptions;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskStore;
import dev.attest.store.WriteBuffer;
import dev.attest.store.engine.StateDirectories;
import dev.attest.store.error.UnsupportedFormatException;
import dev.attest.store.io.Bytes;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Changed definitions, checkpoint triggers and the shared memory budget. */
class StoreLifecycleTest {
    private static final StoreDefinition TOTALS = ModelState.DEFINITIONS.get(0);

    @Test
    void reopenedStoreIsWarmOnlyAfterItsFiltersAreLoaded() {
        try (StoreProcess process = new StoreProcess(PopulatedDisk.create(1).disk(), 1)) {
            assertThat(process.store.isWarm()).isFalse();
            process.drainBackgroundWork();
            assertThat(process.store.isWarm()).isTrue();
        }
    }

    @Test
    void addedStoreStartsEmptyButARemovedOrChangedOneIsRefused() {
        PopulatedDisk populated = PopulatedDisk.create(1);
        List<StoreDefinition> extended = new ArrayList<>(ModelState.DEFINITIONS);
        extended.add(new StoreDefinition("added", StoreDefinition.Kind.KEY_VALUE, 0));
        List<StoreDefinition> changed = new ArrayList<>(ModelState.DEFINITIONS);
        changed.set(0, new StoreDefinition("totals", StoreDefinition.Kind.WINDOWED_SET, 5));
        for (List<StoreDefinition> refused : List.of(ModelState.DEFINITIONS.subList(1, 3), changed)) {
            try (StoreProcess process = new StoreProcess(populated.disk(), 2)) {
                assertThatThrownBy(() -> process.store.openWriteBuffer(refused))
                        .isInstanceOf(UnsupportedFormatException.class)
                        .hasMessageContaining("'totals'");
            }
        }
        try (StoreProcess process = new StoreProcess(populated.disk(), 2)) {
            WriteBuffer buffer = process.store.openWriteBuffer(extended);
            populated.log().getLastState().assertMatches(buffer);
            KeyValueBuffer added = buffer.getKeyValueStore("added");
            assertThat(added.scan(Bytes.EMPTY, null, 1)).isEmpty();
            // A store that was never committed can be removed again.
            process.store.openWriteBuffer(ModelState.DEFINITIONS);
            assertThatThrownBy(() -> added.put(Bytes.EMPTY, Bytes.EMPTY)).isInstanceOf(IllegalStateException.class);
        }
    }

    @Test
    void quietTaskCheckpointsByTimeAndNeverWritesUncommittedBytes() {
        SimulatedDisk disk = new SimulatedDisk(1);
        // A single task checkpoints after a sixth of the interval: 500 ms, or five calls of runMaintenance.
        StoreOptions options = StoreOptions.forTests().withCheckpointIntervalMs(3000);
        try (StoreProcess process = new StoreProcess(disk.mount(), options, 1)) {
            WriteBuffer buffer = process.store.openWriteBuffer(List.of(TOTALS));
            KeyValueBuffer totals = buffer.getKeyValueStore("totals");
            totals.put(new byte[1], ModelState.encode("value-committed"));
            commit(process.store, buffer);
            totals.put(new byte[1], ModelState.encode("value-sealed"));
            buffer.seal(new UUID(0, 0), 0, InputProgress.INITIAL);
            totals.put(new byte[1], ModelState.encode("value-open"));
            process.runMaintenance(5);
            process.runMaintenance(5);
            assertThat(PopulatedDisk.listRuns(disk)).isEmpty();
            IntStream.range(0, 7).forEach(unused -> process.runMaintenance(5));
            assertThat(process.store.getDurableCommit()).isEqualTo(process.store.getLastCommit());
            assertThat(PopulatedDisk.readAllFiles(disk).values().toString())
                    .contains("value-committed")
                    .doesNotContain("value-sealed", "value-open");
        }
    }

    @Test
    void manyTasksShareOneBudgetAndResumeAfterTheirCheckpoints() {
        int taskCount = 2048;
        long budgetBytes = 4 << 20;
        ArrayDeque<Runnable> jobs = new ArrayDeque<>();
        try (StateDirectory directory = StateDirectories.open(
                new SimulatedDisk(1).mount(),
                StoreProcess.APPLICATION_DIRECTORY,
                StoreOptions.forMemoryBudget(budgetBytes),
                jobs::add,
                new SplittableRandom(1))) {
            List<TaskStore> stores = IntStream.range(0, taskCount)
                    .mapToObj(partition -> directory.openTask(new TaskIdentity("cluster", new UUID(1, 2), partition)))
                    .toList();
            long acceptedBytes = 0;
            for (TaskStore store : stores) {
                store.setRole(CopyRole.OWNER);
                WriteBuffer buffer = store.openWriteBuffer(List.of(TOTALS));
                for (long key = 0; !store.isBackpressured(); key++) {
                    buffer.getKeyValueStore("totals")
                            .put(ByteBuffer.allocate(8).putLong(key).array(), new byte[500]);
                    commit(store, buffer);
                    acceptedBytes += 500;
                }
            }
            // The first task fills the memtable pool, and each other one gets its fair share and one commit.
            assertThat(acceptedBytes).isLessThan(budgetBytes / 2 + taskCount * 500L);
            for (int round = 0; round < 2; round++) {
                stores.forEach(store -> store.runMaintenance(0));
                while (!jobs.isEmpty()) {
                    jobs.remove().run();
                }
            }
            assertThat(stores).noneMatch(TaskStore::isBackpressured);
        }
    }

    static void commit(TaskStore store, WriteBuffer buffer) {
        CommitRecord record = buffer.seal(new UUID(0, 0), 0, InputProgress.INITIAL);
        store.apply(new CommittedRecord(record, record.getHeader().sequence()));
    }
}
