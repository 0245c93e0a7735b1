package dev.attest.transfer;

import dev.attest.changelog.ChainCheck;
import dev.attest.changelog.Changelog;
import dev.attest.changelog.CommitReader;
import dev.attest.changelog.RebuildStartSearch;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import dev.attest.store.CheckpointReceiver;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.TransferProgress;
import dev.attest.store.io.ByteReader;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The target's side of one transfer, from a pinned checkpoint to its published manifest. Any exception ends it. */
public final class Transfer implements AutoCloseable {
    private enum Step {
        /** No file is deleted unless the changelog can rebuild the task. */
        CHECK_LOG_START,
        READ_COMMIT,
        STREAM,
        REQUEST_ANCHOR,
        READ_ANCHOR,
        VERIFY,
        DONE
    }

    private final CheckpointClient client;
    private final CheckpointReceiver receiver;
    private final Changelog changelog;
    private final Scheduling scheduling;
    private final Runnable emptyStore;
    private final long timeoutMs;
    private final RebuildStartSearch search;
    private final ChunkStream stream;
    private Step step = Step.CHECK_LOG_START;
    private @Nullable CommitReader reader;
    private @Nullable CommitRecord logged;
    private @Nullable Request<byte[]> anchorOffset;
    private long lastProgressMs;
    private long lastRenewalMs;

    /**
     * @param emptyStore wipes the store of {@code receiver}, unless it is empty
     * @param timeoutMs the longest wait for the source or for Kafka
     */
    public Transfer(
            CheckpointClient client,
            CheckpointReceiver receiver,
            Changelog changelog,
            Runnable emptyStore,
            long timeoutMs) {
        this.client = client;
        this.receiver = receiver;
        this.changelog = changelog;
        this.emptyStore = emptyStore;
        this.timeoutMs = timeoutMs;
        scheduling = changelog.scheduling();
        search = new RebuildStartSearch(changelog, 0);
        stream = new ChunkStream(client, receiver);
        lastProgressMs = scheduling.getNowMs();
        lastRenewalMs = lastProgressMs;
    }

    /** Returns whether the manifest is published. */
    public boolean poll() {
        long nowMs = scheduling.getNowMs();
        for (Step next = advanceStep(); next != step; next = advanceStep()) {
            step = next;
            lastProgressMs = nowMs;
        }
        if (needsSource() && scheduling.hasReached(lastRenewalMs + CheckpointServer.PIN_TIMEOUT_MS / 6)) {
            lastRenewalMs = nowMs;
            client.renewPin();
        }
        Request<byte[]> awaited = step == Step.STREAM ? stream.getAwaitedRequest() : anchorOffset;
        if (step == Step.VERIFY || (step == Step.STREAM && awaited == null)) {
            lastProgressMs = nowMs;
        } else if (step != Step.DONE && scheduling.hasReached(lastProgressMs + timeoutMs)) {
            String failure = awaited == null ? null : awaited.getLastFailure();
            throw new TransferException("step " + step + " has not advanced for " + timeoutMs + " ms"
                    + (failure == null ? "" : ": " + failure));
        }
        return step == Step.DONE;
    }

    /** Returns whether the transfer fails if the source stops running the task. */
    public boolean needsSource() {
        return step.compareTo(Step.READ_ANCHOR) < 0;
    }

    public TransferProgress describeProgress() {
        return new TransferProgress(
                receiver.getByteCount(),
                receiver.getWrittenBytes(),
                Math.min(receiver.getByteCount(), receiver.getVerifiedBytes() / 3));
    }

    private Step advanceStep() {
        return switch (step) {
            case CHECK_LOG_START -> checkLogStart() ? Step.READ_COMMIT : step;
            case READ_COMMIT -> checkCommit() ? Step.STREAM : step;
            case STREAM -> streamChunks() ? Step.REQUEST_ANCHOR : step;
            case REQUEST_ANCHOR -> Objects.requireNonNull(anchorOffset).poll() ? Step.READ_ANCHOR : step;
            case READ_ANCHOR -> readAnchor() ? Step.VERIFY : step;
            case VERIFY -> receiver.pollIdle() ? Step.DONE : step;
            case DONE -> step;
        };
    }

    private boolean checkLogStart() {
        if (!search.pollLastStableCommit()) {
            return false;
        }
        search.close();
        return true;
    }

    /** A published commit that the log lacks would halt the task, so a forked source must fail here. */
    private boolean checkCommit() {
        CommittedRecord commit = pollCommitAt(receiver.getCommit().offset());
        if (commit == null) {
            return false;
        }
        new ChainCheck(changelog.partition(), receiver.getCommit()).accept(commit);
        logged = commit.record();
        emptyStore.run();
        return true;
    }

    private boolean streamChunks() {
        if (!stream.poll()) {
            return false;
        }
        stream.close();
        anchorOffset = client.sendWithRetries(TransferRequest.Operation.ANCHOR, 0);
        return true;
    }

    private boolean readAnchor() {
        long offset = new ByteReader(Objects.requireNonNull(anchorOffset).getResult()).readLong();
        CommittedRecord commit = pollCommitAt(offset);
        if (commit == null) {
            return false;
        }
        String anchor = CheckpointServer.findAnchor(commit.record().getHeader());
        if (anchor == null) {
            throw new TransferException("the commit at offset " + offset + " has no anchor");
        }
        client.releasePin();
        receiver.verifyAndPublish(anchor, Objects.requireNonNull(logged));
        return true;
    }

    private @Nullable CommittedRecord pollCommitAt(long offset) {
        if (offset < 0) {
            throw new TransferException("the source names the changelog offset " + offset);
        }
        if (reader == null) {
            reader = new CommitReader(changelog, offset);
            reader.expediteFetches();
        }
        CommittedRecord commit = reader.poll();
        if (commit != null) {
            closeReader();
        }
        return commit;
    }

    private void closeReader() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }

    @Override
    public void close() {
        search.close();
        stream.close();
        closeReader();
    }
}
