package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.store.Evidence;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreOptions;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskStore;
import dev.attest.store.engine.StateDirectories;
import dev.attest.testkit.simulation.SimulatedDisk;
import dev.attest.testkit.simulation.SimulatedFileSystem;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A task that was opened before the log's identity was known gives the same evidence as any other. */
class PreloadTest {
    private static final PopulatedDisk ORIGINAL = PopulatedDisk.create(1);
    private static final Path UNNAMED_RUN = StoreProcess.TASK_DIRECTORY.resolve("0123456789abcdef.run");

    private final SimulatedDisk disk = ORIGINAL.disk().copy(0);
    private final SimulatedFileSystem fileSystem = disk.mount();

    @AfterEach
    void assertAllFilesAreClosed() {
        assertThat(fileSystem.listOpenFiles()).isEmpty();
    }

    @Test
    void intactTaskIsWarmWhenItIsOpened() {
        disk.writeFile(UNNAMED_RUN, new byte[1]);
        try (StateDirectory directory = preloadDirectory()) {
            TaskStore store = directory.openTask(StoreProcess.IDENTITY);
            assertThat(store.isWarm()).isTrue();
            ORIGINAL.log().getLastState().assertMatches(store.readCommitted());
            assertThat(disk.listFiles()).doesNotContain(UNNAMED_RUN);
            assertThatThrownBy(() -> directory.openTask(StoreProcess.IDENTITY)).hasMessageContaining("already open");
        }
    }

    @Test
    void foreignTaskIsRefusedAndKeepsEveryFile() {
        disk.writeFile(UNNAMED_RUN, new byte[1]);
        List<Path> files = disk.listFiles();
        TaskIdentity own = StoreProcess.IDENTITY;
        try (StateDirectory directory = preloadDirectory()) {
            TaskStore store = directory.openTask(new TaskIdentity("other", own.changelogTopicId(), own.partition()));
            assertThat(store.getEvidence().kind()).isEqualTo(Evidence.Kind.FOREIGN);
        }
        assertThat(disk.listFiles()).isEqualTo(files);
    }

    @Test
    void damagedManifestIsReportedAtOpen() {
        disk.writeFile(PopulatedDisk.MANIFEST, new byte[10]);
        assertDamagedAtOpen();
    }

    @Test
    void missingRunIsReportedAtOpen() {
        disk.remove(PopulatedDisk.listRuns(disk).get(0));
        assertDamagedAtOpen();
    }

    @Test
    void taskThatIsNeverRequestedIsClosedWithTheDirectory() {
        try (StateDirectory directory = preloadDirectory()) {
            assertThat(directory.listPartitions()).hasSize(1);
            assertThat(fileSystem.listOpenFiles()).containsAll(PopulatedDisk.listRuns(disk));
        }
    }

    private void assertDamagedAtOpen() {
        try (StateDirectory directory = preloadDirectory()) {
            assertThat(directory.openTask(StoreProcess.IDENTITY).getEvidence().kind())
                    .isEqualTo(Evidence.Kind.DAMAGED);
        }
    }

    private StateDirectory preloadDirectory() {
        StateDirectory directory = StateDirectories.open(
                fileSystem,
                StoreProcess.APPLICATION_DIRECTORY,
                StoreOptions.forTests(),
                Runnable::run,
                new SplittableRandom(1));
        directory.preloadTasks();
        return directory;
    }
}
