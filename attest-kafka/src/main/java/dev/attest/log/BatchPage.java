package dev.attest.log;

import java.util.List;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * The result of one {@link Log#readBatches}.
 *
 * @param batches can be empty although {@code nextOffset} is below {@code highWatermark}
 * @param nextOffset the offset at which a scan continues
 * @param decoder gives the records of each of the {@code batches} that is no marker
 */
public record BatchPage(
        List<BatchHeader> batches,
        long nextOffset,
        long highWatermark,
        Function<BatchHeader, List<ConsumerRecord<byte[], byte[]>>> decoder) {
    /** Creates a page without records. */
    public BatchPage(List<BatchHeader> batches, long nextOffset, long highWatermark) {
        this(batches, nextOffset, highWatermark, batch -> List.of());
    }

    /** Decodes a batch of this page that is no marker, or throws a {@link LogException}. */
    public List<ConsumerRecord<byte[], byte[]>> decodeRecords(BatchHeader batch) {
        return decoder.apply(batch);
    }
}
