package dev.attest.execution;

import dev.attest.store.KeyValueBuffer;
import dev.attest.store.ScanPage;
import java.util.List;
import java.util.Map;

/**
 * Reclaims the space of an {@link ExpiringKeyValueStore} by passing over it in key order, twice per time to live. Its cursor is
 * the one entry of a {@link DueQueue}: the next key, under the time of the next step ({@code journal/event-time.md}).
 */
final class ExpiryPurge {
    /** Stands in for the entry of an empty queue. It is not due before the first record. */
    static final byte[] INITIAL_CURSOR = TimePrefix.prepend(1, Scans.FIRST_KEY);

    private static final int PAGE_SIZE = 256;

    private final KeyValueBuffer entries;
    private final KeyValueBuffer queue;
    private final long timeToLiveMs;
    private final long passMs;

    /** The fraction of a millisecond that earlier steps have left over. */
    private double remainderMs;

    ExpiryPurge(KeyValueBuffer entries, KeyValueBuffer queue, long timeToLiveMs) {
        this.entries = entries;
        this.queue = queue;
        this.timeToLiveMs = timeToLiveMs;
        passMs = (timeToLiveMs + 1) / 2;
    }

    long getTimeToLiveMs() {
        return timeToLiveMs;
    }

    /** Returns whether {@code cursor} is from a longer time to live, and therefore due at once. */
    boolean isScheduledTooLate(byte[] cursor, long nowMs) {
        return TimePrefix.getTimeMs(cursor) - passMs > nowMs
                && queue.scan(cursor, null, 2, 0).size() == 1;
    }

    /** Deletes the expired entries of one page, and moves the due {@code cursor} past it. */
    void runStep(byte[] cursor, long nowMs) {
        queue.delete(cursor);
        byte[] from = TimePrefix.getPayload(cursor);
        if (!queue.scan(cursor, null, 1).isEmpty()) {
            // Earlier releases queued every key. The last of those entries becomes the cursor.
            byte[] stored = entries.get(from);
            if (stored != null && TimePrefix.getTimeMs(stored) < nowMs) {
                entries.delete(from);
            }
            return;
        }
        ScanPage scanned = entries.scanPage(from, null, PAGE_SIZE + 1, Long.BYTES);
        List<Map.Entry<byte[], byte[]>> page = scanned.entries();
        double weightMs = 0;
        int index = 0;
        for (; index < Math.min(PAGE_SIZE, page.size()); index++) {
            byte[] key = page.get(index).getKey();
            long remainingMs = TimePrefix.getTimeMs(page.get(index).getValue()) - nowMs;
            if (remainingMs < 0) {
                entries.delete(key);
            }
            // What a jump of time has left overdue goes at once. Entries from a longer time to live slow the pass down.
            weightMs += remainingMs < -timeToLiveMs ? 0 : Math.max(timeToLiveMs, remainingMs) / 2.0;
        }
        byte[] nextKey = index < page.size() ? page.get(index).getKey() : scanned.nextKey();
        remainderMs += weightMs / Math.max(index + 1, entries.estimateEntryCount());
        long stepMs = nextKey == null && from.length == 0 ? passMs : Math.min(passMs, (long) remainderMs);
        remainderMs %= 1;
        long dueMs = Math.max(Math.min(TimePrefix.getTimeMs(cursor), nowMs), nowMs - passMs) + stepMs;
        queue.put(TimePrefix.prepend(dueMs, nextKey == null ? Scans.FIRST_KEY : nextKey), new byte[0]);
    }
}
