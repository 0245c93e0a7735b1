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

    private final VersionIndex index;
    private final List<byte[]> keys = new ArrayList<>();
    private final int[] missingPositions = new int[CHUNK_SIZE];
    private long[] keyHashes = {};
    private int lookupCount;

    KeyPrefetcher(VersionIndex index) {
        this.index = index;
    }

    void announceKey(byte[] key) {
        if (lookupCount > 0 || keys.size() == MAX_KEY_COUNT) {
            keys.clear();
            lookupCount = 0;
        }
        if (keys.size() == keyHashes.length) {
            keyHashes = Arrays.copyOf(keyHashes, Math.max(CHUNK_SIZE, 2 * keys.size()));
        }
        keyHashes[keys.size()] = Entries.hashKey(key);
        keys.add(key);
    }

    /**
     * Assumes that the next lookup is that of the next announced key.
     *
     * @return announced keys that are not in memory and are worth reading together; usually none
     */
    List<byte[]> prepareLookup() {
        List<byte[]> missingKeys = List.of();
        if (lookupCount < keys.size()) {
            if (lookupCount % CHUNK_SIZE == 0) {
                missingKeys = loadChunk();
            }
            lookupCount++;
        }
        return missingKeys;
    }

    private List<byte[]> loadChunk() {
        int end = Math.min(keys.size(), lookupCount + CHUNK_SIZE);
        int missingCount = index.loadVersions(keyHashes, lookupCount, end, missingPositions);
        List<byte[]> missingKeys = new ArrayList<>();
        if (missingCount >= MIN_BATCH_SIZE) {
            for (int missing = 0; missing < missingCount; missing++) {
                missingKeys.add(keys.get(missingPositions[missing]));
            }
        }
        if (end == keys.size()) {
            keys.clear();
        }
        return missingKeys;
    }
}
