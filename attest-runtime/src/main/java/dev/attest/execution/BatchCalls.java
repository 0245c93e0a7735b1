package dev.attest.execution;

import dev.attest.api.BatchProcessor;
import dev.attest.api.InputBatch;
import dev.attest.log.FetchedRecords;
import dev.attest.store.io.Bytes;
import java.util.Objects;

/** The calls of a {@link BatchProcessor} for some consecutive records of a queue. */
final class BatchCalls implements InputBatch {
    private static final BatchProcessor.PreparedBatch UNPREPARED = index -> false;

    private final BatchProcessor<?, ?> processor;
    private final FetchedRecords records;
    private byte[] array;
    private final int firstIndex;
    private final int size;
    private BatchProcessor.PreparedBatch prepared = UNPREPARED;
    private int nextIndex;
    private int declinedCount;

    /** The record of the running call, or that {@code prepareBatch} has read last; -1 between calls. */
    private int callIndex = -1;

    private boolean isPreparing;

    BatchCalls(BatchProcessor<?, ?> processor, FetchedRecords records, int firstIndex, int size) {
        this.processor = processor;
        this.records = records;
        this.firstIndex = firstIndex;
        this.size = size;
        array = records.getArray();
    }

    void callPrepare() {
        isPreparing = true;
        callIndex = 0;
        try {
            prepared = Objects.requireNonNull(processor.prepareBatch(this), "prepareBatch() has returned null");
        } finally {
            isPreparing = false;
            callIndex = -1;
        }
    }

    /** Returns whether the next record is the first of {@code queue}, and {@code current} has prepared it. */
    @SuppressWarnings("ReferenceEquality") // A failure replaces the instance.
    boolean hasNext(InputQueue queue, Object current) {
        return nextIndex < size
                && current == processor
                && queue.getRecords() == records
                && queue.getFirstIndex() == firstIndex + nextIndex;
    }

    /** Returns the result of {@link BatchProcessor.PreparedBatch#processRecord} for the next record. */
    boolean callProcessor() throws Exception {
        callIndex = nextIndex++;
        try {
            boolean isProcessed = prepared.processRecord(callIndex);
            declinedCount += isProcessed ? 0 : 1;
            return isProcessed;
        } finally {
            callIndex = -1;
            if (nextIndex == size) {
                // An idle task would keep the array, which can be that of a large record.
                prepared = UNPREPARED;
                array = Bytes.EMPTY;
            }
        }
    }

    /** Returns the number of records that the processor has left to {@code process}, less the number of the others. */
    int getDeclineBalance() {
        return 2 * declinedCount - nextIndex;
    }

    /** Returns -1 unless user code is running. */
    long findCallOffset() {
        int index = callIndex;
        return index < 0 ? -1 : records.getOffset(firstIndex + index);
    }

    private int selectRecord(int index) {
        Objects.checkIndex(index, size);
        if (isPreparing) {
            callIndex = index;
        }
        return firstIndex + index;
    }

    @Override
    public int getSize() {
        return size;
    }

    @Override
    public int getPartition() {
        return records.getPartition().partition();
    }

    @Override
    public byte[] getArray() {
        return array;
    }

    @Override
    public int getKeyStart(int index) {
        return records.getKeyStart(selectRecord(index));
    }

    @Override
    public int getKeyLength(int index) {
        return records.getKeyLength(selectRecord(index));
    }

    @Override
    public int getValueStart(int index) {
        return records.getValueStart(selectRecord(index));
    }

    @Override
    public int getValueLength(int index) {
        return records.getValueLength(selectRecord(index));
    }

    @Override
    public long getOffset(int index) {
        return records.getOffset(selectRecord(index));
    }

    @Override
    public long getTimestampMs(int index) {
        return records.getTimestamp(selectRecord(index));
    }
}
