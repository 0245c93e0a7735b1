package dev.attest.control;

import dev.attest.log.Log;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/** Appends to the control topic. Thread-safe. */
public record ControlWriter(Log log, TopicPartition partition) {
    /** Appends {@code record} once and returns its offset. */
    public CompletableFuture<Long> append(ControlRecord record) {
        return log.append(partition, ControlCodec.encodeKey(record), ControlCodec.encodeValue(record));
    }

    /** Appends the tombstone of {@code record}. */
    public CompletableFuture<Long> appendTombstone(ControlRecord record) {
        return log.append(partition, ControlCodec.encodeKey(record), null);
    }
}
