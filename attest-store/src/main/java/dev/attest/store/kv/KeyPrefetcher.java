package dev.attest.store.kv;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Loads announced keys into the CPU cache, a few at a time and just before their lookups: what is loaded when a whole
 * group of records is announced is evicted before its use (journal/hot-path.md). Changes no result.
 */
final class KeyPrefetcher {
    private static final int CHUNK_SIZE = 128;
    /** Bounds the memory of hints that no lookup follows. */
    private static final int MAX_KEY_COUNT = 1024;

    /** Fewer reads than this never overlap. */
    private static final int MIN_BATCH_SIZE = 4;

    /** With this many keys of a chunk missing, a longer batch of reads saves more than the CPU cache does. */
    private static final int DISK_BOUND_MISSING_COUNT = CHUNK_SIZE / 4;

    private final VersionIndex index;
    private final List<byte[]> keys = new ArrayList<>();
    private final int[] missingPositions = new int[CHUNK_SIZE];
    private final long[] addresses = new long[CHUNK_SIZE];
    private long[] keyHashes = {};
    private int lookupCount;
    private int loadedCount;

    KeyPrefetcher(VersionIndex index) {
        this.index = index;
    }

    void announceKey(byte[] key) {
        if (lookupCount > 0 || keys.size() == MAX_KEY_COUNT) {
            keys.clear();
            lookupCount = 0;
            loadedCount = 0;
        }
        keys.add(key);
    }

    /**
     * Assumes that the next lookup is that of the next announced key.
     *
     * @return announced keys that are not in memory and are worth reading together; usually none
     */
    List<byte[]> prepareLookup() {
        return lookupCount < keys.size() && lookupCount == loadedCount ? loadChunks() : List.of();
    }

    /** Follows each {@link #prepareLookup}, and returns the hash that {@code key} had when its chunk was loaded, or has now. */
    long hashLookupKey(byte[] key) {
        if (lookupCount >= keys.size()) {
            return Entries.hashKey(key);
        }
        long keyHash = keys.get(lookupCount) == key ? keyHashes[lookupCount] : Entries.hashKey(key);
        if (++lookupCount == keys.size()) {
            keys.clear();
        }
        return keyHash;
    }

    /** When a key is announced, it has often just been written, and a load would wait for that. */
    private void hashKeys(int from, int to) {
        if (to > keyHashes.length) {
            keyHashes = Arrays.copyOf(keyHashes, from + CHUNK_SIZE);
        }
        for (int position = from; position < to; position++) {
            keyHashes[position] = Entries.hashKey(keys.get(position));
        }
    }

    private List<byte[]> loadChunks() {
        List<byte[]> missingKeys = new ArrayList<>();
        int missingCount;
        do {
            int start = loadedCount;
            loadedCount = Math.min(keys.size(), start + CHUNK_SIZE);
            hashKeys(start, loadedCount);
            missingCount = index.loadVersions(keyHashes, start, loadedCount, addresses, missingPositions);
            for (int missing = 0; missing < missingCount; missing++) {
                missingKeys.add(keys.get(missingPositions[missing]));
            }
        } while (missingCount >= DISK_BOUND_MISSING_COUNT);
        return missingKeys.size() >= MIN_BATCH_SIZE ? missingKeys : List.of();
    }
}
