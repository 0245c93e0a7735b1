package dev.attest.store.engine;

import dev.attest.store.io.BlockFile;
import dev.attest.store.io.FileReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Reads all blocks of a task's files now and then, so that damage is found before the blocks are needed. */
final class Scrubber {
    private static final int BLOCKS_PER_JOB = 256;
    private static final int CHECKPOINT_INTERVALS_BETWEEN_PASSES = 20;

    private final SharedResources shared;
    private final TaskDirectory directory;
    private final SplittableRandom random;
    private final List<FileReference> pendingFiles = new ArrayList<>();
    private long blockIndex;
    private long nextPassTimeMs = Long.MIN_VALUE;
    private @Nullable BackgroundJob job;

    Scrubber(SharedResources shared, TaskDirectory directory, SplittableRandom random) {
        this.shared = shared;
        this.directory = directory;
        this.random = random;
    }

    /** Rethrows the damage that the last job found, and starts the next one. */
    void advance(long nowMs, Map<FileReference, BlockFile> liveFiles) {
        if (shared.options().scrubBytesPerSecond() == 0 || (job != null && !job.isDone())) {
            return;
        }
        long intervalMs = shared.options().checkpointIntervalMs();
        if (job != null) {
            // A job opens its own descriptor, and fails harmlessly if a merge has replaced the file.
            if (liveFiles.containsKey(pendingFiles.get(0))) {
                job.takeFiles();
            }
            job = null;
            blockIndex += BLOCKS_PER_JOB;
            nextPassTimeMs = nowMs + CHECKPOINT_INTERVALS_BETWEEN_PASSES * intervalMs;
        } else if (nextPassTimeMs == Long.MIN_VALUE) {
            nextPassTimeMs = nowMs + intervalMs;
        } else if (nowMs >= nextPassTimeMs) {
            // A random order covers all files even if the task moves before a pass ends.
            liveFiles.keySet().forEach(file -> pendingFiles.add(random.nextInt(pendingFiles.size() + 1), file));
        }
        while (!pendingFiles.isEmpty()
                && (blockIndex >= pendingFiles.get(0).getBlockCount() || !liveFiles.containsKey(pendingFiles.get(0)))) {
            pendingFiles.remove(0);
            blockIndex = 0;
        }
        if (!pendingFiles.isEmpty()) {
            startJob(pendingFiles.get(0), blockIndex);
        }
    }

    boolean isIdle() {
        return job == null;
    }

    void cancel() {
        if (job != null) {
            job.cancel();
        }
    }

    private void startJob(FileReference reference, long firstBlockIndex) {
        long endBlockIndex = Math.min(reference.getBlockCount(), firstBlockIndex + BLOCKS_PER_JOB);
        job = new BackgroundJob(directory, 0, context -> {
            try (BlockFile file = directory.openFile(reference)) {
                file.verifyBlocks(firstBlockIndex, endBlockIndex);
            }
        });
        shared.jobs()
                .submitJob(job, JobQueue.Priority.SCRUB, (endBlockIndex - firstBlockIndex) * BlockFile.BLOCK_BYTES);
    }
}
