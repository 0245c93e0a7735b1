package dev.attest.task;

import dev.attest.changelog.LogDamageException;
import dev.attest.control.WorkerId;
import dev.attest.log.LogException;
import dev.attest.protocol.Follower;
import dev.attest.runtime.Backoff;
import dev.attest.store.CheckpointReceiver;
import dev.attest.store.StoreException;
import dev.attest.transfer.CheckpointClient;
import dev.attest.transfer.Transfer;
import dev.attest.transfer.TransferException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a rebuild with a {@link Transfer} from the task's owner. The rebuild goes on until the owner offers a
 * checkpoint, so an unreachable peer costs no time.
 */
final class PeerCopySource implements CopySource {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerCopySource.class);

    private final int partition;
    private final LocalCopy copy;
    private final TaskContext context;
    private final Backoff offerBackoff = new Backoff(50, 2_000);
    private @Nullable CheckpointClient client;
    private @Nullable CompletableFuture<byte[]> offer;
    private @Nullable Transfer transfer;
    private long startMs;
    private long nextRequestMs = Long.MIN_VALUE;
    private int failureCount;

    PeerCopySource(int partition, LocalCopy copy, TaskContext context) {
        this.partition = partition;
        this.copy = copy;
        this.context = context;
    }

    @Override
    public boolean advanceCopy(Follower follower, TaskHost host) {
        if (transfer == null && !needsState()) {
            cancel();
            return false;
        }
        try {
            if (transfer == null) {
                pollOffer(follower, host);
            }
            if (transfer == null) {
                return false;
            }
            if (!transfer.poll()) {
                if (transfer.needsSource()
                        && !Objects.requireNonNull(client).source().equals(findOwner())) {
                    throw new TransferException("the source no longer owns the task");
                }
                copy.setTransferProgress(transfer.describeProgress());
                return true;
            }
            LOGGER.info(
                    "Task {}: {} and verified them in {} ms",
                    partition,
                    transfer.describeProgress(),
                    host.getNowMs() - startMs);
            failureCount = 0;
        } catch (TransferException | StoreException | LogDamageException | LogException e) {
            // If the fault is the disk's or the log's, the rebuild finds it too.
            LOGGER.warn("Task {}: discarding the transfer, and reading the changelog: {}", partition, e.getMessage());
            // A new transfer discards the rebuild, so the delay doubles until a rebuild fits into it.
            long delayMs =
                    Math.max(host.getNowMs() - startMs, context.settings().progressTimeoutMs());
            nextRequestMs = host.getNowMs() + delayMs * ((1L << Math.min(failureCount++, 20)) - 1);
        }
        cancel();
        return false;
    }

    private boolean needsState() {
        return copy.getRebuildReason() != null
                && context.transfers().getSettings().bytesPerSecond() > 0
                && copy.isOpen()
                && (copy.getLastCommit() == null || !copy.open().isComplete());
    }

    private @Nullable WorkerId findOwner() {
        var placement = context.ownership().control().getTask(partition).placement();
        return placement == null ? null : placement.value().owner();
    }

    private void pollOffer(Follower follower, TaskHost host) {
        if (client == null || offer == null) {
            WorkerId owner = findOwner();
            if (owner == null || owner.equals(context.ownership().worker()) || !host.hasReached(nextRequestMs)) {
                return;
            }
            startMs = host.getNowMs();
            client = new CheckpointClient(context.transfers(), owner, partition, host.createId(), host);
            offer = client.pinCheckpoint(copy.getChangelogOffset());
        }
        if (!offer.isDone()) {
            return;
        }
        if (offer.isCompletedExceptionally()
                || offer.join().length == 0
                || !client.source().equals(findOwner())) {
            nextRequestMs = host.getNowMs() + offerBackoff.recordFailure(host.getNowMs());
            cancel();
            return;
        }
        CheckpointReceiver receiver = copy.open().receiveCheckpoint(offer.join(), host::wake);
        long availableBytes = context.directory().getFreeBytes();
        if (receiver.getByteCount() - copy.getDiskBytes() > availableBytes) {
            throw new TransferException("the checkpoint has " + receiver.getByteCount() + " bytes, but only "
                    + availableBytes + " are free");
        }
        follower.reset();
        // The fallback must advance before placement takes the copy for a stuck one.
        long timeoutMs = context.settings().progressTimeoutMs() / 2;
        transfer = new Transfer(client, receiver, follower.getChangelog(), copy::wipeForTransfer, timeoutMs);
    }

    /** Ends the transfer, if any. The store's next open deletes its files, unless their manifest was published. */
    void cancel() {
        if (client != null) {
            client.releasePin();
        }
        if (transfer != null) {
            transfer.close();
            copy.setTransferProgress(null);
            copy.close();
        }
        client = null;
        offer = null;
        transfer = null;
    }
}
