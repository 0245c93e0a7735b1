package dev.attest.control;

import dev.attest.log.Log;
import dev.attest.store.FeatureLevel;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;

/** Appends to the control topic. Thread-safe. */
public record ControlWriter(Log log, TopicPartition partition, Supplier<FeatureLevel> featureLevel) {
    /** Creates a writer for a tool, which writes no placement and no beacon. */
    public ControlWriter(Log log, TopicPartition partition) {
        this(log, partition, () -> FeatureLevel.LEVEL_1);
    }

    /** Appends {@code record} once and returns its offset. */
    public CompletableFuture<Long> append(ControlRecord record) {
        FeatureLevel level = featureLevel.get();
        return log.append(partition, ControlCodec.encodeKey(record, level), ControlCodec.encodeValue(record, level));
    }

    /** Appends the tombstone of {@code record}. */
    public CompletableFuture<Long> appendTombstone(ControlRecord record) {
        return log.append(partition, ControlCodec.encodeKey(record, featureLevel.get()), null);
    }
}
