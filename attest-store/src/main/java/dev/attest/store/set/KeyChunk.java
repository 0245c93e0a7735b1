package dev.attest.store.set;

import dev.attest.store.io.ByteReader;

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

    /** Replaces the content by the next {@code count} results of {@link KeyDictionary#writeKey}. */
    void readKeys(ByteReader input, int count, PairHasher hasher) {
        size = count;
        for (int index = 0; index < count; index++) {
            lengths[index] = input.readVarIntAtMost(Members.MAX_PAIR_BYTES);
            offsets[index] = input.skip(lengths[index]);
        }
        for (int index = 0; index < count; index++) {
            hashes[index] = hasher.hashKey(input.getArray(), offsets[index], lengths[index]);
        }
    }
}
