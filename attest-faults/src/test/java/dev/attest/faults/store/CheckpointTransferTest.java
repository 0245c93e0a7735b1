package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.store.CheckpointReceiver;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.CopyRole;
import dev.attest.store.Evidence;
import dev.attest.store.FileChunk;
import dev.attest.store.FormatVersion;
import dev.attest.store.InputProgress;
import dev.attest.store.PinnedCheckpoint;
import dev.attest.store.StateReader;
import dev.attest.store.StoreDefinition;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskStore;
import dev.attest.store.TransferProgress;
import dev.attest.store.WriteBuffer;
import dev.attest.store.error.StoreException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.Bytes;
import dev.attest.testkit.simulation.DiskFault;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One store's pinned checkpoint goes into the directory of another. */
class CheckpointTransferTest {
    private static final int ENTRY_COUNT = 1_000;

    private SimulatedDisk targetDisk = new SimulatedDisk(2);
    private PopulatedDisk populated = PopulatedDisk.create(1);
    private StoreProcess source;
    private PinnedCheckpoint pin;
    private CommitRecord logged;

    @AfterEach
    void closeSource() {
        source.close();
    }

    @Test
    void pinnedFilesOutliveMergesAndExpiry() {
        pinCheckpoint();
        List<Path> pinnedFiles = PopulatedDisk.listRuns(populated.disk());
        new RandomWorkload(source, populated.log(), 5, 300).runCommits(200);
        source.drainBackgroundWork();

        assertThat(populated.disk().listFiles()).containsAll(pinnedFiles);
        assertThat(runTransfer()).isEqualTo(pin.getByteCount());

        assertTargetHasTheCheckpoint();
        pin.close();
        source.drainBackgroundWork();
        assertThat(pinnedFiles).anyMatch(file -> !populated.disk().listFiles().contains(file));
    }

    @Test
    void closedStoreOfARecoveringTaskDoesNotDeferTheVerification() {
        pinCheckpoint();
        try (StoreProcess target = new StoreProcess(targetDisk, 3)) {
            target.store.setRole(CopyRole.RECOVERING);
            target.store.runMaintenance(0);
            transferCheckpoint(target);
        }
        assertTargetHasTheCheckpoint();
    }

    @Test
    void recoveringTaskDefersTheVerificationOnlyUntilAnOwnerAwaitsIt() {
        pinCheckpoint();
        try (StoreProcess target = new StoreProcess(targetDisk, 3);
                TaskStore recovering = target.directory.openTask(new TaskIdentity("cluster", new UUID(1, 2), 4))) {
            recovering.setRole(CopyRole.RECOVERING);
            recovering.runMaintenance(0);
            target.store.close();
            try (CheckpointReceiver receiver =
                    target.directory.receiveCheckpoint(StoreProcess.IDENTITY, pin.encodeManifest(), () -> {})) {
                sendChunks(receiver, target);
                receiver.verifyAndPublish(logged);
                target.runJobs(Integer.MAX_VALUE);
                assertThat(receiver.pollIdle()).isFalse();

                receiver.setAwaitedByOwner(true);
                target.runJobs(Integer.MAX_VALUE);

                assertThat(receiver.pollIdle()).isTrue();
            }
        }
        assertTargetHasTheCheckpoint();
    }

    @Test
    void onlyPinnedFilesAreReadable() {
        pinCheckpoint();
        long fileId = parseFileId(PopulatedDisk.listRuns(populated.disk()).get(0));
        pin.readChunk(new FileChunk(fileId, 0, 1), new byte[1]);
        assertUnreadable(new FileChunk(fileId + 1, 0, 1));
        assertUnreadable(new FileChunk(fileId, -1, 1));
        assertUnreadable(new FileChunk(fileId, Long.MAX_VALUE, 1));
        source.store.close();
        assertUnreadable(new FileChunk(fileId, 0, 1));
    }

    private void assertUnreadable(FileChunk chunk) {
        assertThatThrownBy(() -> pin.readChunk(chunk, new byte[1])).hasMessageContaining("not part of a pinned file");
    }

    @Test
    void stateIsNotOfferedUntilTheLogHasItsDigests() {
        populated = PopulatedDisk.create(1, FormatVersion.V1);
        source = new StoreProcess(populated.disk(), 7);
        assertThat(source.store.pinCheckpoint()).isNull();
        source.close();
        populated.addCommits(2, 3);
        source = new StoreProcess(populated.disk(), 7);
        assertThat(source.store.getDurableCommit().header().getVersion()).isEqualTo(FormatVersion.V2);
        assertThat(source.store.pinCheckpoint()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void powerLossAtEveryOperationLeavesTheOldOrTheNewStateAndTheTransferResumes(boolean hasOldState) {
        long oldSequence = hasOldState ? createOutdatedTarget(60) : 0;
        pinCheckpoint();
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

        long newSequence = logged.getHeader().sequence();
        List<Long> sequences = new ArrayList<>();
        List<Long> resumedBytes = new ArrayList<>();
        for (SimulatedDisk crashPoint : crashPoints) {
            for (int seed = 0; seed < 3; seed++) {
                targetDisk = crashPoint.copy(seed);
                targetDisk.losePower();
                sequences.add(readTargetSequence());
                if (sequences.get(sequences.size() - 1) == oldSequence) {
                    resumedBytes.add(runTransfer());
                    assertThat(readTargetSequence()).isEqualTo(newSequence);
                }
            }
        }
        assertThat(sequences).startsWith(oldSequence).endsWith(newSequence).containsOnly(oldSequence, newSequence);
        assertThat(resumedBytes).contains(0L).anyMatch(bytes -> bytes > 0 && bytes < resumedBytes.get(0));
    }

    @Test
    void ioErrorAtEveryOperationLeavesTheOldOrTheNewState() {
        long oldSequence = createOutdatedTarget(60);
        pinCheckpoint();
        SimulatedDisk original = targetDisk;
        AtomicInteger remainingCount = new AtomicInteger();
        for (int operationCount = 1; remainingCount.get() <= 0; operationCount++) {
            targetDisk = original.copy(0);
            remainingCount.set(operationCount);
            try (StoreProcess target = new StoreProcess(targetDisk, 3)) {
                target.fileSystem.setFault((operation, path) -> {
                    if (remainingCount.decrementAndGet() == 0) {
                        throw new IOException("injected");
                    }
                });
                try {
                    transferCheckpoint(target);
                } catch (StoreException e) {
                    assertThat(e).hasMessageContaining("injected");
                    target.directory.deleteReceivedFiles(3);
                }
            }
            targetDisk.losePower();
            assertThat(readTargetSequence())
                    .isIn(oldSequence, logged.getHeader().sequence());
        }
    }

    @Test
    void filesThatTheTargetHasAreNeitherReceivedNorDeletedWithAFailedTransfer() {
        long oldSequence = createOutdatedTarget(1);
        pinCheckpoint();
        CommitRecord expected = logged;
        logged = populated.log().readFrom(0).get(0).record();
        try (StoreProcess target = new StoreProcess(targetDisk, 3)) {
            assertThatThrownBy(() -> transferCheckpoint(target)).hasMessageContaining("the copy has");
            target.directory.deleteReceivedFiles(3);
        }
        assertThat(readTargetSequence()).isEqualTo(oldSequence);

        logged = expected;
        assertThat(runTransfer()).isLessThan(pin.getByteCount());
        assertTargetHasTheCheckpoint();
    }

    @Test
    void staleCheckpointIsRefused() {
        pinCheckpoint();
        new RandomWorkload(source, populated.log(), 5, 300).runCommits(3);
        source.drainBackgroundWork();
        targetDisk = populated.disk().copy(0);

        assertThatThrownBy(this::runTransfer).hasMessageContaining("the copy already has commit");
        assertThat(readTargetSequence()).isGreaterThan(logged.getHeader().sequence());
    }

    @Test
    void checkpointThatDoesNotFitIsRefused() {
        pinCheckpoint();
        targetDisk.setCapacityBytes(pin.getByteCount() / 2);
        assertRefused("are free");
    }

    @Test
    void diskThatFillsDuringTheTransferIsFreed() {
        pinCheckpoint();
        try (StoreProcess target = new StoreProcess(targetDisk, 3)) {
            target.fileSystem.setFault((operation, path) -> {
                if (operation == DiskFault.Operation.SYNC) {
                    targetDisk.setCapacityBytes(pin.getByteCount() - 1);
                }
            });
            assertThatThrownBy(() -> transferCheckpoint(target)).hasMessageContaining("cannot write");
            assertThat(target.directory.listUnfinishedTransfers()).containsExactly(3);
        }
        assertTargetCanBeEmptied();
    }

    @Test
    void damageOnTheSourceIsFound() {
        pinCheckpoint();
        for (Path file : PopulatedDisk.listRuns(populated.disk())) {
            byte[] original = populated.disk().readFile(file);
            byte[] damaged = original.clone();
            damaged[0] ^= 1;
            populated.disk().writeFile(file, damaged);
            assertRefused("has checksum");
            populated.disk().writeFile(file, original);
        }
    }

    @Test
    void foreignCheckpointIsRefused() {
        pinCheckpoint();
        UUID topicId = StoreProcess.IDENTITY.changelogTopicId();
        try (StoreProcess target = new StoreProcess(targetDisk, 3)) {
            target.store.close();
            for (TaskIdentity identity : List.of(
                    new TaskIdentity("other", topicId, 3),
                    new TaskIdentity("cluster", new UUID(5, 5), 3),
                    new TaskIdentity("cluster", topicId, 4))) {
                assertThatThrownBy(() -> target.directory.receiveCheckpoint(identity, pin.encodeManifest(), () -> {}))
                        .hasMessageContaining("belongs to");
            }
        }
    }

    /** Inverts a sample of the bytes of each run, and every byte of the indexes at its end. */
    @Test
    void wrongEntryFilterOrIndexWithRightChecksumsIsRefusedOrHarmless() {
        SimulatedDisk sourceDisk = new SimulatedDisk(1);
        pinOneLargeCommit(sourceDisk);
        List<String> refusals = new ArrayList<>();
        for (Path file : PopulatedDisk.listRuns(sourceDisk)) {
            byte[] original = sourceDisk.readFile(file);
            for (int position = 0; position < original.length; position += original.length - position < 400 ? 1 : 101) {
                sourceDisk.writeFile(file, invertByte(original, position, parseFileId(file)));
                targetDisk = new SimulatedDisk(2);
                try {
                    runTransfer();
                } catch (StoreException e) {
                    refusals.add(e.getMessage());
                    continue;
                }
                assertTargetFindsEveryEntry();
            }
            sourceDisk.writeFile(file, original);
        }
        assertThat(refusals)
                .anyMatch(message -> message.contains("contradicts the index, filter or maxTimestamp"))
                .anyMatch(message -> message.contains("contradicts the key order, index or filter"))
                .anyMatch(message -> message.contains("entries with digest"));
    }

    private void pinOneLargeCommit(SimulatedDisk sourceDisk) {
        source = new StoreProcess(sourceDisk, 7);
        WriteBuffer buffer = source.store.openWriteBuffer(List.of(
                new StoreDefinition("seen", StoreDefinition.Kind.WINDOWED_SET, 100),
                new StoreDefinition("totals", StoreDefinition.Kind.KEY_VALUE, 0)));
        for (int index = 0; index < ENTRY_COUNT; index++) {
            buffer.getWindowedSet("seen").add(createKey(index % 100), createKey(index), 1);
            buffer.getKeyValueStore("totals").put(createKey(index), createKey(index));
        }
        logged = buffer.seal(new UUID(2, 2), 0, new InputProgress(new TreeMap<>(), 1_000));
        source.store.apply(new CommittedRecord(logged, 0));
        source.drainBackgroundWork();
        pin = source.store.pinCheckpoint();
    }

    private void assertTargetFindsEveryEntry() {
        try (StoreProcess target = new StoreProcess(targetDisk, 4)) {
            StateReader state = target.store.readCommitted();
            for (int index = 0; index < ENTRY_COUNT; index++) {
                assertThat(state.getWindowedSet("seen").contains(createKey(index % 100), createKey(index), 1))
                        .isTrue();
                assertThat(state.getKeyValueStore("totals").get(createKey(index)))
                        .isEqualTo(createKey(index));
            }
        }
    }

    private static byte[] createKey(int index) {
        return ("key-" + index).getBytes(StandardCharsets.UTF_8);
    }

    /** Also corrects the checksum of the block. */
    private static byte[] invertByte(byte[] original, int position, long fileId) {
        byte[] content = original.clone();
        content[position] ^= -1;
        int footerStart = content.length - 28;
        int blockIndex = Math.min(position, footerStart - 1) / BlockFile.BLOCK_BYTES;
        int start = blockIndex * BlockFile.BLOCK_BYTES;
        int end = Math.min(start + BlockFile.BLOCK_BYTES, footerStart) - Integer.BYTES;
        byte[] prefix = new byte[16];
        Bytes.putLong(prefix, 0, fileId);
        Bytes.putLong(prefix, 8, blockIndex);
        CRC32C checksum = new CRC32C();
        checksum.update(prefix);
        checksum.update(content, start, end - start);
        Bytes.putInt(content, end, (int) checksum.getValue());
        return content;
    }

    private static long parseFileId(Path file) {
        return Long.parseUnsignedLong(file.getFileName().toString().replace(".run", ""), 16);
    }

    /** Gives the target the source's files as of {@code commitCount} commits ago, and returns their sequence number. */
    private long createOutdatedTarget(int commitCount) {
        targetDisk = populated.disk().copy(0);
        populated.addCommits(2, commitCount);
        return readTargetSequence();
    }

    private long readTargetSequence() {
        try (StoreProcess target = new StoreProcess(targetDisk, 9)) {
            target.assertEvidenceIsTrue(populated.log());
            return target.store.getLastCommit() == null
                    ? 0
                    : target.store.getLastCommit().header().sequence();
        }
    }

    private void pinCheckpoint() {
        source = new StoreProcess(populated.disk(), 7);
        pin = source.store.pinCheckpoint();
        logged = populated.log().readFrom(pin.getCommit().offset()).get(0).record();
    }

    private void assertTargetHasTheCheckpoint() {
        try (StoreProcess target = new StoreProcess(targetDisk, 4)) {
            target.directory.deleteReceivedFiles(3);
            assertThat(target.store.getLastCommit()).isEqualTo(pin.getCommit());
            target.assertEvidenceIsTrue(populated.log());
            target.catchUp(populated.log());
            populated.log().getLastState().assertMatches(target.store.readCommitted());
        }
    }

    private void assertRefused(String message) {
        assertThatThrownBy(this::runTransfer).isInstanceOf(StoreException.class).hasMessageContaining(message);
        assertTargetCanBeEmptied();
    }

    private void assertTargetCanBeEmptied() {
        try (StoreProcess target = new StoreProcess(targetDisk, 4)) {
            assertThat(target.store.getEvidence().kind()).isEqualTo(Evidence.Kind.ABSENT);
            target.directory.deleteReceivedFiles(3);
            assertThat(targetDisk.listFiles()).noneMatch(file -> file.startsWith(StoreProcess.TASK_DIRECTORY));
        }
    }

    private long runTransfer() {
        try (StoreProcess target = new StoreProcess(targetDisk, 3)) {
            return transferCheckpoint(target);
        }
    }

    /** Returns the bytes that the source has sent. */
    private long transferCheckpoint(StoreProcess target) {
        target.store.close();
        try (CheckpointReceiver receiver =
                target.directory.receiveCheckpoint(StoreProcess.IDENTITY, pin.encodeManifest(), () -> {})) {
            long sentBytes = sendChunks(receiver, target);
            assertThat(receiver.pollIdle()).isTrue();
            assertThat(receiver.getProgress())
                    .isEqualTo(new TransferProgress(pin.getByteCount(), pin.getByteCount(), 0));
            receiver.verifyAndPublish(logged);
            target.runJobs(Integer.MAX_VALUE);
            assertThat(receiver.pollIdle()).isTrue();
            return sentBytes;
        }
    }

    private long sendChunks(CheckpointReceiver receiver, StoreProcess target) {
        long sentBytes = 0;
        for (FileChunk chunk : receiver.listMissingChunks()) {
            byte[] content = new byte[chunk.length()];
            pin.readChunk(chunk, content);
            sentBytes += content.length;
            receiver.writeChunks(List.of(ByteBuffer.wrap(content)));
            target.runJobs(Integer.MAX_VALUE);
        }
        return sentBytes;
    }
}
