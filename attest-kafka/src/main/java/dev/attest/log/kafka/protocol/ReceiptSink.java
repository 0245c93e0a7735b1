package dev.attest.log.kafka.protocol;

import org.apache.kafka.common.TopicPartition;
import java.util.concurrent.CompletableFuture;
import java.util.Map;
import dev.attest.log.PublishedOffset;
/** Stores the {@link dev.attest.log.WriteReceipt}s of a transaction. */
@FunctionalInterface
public interface ReceiptSink {
    CompletableFuture<Void> publishReceipts(Map<TopicPartition, PublishedOffset> receipts);
}
