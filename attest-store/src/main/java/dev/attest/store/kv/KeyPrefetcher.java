package dev.attest.store.kv;

import java.util.Arrays;

/**
 * Loads announced keys into the CPU cache, a few at a time and just before their lookups: what is loaded when a whole
 * group of records is announced is evicted before its use (journal/hot-path.md). Changes no result.
 */
final class KeyPrefetcher {
    private static final int CHUNK_SIZE = 128;
    /** Bounds the memory of hints that no lookup follows. */
    private static final int MAX_KEY_COUNT = 1024;

    private final VersionIndex index;
    private long[] keyHashes = {};
    private int keyCount;
    private int lookupCount;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing loads that only fill the cache.
    private long loadedSum;

    KeyPrefetcher(VersionIndex index) {
        this.index = index;
    }

    void announceKey(long keyHash) {
        if (lookupCount > 0 || keyCount == MAX_KEY_COUNT) {
            keyCount = 0;
            lookupCount = 0;
        }
        if (keyCount == keyHashes.length) {
            keyHashes = Arrays.copyOf(keyHashes, Math.max(CHUNK_SIZE, 2 * keyCount));
        }
        keyHashes[keyCount++] = keyHash;
    }

    /** Assumes that the next lookup is that of the next announced key. */
    void prepareLookup() {
        if (lookupCount < keyCount) {
            if (lookupCount % CHUNK_SIZE == 0) {
                loadedSum = index.loadVersions(keyHashes, lookupCount, Math.min(keyCount, lookupCount + CHUNK_SIZE));
            }
            lookupCount++;
        }
    }
}
