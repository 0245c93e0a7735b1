package dev.attest.store.set;

import dev.attest.store.io.ByteReader;
import dev.attest.store.table.SharedKeys;

/** The positions and hashes of some consecutive encoded keys, which a {@link KeyDictionary} looks up together. */
final class KeyChunk {
    static final int MAX_SIZE = Long.SIZE;

    private static final ThreadLocal<KeyChunk> INSTANCES = ThreadLocal.withInitial(KeyChunk::new);

    final int[] offsets = new int[MAX_SIZE];
    final int[] lengths = new int[MAX_SIZE];
    final long[] hashes = new long[MAX_SIZE];
    int size;

    private KeyChunk() {}

    static KeyChunk getForCurrentThread() {
        return INSTANCES.get();
    }

    /** Replaces the content by {@code count} of {@code keys}, from index {@code start} on. */
    void selectKeys(SharedKeys keys, int start, int count) {
        size = count;
        for (int index = 0; index < count; index++) {
            lengths[index] = keys.getLength(start + index);
            offsets[index] = keys.getOffset(start + index);
        }
    }

    /** Replaces the content by the next {@code count} results of {@link KeyDictionary#writeKey}. */
    void readKeys(ByteReader input, int count) {
        size = count;
        for (int index = 0; index < count; index++) {
            lengths[index] = input.readVarIntAtMost(Members.MAX_PAIR_BYTES);
            offsets[index] = input.skip(lengths[index]);
        }
    }

    void hashKeys(byte[] array, PairHasher hasher) {
        for (int index = 0; index < size; index++) {
            hashes[index] = hasher.hashKey(array, offsets[index], lengths[index]);
        }
    }
}
