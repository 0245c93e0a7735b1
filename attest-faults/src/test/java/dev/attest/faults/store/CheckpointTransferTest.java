package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.store.CheckpointReceiver;
import dev.attest.store.CorruptionException;
import dev.attest.store.Evidence;
import dev.attest.store.FormatVersion;
import dev.attest.store.PinnedCheckpoint;
import dev.attest.store.StoreException;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskStore;
import dev.attest.testkit.simulation.DiskFault;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One store's pinned checkpoint goes into the empty directory of another. */
class CheckpointTransferTest {
    private final SimulatedDisk targetDisk = new SimulatedDisk(2);
    private PopulatedDisk populated;
    private StoreProcess source;
    private PinnedCheckpoint pin;

    @AfterEach
    void closeSource() {
        source.close();
    }

    @ParameterizedTest
    @EnumSource(FormatVersion.class)
    void pinnedFilesOutliveMergesAndExpiry(FormatVersion version) {
        pinCheckpoint(version);
        List<Path> pinnedFiles = PopulatedDisk.listRuns(populated.disk());
        new RandomWorkload(source, populated.log(), 5, 300).runCommits(200);
        source.drainBackgroundWork();

        try (StoreProcess target = new StoreProcess(targetDisk, 3)) {
            transferCheckpoint(target);
        }
        try (StoreProcess target = new StoreProcess(targetDisk, 4)) {
            assertThat(target.store.getLastCommit()).isEqualTo(pin.getCommit());
            target.assertEvidenceIsTrue(populated.log());
            target.catchUp(populated.log());
            populated.log().getLastState().assertMatches(target.store.readCommitted());
        }
        pin.close();
        source.drainBackgroundWork();
        assertThat(pinnedFiles).anyMatch(file -> !populated.disk().listFiles().contains(file));
    }

    @Test
    void onlyPinnedChunksAreReadable() {
        pinCheckpoint(FormatVersion.V2);
        assertThatThrownBy(() -> pin.readChunk(-1)).isInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(() -> pin.readChunk(1_000)).isInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(pin::computeAnchor).hasMessageContaining("was not transferred");
        pin.close();
        assertThatThrownBy(() -> pin.readChunk(0)).hasMessageContaining("no longer pinned");
    }

    @Test
    void powerLossAtEveryOperationLeavesAllOrNothing() {
        pinCheckpoint(FormatVersion.V2);
        List<SimulatedDisk> crashPoints = new ArrayList<>();
        try (StoreProcess target = new StoreProcess(targetDisk, 3)) {
            target.fileSystem.setFault((operation, path) -> {
                if (operation != DiskFault.Operation.READ) {
                    crashPoints.add(targetDisk.copy(0));
                }
            });
            transferCheckpoint(target);
        }
        crashPoints.add(targetDisk);

        List<Evidence.Kind> findings = new ArrayList<>();
        for (SimulatedDisk crashPoint : crashPoints) {
            for (int seed = 0; seed < 4; seed++) {
                SimulatedDisk disk = crashPoint.copy(seed);
                disk.losePower();
                try (StoreProcess restarted = new StoreProcess(disk, 9)) {
                    restarted.assertEvidenceIsTrue(populated.log());
                    findings.add(restarted.store.getEvidence().kind());
                }
            }
        }
        assertThat(findings).startsWith(Evidence.Kind.ABSENT).endsWith(Evidence.Kind.INTACT);
    }

    @Test
    void fullDiskLeavesNoFile() {
        pinCheckpoint(FormatVersion.V2);
        targetDisk.setCapacityBytes(pin.getByteCount() / 2);
        assertDiscarded(this::transferCheckpoint, "cannot write");
    }

    @Test
    void damageOnTheSourceIsFoundDespiteARightHash() {
        pinCheckpoint(FormatVersion.V2);
        for (Path file : PopulatedDisk.listRuns(populated.disk())) {
            byte[] original = populated.disk().readFile(file);
            byte[] damaged = original.clone();
            damaged[0] ^= 1;
            populated.disk().writeFile(file, damaged);
            assertDiscarded(this::transferCheckpoint, "has checksum");
            populated.disk().writeFile(file, original);
        }
    }

    @Test
    void anchorOfAnotherCheckpointIsRefused() {
        pinCheckpoint(FormatVersion.V2);
        assertDiscarded(
                target -> publishManifest(
                        target,
                        receiveChunks(target),
                        "0".repeat(64),
                        pin.getCommit().offset()),
                "the checkpoint has the hash");
    }

    @Test
    void commitThatDiffersFromTheLogIsRefused() {
        pinCheckpoint(FormatVersion.V2);
        assertDiscarded(
                target -> publishManifest(target, receiveChunks(target), pin.computeAnchor(), 0), "the copy has");
    }

    @Test
    void foreignCheckpointIsRefused() {
        pinCheckpoint(FormatVersion.V2);
        try (StoreProcess target = new StoreProcess(targetDisk, 3)) {
            target.store.close();
            TaskStore store =
                    target.directory.openTask(new TaskIdentity("other", StoreProcess.IDENTITY.changelogTopicId(), 3));
            assertThatThrownBy(() -> store.receiveCheckpoint(pin.encodeManifest(), () -> {}))
                    .isInstanceOf(CorruptionException.class)
                    .hasMessageContaining("belongs to");
        }
    }

    private void pinCheckpoint(FormatVersion version) {
        populated = PopulatedDisk.create(1, version);
        source = new StoreProcess(populated.disk(), 7);
        pin = source.store.pinCheckpoint();
    }

    private void assertDiscarded(Consumer<StoreProcess> transfer, String message) {
        try (StoreProcess target = new StoreProcess(targetDisk, 3)) {
            assertThatThrownBy(() -> transfer.accept(target))
                    .isInstanceOf(StoreException.class)
                    .hasMessageContaining(message);
        }
        try (StoreProcess target = new StoreProcess(targetDisk, 4)) {
            assertThat(target.store.getEvidence().kind()).isEqualTo(Evidence.Kind.ABSENT);
            assertThat(PopulatedDisk.listRuns(targetDisk)).isEmpty();
        }
    }

    private void transferCheckpoint(StoreProcess target) {
        publishManifest(
                target,
                receiveChunks(target),
                pin.computeAnchor(),
                pin.getCommit().offset());
    }

    private CheckpointReceiver receiveChunks(StoreProcess target) {
        CheckpointReceiver receiver = target.store.receiveCheckpoint(pin.encodeManifest(), () -> {});
        for (int index = 0; index < receiver.getChunkCount(); index++) {
            receiver.writeChunks(List.of(pin.readChunk(index)));
            target.runJobs(Integer.MAX_VALUE);
        }
        return receiver;
    }

    private void publishManifest(StoreProcess target, CheckpointReceiver receiver, String anchor, long loggedOffset) {
        receiver.verifyAndPublish(
                anchor, populated.log().readFrom(loggedOffset).get(0).record());
        target.runJobs(Integer.MAX_VALUE);
        assertThat(receiver.pollIdle()).isTrue();
    }
}
