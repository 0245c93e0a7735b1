package dev.attest.control;

import dev.attest.log.Log;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Appends to the control topic. Thread-safe.
 *
 * @param onAppend is called with each record whose append, or that of its tombstone, has started
 */
public record ControlWriter(
        Log log, TopicPartition partition, BiConsumer<ControlRecord, CompletableFuture<Long>> onAppend) {

    public ControlWriter(Log log, TopicPartition partition) {
        this(log, partition, (record, offset) -> {});
    }

    /** Appends {@code record} once and returns its offset. */
    public CompletableFuture<Long> append(ControlRecord record) {
        return appendValue(record, ControlCodec.encodeValue(record));
    }

    /** Appends the tombstone of {@code record}. */
    public CompletableFuture<Long> appendTombstone(ControlRecord record) {
        return appendValue(record, null);
    }

    private CompletableFuture<Long> appendValue(ControlRecord record, byte @Nullable [] value) {
        byte[] key = ControlCodec.encodeKey(record);
        // A claim has a new key, and its tombstone waits for the end of this append.
        CompletableFuture<Long> offset = record instanceof ControlRecord.Claim
                ? log.appendUnordered(partition, key, value)
                : log.append(partition, key, value);
        onAppend.accept(record, offset);
        return offset;
    }
}
