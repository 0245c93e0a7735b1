package dev.attest.store.kv;

import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Loads announced keys into the CPU cache, a few at a time and just before their lookups: what is loaded when a whole group of
 * records is announced is evicted before its use (journal/hot-path.md). Changes no result.
 */
final class KeyPrefetcher {
    private static final int CHUNK_SIZE = 128;

    /** Bound the memory of hints that no lookup follows. */
    private static final int MAX_KEY_COUNT = 1024;

    private static final int MAX_KEY_BYTES = 256 << 10;

    /** The announced keys that a lookup can skip. */
    private static final int MAX_SKIPPED_COUNT = 32;

    private final VersionIndex index;
    private final int[] missingPositions = new int[CHUNK_SIZE];
    private final long[] addresses = new long[CHUNK_SIZE];
    private ByteWriter keys = new ByteWriter(0);
    private int[] offsets = {0};
    private long[] keyHashes = {};

    /** For each searched key, the slot of the index at which its search has ended. */
    private int[] slots = {};

    private int keyCount;
    private int expectedKeyCount = 4;
    private int nextPosition;
    private int searchedCount;
    private int loadedCount;
    private boolean hasLookups;

    KeyPrefetcher(VersionIndex index) {
        this.index = index;
    }

    void announceKey(byte[] array, int start, int length) {
        if (hasLookups || keyCount == MAX_KEY_COUNT) {
            clearKeys();
        }
        if (length > MAX_KEY_BYTES - keys.getLength()) {
            return;
        }
        if (keyCount == keyHashes.length) {
            growArrays(length);
        }
        keys.writeBytes(array, start, length);
        keyHashes[keyCount++] = Entries.hashKey(array, start, length);
        offsets[keyCount] = keys.getLength();
    }

    private void clearKeys() {
        keys.truncate(0);
        keyCount = 0;
        nextPosition = 0;
        searchedCount = 0;
        loadedCount = 0;
        hasLookups = false;
    }

    private void growArrays(int keyLength) {
        int capacity = Math.max(2 * keyCount, expectedKeyCount);
        if (keyCount == 0) {
            keys = new ByteWriter((int) Math.min(MAX_KEY_BYTES, (long) capacity * (keyLength + 2)));
        }
        offsets = Arrays.copyOf(offsets, capacity + 1);
        keyHashes = Arrays.copyOf(keyHashes, capacity);
        slots = Arrays.copyOf(slots, capacity);
    }

    /** Frees the memory unless a lookup is expected, so that an idle task keeps none. */
    void releaseArrays() {
        if (keyCount > 0 && nextPosition == keyCount) {
            expectedKeyCount = keyCount + keyCount / 4;
            clearKeys();
            keys = new ByteWriter(0);
            offsets = new int[1];
            keyHashes = new long[0];
            slots = new int[0];
        }
    }

    /** Returns the position of a key among the next announced ones, which it then passes, or -1. */
    int findKey(byte[] array, int start, int length) {
        hasLookups = true;
        int end = Math.min(keyCount, nextPosition + MAX_SKIPPED_COUNT);
        for (int position = nextPosition; position < end; position++) {
            if (offsets[position + 1] - offsets[position] == length
                    && Bytes.areEqual(length, keys.getArray(), offsets[position], array, start)) {
                nextPosition = position + 1;
                return position;
            }
        }
        return -1;
    }

    long getKeyHash(int position) {
        return keyHashes[position];
    }

    /** Requires {@link #isLoaded}. */
    int getSlot(int position) {
        return slots[position];
    }

    boolean isLoaded(int position) {
        return position < loadedCount;
    }

    /** Returns whether keys were announced since the last lookup and the last {@link #listMissingKeys}. */
    boolean hasNewKeys() {
        return !hasLookups && searchedCount < keyCount;
    }

    /** Returns the announced keys that are not in memory, and nearly all of those. */
    List<byte[]> listMissingKeys() {
        List<byte[]> missingKeys = new ArrayList<>();
        for (int start = searchedCount; start < keyCount; start += CHUNK_SIZE) {
            int missingCount =
                    index.findSlots(keyHashes, start, Math.min(keyCount, start + CHUNK_SIZE), missingPositions, slots);
            for (int missing = 0; missing < missingCount; missing++) {
                int position = missingPositions[missing];
                missingKeys.add(Arrays.copyOfRange(keys.getArray(), offsets[position], offsets[position + 1]));
            }
        }
        searchedCount = keyCount;
        return missingKeys;
    }

    /** Makes the next {@link #listMissingKeys} cover the keys from {@code position} on again. */
    void forgetSearch(int position) {
        searchedCount = position;
        loadedCount = position;
    }

    /** Returns whether {@link #listMissingKeys} has covered {@code position}. */
    boolean isSearched(int position) {
        return position < searchedCount;
    }

    /** Loads the versions of some keys from {@code position} on, which {@link #isSearched}. */
    void loadChunk(int position) {
        loadedCount = Math.min(searchedCount, position + CHUNK_SIZE);
        index.loadSlotVersions(slots, position, loadedCount, addresses);
    }
}
