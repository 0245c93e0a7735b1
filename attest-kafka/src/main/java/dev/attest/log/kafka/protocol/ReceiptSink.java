package dev.attest.log.kafka.protocol;

import dev.attest.log.PublishedOffset;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/** Stores the {@link dev.attest.log.WriteReceipt}s of a transaction. */
@FunctionalInterface
public interface ReceiptSink {
    CompletableFuture<Void> publishReceipts(Map<TopicPartition, PublishedOffset> receipts);
}
