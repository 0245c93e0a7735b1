package dev.attest.log.kafka.protocol;

import dev.attest.log.PackedRecords;
import dev.attest.log.TransactionId;
import java.util.function.Consumer;
import org.apache.kafka.common.compress.Compression;

/** Encodes batches as a transaction does and discards them, so that the JVM compiles that code. Not thread-safe. */
public final class DiscardingEncoder implements Consumer<PackedRecords> {
    private static final TransactionId PRODUCER = new TransactionId(0, 0);
    private static final int MAX_BATCH_BYTES = 512 << 10;

    private final BatchEncoder encoder;

    public DiscardingEncoder(String compressionType) {
        encoder = new BatchEncoder(Compression.of(compressionType).build());
    }

    @Override
    public void accept(PackedRecords records) {
        records.groupByPartition().values().forEach(spans -> encoder.encodeBatches(spans, PRODUCER, MAX_BATCH_BYTES));
    }
}
