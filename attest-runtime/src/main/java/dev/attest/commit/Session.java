package dev.attest.commit;

import dev.attest.log.Log;
import dev.attest.log.TransactionWriter;
import dev.attest.runtime.Scheduling;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/**
 * One transactional ID, initialized once. Any transaction error ends the session for good: it never aborts and
 * continues, and never guesses an outcome.
 */
public final class Session {
    private final UUID id;
    private final CompletableFuture<TransactionWriter> writer;
    private @Nullable String endReason;

    public Session(UUID id, Log log, Scheduling scheduling) {
        this.id = id;
        writer = scheduling.watch(log.openWriter(id));
    }

    public UUID getId() {
        return id;
    }

    /** Returns whether a claim may name the session: initialized, so that a fence is final, and not ended. */
    public boolean isReady() {
        return !hasEnded() && writer.isDone() && !writer.isCompletedExceptionally();
    }

    public boolean hasEnded() {
        return endReason != null;
    }

    /** Ends the session. Its last transaction can still commit until it is fenced. */
    public void end(String reason) {
        if (endReason == null) {
            endReason = reason;
            var unused = writer.thenAccept(TransactionWriter::close);
        }
    }

    /** Returns why the session has ended or failed to start, or null. */
    @Nullable
    String pollEndReason() {
        if (writer.isCompletedExceptionally()) {
            end("initialization failed: " + Scheduling.describeFailure(writer));
        }
        return endReason;
    }

    /** See {@link TransactionWriter#prepareCommit}. Requires a ready session. */
    CompletableFuture<?> prepareCommit() {
        return writer.join().prepareCommit();
    }

    /** Requires a ready session. */
    long getAcknowledgedBatchCount() {
        return writer.join().getAcknowledgedBatchCount();
    }

    /** Requires a ready session. */
    long getThrottledMs() {
        return writer.join().getThrottledMs();
    }

    boolean isThrottled() {
        return isReady() && writer.join().isThrottled();
    }

    /** Returns what the session waits for, or null. */
    @Nullable
    String getWaitReason() {
        if (!writer.isDone()) {
            return "waiting for the transaction coordinator to start a session";
        }
        return isReady() ? writer.join().getWaitReason() : null;
    }

    /** Commits one transaction on a ready session. After a failure the caller ends the session. */
    public CompletableFuture<long[]> commit(
            Iterable<ProducerRecord<byte[], byte[]>> outputs, List<ProducerRecord<byte[], byte[]>> changelogRecords) {
        return writer.join().commit(outputs, changelogRecords);
    }
}
