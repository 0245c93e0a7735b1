package dev.attest.store.engine;

import dev.attest.store.CommitPoint;
import dev.attest.store.PinnedCheckpoint;
import dev.attest.store.io.FileReference;
import java.util.Set;

/** The {@link PinnedCheckpoint} of a {@link ManifestPublisher}. It reads only the files that its manifest names. */
final class CheckpointPin implements PinnedCheckpoint {
    private final TaskDirectory directory;
    private final Manifest manifest;
    private final Set<FileReference> files;
    private final CheckpointChunks chunks;
    private volatile boolean isClosed;

    CheckpointPin(TaskDirectory directory, Manifest manifest) {
        this.directory = directory;
        this.manifest = manifest;
        files = Set.copyOf(manifest.listFiles());
        chunks = new CheckpointChunks(manifest.encode(), manifest.listFiles());
    }

    boolean isClosed() {
        return isClosed;
    }

    boolean containsFile(FileReference file) {
        return files.contains(file);
    }

    @Override
    public CommitPoint getCommit() {
        return manifest.getCommit();
    }

    @Override
    public long getByteCount() {
        return chunks.getByteCount();
    }

    @Override
    public byte[] encodeManifest() {
        return manifest.encode();
    }

    @Override
    public byte[] readChunk(int chunkIndex) {
        if (isClosed) {
            throw new IllegalStateException("the checkpoint is no longer pinned");
        }
        CheckpointChunks.Chunk chunk = chunks.getChunk(chunkIndex);
        byte[] content = directory.readRawBytes(chunk.file(), chunk.position(), chunk.length());
        chunks.hashChunk(chunkIndex, content);
        return content;
    }

    @Override
    public String computeAnchor() {
        return chunks.computeAnchor();
    }

    @Override
    public void close() {
        isClosed = true;
    }
}
