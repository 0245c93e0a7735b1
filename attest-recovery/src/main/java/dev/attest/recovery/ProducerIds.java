package dev.attest.recovery;

import dev.attest.log.BatchHeader;
import java.util.Iterator;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Finds the producers of one partition's records, whose offsets the caller passes in ascending order. */
final class ProducerIds {
    private final DamagedLog log;
    private final TopicPartition partition;
    private @Nullable Iterator<BatchHeader> batches;
    private long lastOffset = -1;
    private long producerId;

    ProducerIds(DamagedLog log, TopicPartition partition) {
        this.log = log;
        this.partition = partition;
    }

    /** Returns -1 for a producer without idempotence. Blocks. */
    long findProducerId(long offset) {
        if (batches == null) {
            batches = log.streamBatches(partition, offset).iterator();
        }
        while (lastOffset < offset) {
            BatchHeader batch = batches.next();
            lastOffset = batch.lastOffset();
            producerId = batch.producerId();
        }
        return producerId;
    }
}
