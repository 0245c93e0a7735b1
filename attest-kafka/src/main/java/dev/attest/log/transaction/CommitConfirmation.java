package dev.attest.log.transaction;

import dev.attest.log.MarkerCheck;
import dev.attest.log.TransactionId;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** One transaction's {@link MarkerCheck}, which starts only when it is needed. */
final class CommitConfirmation implements AutoCloseable {
    private static final long POLL_INTERVAL_MS = 20;

    /** The time for finding an abort marker before a commit request is first repeated. */
    private static final long ABORT_SEARCH_TIMEOUT_MS = 200;

    private final ProducerTransport transport;
    private final TransactionId transaction;
    private final Map<TopicPartition, WrittenRange> ranges;
    private volatile @Nullable MarkerCheck check;

    CommitConfirmation(
            ProducerTransport transport, TransactionId transaction, Map<TopicPartition, WrittenRange> ranges) {
        this.transport = transport;
        this.transaction = transaction;
        this.ranges = ranges;
    }

    /** Fails if a partition is known to have aborted the transaction. A commit request would then tear it. */
    CompletableFuture<?> requireNoAbort() {
        return pollResult(check == null ? ABORT_SEARCH_TIMEOUT_MS : 0);
    }

    /** Succeeds once every partition has committed the transaction. */
    CompletableFuture<?> requireCommit(long timeoutMs) {
        return pollResult(timeoutMs).thenAccept(isCommitted -> {
            if (!isCommitted) {
                throw new TimeoutException("delivery.timeout.ms (" + timeoutMs + ") elapsed while " + getWaitReason());
            }
        });
    }

    /** Thread-safe. */
    @Nullable
    String getWaitReason() {
        MarkerCheck current = check;
        return current == null || current.getResult().isDone() ? null : current.describeWait();
    }

    /** Gives false if the check has no result after {@code timeoutMs}. */
    private CompletableFuture<Boolean> pollResult(long timeoutMs) {
        if (ranges.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        MarkerCheck current = Objects.requireNonNullElseGet(check, this::startCheck);
        check = current;
        CompletableFuture<Void> result = current.getResult();
        return transport
                .getLoop()
                .waitUntilDone(result, timeoutMs)
                .thenCompose(unused -> result.isDone()
                        ? result.thenApply(committed -> true)
                        : CompletableFuture.completedFuture(false));
    }

    private MarkerCheck startCheck() {
        Map<TopicPartition, Long> lastOffsets = new HashMap<>();
        ranges.forEach((partition, range) -> lastOffsets.put(partition, range.lastOffset()));
        return new MarkerCheck(
                transport::fetchBatches,
                () -> transport.getLoop().startTimer(POLL_INTERVAL_MS),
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
