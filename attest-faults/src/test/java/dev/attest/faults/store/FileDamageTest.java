package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.attest.store.CommittedRecord;
import dev.attest.store.Evidence;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreOptions;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskReport;
import dev.attest.store.TaskStore;
import dev.attest.store.engine.StateDirectories;
import dev.attest.store.engine.TaskInspector;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.StoreException;
import dev.attest.store.io.Bytes;
import dev.attest.testkit.simulation.SimulatedDisk;
import dev.attest.testkit.simulation.SimulatedFileSystem;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Damages each kind of file. The damage is found before any wrong answer, and only a wipe deletes files. */
class FileDamageTest {
    private static final PopulatedDisk ORIGINAL = PopulatedDisk.create(1);

    @Test
    void everyChangedByteOfTheManifestIsFoundAtOpen() {
        byte[] manifest = ORIGINAL.disk().readFile(PopulatedDisk.MANIFEST);
        for (int index = 0; index < manifest.length; index++) {
            assertFoundAtOpen(
                    replaceFile(PopulatedDisk.MANIFEST, flipBit(manifest, index)), Evidence.Kind.DAMAGED, "MANIFEST");
            assertFoundAtOpen(
                    replaceFile(PopulatedDisk.MANIFEST, Arrays.copyOf(manifest, index)),
                    Evidence.Kind.DAMAGED,
                    "MANIFEST");
        }
    }

    @Test
    void missingShortLongAndSwappedRunsAreFoundAtOpen() {
        List<Path> runs = PopulatedDisk.listRuns(ORIGINAL.disk());
        assertThat(runs).hasSizeGreaterThan(3);
        for (Path run : runs) {
            String name = run.getFileName().toString();
            byte[] content = ORIGINAL.disk().readFile(run);
            SimulatedDisk disk = ORIGINAL.disk().copy(0);
            disk.remove(run);
            assertFoundAtOpen(disk, Evidence.Kind.DAMAGED, name + " is missing");
            for (int length : new int[] {0, content.length / 2, content.length - 1, content.length + 1}) {
                assertFoundAtOpen(replaceFile(run, Arrays.copyOf(content, length)), Evidence.Kind.DAMAGED, name);
            }
            for (Path other : runs) {
                if (!other.equals(run)) {
                    byte[] otherContent = ORIGINAL.disk().readFile(other);
                    assertFoundAtOpen(replaceFile(run, otherContent), Evidence.Kind.DAMAGED, name);
                    assertFoundAtOpen(
                            replaceFile(run, Arrays.copyOf(otherContent, content.length)), Evidence.Kind.DAMAGED, name);
                }
            }
        }
    }

    @Test
    void flippedBitInARunIsFoundByTheAuditAndTheScrubberAndNeverRead() {
        for (Path run : PopulatedDisk.listRuns(ORIGINAL.disk())) {
            byte[] content = ORIGINAL.disk().readFile(run);
            for (int index = content.length - 1; index >= 0; index -= 1 + content.length / 25) {
                SimulatedDisk disk = replaceFile(run, flipBit(content, index));
                assertThat(PopulatedDisk.verifyContent(disk).detail())
                        .contains(run.getFileName().toString());
                try (StoreProcess process = new StoreProcess(disk, index)) {
                    if (process.store.getEvidence().kind() == Evidence.Kind.INTACT) {
                        Throwable readFailure = catchThrowable(
                                () -> ORIGINAL.log().getLastState().assertMatches(process.store.readCommitted()));
                        assertThat(readFailure == null || readFailure instanceof CorruptionException)
                                .as("%s", readFailure)
                                .isTrue();
                    }
                }
                assertScrubberFinds(disk, () -> {});
            }
        }
    }

    @Test
    void scrubberFindsARunThatWasRemovedWhileOpen() {
        SimulatedDisk disk = ORIGINAL.disk().copy(0);
        assertScrubberFinds(disk, () -> disk.remove(PopulatedDisk.listRuns(disk).get(0)));
    }

    @Test
    void runsWithoutAManifestAreDeletedUnread() {
        SimulatedDisk disk = ORIGINAL.disk().copy(0);
        disk.remove(PopulatedDisk.MANIFEST);
        try (StoreProcess process = new StoreProcess(disk, 1)) {
            assertThat(process.store.getEvidence().kind()).isEqualTo(Evidence.Kind.ABSENT);
            assertThat(process.store.getLastCommit()).isNull();
            assertThat(PopulatedDisk.listRuns(disk)).isEmpty();
        }
    }

    @Test
    void oldDiskReplaysButAnOldManifestWithNewFilesIsDamaged() {
        PopulatedDisk populated = PopulatedDisk.create(2);
        SimulatedDisk oldDisk = populated.disk().copy(0);
        populated.addCommits(3, 70);
        populated.disk().writeFile(PopulatedDisk.MANIFEST, oldDisk.readFile(PopulatedDisk.MANIFEST));
        assertFoundAtOpen(populated.disk(), Evidence.Kind.DAMAGED, "is missing");
        try (StoreProcess process = new StoreProcess(oldDisk, 1)) {
            assertThat(process.store.getLastCommit().header().sequence()).isEqualTo(70);
            process.assertEvidenceIsTrue(populated.log());
            process.catchUp(populated.log());
            populated.log().getLastState().assertMatches(process.store.readCommitted());
        }
    }

    @Test
    void cloneThatFollowedAnotherChainRefusesTheLog() {
        PopulatedDisk first = PopulatedDisk.create(1);
        PopulatedDisk clone = PopulatedDisk.create(1);
        first.addCommits(2, 5);
        clone.addCommits(3, 1);
        try (StoreProcess process = new StoreProcess(clone.disk(), 1)) {
            CommittedRecord next = first.log().readFrom(0).get(71);
            assertThatThrownBy(() -> process.store.apply(next))
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageContaining("not the child");
            process.assertEvidenceIsTrue(clone.log());
        }
    }

    @Test
    void directoryOfAnotherClusterTopicOrTaskIsNamed() {
        TaskIdentity identity = StoreProcess.IDENTITY;
        SimulatedDisk disk = ORIGINAL.disk().copy(0);
        for (Path file : disk.listFiles()) {
            if (file.startsWith(StoreProcess.TASK_DIRECTORY)) {
                disk.writeFile(
                        StoreProcess.APPLICATION_DIRECTORY.resolve("4").resolve(file.getFileName()),
                        disk.readFile(file));
            }
        }
        assertFoundAtOpen(
                disk,
                new TaskIdentity("other", identity.changelogTopicId(), 3),
                Evidence.Kind.FOREIGN,
                "cluster ID cluster, expected other");
        assertFoundAtOpen(
                disk, new TaskIdentity("cluster", new UUID(9, 9), 3), Evidence.Kind.FOREIGN, "changelog topic ID");
        assertFoundAtOpen(
                disk,
                new TaskIdentity("cluster", identity.changelogTopicId(), 4),
                Evidence.Kind.DAMAGED,
                "partition 3, expected 4");
    }

    @Test
    void newerManifestIsForeign() {
        byte[] manifest = ORIGINAL.disk().readFile(PopulatedDisk.MANIFEST);
        Bytes.putInt(manifest, 4, 3);
        assertFoundAtOpen(
                replaceFile(PopulatedDisk.MANIFEST, ParserFuzzTest.repairManifest(manifest)),
                Evidence.Kind.FOREIGN,
                "format version 3");
    }

    @Test
    void damagedDirectoryIdIsReplacedAndCostsNoState() {
        try (StoreProcess process = new StoreProcess(
                replaceFile(StoreProcess.APPLICATION_DIRECTORY.resolve("DIRECTORY_ID"), new byte[5]), 1)) {
            assertThat(process.store.getEvidence().kind()).isEqualTo(Evidence.Kind.INTACT);
        }
    }

    @Test
    void auditChangesNothing() {
        SimulatedDisk disk = ORIGINAL.disk().copy(0);
        disk.writeFile(StoreProcess.TASK_DIRECTORY.resolve("MANIFEST.tmp"), new byte[3]);
        Map<Path, String> files = PopulatedDisk.readAllFiles(disk);
        TaskInspector inspector = new TaskInspector(disk.mount(), StoreProcess.APPLICATION_DIRECTORY);
        assertThat(inspector.listPartitions()).containsExactly(3);
        TaskReport.Content content = inspector.inspectTask(3).content();
        assertThat(content.identity()).isEqualTo(StoreProcess.IDENTITY);
        assertThat(content.commit().header()).isEqualTo(ORIGINAL.log().getLastHeader());
        assertThat(content.stores())
                .filteredOn(store -> store.definition().name().equals("totals"))
                .extracting(TaskReport.StoreContent::entryCount)
                .containsExactly((long)
                        ORIGINAL.log().getLastState().getEntries("totals").size());
        assertThat(PopulatedDisk.verifyContent(disk).kind()).isEqualTo(Evidence.Kind.INTACT);
        assertThat(PopulatedDisk.readAllFiles(disk)).isEqualTo(files);
    }

    private static void assertScrubberFinds(SimulatedDisk disk, Runnable afterOpen) {
        try (StoreProcess process = new StoreProcess(disk, 1)) {
            afterOpen.run();
            if (process.store.getEvidence().kind() == Evidence.Kind.INTACT) {
                assertThatThrownBy(() -> IntStream.range(0, 300).forEach(count -> process.runMaintenance(2)))
                        .isInstanceOf(CorruptionException.class);
            }
            process.store.wipe();
            assertThat(PopulatedDisk.listRuns(disk)).isEmpty();
        }
    }

    private static void assertFoundAtOpen(SimulatedDisk disk, Evidence.Kind kind, String detail) {
        assertFoundAtOpen(disk, StoreProcess.IDENTITY, kind, detail);
    }

    private static void assertFoundAtOpen(
            SimulatedDisk disk, TaskIdentity identity, Evidence.Kind kind, String detail) {
        Map<Path, String> files = PopulatedDisk.readAllFiles(disk);
        SimulatedFileSystem fileSystem = disk.mount();
        try (StateDirectory directory = StateDirectories.open(
                fileSystem,
                StoreProcess.APPLICATION_DIRECTORY,
                StoreOptions.forTests(),
                Runnable::run,
                new SplittableRandom(1))) {
            TaskStore store = directory.openTask(identity);
            assertThat(store.getEvidence().kind()).isEqualTo(kind);
            assertThat(store.getEvidence().detail()).contains(detail);
            assertThat(store.getLastCommit()).isNull();
            assertThatThrownBy(() -> store.openWriteBuffer(ModelState.DEFINITIONS))
                    .isInstanceOf(StoreException.class);
            assertThat(fileSystem.listOpenFiles()).isEmpty();
        }
        assertThat(PopulatedDisk.readAllFiles(disk)).isEqualTo(files);
    }

    private static SimulatedDisk replaceFile(Path path, byte[] content) {
        SimulatedDisk disk = ORIGINAL.disk().copy(0);
        disk.writeFile(path, content);
        return disk;
    }

    private static byte[] flipBit(byte[] content, int index) {
        byte[] changed = content.clone();
        changed[index] = (byte) (changed[index] ^ (1 << (index % 8)));
        return changed;
    }
}
