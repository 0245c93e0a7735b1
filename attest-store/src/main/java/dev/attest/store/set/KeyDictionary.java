package dev.attest.store.set;

import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import java.util.Arrays;

/** Assigns codes 0, 1, 2 and so on to distinct keys. */
final class KeyDictionary {
    static final int ABSENT = -1;

    /** The number of keys whose cache misses overlap. */
    private static final int READ_CHUNK_SIZE = 32;

    private final ByteWriter keys = new ByteWriter(0);
    private int[] offsets = new int[3];
    private long[] hashes = new long[2];
    /** Open addressing, at most half full; each slot is a code plus 1, or 0. */
    private int[] slots = new int[4];

    private int keyCount;
    private final int expectedKeyCount;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing loads that only fill the cache.
    private long loadedSum;

    KeyDictionary() {
        this(0);
    }

    private KeyDictionary(int expectedKeyCount) {
        this.expectedKeyCount = expectedKeyCount;
    }

    /** Returns an empty dictionary that expects to hold as much as this one. */
    KeyDictionary createSuccessor() {
        return new KeyDictionary(Capacities.predictSize(keyCount, expectedKeyCount));
    }

    int getKeyCount() {
        return keyCount;
    }

    /** Returns all keys, concatenated. */
    byte[] getArray() {
        return keys.getArray();
    }

    int getKeyBytes() {
        return keys.getLength();
    }

    int getOffset(int code) {
        return offsets[code];
    }

    int getLength(int code) {
        return offsets[code + 1] - offsets[code];
    }

    long getHash(int code) {
        return hashes[code];
    }

    long getUsedBytes() {
        return keys.getLength() + 24L * keyCount;
    }

    boolean isKey(int code, byte[] array, int offset, int length) {
        return getLength(code) == length && Members.areEqual(length, keys.getArray(), offsets[code], array, offset);
    }

    /** Returns the code of the key, or {@link #ABSENT}. */
    int findCode(long keyHash, byte[] array, int offset, int length) {
        int mask = slots.length - 1;
        for (int slot = (int) keyHash & mask; ; slot = (slot + 1) & mask) {
            int code = slots[slot] - 1;
            if (code == ABSENT || (hashes[code] == keyHash && isKey(code, array, offset, length))) {
                return code;
            }
        }
    }

    /** Loads the first candidates of some keys into the CPU cache. Returns a sum, which the caller must store. */
    long loadKeys(long[] keyHashes, int from, int to) {
        int mask = slots.length - 1;
        long sum = 0;
        for (int index = from; index < to; index++) {
            int code = Math.max(0, slots[(int) keyHashes[index] & mask] - 1);
            sum += hashes[code] + (offsets[code] < keys.getLength() ? keys.getArray()[offsets[code]] : 0);
        }
        return sum;
    }

    int findOrAddKey(long keyHash, byte[] array, int offset, int length) {
        int code = findCode(keyHash, array, offset, length);
        return code != ABSENT ? code : addKey(keyHash, array, offset, length);
    }

    /** Adds a key that is absent. */
    int addKey(long keyHash, byte[] array, int offset, int length) {
        if (keyCount == hashes.length) {
            growArrays();
        }
        keys.writeBytes(array, offset, length);
        hashes[keyCount] = keyHash;
        offsets[keyCount + 1] = keys.getLength();
        insertCode(keyCount);
        return keyCount++;
    }

    /** Writes the length and the bytes of one key. */
    void writeKey(int code, ByteWriter output) {
        output.writeVarLong(getLength(code));
        output.writeBytes(keys.getArray(), offsets[code], getLength(code));
    }

    /** Reads {@code count} results of {@link #writeKey}, and returns the keys' codes in this dictionary. */
    int[] readKeys(ByteReader input, int count, PairHasher hasher) {
        int[] codes = new int[count];
        int[] lengths = new int[Math.min(READ_CHUNK_SIZE, count)];
        long[] keyHashes = new long[lengths.length];
        byte[] array = input.getArray();
        for (int start = 0; start < count; start += READ_CHUNK_SIZE) {
            int size = Math.min(READ_CHUNK_SIZE, count - start);
            for (int index = 0; index < size; index++) {
                lengths[index] = input.readVarIntAtMost(Members.MAX_PAIR_BYTES);
                // Holds the key's offset until its code is known.
                codes[start + index] = input.skip(lengths[index]);
                keyHashes[index] = hasher.hashKey(array, codes[start + index], lengths[index]);
            }
            loadedSum = loadKeys(keyHashes, 0, size);
            for (int index = 0; index < size; index++) {
                codes[start + index] = findOrAddKey(keyHashes[index], array, codes[start + index], lengths[index]);
            }
        }
        return codes;
    }

    private void growArrays() {
        int capacity = 2 * Integer.highestOneBit(Capacities.chooseCapacity(keyCount, expectedKeyCount));
        hashes = Arrays.copyOf(hashes, capacity);
        offsets = Arrays.copyOf(offsets, capacity + 1);
        slots = new int[2 * capacity];
        for (int code = 0; code < keyCount; code++) {
            insertCode(code);
        }
    }

    private void insertCode(int code) {
        int mask = slots.length - 1;
        int slot = (int) hashes[code] & mask;
        while (slots[slot] != 0) {
            slot = (slot + 1) & mask;
        }
        slots[slot] = code + 1;
    }
}
