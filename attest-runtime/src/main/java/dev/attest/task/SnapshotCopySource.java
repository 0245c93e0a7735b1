package dev.attest.task;

import dev.attest.protocol.Follower;
import dev.attest.runtime.Backoff;
import dev.attest.runtime.Stall;
import dev.attest.snapshot.SnapshotLoad;
import dev.attest.snapshot.SnapshotLoadException;
import dev.attest.store.CheckpointReceiver;
import dev.attest.store.SnapshotCatalog;
import dev.attest.store.TransferProgress;
import dev.attest.store.error.StoreException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads a snapshot into an empty or damaged copy whose changelog no longer holds the rebuild start. */
final class SnapshotCopySource {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotCopySource.class);
    private static final Stall LOADING = new Stall(Stall.Cause.RESTORING, "the copy loads a snapshot", 0);

    private final int partition;
    private final LocalCopy copy;
    private final WorkerContext context;
    private final Backoff backoff = new Backoff(500, 10_000);
    private @Nullable SnapshotCatalog needed;
    private @Nullable SnapshotLoad load;
    private @Nullable Stall failure;
    private long startMs;
    private long retryAtMs = Long.MIN_VALUE;
    private long reservedBytes;
    private boolean hasWiped;

    SnapshotCopySource(int partition, LocalCopy copy, WorkerContext context) {
        this.partition = partition;
        this.copy = copy;
        this.context = context;
    }

    /** Returns whether {@code follower} has found that the copy needs a snapshot, which takes no claim. */
    boolean pollNeed(Follower follower) {
        SnapshotCatalog found = follower.takeNeededSnapshots();
        needed = found == null ? needed : found;
        return found != null;
    }

    boolean isLoading() {
        return load != null;
    }

    /** Returns whether the copy has no source but snapshots and peers. */
    boolean isNeeded() {
        return needed != null || failure != null;
    }

    /** Does a bounded amount of work. Returns false if {@code follower} should read the changelog now. */
    boolean advanceCopy(Follower follower, TaskHost host) {
        if (load == null) {
            pollNeed(follower);
            if (!isNeeded()) {
                return false;
            }
            copy.open();
            if (copy.getLastCommit() != null) {
                needed = null;
                failure = null;
            }
            if (needed == null) {
                return false;
            }
            if (!copy.pollWipe(host) || !host.hasReached(retryAtMs)) {
                return true;
            }
            follower.reset();
            startMs = host.getNowMs();
            load = new SnapshotLoad(
                    context.snapshots(),
                    context.settings().applicationId(),
                    context.monitor().getDescription().clusterId(),
                    needed,
                    follower.getChangelog(),
                    createTarget(host));
        }
        advanceLoad(load, host);
        return true;
    }

    private void advanceLoad(SnapshotLoad current, TaskHost host) {
        try {
            boolean isPublished = current.poll();
            current.setAwaitedByOwner(context.ownership()
                    .control()
                    .getTask(partition)
                    .isOwner(context.ownership().worker()));
            TransferProgress progress = current.getProgress();
            copy.setTransferProgress(progress);
            if (!isPublished && !hasWiped) {
                return;
            }
            if (isPublished) {
                LOGGER.info(
                        "Task {}: loaded and verified a snapshot of {} bytes in {} ms",
                        partition,
                        progress == null ? 0 : progress.totalBytes(),
                        host.getNowMs() - startMs);
                context.listener().onSnapshotLoad(partition, true);
                needed = null;
                failure = null;
            }
            // After a wipe, a peer's files come first.
            cancelLoad();
            deleteReceivedFiles();
        } catch (SnapshotLoadException e) {
            LOGGER.error("This copy waits: {}", e.getMessage());
            context.listener().onSnapshotLoad(partition, false);
            // Another worker can have a copy, or access to the store. The follower finds the catalog of the next
            // attempt.
            failure = new Stall(Stall.Cause.RESTORING, String.valueOf(e.getMessage()), 0, true);
            needed = null;
            retryAtMs = host.getNowMs() + backoff.recordFailure(host.getNowMs());
            cancelLoad();
        }
        host.scheduleStep(0);
    }

    private SnapshotLoad.Target createTarget(TaskHost host) {
        return new SnapshotLoad.Target() {
            @Override
            public @Nullable CheckpointReceiver pollReceiver(byte[] checkpoint) {
                if (copy.isDamaged()) {
                    hasWiped = true;
                    copy.wipeIfDamaged();
                    return null;
                }
                releaseSpace();
                CheckpointReceiver receiver = copy.receiveCheckpoint(checkpoint, host);
                reservedBytes = reserveSpace(receiver, context.diskSpace());
                return receiver;
            }

            @Override
            public void deleteReceivedFiles() {
                SnapshotCopySource.this.deleteReceivedFiles();
            }
        };
    }

    /** Returns the reserved bytes, or closes {@code receiver} and throws {@link StoreException}. */
    static long reserveSpace(CheckpointReceiver receiver, DiskSpace diskSpace) {
        long missingBytes =
                receiver.getProgress().totalBytes() - receiver.getProgress().receivedBytes();
        if (!diskSpace.tryReserveBytes(missingBytes)) {
            receiver.close();
            throw new StoreException("its " + missingBytes + " bytes would leave too little free disk space", null);
        }
        return missingBytes;
    }

    private void releaseSpace() {
        context.diskSpace().releaseBytes(reservedBytes);
        reservedBytes = 0;
    }

    private void deleteReceivedFiles() {
        try {
            context.directory().deleteReceivedFiles(partition);
        } catch (StoreException e) {
            LOGGER.warn("Task {}: cannot delete the files of a snapshot: {}", partition, e.getMessage());
        }
    }

    /** Returns the changelog offset of the snapshot that is being received, or {@link Long#MAX_VALUE}. */
    long getCommitOffset() {
        return load == null ? Long.MAX_VALUE : load.getCommitOffset();
    }

    /** Returns what the copy waits for, or null unless it needs a snapshot. */
    @Nullable
    Stall findBlocker() {
        if (copy.getLastCommit() != null || !isNeeded()) {
            return null;
        }
        return failure == null || (load != null && load.isReceiving()) ? LOADING : failure;
    }

    /** Ends the load, if any. Its complete files stay for the next one. */
    void cancelLoad() {
        if (load != null) {
            load.close();
            load = null;
            hasWiped = false;
            copy.setTransferProgress(null);
            releaseSpace();
        }
    }
}
