package dev.attest.store.engine;

import dev.attest.store.CheckpointReceiver;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.FileChunk;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TransferProgress;
import dev.attest.store.commit.EncodedCommitRecord;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.StoreException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.FileReference;
import dev.attest.store.table.JobContext;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Owns the rule that a received manifest replaces a task's own only if it is later, and proved against the log. */
final class CheckpointInstaller implements CheckpointReceiver {
    private final SharedResources shared;
    private final TaskDirectory directory;
    private final TaskDirectory prefetchDirectory;
    private final boolean isPrefetch;

    /** The files whose entries an earlier prefetch has verified. */
    private final Set<FileReference> prefetchedFiles;

    private final byte[] manifestBytes;
    private final Manifest manifest;
    private final Runnable onJobDone;
    private final Runnable onClose;
    private final ChunkWriter writer;
    private final long totalBytes;
    private final AtomicLong receivedBytes = new AtomicLong();
    private final AtomicLong verifiedBytes = new AtomicLong();
    private @Nullable BackgroundJob job;
    private JobQueue.Priority verificationPriority = JobQueue.Priority.TRANSFER_VERIFICATION;
    private boolean hasWrittenOffer;
    private boolean isClosed;
    private volatile boolean isThrottled;

    /** Changes no file of the task. Without {@code taskDirectory}, it prefetches the checkpoint. */
    CheckpointInstaller(
            SharedResources shared,
            TaskIdentity identity,
            @Nullable TaskDirectory taskDirectory,
            TaskDirectory prefetchDirectory,
            byte[] manifestBytes,
            Runnable onJobDone,
            Runnable onClose) {
        this.shared = shared;
        this.prefetchDirectory = prefetchDirectory;
        isPrefetch = taskDirectory == null;
        directory = Objects.requireNonNullElse(taskDirectory, prefetchDirectory);
        this.manifestBytes = manifestBytes;
        this.onJobDone = onJobDone;
        this.onClose = onClose;
        manifest = Manifest.decode(manifestBytes);
        checkManifest(manifest, identity, isPrefetch ? null : directory.readManifest());
        List<FileReference> absentFiles = directory.selectMissingFiles(manifest.listFiles());
        prefetchedFiles = prefetchDirectory.selectPublishedFiles(isPrefetch ? manifest.listFiles() : absentFiles);
        List<FileReference> missingFiles = absentFiles.stream()
                .filter(file -> !prefetchedFiles.contains(file))
                .toList();
        totalBytes = sumBytes(manifest.listFiles());
        receivedBytes.set(totalBytes - sumBytes(missingFiles));
        writer = new ChunkWriter(directory, missingFiles);
    }

    private static void checkManifest(Manifest offered, TaskIdentity identity, @Nullable Manifest own) {
        if (!offered.identity().equals(identity)) {
            throw new CorruptionException("the checkpoint belongs to " + offered.identity() + ", expected " + identity);
        }
        long sequence = offered.getCommit().header().sequence();
        if (!offered.isProvable()) {
            throw new CorruptionException("the digests of commit " + sequence + " cannot prove the checkpoint");
        }
        if (own != null && sequence <= own.getCommit().header().sequence()) {
            throw new CorruptionException("the checkpoint has commit " + sequence + ", but the copy already has commit "
                    + own.getCommit().header().sequence());
        }
    }

    /** Saturates, since the lengths come from a peer. */
    private static long sumBytes(List<FileReference> files) {
        return (long) files.stream()
                .mapToDouble(file -> Math.abs((double) file.getDiskBytes()))
                .sum();
    }

    @Override
    public CommitPoint getCommit() {
        return manifest.getCommit();
    }

    @Override
    public List<FileChunk> listMissingChunks(int maxChunkBytes) {
        long missingBytes = totalBytes - receivedBytes.get();
        long freeBytes = directory.getFreeBytes();
        if (missingBytes > freeBytes) {
            throw new StoreException(
                    "the checkpoint needs " + missingBytes + " bytes, but only " + freeBytes + " are free", null);
        }
        return writer.listChunks(maxChunkBytes);
    }

    @Override
    public TransferProgress getProgress() {
        return new TransferProgress(totalBytes, receivedBytes.get(), verifiedBytes.get());
    }

    @Override
    public boolean pollIdle() {
        // Otherwise only an open store ends the deferral, and this worker may have none.
        shared.jobs().setRecovering(shared.recoveringCount().get() > 0);
        if (job != null && job.isDone()) {
            job.takeFiles();
            job = null;
        }
        return job == null;
    }

    @Override
    public void writeChunks(List<ByteBuffer> contents) {
        startJob(JobQueue.Priority.TRANSFER, context -> {
            writeOffer();
            for (ByteBuffer content : contents) {
                context.checkCancelled();
                receivedBytes.addAndGet(content.remaining());
                writer.writeChunk(content);
            }
        });
    }

    private void writeOffer() {
        if (!hasWrittenOffer) {
            hasWrittenOffer = true;
            directory.writeOffer(manifestBytes);
            if (!isPrefetch) {
                directory.takeFiles(prefetchDirectory, prefetchedFiles);
            }
        }
    }

    @Override
    public void verifyAndPublish(@Nullable CommitRecord logged) {
        if (isPrefetch != (logged == null)) {
            throw new IllegalArgumentException("logged must be null for a prefetch, and only then");
        }
        startJob(verificationPriority, context -> {
            if (!prefetchedFiles.isEmpty()) {
                writeOffer();
            }
            if (logged == null) {
                publishPrefetch(context);
                return;
            }
            AtomicReference<Manifest> proven = new AtomicReference<>();
            Consumer<TaskState> contentCheck = state -> {
                verifyEntries(state);
                TaskInspector.verifyAgainstLog(state.describeContent(manifest.identity()), logged);
                proven.set(TransferredRebuildStart.createProvenManifest(manifest, state, (EncodedCommitRecord) logged));
            };
            TaskInspector.verifyFiles(
                    shared.fileSystem(), manifest, file -> openObservedFile(file, context), contentCheck);
            directory.publishManifest(Objects.requireNonNull(proven.get()).encode());
        });
    }

    private void verifyEntries(TaskState state) {
        if (prefetchedFiles.isEmpty()) {
            TaskInspector.verifyEntries(state);
        } else {
            state.getStores()
                    .forEach(store ->
                            store.table().verifyNewContent(file -> !prefetchedFiles.contains(file.getReference())));
        }
    }

    private void publishPrefetch(JobContext context) {
        try {
            TaskInspector.verifyFiles(
                    shared.fileSystem(), manifest, file -> openObservedFile(file, context), this::verifyEntries);
        } catch (CorruptionException e) {
            // The next prefetch downloads every file again.
            directory.wipe();
            throw e;
        }
        directory.publishManifest(manifestBytes);
        directory.deleteUnnamedFiles(manifest.listFiles());
    }

    @Override
    public void setAwaitedByOwner(boolean isAwaited) {
        JobQueue.Priority oldPriority = verificationPriority;
        verificationPriority = isAwaited ? JobQueue.Priority.VERIFICATION : JobQueue.Priority.TRANSFER_VERIFICATION;
        if (job != null && verificationPriority != oldPriority) {
            shared.jobs().changePriority(job, oldPriority, verificationPriority);
        }
    }

    @Override
    public void setThrottled(boolean isThrottled) {
        this.isThrottled = isThrottled;
    }

    /** Reads of the result check for cancellation, and count as progress up to the size of the file. */
    private BlockFile openObservedFile(FileReference file, JobContext context) {
        AtomicLong unreadBytes = new AtomicLong(file.getDiskBytes());
        return directory.openFile(file).observeReads(byteCount -> {
            context.checkCancelled();
            if (isThrottled) {
                shared.fileSystem().pauseReader();
            }
            verifiedBytes.addAndGet(Math.max(0, Math.min(byteCount, unreadBytes.getAndAdd(-byteCount))));
        });
    }

    private void startJob(JobQueue.Priority priority, Consumer<JobContext> work) {
        if (isClosed || !pollIdle()) {
            throw new IllegalStateException("the receiver is closed, or its previous job has not ended");
        }
        job = new BackgroundJob(directory, 0, work);
        job.setDoneAction(onJobDone);
        shared.jobs().submitJob(job, priority, 0);
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            if (job != null) {
                job.cancel();
            }
            writer.close();
            onClose.run();
        }
    }
}
