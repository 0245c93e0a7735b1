package dev.attest.log.kafka.fetch;

import dev.attest.log.Cursor;
import dev.attest.log.LogException;
import dev.attest.store.InputPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** Decodes single record batches outside a reader. */
public final class BatchDecoder {
    private BatchDecoder() {}

    /** Returns the records of {@code batch}, which has format 2, or throws a {@link LogException}. */
    public static List<ConsumerRecord<byte[], byte[]>> decodeRecords(TopicPartition partition, byte[] batch) {
        try {
            BatchView view = new BatchView(batch, 0, batch.length);
            view.advance();
            view.verifyChecksum();
            RecordDecoder.Source source = new RecordDecoder(RecordDecoder.Policy.INTERNAL_TOPICS)
            .new Source(partition, new CommittedBatches(batch, 0, new InputPosition(view.getNextOffset(), -1)));
            List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
            while (!source.isFinished()) {
                Cursor.Batch decoded = source.decodeNext(RecordDecoder.MAX_TARGET_BYTES);
                if (decoded != null) {
                    records.addAll(decoded.records());
                }
            }
            return records;
        } catch (IOException | RuntimeException e) {
            throw new LogException("Cannot decode a batch of " + partition + ": " + e, e);
        }
    }
}
