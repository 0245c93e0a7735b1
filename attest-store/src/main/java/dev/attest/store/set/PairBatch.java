package dev.attest.store.set;

import dev.attest.store.io.Bytes;
import java.util.Arrays;

/** Pairs to look up, packed and hashed once, with the newest timestamp found so far for each. */
final class PairBatch {
    private final PairHasher hasher;
    private byte[][] keys = {};
    private byte[][] members = {};
    private long[] keyHashes = {};
    private long[] hashes = {};
    private long[] timestamps = {};
    private int[] shapes = {};
    private int[] offsets = {};
    private byte[] packedMembers = {};
    private int packedLength;
    private int size;
    private int expectedSize;

    PairBatch(PairHasher hasher) {
        this.hasher = hasher;
    }

    /** Throws {@link IllegalArgumentException} if the pair is longer than {@link Members#MAX_PAIR_BYTES}. */
    void addPair(byte[] key, byte[] member) {
        if (isTooLong(key, member)) {
            throw new IllegalArgumentException("a windowed set holds at most %d bytes of key and member, not %d + %d"
                    .formatted(Members.MAX_PAIR_BYTES, key.length, member.length));
        }
        if (size == hashes.length) {
            resizeArrays(Capacities.chooseCapacity(size + 1, expectedSize));
        }
        if (packedLength + member.length > packedMembers.length) {
            packedMembers = Arrays.copyOf(
                    packedMembers, Math.max(2 * packedLength, hashes.length * Members.UUID_BYTES) + member.length);
        }
        int shape = Members.pack(member, packedMembers, packedLength);
        long keyHash = hasher.hashKey(key, 0, key.length);
        keys[size] = key;
        members[size] = member;
        keyHashes[size] = keyHash;
        hashes[size] = hasher.hashPair(keyHash, shape, packedMembers, packedLength);
        shapes[size] = shape;
        offsets[size++] = packedLength;
        packedLength += Members.getLength(shape);
    }

    static boolean isTooLong(byte[] key, byte[] member) {
        return (long) key.length + member.length > Members.MAX_PAIR_BYTES;
    }

    void clear() {
        size = 0;
        packedLength = 0;
    }

    /** Clears the batch and frees its memory, so that an idle task keeps none. */
    void releaseArrays() {
        if (size > 0) {
            expectedSize = size;
            clear();
            resizeArrays(0);
            packedMembers = Bytes.EMPTY;
        }
    }

    int getSize() {
        return size;
    }

    boolean isPair(int index, byte[] key, byte[] member) {
        return Arrays.equals(members[index], member) && Arrays.equals(keys[index], key);
    }

    boolean isMember(int index, int shape, byte[] array, int offset) {
        return shape == shapes[index]
                && Bytes.areEqual(Members.getLength(shape), packedMembers, offsets[index], array, offset);
    }

    PackedPair getPair(int index) {
        return new PackedPair(shapes[index], packedMembers, offsets[index], () -> keys[index]);
    }

    byte[] getKey(int index) {
        return keys[index];
    }

    long[] getKeyHashes() {
        return keyHashes;
    }

    long[] getHashes() {
        return hashes;
    }

    int getShape(int index) {
        return shapes[index];
    }

    byte[] getPackedMembers() {
        return packedMembers;
    }

    int getMemberOffset(int index) {
        return offsets[index];
    }

    long getTimestamp(int index) {
        return timestamps[index];
    }

    void resetTimestamps(int from, int to) {
        Arrays.fill(timestamps, from, to, SetState.NO_TIMESTAMP);
    }

    void raiseTimestamp(int index, long timestamp) {
        timestamps[index] = Math.max(timestamps[index], timestamp);
    }

    private void resizeArrays(int capacity) {
        keys = Arrays.copyOf(keys, capacity);
        members = Arrays.copyOf(members, capacity);
        keyHashes = Arrays.copyOf(keyHashes, capacity);
        hashes = Arrays.copyOf(hashes, capacity);
        timestamps = Arrays.copyOf(timestamps, capacity);
        shapes = Arrays.copyOf(shapes, capacity);
        offsets = Arrays.copyOf(offsets, capacity);
    }
}
