package dev.attest.log;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/** The {@code read_uncommitted} fetches of {@link Log#readBatches}. */
@FunctionalInterface
public interface BatchSource {
    CompletableFuture<BatchPage> readBatches(TopicPartition partition, long offset);
}
