package dev.attest.cli.common;

import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.Log;
import dev.attest.runtime.BlockingScheduling;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** Reads the batch headers of one partition with blocking calls, including those of open and aborted transactions. */
public final class BatchIterator implements Iterator<BatchHeader> {
    private final Log log;
    private final TopicPartition partition;
    private final long endOffset;
    private BatchPage page;
    private int index;

    /** Waits for the offsets below {@code endOffset} that the partition lacks, and can return later batches. */
    public BatchIterator(Log log, TopicPartition partition, long startOffset, long endOffset) {
        this.log = log;
        this.partition = partition;
        this.endOffset = endOffset;
        page = new BatchPage(List.of(), startOffset, startOffset);
    }

    @Override
    public boolean hasNext() {
        while (index == page.batches().size() && page.nextOffset() < endOffset) {
            long offset = page.nextOffset();
            index = 0;
            new BlockingScheduling().waitUntil("offset " + offset + " of " + partition, () -> {
                page = log.readBatches(partition, offset).join();
                return page.nextOffset() > offset;
            });
        }
        return index < page.batches().size();
    }

    @Override
    public BatchHeader next() {
        if (!hasNext()) {
            throw new NoSuchElementException(partition + " has no further batch below offset " + endOffset);
        }
        return page.batches().get(index++);
    }

    /** Decodes the transactional batch that {@link #next} has just returned. */
    public List<ConsumerRecord<byte[], byte[]>> decodeRecords() {
        return page.decodeRecords(page.batches().get(index - 1));
    }
}
