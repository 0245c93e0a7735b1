package dev.attest.log.kafka.fetch;

import java.nio.ByteBuffer;

/** Finds removed records by the headers of batches. Without compaction every offset has a record, be it a marker or aborted. */
final class GapSearch {
    private GapSearch() {}

    /** Returns the length of the batches before the first gap that ends after {@code firstOffset}, or -1 if there is none. */
    @SuppressWarnings("ByteBufferBackingArray") // Responses are on the heap.
    static int findGap(ByteBuffer batches, long firstOffset) {
        int start = batches.arrayOffset() + batches.position();
        BatchView batch = new BatchView(batches.array(), start, start + batches.remaining());
        long expectedOffset = firstOffset;
        while (batch.advance()) {
            long nextOffset = batch.hasCurrentFormat()
                    ? batch.getNextOffset()
                    : batch.toRecordBatch().nextOffset();
            if (batch.hasCurrentFormat()
                    && nextOffset > expectedOffset
                    && (batch.getBaseOffset() > expectedOffset
                            || batch.getRecordCount() < nextOffset - batch.getBaseOffset())) {
                batch.verifyChecksum();
                return batch.getStart() - start;
            }
            expectedOffset = Math.max(expectedOffset, nextOffset);
        }
        return -1;
    }
}
