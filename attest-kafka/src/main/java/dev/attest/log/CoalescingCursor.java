package dev.attest.log;

import dev.attest.store.InputPosition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Joins the small batches that wait in a cursor. The store reads of one batch overlap, so a task that is slower than its
 * fetches would otherwise read the disk for two or three records at a time, however long its backlog.
 */
public final class CoalescingCursor extends ForwardingCursor {
    static final int MAX_PART_BYTES = 8 << 10;
    static final int MAX_JOINED_BYTES = 64 << 10;
    private static final long BATCH_OVERHEAD_BYTES = 256;

    private final Cursor delegate;
    private final Deque<Batch> pendingBatches = new ArrayDeque<>(1);
    private long pendingBytes;
    private @Nullable RuntimeException pendingFailure;

    public CoalescingCursor(Cursor delegate) {
        this.delegate = delegate;
    }

    @Override
    public @Nullable Batch poll() {
        Batch first = pollNext();
        RuntimeException failure = pendingFailure;
        if (first == null && failure != null) {
            pendingFailure = null;
            throw failure;
        }
        return first != null && isSmall(first) ? joinBatches(first) : first;
    }

    private Batch joinBatches(Batch first) {
        List<FetchedRecords> parts = new ArrayList<>(List.of(first.records()));
        InputPosition end = first.next();
        for (int byteCount = first.records().getCopyBytes(); byteCount < MAX_JOINED_BYTES; ) {
            Batch next = pollNext();
            if (next == null || !isSmall(next)) {
                if (next != null) {
                    pendingBatches.addFirst(next);
                    pendingBytes += getRetainedBytes(next);
                }
                break;
            }
            parts.add(next.records());
            byteCount += next.records().getCopyBytes();
            end = next.next();
        }
        return parts.size() == 1 ? first : new Batch(FetchedRecords.concatenate(parts), end);
    }

    @Override
    public @Nullable Batch readAhead(long maxBytes) {
        Batch batch = pendingBytes < maxBytes ? pollDelegate() : null;
        if (batch != null) {
            pendingBatches.addLast(batch);
            pendingBytes += getRetainedBytes(batch);
        }
        return batch;
    }

    private @Nullable Batch pollNext() {
        Batch batch = pendingBatches.pollFirst();
        if (batch == null) {
            return pollDelegate();
        }
        pendingBytes -= getRetainedBytes(batch);
        return batch;
    }

    private static long getRetainedBytes(Batch batch) {
        return BATCH_OVERHEAD_BYTES + batch.records().getArray().length;
    }

    /** A failure must follow the records before it. */
    private @Nullable Batch pollDelegate() {
        try {
            return pendingFailure == null ? delegate.poll() : null;
        } catch (RuntimeException e) {
            pendingFailure = e;
            return null;
        }
    }

    private static boolean isSmall(Batch batch) {
        return batch.records().getCopyBytes() <= MAX_PART_BYTES;
    }

    @Override
    protected Cursor getDelegate() {
        return delegate;
    }
}
