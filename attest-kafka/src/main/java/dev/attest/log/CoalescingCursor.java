package dev.attest.log;

import dev.attest.store.InputPosition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Joins the small batches that wait in a cursor. The store reads of one batch overlap, so a task that is slower than its
 * fetches would otherwise read the disk for two or three records at a time, however long its backlog.
 */
public final class CoalescingCursor implements Cursor {
    static final int MAX_PART_BYTES = 8 << 10;
    static final int MAX_JOINED_BYTES = 64 << 10;

    private final Cursor delegate;
    private @Nullable Batch pendingBatch;
    private @Nullable RuntimeException pendingFailure;

    public CoalescingCursor(Cursor delegate) {
        this.delegate = delegate;
    }

    @Override
    public @Nullable Batch poll() {
        RuntimeException failure = pendingFailure;
        pendingFailure = null;
        if (failure != null) {
            throw failure;
        }
        Batch first = pendingBatch != null ? pendingBatch : delegate.poll();
        pendingBatch = null;
        return first != null && isSmall(first) ? joinBatches(first) : first;
    }

    private Batch joinBatches(Batch first) {
        List<FetchedRecords> parts = new ArrayList<>(List.of(first.records()));
        InputPosition end = first.next();
        for (int byteCount = first.records().getCopyBytes(); byteCount < MAX_JOINED_BYTES; ) {
            Batch next = pollAhead();
            if (next == null || !isSmall(next)) {
                pendingBatch = next;
                break;
            }
            parts.add(next.records());
            byteCount += next.records().getCopyBytes();
            end = next.next();
        }
        return parts.size() == 1 ? first : new Batch(FetchedRecords.concatenate(parts), end);
    }

    /** A failure must follow the records before it. */
    private @Nullable Batch pollAhead() {
        try {
            return delegate.poll();
        } catch (RuntimeException e) {
            pendingFailure = e;
            return null;
        }
    }

    private static boolean isSmall(Batch batch) {
        return batch.records().getCopyBytes() <= MAX_PART_BYTES;
    }

    @Override
    public void recycleBatch(Batch batch) {
        delegate.recycleBatch(batch);
    }

    @Override
    public long getEndOffset() {
        return delegate.getEndOffset();
    }

    @Override
    public long getHighWatermark() {
        return delegate.getHighWatermark();
    }

    @Override
    public @Nullable Stall getStall() {
        return delegate.getStall();
    }

    @Override
    public void expediteFetches() {
        delegate.expediteFetches();
    }

    @Override
    public void close() {
        delegate.close();
    }
}
