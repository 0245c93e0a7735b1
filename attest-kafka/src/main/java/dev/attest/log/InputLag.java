package dev.attest.log;

import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.TopicPartition;

/** Measures a task's lag against the high watermarks that the leaders report, independently of any cursor. */
public final class InputLag {
    private InputLag() {}

    /** Returns the number of offsets from {@code processedOffset} or the log start, whichever is higher. */
    public static CompletableFuture<Long> requestLag(
            Log log, Collection<TopicPartition> inputs, ToLongFunction<TopicPartition> processedOffset) {
        CompletableFuture<Long> total = CompletableFuture.completedFuture(0L);
        for (TopicPartition input : inputs) {
            long offset = processedOffset.applyAsLong(input);
            total = total.thenCombine(
                    log.getReportedOffsets(input),
                    (sum, range) -> sum + Math.max(0, range.end() - Math.max(range.start(), offset)));
        }
        return total;
    }
}
