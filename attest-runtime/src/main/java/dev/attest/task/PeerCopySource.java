package dev.attest.task;

import dev.attest.changelog.LogDamageException;
import dev.attest.control.ControlView;
import dev.attest.control.WorkerId;
import dev.attest.log.LogException;
import dev.attest.protocol.Follower;
import dev.attest.runtime.Backoff;
import dev.attest.store.CheckpointReceiver;
import dev.attest.store.TransferProgress;
import dev.attest.store.error.StoreException;
import dev.attest.transfer.CheckpointClient;
import dev.attest.transfer.StandbyOffsets;
import dev.attest.transfer.Transfer;
import dev.attest.transfer.TransferException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a restoring copy takes another worker's files by a {@link Transfer}, instead of reading the changelog. */
final class PeerCopySource {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerCopySource.class);
    private static final long MIN_RETRY_DELAY_MS = 20;
    private static final long MAX_RETRY_DELAY_MS = 5_000;
    private static final long DISK_POLL_INTERVAL_MS = 1_000;

    /** A copy that has commits replays this long first. Most replays end sooner, and the others yield an estimate. */
    private static final long REPLAY_SAMPLE_MS = 1_000;

    /** The bytes that a transfer copies in the time in which a replay applies one byte of changelog. */
    private static final int SPEED_RATIO = 4;

    /**
     * The fixed time of a transfer, in minimum sizes. The replay pauses meanwhile, and so does a takeover by this copy
     * (journal/handover.md).
     */
    private static final int SETUP_COST_FACTOR = 64;

    private record Attempt(CheckpointClient client, CompletableFuture<byte[]> offer, long startMs) {
        boolean isRefused() {
            return offer.isDone() && (offer.isCompletedExceptionally() || offer.join().length == 0);
        }
    }

    private final int partition;
    private final LocalCopy copy;
    private final WorkerContext context;
    private final BooleanSupplier isChangelogTruncated;
    private Backoff offerBackoff = createBackoff();
    private @Nullable Attempt attempt;
    private @Nullable Transfer transfer;
    private long restoreStartMs = Long.MAX_VALUE;
    private long nextAttemptMs = Long.MIN_VALUE;
    private long firstAttemptMs;
    private long reservedBytes;
    private long awaitedBytes;

    /** One transfer per restore: if it outlasted the truncation delay, so that the copy is wiped, the next would too. */
    private boolean hasPublished;

    private int refusalCount;
    private int attemptCount;
    private int failureCount;
    private boolean mayHaveReceivedFiles = true;

    PeerCopySource(int partition, LocalCopy copy, WorkerContext context, BooleanSupplier isChangelogTruncated) {
        this.isChangelogTruncated = isChangelogTruncated;
        this.partition = partition;
        this.copy = copy;
        this.context = context;
    }

    private static Backoff createBackoff() {
        return new Backoff(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
    }

    /** Does a bounded amount of work. Returns false if {@code follower} should read the changelog now. */
    boolean advanceCopy(Follower follower, boolean isOwner, TaskHost host) {
        if (transfer == null && isOwner) {
            // If another worker had the state, placement would make that one the owner.
            finishRestore();
            return false;
        }
        if (transfer == null) {
            boolean isPaused = !copy.open().isComplete()
                    && context.transfers().getThrottle().pollPause(host);
            if (hasPublished || !context.transfers().isEnabled()) {
                return isPaused;
            }
            if (isAwaitingDiskSpace(host)) {
                return true;
            }
            if (!pollOffer(follower, host)) {
                return isPaused || isAwaitingOffer(host);
            }
            if (!copy.pollCheckpoint(host)) {
                return true;
            }
        }
        return attempt != null && advanceTransfer(attempt, follower, isOwner, host);
    }

    /** Returns the changelog offset of the checkpoint that is being received, or {@link StandbyOffsets#NONE}. */
    long getCheckpointOffset() {
        return transfer == null ? StandbyOffsets.NONE : transfer.getCommitOffset();
    }

    /** Returns whether a source has offered a checkpoint. */
    private boolean pollOffer(Follower follower, TaskHost host) {
        if (copy.isDamaged()) {
            // The follower wipes it, once the changelog is known to rebuild it.
            cancelRestore();
            return false;
        }
        restoreStartMs = Math.min(restoreStartMs, host.getNowMs());
        if (attempt != null && attempt.isRefused()) {
            refusalCount += attempt.offer().isCompletedExceptionally() ? 0 : 1;
            nextAttemptMs = host.getNowMs() + offerBackoff.recordFailure(host.getNowMs());
            attempt = null;
        }
        if (attempt == null && host.hasReached(nextAttemptMs)) {
            requestOffer(follower, host);
        }
        return attempt != null && attempt.offer().isDone() && !attempt.isRefused();
    }

    private void requestOffer(Follower follower, TaskHost host) {
        long minBytes =
                isChangelogTruncated.getAsBoolean() ? 0 : context.transfers().getMinBytes();
        long maxBytes = computeMaxBytes(follower, host);
        List<WorkerId> sources = maxBytes > minBytes ? listSources() : List.of();
        if (sources.isEmpty()) {
            return;
        }
        if (!hasEndpoint(context.ownership().worker())) {
            // No source would accept this worker's key yet.
            nextAttemptMs = host.getNowMs() + MIN_RETRY_DELAY_MS;
            host.scheduleStep(MIN_RETRY_DELAY_MS);
            return;
        }
        if (attemptCount == 0) {
            firstAttemptMs = host.getNowMs();
        }
        WorkerId source = sources.get(attemptCount++ % sources.size());
        CheckpointClient client = new CheckpointClient(context.transfers(), source, partition, host.createId(), host);
        attempt = new Attempt(
                client, client.pinCheckpoint(copy.getChangelogOffset(), minBytes, maxBytes), host.getNowMs());
    }

    /** Returns the size up to which the transfer of a checkpoint ends sooner than the replay. */
    private long computeMaxBytes(Follower follower, TaskHost host) {
        if (copy.getLastCommit() == null) {
            return Long.MAX_VALUE;
        }
        // A copy that the log contradicts must halt the task, and not be replaced.
        return follower.isAnchored() && host.hasReached(restoreStartMs + REPLAY_SAMPLE_MS)
                ? SPEED_RATIO * follower.estimateLagBytes()
                        - SETUP_COST_FACTOR * context.transfers().getMinBytes()
                : 0;
    }

    /** An empty copy waits briefly, since a rebuild would compete with the transfer that discards it. */
    private boolean isAwaitingOffer(TaskHost host) {
        long timeoutMs = context.settings().progressTimeoutMs() / 5;
        // After a restart, the first attempt has to wait until the peer port opens.
        return failureCount == 0
                && !copy.isDamaged()
                && copy.getLastCommit() == null
                && !host.hasReached(attemptCount == 0 ? restoreStartMs + 2 * timeoutMs : firstAttemptMs + timeoutMs)
                && refusalCount < listSources().size();
    }

    /** Returns the owner and then the other standbys, as far as they have a peer port. */
    private List<WorkerId> listSources() {
        var placement = getControl().getTask(partition).placement();
        return placement == null
                ? List.of()
                : Stream.concat(Stream.ofNullable(placement.value().owner()), placement.value().standbys().stream())
                        .filter(worker -> !worker.equals(context.ownership().worker()) && hasEndpoint(worker))
                        .toList();
    }

    private boolean hasEndpoint(WorkerId worker) {
        return getControl().getEndpoints().findRecord(worker) != null;
    }

    private ControlView getControl() {
        return context.ownership().control();
    }

    private boolean advanceTransfer(Attempt current, Follower follower, boolean isOwner, TaskHost host) {
        long elapsedMs = host.getNowMs() - current.startMs();
        try {
            if (transfer == null) {
                transfer = startTransfer(current, follower, host);
            }
            // The changelog must take over before placement takes the copy for a stuck one. An owner's input waits.
            if (!transfer.poll(context.settings().progressTimeoutMs() / (isOwner ? 10 : 3), isOwner)) {
                copy.setTransferProgress(transfer.getProgress());
                return true;
            }
            LOGGER.info(
                    "Task {}: received and verified {} bytes from worker {} in {} ms",
                    partition,
                    transfer.getProgress().totalBytes(),
                    current.client().source(),
                    elapsedMs);
            finishRestore();
            hasPublished = !isOwner;
            context.listener().onTransferEnd(partition, true);
        } catch (TransferException | StoreException | LogDamageException | LogException e) {
            // If the fault is the disk's or the log's, the follower finds it too.
            LOGGER.warn(
                    "Task {}: {}, because the transfer from worker {} failed: {}",
                    partition,
                    awaitedBytes > 0 ? "waiting for disk space" : "reading the changelog",
                    current.client().source(),
                    e.getMessage());
            endAttempt();
            // A transfer pauses the follower, whose share of the time must grow. Only one whose files are kept may
            // be repeated at once.
            failureCount = Math.max(failureCount, e instanceof StoreException ? 1 : 0);
            nextAttemptMs = host.getNowMs()
                    + Math.max(elapsedMs, REPLAY_SAMPLE_MS) * ((1L << Math.min(failureCount++, 20)) - 1);
            context.listener().onTransferEnd(partition, false);
            if (isOwner || e instanceof StoreException) {
                deleteReceivedFiles();
            }
        }
        return awaitedBytes > 0;
    }

    private Transfer startTransfer(Attempt current, Follower follower, TaskHost host) {
        mayHaveReceivedFiles = true;
        follower.reset();
        return new Transfer(
                current.client(),
                current.offer().join(),
                follower.getChangelog(),
                manifest -> openReceiver(manifest, host));
    }

    /** Reserves the space, because a transfer fills a disk faster than {@link DiskSpace} samples it. */
    private CheckpointReceiver openReceiver(byte[] manifest, TaskHost host) {
        boolean isEmpty = copy.getLastCommit() == null;
        CheckpointReceiver receiver = copy.receiveCheckpoint(manifest, host);
        TransferProgress progress = receiver.getProgress();
        long missingBytes = progress.totalBytes() - progress.receivedBytes();
        if (!context.diskSpace().tryReserveBytes(missingBytes)) {
            receiver.close();
            // A rebuild would need the same space, but a replay less.
            awaitedBytes = isEmpty ? missingBytes : 0;
            throw new TransferException("its " + missingBytes + " bytes would leave too little free disk space");
        }
        reservedBytes = missingBytes;
        return receiver;
    }

    private boolean isAwaitingDiskSpace(TaskHost host) {
        if (awaitedBytes > 0 && host.hasReached(nextAttemptMs)) {
            nextAttemptMs = host.getNowMs() + DISK_POLL_INTERVAL_MS;
            if (context.diskSpace().tryReserveBytes(awaitedBytes)) {
                context.diskSpace().releaseBytes(awaitedBytes);
                cancelRestore();
            }
        }
        return awaitedBytes > 0;
    }

    /** Ends the transfer, if any. Its complete files stay for the next one. */
    void cancelRestore() {
        endAttempt();
        restoreStartMs = Long.MAX_VALUE;
        nextAttemptMs = Long.MIN_VALUE;
        offerBackoff = createBackoff();
        awaitedBytes = 0;
        hasPublished = false;
        refusalCount = 0;
        attemptCount = 0;
        failureCount = 0;
    }

    /** Ends the transfer, if any, and deletes what unfinished ones have left. */
    void finishRestore() {
        cancelRestore();
        deleteReceivedFiles();
    }

    private void deleteReceivedFiles() {
        if (mayHaveReceivedFiles) {
            mayHaveReceivedFiles = false;
            try {
                context.directory().deleteReceivedFiles(partition);
            } catch (StoreException e) {
                LOGGER.warn("Task {}: cannot delete the files of a transfer: {}", partition, e.getMessage());
            }
        }
    }

    private void endAttempt() {
        if (attempt != null) {
            attempt.client().releasePin();
            attempt = null;
        }
        if (transfer != null) {
            transfer.close();
            transfer = null;
            copy.setTransferProgress(null);
        }
        // Also without a transfer, whose constructor can throw after openReceiver.
        if (reservedBytes > 0) {
            context.diskSpace().releaseBytes(reservedBytes);
            reservedBytes = 0;
        }
    }
}
