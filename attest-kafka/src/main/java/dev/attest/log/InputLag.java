package dev.attest.log;

import dev.attest.store.InputPosition;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/** Measures a task's lag against the high watermarks that the leaders report, independently of any cursor. */
public final class InputLag {
    private InputLag() {}

    /** Returns the number of offsets after {@code positions}. An input without a position counts from its log start. */
    public static CompletableFuture<Long> requestLag(
            Log log, Collection<String> inputs, int partition, Map<String, InputPosition> positions) {
        CompletableFuture<Long> total = CompletableFuture.completedFuture(0L);
        for (String input : inputs) {
            InputPosition position = positions.get(input);
            long offset = position == null ? 0 : position.offset();
            total = total.thenCombine(
                    log.getOffsets(new TopicPartition(input, partition)),
                    (sum, range) -> sum + Math.max(0, range.end() - Math.max(range.start(), offset)));
        }
        return total;
    }
}
