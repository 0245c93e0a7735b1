package dev.attest.store.engine;

import dev.attest.store.CommitPoint;
import dev.attest.store.FileChunk;
import dev.attest.store.PinnedCheckpoint;
import dev.attest.store.io.FileReference;
import java.nio.ByteBuffer;
import java.util.Map;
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
