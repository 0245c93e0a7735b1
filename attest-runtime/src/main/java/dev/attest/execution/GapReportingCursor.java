package dev.attest.execution;

import dev.attest.log.Cursor;
import dev.attest.log.FetchedRecords;
import dev.attest.log.ForwardingCursor;
import dev.attest.log.InputGaps;
import dev.attest.log.LogReader;
import dev.attest.log.PositionLostException;
import dev.attest.program.ExecutionContext;
import dev.attest.store.InputPosition;
import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Passes the compaction gaps of a table, and reports them to its {@link TableGaps}. From a gap on it reads ahead to the end of
 * their range, which shows the keys that can have lost a record.
 */
final class GapReportingCursor extends ForwardingCursor {
    private static final long MAX_LOOKAHEAD_BYTES = 4 << 20;

    private final TopicPartition partition;
    private final TableGaps gaps;
    private final ExecutionContext context;
    private final Deque<Batch> lookahead = new ArrayDeque<>();
    private Cursor delegate;

    /** The position of {@link #delegate}. */
    private InputPosition position;

    /** Whether {@link #delegate} passes gaps. A transaction's marker or aborted record then counts as one. */
    private boolean isInRange;

    private boolean isReadingAhead;
    private long lookaheadBytes;
    private boolean isMerged;

    /** The end offset that the former delegates have seen. */
    private long formerEndOffset = -1;

    GapReportingCursor(TopicPartition partition, InputPosition start, TableGaps gaps, ExecutionContext context) {
        this.partition = partition;
        this.gaps = gaps;
        this.context = context;
        position = start;
        isInRange = gaps.hasRange() && start.offset() < gaps.getEndOffset();
        isReadingAhead = isInRange;
        delegate = openDelegate();
    }

    @Override
    public @Nullable Batch poll() {
        if (!isReadingAhead) {
            if (!lookahead.isEmpty()) {
                return lookahead.removeFirst();
            }
            Batch batch = pollDelegate();
            if (!isReadingAhead) {
                return batch;
            }
        }

        while (isReadingAhead) {
            Batch batch = pollDelegate();
            if (batch == null) {
                return null;
            }
            lookahead.addLast(batch);
            lookaheadBytes += batch.records().getArray().length;
            isReadingAhead = isInRange && lookaheadBytes < MAX_LOOKAHEAD_BYTES;
        }
        if (!isInRange && gaps.hasRange()) {
            gaps.setLookahead(lookahead.stream().map(Batch::records).toList());
        }
        lookaheadBytes = 0;
        return lookahead.removeFirst();
    }

    private @Nullable Batch pollDelegate() {
        Batch batch;
        try {
            batch = delegate.poll();
        } catch (PositionLostException e) {
            if (!InputGaps.reportsGap(e, partition)) {
                throw e;
            }
            isReadingAhead = true;
            switchDelegate(/* passesGaps= */ true);
            return null;
        }
        if (batch == null) {
            return null;
        }

        long gapOffset = isInRange ? findGapOffset(batch) : -1;
        if (gapOffset >= 0) {
            gaps.recordGap(gapOffset, Math.max(batch.next().offset(), delegate.getEndOffset()));
        }
        position = batch.next();
        if (gaps.getFirstRequiredOffset() == Long.MAX_VALUE && delegate.getEndOffset() >= 0) {
            gaps.recordFirstEnd(Math.max(position.offset(), delegate.getEndOffset()));
            switchDelegate(/* passesGaps= */ false);
        } else if (isInRange && position.offset() >= gaps.getEndOffset()) {
            switchDelegate(/* passesGaps= */ false);
        }
        return batch;
    }

    /** Returns the first required offset that has no record in {@code batch}, or -1. */
    private long findGapOffset(Batch batch) {
        FetchedRecords records = batch.records();
        long expectedOffset = Math.max(position.offset(), gaps.getFirstRequiredOffset());
        for (int index = 0; index < records.size() && records.getOffset(index) <= expectedOffset; index++) {
            expectedOffset = Math.max(expectedOffset, records.getOffset(index) + 1);
        }
        return expectedOffset < batch.next().offset() ? expectedOffset : -1;
    }

    private void switchDelegate(boolean passesGaps) {
        formerEndOffset = getEndOffset();
        delegate.close();
        isInRange = passesGaps;
        delegate = openDelegate();
    }

    private Cursor openDelegate() {
        Cursor cursor = isInRange || position.offset() == LogReader.EARLIEST
                ? context.reader().openCursor(partition, position, context.wakeup())
                : context.reader()
                        .openGaplessCursor(partition, position, gaps.getFirstRequiredOffset(), context.wakeup());
        if (isMerged) {
            cursor.markMerged();
        }
        return cursor;
    }

    /** Keeps a lookahead intact until its keys are indexed. */
    @Override
    public void recycleBatch(Batch batch) {
        if (!gaps.hasRange()) {
            delegate.recycleBatch(batch);
        }
    }

    @Override
    public long getEndOffset() {
        return delegate.getEndOffset() < 0 ? formerEndOffset : delegate.getEndOffset();
    }

    @Override
    public void markMerged() {
        isMerged = true;
        delegate.markMerged();
    }

    @Override
    protected Cursor getDelegate() {
        return delegate;
    }
}
