package dev.attest.store.engine;

import dev.attest.store.CheckpointReceiver;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.CorruptionException;
import dev.attest.store.StoreException;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskReport;
import dev.attest.store.io.FileSystem;
import dev.attest.store.table.JobContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns the rule that a received manifest is published only after its files are synced and proved against the log. */
final class CheckpointInstaller implements CheckpointReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointInstaller.class);

    /** Limits dirty pages, behind which the syncs of checkpoints would wait. */
    private static final int SYNC_INTERVAL_BYTES = 64 * CheckpointChunks.CHUNK_BYTES;

    private final SharedResources shared;
    private final TaskDirectory directory;
    private final byte[] manifestBytes;
    private final Manifest manifest;
    private final CheckpointChunks chunks;
    private final Runnable emptyStoreCheck;
    private final Runnable onJobDone;
    private final AtomicLong writtenBytes = new AtomicLong();
    private final AtomicLong verifiedBytes = new AtomicLong();
    private @Nullable BackgroundJob job;
    private FileSystem.@Nullable WritableFile file;
    private int nextChunkIndex;

    CheckpointInstaller(
            SharedResources shared,
            TaskDirectory directory,
            TaskIdentity identity,
            byte[] manifestBytes,
            Runnable emptyStoreCheck,
            Runnable onJobDone) {
        this.shared = shared;
        this.directory = directory;
        this.manifestBytes = manifestBytes;
        this.emptyStoreCheck = emptyStoreCheck;
        this.onJobDone = onJobDone;
        manifest = Manifest.decode(manifestBytes);
        if (!manifest.identity().equals(identity)) {
            throw new CorruptionException(
                    "the checkpoint belongs to " + manifest.identity() + ", expected " + identity);
        }
        if (!manifest.range().isComplete()) {
            throw new CorruptionException("the checkpoint is part of an unfinished rebuild");
        }
        chunks = new CheckpointChunks(manifestBytes, manifest.listFiles());
    }

    @Override
    public CommitPoint getCommit() {
        return manifest.getCommit();
    }

    @Override
    public int getChunkCount() {
        return chunks.getCount();
    }

    @Override
    public int getChunkBytes(int chunkIndex) {
        return chunks.getChunk(chunkIndex).length();
    }

    @Override
    public long getByteCount() {
        return chunks.getByteCount();
    }

    @Override
    public long getWrittenBytes() {
        return writtenBytes.get();
    }

    @Override
    public long getVerifiedBytes() {
        return verifiedBytes.get();
    }

    @Override
    public boolean pollIdle() {
        if (job != null && job.isDone()) {
            job.takeFiles();
            job = null;
        }
        return job == null;
    }

    @Override
    public void writeChunks(List<byte[]> contents) {
        startJob(JobQueue.Priority.TRANSFER, context -> {
            for (byte[] content : contents) {
                context.checkCancelled();
                writeChunk(content);
            }
        });
    }

    private void writeChunk(byte[] content) {
        CheckpointChunks.Chunk chunk = chunks.getChunk(nextChunkIndex);
        if (content.length != chunk.length()) {
            throw new CorruptionException(
                    "chunk " + nextChunkIndex + " has " + content.length + " bytes, expected " + chunk.length());
        }
        chunks.hashChunk(nextChunkIndex++, content);
        try {
            if (file == null) {
                file = directory.createRawFile(chunk.file());
            }
            file.append(ByteBuffer.wrap(content));
            if (chunk.isLastOfFile() || (chunk.position() + chunk.length()) % SYNC_INTERVAL_BYTES == 0) {
                file.sync();
            }
            if (chunk.isLastOfFile()) {
                file.close();
                file = null;
            }
        } catch (IOException e) {
            throw new StoreException("cannot write " + chunk.file().getFileName() + ": " + e, e);
        }
        writtenBytes.addAndGet(content.length);
    }

    @Override
    public void verifyAndPublish(String anchor, CommitRecord logged) {
        startJob(JobQueue.Priority.TRANSFER_VERIFICATION, context -> {
            String actual = chunks.computeAnchor();
            if (!actual.equals(anchor)) {
                throw new CorruptionException("the checkpoint has the hash " + actual + ", but the log has " + anchor);
            }
            TaskReport.Content content = TaskInspector.verifyFiles(
                    shared.fileSystem(),
                    manifest,
                    reference -> directory.openFile(reference).observeReads(byteCount -> {
                        context.checkCancelled();
                        verifiedBytes.addAndGet(byteCount);
                    }),
                    unusedAudit -> {});
            TaskInspector.verifyAgainstLog(content, logged);
            directory.publishManifest(manifestBytes);
        });
    }

    private void startJob(JobQueue.Priority priority, Consumer<JobContext> work) {
        emptyStoreCheck.run();
        if (!pollIdle()) {
            throw new IllegalStateException("the previous job of the transfer has not ended");
        }
        job = new BackgroundJob(directory, 0, work);
        job.setDoneAction(onJobDone);
        shared.jobs().submitJob(job, priority, 0);
    }

    /** Waits only for a job that is executing. Never throws. */
    void cancel() {
        if (job != null) {
            job.cancel();
        }
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            LOG.warn("Cannot close an unfinished file of a transfer", e);
        }
        file = null;
    }
}
