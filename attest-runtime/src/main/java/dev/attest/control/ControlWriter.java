package dev.attest.control;

import dev.attest.log.Log;
import dev.attest.store.FeatureLevel;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Appends to the control topic. Thread-safe.
 *
 * @param onAppend is called with each record whose append, or that of its tombstone, has started
 */
public record ControlWriter(
        Log log,
        TopicPartition partition,
        Supplier<FeatureLevel> featureLevel,
        BiConsumer<ControlRecord, CompletableFuture<Long>> onAppend) {
    public ControlWriter(Log log, TopicPartition partition, Supplier<FeatureLevel> featureLevel) {
        this(log, partition, featureLevel, (record, offset) -> {});
    }

    /** Creates a writer for a tool, which writes no placement and no leader heartbeat. */
    public ControlWriter(Log log, TopicPartition partition) {
        this(log, partition, () -> FeatureLevel.LEVEL_1);
    }

    /** Appends {@code record} once and returns its offset. */
    public CompletableFuture<Long> append(ControlRecord record) {
        FeatureLevel level = featureLevel.get();
        return appendValue(record, level, ControlCodec.encodeValue(record, level));
    }

    /** Appends the tombstone of {@code record}. */
    public CompletableFuture<Long> appendTombstone(ControlRecord record) {
        return appendValue(record, featureLevel.get(), null);
    }

    private CompletableFuture<Long> appendValue(ControlRecord record, FeatureLevel level, byte @Nullable [] value) {
        byte[] key = ControlCodec.encodeKey(record, level);
        // A claim has a new key, and its tombstone waits for the end of this append.
        CompletableFuture<Long> offset = record instanceof ControlRecord.Claim && value != null
                ? log.appendUnordered(partition, key, value)
                : log.append(partition, key, value);
        onAppend.accept(record, offset);
        return offset;
    }
}
