package dev.attest.log.kafka.protocol;

import dev.attest.log.BatchSource;
import dev.attest.log.MarkerCheck;
import dev.attest.log.TransactionId;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The blocking use of one transaction's {@link MarkerCheck}, which starts only when it is needed. */
final class CommitConfirmation implements AutoCloseable {
    private static final long POLL_INTERVAL_MS = 20;

    /** The time for finding an abort marker before a commit request is first repeated. */
    private static final long ABORT_SEARCH_TIMEOUT_MS = 200;

    private final BatchSource source;
    private final TransactionId transaction;
    private final Map<TopicPartition, TransactionalProducer.WrittenRange> ranges;
    private volatile @Nullable MarkerCheck check;

    CommitConfirmation(
            BatchSource source,
            ProducerEpoch producer,
            Map<TopicPartition, TransactionalProducer.WrittenRange> ranges) {
        this.source = source;
        this.ranges = ranges;
        transaction = new TransactionId(producer.producerId(), producer.epoch());
    }

    /** Throws if a partition is known to have aborted the transaction. A commit request would then tear it. */
    void requireNoAbort() throws InterruptedException {
        pollResult(check == null ? ABORT_SEARCH_TIMEOUT_MS : 0);
    }

    /** Returns once every partition has committed the transaction. */
    void requireCommit(long timeoutMs) throws InterruptedException {
        if (!pollResult(timeoutMs)) {
            throw new TimeoutException("delivery.timeout.ms (" + timeoutMs + ") elapsed while " + getWaitReason());
        }
    }

    /** Thread-safe. */
    @Nullable
    String getWaitReason() {
        MarkerCheck current = check;
        return current == null || current.getResult().isDone() ? null : current.describeWait();
    }

    private boolean pollResult(long timeoutMs) throws InterruptedException {
        if (ranges.isEmpty()) {
            return true;
        }
        MarkerCheck current = Objects.requireNonNullElseGet(check, this::startCheck);
        check = current;
        try {
            current.getResult().get(timeoutMs, TimeUnit.MILLISECONDS);
            return true;
        } catch (java.util.concurrent.TimeoutException e) {
            return false;
        } catch (ExecutionException e) {
            throw new CompletionException(e);
        }
    }

    private MarkerCheck startCheck() {
        Map<TopicPartition, Long> lastOffsets = new HashMap<>();
        ranges.forEach((partition, range) -> lastOffsets.put(partition, range.lastOffset()));
        return new MarkerCheck(
                source,
                () -> new CompletableFuture<Boolean>().completeOnTimeout(true, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS),
                transaction,
                lastOffsets);
    }

    @Override
    public void close() {
        MarkerCheck current = check;
        if (current != null) {
            current.getResult().cancel(false);
        }
    }
}
