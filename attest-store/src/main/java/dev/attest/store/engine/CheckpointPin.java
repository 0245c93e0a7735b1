package dev.attest.store.engine;

import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.FileChunk;
import dev.attest.store.PinnedCheckpoint;
import dev.attest.store.commit.EncodedCommitRecord;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.StoreException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.FileReference;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The {@link PinnedCheckpoint} of a {@link ManifestPublisher}. It reads only the files that its manifest names. */
final class CheckpointPin implements PinnedCheckpoint {
    private final TaskDirectory directory;
    private final Manifest manifest;
    private final Map<Long, FileReference> filesById;
    private volatile boolean isClosed;

    CheckpointPin(TaskDirectory directory, Manifest manifest) {
        this.directory = directory;
        this.manifest = manifest;
        filesById = manifest.listFiles().stream().collect(Collectors.toMap(FileReference::id, file -> file));
    }

    boolean isClosed() {
        return isClosed;
    }

    boolean containsFile(FileReference file) {
        return filesById.containsKey(file.id());
    }

    @Override
    public CommitPoint getCommit() {
        return manifest.getCommit();
    }

    @Override
    public long getByteCount() {
        return filesById.values().stream()
                .mapToLong(FileReference::getDiskBytes)
                .sum();
    }

    @Override
    public byte[] encodeManifest() {
        return manifest.encode();
    }

    @Override
    public List<FileReference> listFiles() {
        return manifest.listFiles();
    }

    @Override
    public void verifyFiles(CommitRecord logged, Set<FileReference> provenFiles, BooleanSupplier isThrottled) {
        Predicate<BlockFile> isNew = file -> !provenFiles.contains(file.getReference());
        TaskInspector.verifyFiles(
                directory.getFileSystem(), manifest, file -> openObservedFile(file, isThrottled), state -> {
                    for (TaskState.Store store : state.getStores()) {
                        store.table().getFiles().stream()
                                .filter(isNew)
                                .forEach(file ->
                                        file.verifyBlocks(0, file.getReference().getBlockCount()));
                        store.table().verifyNewContent(isNew);
                    }
                    TaskInspector.verifyAgainstLog(state.describeContent(manifest.identity()), logged);
                    try {
                        var unused = TransferredRebuildStart.createProvenManifest(
                                manifest, state, (EncodedCommitRecord) logged);
                    } catch (CorruptionException e) {
                        // A commit without the store's section proves no sweep, although the files are intact.
                        throw new StoreException(String.valueOf(e.getMessage()), e);
                    }
                });
    }

    private BlockFile openObservedFile(FileReference file, BooleanSupplier isThrottled) {
        return directory.openFile(file).observeReads(byteCount -> {
            if (isClosed) {
                throw new CancellationException("the checkpoint is no longer pinned");
            }
            if (isThrottled.getAsBoolean()) {
                directory.getFileSystem().pauseReader();
            }
        });
    }

    @Override
    public void readChunk(FileChunk chunk, byte[] target) {
        FileReference file = isClosed ? null : filesById.get(chunk.fileId());
        if (file == null || chunk.position() < 0 || chunk.position() > file.getDiskBytes() - chunk.length()) {
            throw new IllegalArgumentException(chunk + " is not part of a pinned file");
        }
        directory.readRawBytes(file, chunk.position(), ByteBuffer.wrap(target, 0, chunk.length()));
    }

    @Override
    public void close() {
        isClosed = true;
    }
}
