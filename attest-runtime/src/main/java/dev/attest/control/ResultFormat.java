package dev.attest.control;

import java.util.Map;
import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Results that name their input record. With it, neither a first start nor a task with lost commits writes results that the output already has. */
public interface ResultFormat {
    /** A position in an input topic. */
    record Origin(int partition, long offset) {}

    /** Returns the position that {@code result} names, or null if it is no result. */
    @Nullable
    Origin parseOrigin(ConsumerRecord<byte[], byte[]> result);

    /** Like {@link #parseOrigin}, but null for a result of the system from which the worker takes over. */
    default @Nullable Origin findOrigin(ConsumerRecord<byte[], byte[]> result, boolean isTransactional) {
        Origin origin = parseOrigin(result);
        OptionalLong takeoverOffset = origin == null ? OptionalLong.empty() : findTakeoverOffset(origin.partition());
        return origin == null
                        || takeoverOffset.isEmpty()
                        || (isTransactional && origin.offset() >= takeoverOffset.getAsLong())
                ? origin
                : null;
    }

    /** Returns whether {@code result} belongs to {@code input}, which is the record at its origin. */
    boolean isResultOf(ConsumerRecord<byte[], byte[]> result, ConsumerRecord<byte[], byte[]> input);

    /** Returns, by input partition, the offset from which {@code value}, of a managed input, makes {@code task} write the results. */
    Map<Integer, Long> parseTakeoverOffsets(byte[] value, int task);

    /** Returns the same offset of {@code partition} if the worker itself takes over from another system. */
    OptionalLong findTakeoverOffset(int partition);
}
