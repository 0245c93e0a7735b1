package dev.attest.control;

import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Results that name their input record. With it, neither a first start nor a task with lost commits writes results that the output already has. */
public interface ResultFormat {
    /** A position in an input topic. */
    record Origin(int partition, long offset) {}

    /** Returns the position that {@code result} names, or null if it cannot be a result that the application would write. */
    @Nullable
    Origin findOrigin(ConsumerRecord<byte[], byte[]> result, boolean isTransactional);

    /** Returns whether {@code result} belongs to {@code input}, which is the record at its origin. */
    boolean isResultOf(ConsumerRecord<byte[], byte[]> result, ConsumerRecord<byte[], byte[]> input);
}
