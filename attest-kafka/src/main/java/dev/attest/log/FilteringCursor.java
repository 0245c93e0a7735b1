package dev.attest.log;

import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Omits the records in some ranges of offsets, as a cursor omits aborted ones. */
public final class FilteringCursor extends ForwardingCursor {
    private final Cursor delegate;
    private final NavigableMap<Long, Long> endOffsets;

    /** {@code endOffsets} has the end of each omitted range by its start, and is not empty. */
    public FilteringCursor(Cursor delegate, NavigableMap<Long, Long> endOffsets) {
        this.delegate = delegate;
        this.endOffsets = endOffsets;
    }

    @Override
    public @Nullable Batch poll() {
        Batch batch = delegate.poll();
        FetchedRecords records = batch == null ? FetchedRecords.EMPTY : batch.records();
        if (batch == null
                || records.isEmpty()
                || records.getOffset(0) >= endOffsets.lastEntry().getValue()) {
            return batch;
        }
        int[] indexes = IntStream.range(0, records.size())
                .filter(index -> !isOmitted(records.getOffset(index)))
                .toArray();
        return indexes.length == records.size()
                ? batch
                : new Batch(IntStream.of(indexes).mapToObj(records::get).toList(), batch.next());
    }

    private boolean isOmitted(long offset) {
        Map.Entry<Long, Long> range = endOffsets.floorEntry(offset);
        return range != null && offset < range.getValue();
    }

    @Override
    protected Cursor getDelegate() {
        return delegate;
    }
}
