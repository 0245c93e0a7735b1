package dev.attest.execution;

import dev.attest.store.KeyValueBuffer;
import dev.attest.store.ScanPage;
import java.util.Arrays;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A range of a key-value store whose keys sort by time, with its first entries cached. Finding the earliest entry
 * needs one scan per page of entries, and no scan passes the tombstones of entries that this execution has removed.
 */
final class DueQueue implements KeyValueBuffer {
    private static final int PAGE_SIZE = 256;
    private static final int MAX_CACHED_KEYS = 4 * PAGE_SIZE;

    private final KeyValueBuffer store;
    private final byte @Nullable [] endKey;
    /** All keys below {@link #uncachedStart}. */
    private final TreeSet<byte[]> cachedKeys = new TreeSet<>(Arrays::compareUnsigned);
    /** Null if every key is cached. */
    private byte @Nullable [] uncachedStart;

    /** A null {@code endKey} is unbounded. */
    DueQueue(KeyValueBuffer store, byte[] startKey, byte @Nullable [] endKey) {
        this.endKey = endKey;
        uncachedStart = startKey;
        this.store = store;
    }

    /** Returns the key with the earliest time, or null if the store is empty. */
    byte @Nullable [] peekKey() {
        if (cachedKeys.isEmpty() && uncachedStart != null) {
            store.scan(uncachedStart, endKey, PAGE_SIZE, 0).forEach(entry -> cachedKeys.add(entry.getKey()));
            uncachedStart = cachedKeys.size() < PAGE_SIZE ? null : Scans.getSuccessor(cachedKeys.last());
        }
        return cachedKeys.isEmpty() ? null : cachedKeys.first();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return store.get(key);
    }

    @Override
    public ScanPage scanPage(byte[] from, byte @Nullable [] to, int limit, int maxValueBytes) {
        return store.scanPage(from, to, limit, maxValueBytes);
    }

    @Override
    public long estimateEntryCount() {
        return store.estimateEntryCount();
    }

    @Override
    public void prefetch(byte[] key) {
        store.prefetch(key);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        store.put(key, value);
        if (isCached(key) && cachedKeys.add(key) && cachedKeys.size() > MAX_CACHED_KEYS) {
            uncachedStart = cachedKeys.pollLast();
        }
    }

    @Override
    public void delete(byte[] key) {
        store.delete(key);
        if (isCached(key)) {
            cachedKeys.remove(key);
        }
    }

    private boolean isCached(byte[] key) {
        return uncachedStart == null || Arrays.compareUnsigned(key, uncachedStart) < 0;
    }
}
