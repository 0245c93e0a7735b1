package dev.attest.recovery;

import dev.attest.log.Cursor;
import dev.attest.log.FetchedRecords;
import dev.attest.log.LogReader;
import dev.attest.store.InputPosition;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads the committed records in a retained range of one partition, and holds one fetch at a time. */
final class RecordScanner implements AutoCloseable {
    private final DamagedLog log;
    private final TopicPartition partition;
    private final long endOffset;
    private @Nullable LogReader reader;
    private @Nullable Cursor cursor;
    private Cursor.@Nullable Batch polled;
    private FetchedRecords records = FetchedRecords.EMPTY;
    private int index = -1;
    private long fetchOffset;

    RecordScanner(DamagedLog log, TopicPartition partition, long startOffset, long endOffset) {
        this.log = log;
        this.partition = partition;
        this.endOffset = endOffset;
        fetchOffset = startOffset;
    }

    /** Moves to the next record, and returns whether there is one. Blocks. */
    boolean advance() {
        index++;
        while (index >= records.size() && fetchOffset < endOffset) {
            fetchBatch();
        }
        return index < records.size() && getOffset() < endOffset;
    }

    private void fetchBatch() {
        if (cursor == null) {
            reader = log.getSource().getLog().openReader(LogReader.Purpose.INPUT);
            cursor = reader.openCursor(partition, new InputPosition(fetchOffset, -1), log.getScheduling()::wake);
        }
        Cursor open = cursor;
        log.waitUntil("offset " + fetchOffset + " of " + partition, () -> (polled = open.poll()) != null);
        Cursor.Batch batch = Objects.requireNonNull(polled);
        records = batch.records();
        index = 0;
        fetchOffset = batch.next().offset();
    }

    /** Returns the fetch that has the current record at {@link #getIndex}. */
    FetchedRecords getRecords() {
        return records;
    }

    int getIndex() {
        return index;
    }

    long getOffset() {
        return records.getOffset(index);
    }

    ConsumerRecord<byte[], byte[]> copyRecord() {
        return records.get(index);
    }

    @Override
    public void close() {
        if (cursor != null) {
            cursor.close();
        }
        if (reader != null) {
            reader.close();
        }
    }
}
