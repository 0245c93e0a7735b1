package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.store.CommittedRecord;
import dev.attest.store.CopyRole;
import dev.attest.store.Evidence;
import dev.attest.store.InputProgress;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreDefinition;
import dev.attest.store.StoreOptions;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskStore;
import dev.attest.store.WriteBuffer;
import dev.attest.store.engine.StateDirectories;
import dev.attest.store.error.StoreException;
import dev.attest.testkit.simulation.DiskFault.Operation;
import dev.attest.testkit.simulation.SimulatedDisk;
import dev.attest.testkit.simulation.SimulatedFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that is nearly full, slow or partly unreadable costs only the affected copy. */
class DiskIsolationTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private long nextOffset;

    @ParameterizedTest
    @EnumSource(StoreDefinition.Kind.class)
    void mergeWaitsForDiskSpace(StoreDefinition.Kind kind) {
        SimulatedDisk disk = new SimulatedDisk(1);
        try (StoreProcess process = new StoreProcess(disk, 1)) {
            WriteBuffer buffer = process.store.openWriteBuffer(
                    List.of(new StoreDefinition("store", kind, kind == StoreDefinition.Kind.KEY_VALUE ? 0 : 60)));
            int checkpointCount = 80;
            for (int count = 0; count < checkpointCount; count++) {
                disk.setCapacityBytes(disk.getUsedBytes() + 200_000);
                commitEntries(process.store, buffer, kind);
                process.drainBackgroundWork();
            }
            int runCount = PopulatedDisk.listRuns(disk).size();
            assertThat(runCount).as("runs after the merges that fit").isLessThan(checkpointCount / 2);

            disk.setCapacityBytes(Long.MAX_VALUE);
            process.drainBackgroundWork();
            assertThat(PopulatedDisk.listRuns(disk)).hasSizeLessThan(runCount);
        }
    }

    @Test
    void mergeOfOverwrittenValuesRunsIfTwiceItsOutputIsFree() {
        SimulatedDisk disk = new SimulatedDisk(1);
        try (StoreProcess process = new StoreProcess(disk, 1)) {
            WriteBuffer buffer = process.store.openWriteBuffer(
                    List.of(new StoreDefinition("store", StoreDefinition.Kind.KEY_VALUE, 0)));
            long liveBytes = 200_000;
            disk.setCapacityBytes(17 * liveBytes / 4);
            for (int round = 0; round < 10; round++) {
                for (int key = 0; key < 200; key++) {
                    buffer.getKeyValueStore("store").put(new byte[] {(byte) key}, new byte[1_000 + round]);
                }
                process.store.apply(
                        new CommittedRecord(buffer.seal(new UUID(0, 0), 0, InputProgress.INITIAL), nextOffset++));
                process.drainBackgroundWork();
            }

            assertThat(disk.getUsedBytes()).isLessThan(5 * liveBytes);
        }
    }

    @Test
    void failedJobDeletesItsPartialFile() {
        SimulatedDisk disk = new SimulatedDisk(1);
        try (StoreProcess process = new StoreProcess(disk, 1)) {
            StoreDefinition.Kind kind = StoreDefinition.Kind.KEY_VALUE;
            commitEntries(
                    process.store, process.store.openWriteBuffer(List.of(new StoreDefinition("store", kind, 0))), kind);
            disk.setCapacityBytes(5_000);

            assertThatThrownBy(process::drainBackgroundWork).hasMessageContaining("No space left");
            assertThat(PopulatedDisk.listRuns(disk)).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fileThatStaysUnreadableIsDamaged(boolean isManifest) {
        SimulatedDisk disk = PopulatedDisk.create(1).disk();
        Path badFile = isManifest
                ? PopulatedDisk.MANIFEST
                : PopulatedDisk.listRuns(disk).get(0);
        try (StateDirectory directory = openWithFailingReads(disk, badFile::equals)) {
            assertOpensFail(directory, 3);

            Evidence evidence = directory.openTask(StoreProcess.IDENTITY).getEvidence();
            assertThat(evidence.kind()).isEqualTo(Evidence.Kind.DAMAGED);
            assertThat(evidence.detail()).contains(badFile.toString(), "Input/output error");
        }
    }

    @Test
    void unreadableDiskDamagesNoFile() {
        SimulatedDisk disk = PopulatedDisk.create(1).disk();
        boolean[] isDiskDown = {false};
        try (StateDirectory directory =
                openWithFailingReads(disk, path -> isDiskDown[0] |= path.equals(PopulatedDisk.MANIFEST))) {
            for (int count = 0; count < 10; count++) {
                isDiskDown[0] = false;
                assertOpensFail(directory, 1);
            }
        }
    }

    @Test
    void onlyTheFirstOpenOfATaskSyncsItsDirectory() {
        PopulatedDisk populated = PopulatedDisk.create(1);
        SimulatedFileSystem fileSystem = populated.disk().mount();
        List<Operation> operations = new ArrayList<>();
        fileSystem.setFault((operation, path) -> operations.add(operation));
        try (StoreProcess process = new StoreProcess(fileSystem, StoreOptions.forTests(), 2)) {
            assertThat(operations).contains(Operation.SYNC_DIRECTORY);
            new RandomWorkload(process, populated.log(), 2, 50).runCommits(20);
            process.drainBackgroundWork();
            process.store.close();
            operations.clear();

            process.directory.openTask(StoreProcess.IDENTITY);
            assertThat(operations).doesNotContain(Operation.SYNC_DIRECTORY, Operation.SYNC);
        }
    }

    @Test
    void wipeSyncsNothingOnTheTaskThread() throws IOException {
        SimulatedFileSystem fileSystem = PopulatedDisk.create(1).disk().mount();
        try (StoreProcess process = new StoreProcess(fileSystem, StoreOptions.forTests(), 2)) {
            process.drainBackgroundWork();
            List<Operation> operations = new ArrayList<>();
            fileSystem.setFault((operation, path) -> operations.add(operation));

            process.store.startWipe();
            assertThat(process.store.pollWipe(10_000)).isFalse();

            assertThat(operations).as("operations on the task's thread").doesNotContain(Operation.SYNC_DIRECTORY);
            assertThat(fileSystem.listDirectory(StoreProcess.TASK_DIRECTORY)).isNotEmpty();

            process.runJobs(Integer.MAX_VALUE);

            assertThat(operations).containsOnlyOnce(Operation.SYNC_DIRECTORY);
            operations.clear();
            assertThat(process.store.pollWipe(10_000)).isTrue();
            assertThat(operations).isEmpty();
            assertThat(process.store.getLastCommit()).isNull();
            assertThat(fileSystem.listDirectory(StoreProcess.TASK_DIRECTORY)).isEmpty();
        }
    }

    @Test
    void wipeDeletesNothingOnTheTaskThread() {
        SimulatedFileSystem fileSystem = PopulatedDisk.create(1).disk().mount();
        try (StoreProcess process = new StoreProcess(fileSystem, StoreOptions.forTests(), 2)) {
            process.drainBackgroundWork();
            List<Operation> operations = new ArrayList<>();
            fileSystem.setFault((operation, path) -> operations.add(operation));

            process.store.startWipe();

            assertThat(operations).as("deletions on the task's thread").doesNotContain(Operation.DELETE);
        }
    }

    @Test
    void nextOpenFinishesAnInterruptedWipe() throws IOException {
        SimulatedFileSystem fileSystem = PopulatedDisk.create(1).disk().mount();
        try (StoreProcess process = new StoreProcess(fileSystem, StoreOptions.forTests(), 2)) {
            process.store.startWipe();
            process.store.close();
            List<Operation> operations = new ArrayList<>();
            fileSystem.setFault((operation, path) -> operations.add(operation));

            try (TaskStore reopened = process.directory.openTask(StoreProcess.IDENTITY)) {
                assertThat(reopened.getLastCommit()).isNull();
                assertThat(operations)
                        .filteredOn(operation -> operation == Operation.SYNC_DIRECTORY || operation == Operation.DELETE)
                        .startsWith(Operation.SYNC_DIRECTORY, Operation.DELETE);
                assertThat(fileSystem.listDirectory(StoreProcess.TASK_DIRECTORY))
                        .isEmpty();
            }
        }
    }

    @Test
    void standbyReleasesItsFiltersWhileAnOwnerRecovers() {
        StoreOptions options = StoreOptions.forTests().withMemoryBudgetBytes(32 << 10);
        StoreDefinition.Kind kind = StoreDefinition.Kind.WINDOWED_SET;
        List<StoreDefinition> definitions = List.of(new StoreDefinition("store", kind, 60));
        try (StoreProcess standby = new StoreProcess(new SimulatedDisk(1).mount(), options, 1)) {
            commitEntries(standby.store, standby.store.openWriteBuffer(definitions), kind);
            standby.drainBackgroundWork();
            assertThat(standby.store.isWarm()).isTrue();
            try (TaskStore owner = standby.directory.openTask(new TaskIdentity("cluster", new UUID(1, 2), 4))) {
                owner.setRole(CopyRole.RECOVERING);
                WriteBuffer buffer = owner.openWriteBuffer(definitions);
                for (int count = 0; count < 100; count++) {
                    commitEntries(owner, buffer, kind);
                }
                for (int count = 0; count < 3; count++) {
                    owner.runMaintenance(count);
                    standby.drainBackgroundWork();
                }
            }

            assertThat(standby.store.isWarm()).isFalse();
        }
    }

    private StateDirectory openWithFailingReads(SimulatedDisk disk, Predicate<Path> isUnreadable) {
        SimulatedFileSystem fileSystem = disk.mount();
        StateDirectory directory = StateDirectories.open(
                fileSystem, StoreProcess.APPLICATION_DIRECTORY, StoreOptions.forTests(), Runnable::run, random);
        fileSystem.setFault((operation, path) -> {
            if (operation == Operation.READ && isUnreadable.test(path)) {
                throw new IOException("Input/output error");
            }
        });
        return directory;
    }

    private static void assertOpensFail(StateDirectory directory, int openCount) {
        for (int count = 0; count < openCount; count++) {
            assertThatThrownBy(() -> directory.openTask(StoreProcess.IDENTITY))
                    .isExactlyInstanceOf(StoreException.class);
        }
    }

    /** Commits 20 KB of new entries. */
    private void commitEntries(TaskStore store, WriteBuffer buffer, StoreDefinition.Kind kind) {
        for (int count = 0; count < 200; count++) {
            byte[] bytes = new byte[100];
            random.nextBytes(bytes);
            if (kind == StoreDefinition.Kind.KEY_VALUE) {
                buffer.getKeyValueStore("store").put(bytes, new byte[1]);
            } else {
                buffer.getWindowedSet("store").add(new byte[1], bytes, 0);
            }
        }
        store.apply(new CommittedRecord(buffer.seal(new UUID(0, 0), 0, InputProgress.INITIAL), nextOffset++));
    }
}
