package dev.attest.transfer;

import dev.attest.changelog.Changelog;
import dev.attest.log.OffsetRange;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import dev.attest.store.CheckpointReceiver;
import dev.attest.store.CommitRecord;
import dev.attest.store.TransferProgress;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The target's side of one transfer, from a source's offer to its published manifest. Any exception ends it. */
public final class Transfer implements AutoCloseable {
    private static final long RENEWAL_INTERVAL_MS = CheckpointServer.PIN_TIMEOUT_MS / 6;

    private enum Step {
        CHECK_OFFER,
        STREAM,
        VERIFY,
        DONE
    }

    private final CheckpointClient client;
    private final Changelog changelog;
    private final Scheduling scheduling;
    private final CheckpointReceiver receiver;
    private final OfferCheck check;
    private final ChunkStream stream;
    private Step step = Step.CHECK_OFFER;
    private @Nullable CommitRecord logged;
    private long lastProgressMs;
    private long lastRenewalMs;
    private @Nullable Request<OffsetRange> offsets;

    /**
     * @param response the result of {@link CheckpointClient#pinCheckpoint}
     * @param receiverFactory takes the offered manifest
     */
    public Transfer(
            CheckpointClient client,
            byte[] response,
            Changelog changelog,
            Function<byte[], CheckpointReceiver> receiverFactory) {
        this.client = client;
        this.changelog = changelog;
        scheduling = changelog.scheduling();
        Offer offer = Offer.decode(response);
        receiver = receiverFactory.apply(offer.manifest());
        try {
            // The stream holds no resource before its first poll, whereas the check opens a cursor.
            stream = new ChunkStream(client, receiver);
            check = new OfferCheck(offer, receiver.getCommit(), changelog);
        } catch (RuntimeException e) {
            receiver.close();
            throw e;
        }
        lastProgressMs = scheduling.getNowMs();
        lastRenewalMs = lastProgressMs;
    }

    /**
     * Returns whether the manifest is published.
     *
     * @param timeoutMs the longest wait for the source or for Kafka
     * @param isOwner whether the task waits for this copy, whose verification then yields to no other task
     */
    public boolean poll(long timeoutMs, boolean isOwner) {
        long nowMs = scheduling.getNowMs();
        if (step != Step.CHECK_OFFER && stream.getAwaitedRequest() == null) {
            lastProgressMs = nowMs;
        }
        advanceSteps();
        boolean needsSource = step == Step.CHECK_OFFER || step == Step.STREAM;
        if (scheduling.hasReached(lastRenewalMs + RENEWAL_INTERVAL_MS)) {
            lastRenewalMs = nowMs;
            offsets = changelog.requestOffsets();
            if (needsSource) {
                client.renewPin();
            }
        }
        if (step != Step.DONE
                && offsets != null
                && offsets.poll()
                && offsets.getResult().start() > receiver.getCommit().offset()) {
            throw new TransferException("the changelog no longer has the commits after the checkpoint");
        }
        if (needsSource) {
            checkTimeout(timeoutMs);
        }
        if (step == Step.VERIFY) {
            receiver.setAwaitedByOwner(isOwner);
            receiver.setThrottled(!isOwner && client.service().getThrottle().isOverloaded());
            scheduling.scheduleStep(CopyThrottle.POLL_INTERVAL_MS);
        }
        return step == Step.DONE;
    }

    private void checkTimeout(long timeoutMs) {
        Request<byte[]> awaited = stream.getAwaitedRequest();
        if ((step == Step.STREAM && awaited == null) || !scheduling.hasReached(lastProgressMs + timeoutMs)) {
            return;
        }
        if (awaited == null) {
            throw new TransferException("the changelog has not confirmed the offer within " + timeoutMs + " ms");
        }
        String reason = "the source has sent nothing for " + timeoutMs + " ms"
                + (awaited.getLastFailure() == null ? "" : ": " + awaited.getLastFailure());
        client.service().failStreams(client.source(), reason);
        throw new TransferException(reason);
    }

    private void advanceSteps() {
        if (step == Step.CHECK_OFFER && (logged = check.poll()) != null) {
            step = Step.STREAM;
            lastProgressMs = scheduling.getNowMs();
        }
        if (step == Step.STREAM && stream.poll()) {
            stream.close();
            receiver.verifyAndPublish(Objects.requireNonNull(logged));
            step = Step.VERIFY;
        }
        if (step == Step.VERIFY && receiver.pollIdle()) {
            step = Step.DONE;
        }
    }

    /** Returns the changelog offset of the checkpoint's commit. */
    public long getCommitOffset() {
        return receiver.getCommit().offset();
    }

    public TransferProgress getProgress() {
        return receiver.getProgress();
    }

    @Override
    public void close() {
        check.close();
        stream.close();
        receiver.close();
    }
}
