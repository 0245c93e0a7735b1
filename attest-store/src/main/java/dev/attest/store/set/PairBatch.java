package dev.attest.store.set;

import dev.attest.store.io.Bytes;
import java.util.Arrays;

/** Pairs to look up, copied, packed and hashed once, with the newest timestamp found so far for each. */
final class PairBatch {
    private final PairHasher hasher;

    /** For each pair: its key, its packed member and, if that is a UUID, its text. */
    private byte[] array = {};

    /** The start of each pair, and the end of the last. */
    private int[] keyOffsets = {0};

    private int[] memberOffsets = {};
    private long[] keyHashes = {};
    private long[] hashes = {};
    private long[] timestamps = {};
    private int[] shapes = {};
    private int size;
    private int expectedSize;

    PairBatch(PairHasher hasher) {
        this.hasher = hasher;
    }

    void addPair(byte[] key, byte[] member) {
        addPair(key, 0, key.length, member, 0, member.length);
    }

    /** Throws {@link IllegalArgumentException} if the pair is longer than {@link Members#MAX_PAIR_BYTES}. */
    void addPair(byte[] key, int keyStart, int keyLength, byte[] member, int memberStart, int memberLength) {
        if (isTooLong(keyLength, memberLength)) {
            throw new IllegalArgumentException("a windowed set holds at most %d bytes of key and member, not %d + %d"
                    .formatted(Members.MAX_PAIR_BYTES, keyLength, memberLength));
        }
        if (size == hashes.length) {
            resizeArrays(Capacities.chooseCapacity(size + 1, expectedSize));
        }
        int memberOffset = keyOffsets[size] + keyLength;
        int maxEnd = memberOffset + Members.UUID_BYTES + memberLength;
        if (maxEnd > array.length) {
            // The remaining pairs probably have the average size.
            array = Arrays.copyOf(
                    array, Math.max(maxEnd + maxEnd / 2, (maxEnd / (size + 1) + 2) * Math.min(hashes.length, 1024)));
        }
        Bytes.copy(key, keyStart, array, keyOffsets[size], keyLength);
        int shape = Members.pack(member, memberStart, memberLength, array, memberOffset);
        int end = memberOffset + Members.getLength(shape);
        if (Members.getKind(shape) != Members.RAW) {
            Bytes.copy(member, memberStart, array, end, memberLength);
            end += memberLength;
        }
        long keyHash = hasher.hashKey(key, keyStart, keyLength);
        keyHashes[size] = keyHash;
        hashes[size] = Members.getKind(shape) == Members.RAW
                ? hasher.hashPair(keyHash, shape, member, memberStart)
                : hasher.hashPair(keyHash, shape, array, memberOffset);
        shapes[size] = shape;
        memberOffsets[size++] = memberOffset;
        keyOffsets[size] = end;
    }

    static boolean isTooLong(int keyLength, int memberLength) {
        return (long) keyLength + memberLength > Members.MAX_PAIR_BYTES;
    }

    void clear() {
        size = 0;
    }

    /** Clears the batch and frees its memory, so that an idle task keeps none. */
    void releaseArrays() {
        if (size > 0) {
            expectedSize = size + size / 4;
            clear();
            resizeArrays(0);
            array = Bytes.EMPTY;
        }
    }

    int getSize() {
        return size;
    }

    boolean isPair(
            int index, byte[] key, int keyStart, int keyLength, byte[] member, int memberStart, int memberLength) {
        int textStart = memberOffsets[index] + (Members.getKind(shapes[index]) == Members.RAW ? 0 : Members.UUID_BYTES);
        return keyOffsets[index + 1] - textStart == memberLength
                && Bytes.areEqual(memberLength, array, textStart, member, memberStart)
                && isKey(index, key, keyStart, keyLength);
    }

    boolean isKey(int index, byte[] key, int start, int length) {
        return getKeyLength(index) == length && Bytes.areEqual(length, array, keyOffsets[index], key, start);
    }

    boolean isMember(int index, int shape, byte[] member, int offset) {
        return shape == shapes[index]
                && Bytes.areEqual(Members.getLength(shape), array, memberOffsets[index], member, offset);
    }

    PackedPair getPair(int index) {
        return new PackedPair(shapes[index], array, memberOffsets[index], () -> copyKey(index));
    }

    byte[] copyKey(int index) {
        return Arrays.copyOfRange(array, keyOffsets[index], memberOffsets[index]);
    }

    int getKeyOffset(int index) {
        return keyOffsets[index];
    }

    int getKeyLength(int index) {
        return memberOffsets[index] - keyOffsets[index];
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

    /** Returns the array that holds the keys and the packed members. */
    byte[] getArray() {
        return array;
    }

    int getMemberOffset(int index) {
        return memberOffsets[index];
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
        keyOffsets = Arrays.copyOf(keyOffsets, capacity + 1);
        memberOffsets = Arrays.copyOf(memberOffsets, capacity);
        keyHashes = Arrays.copyOf(keyHashes, capacity);
        hashes = Arrays.copyOf(hashes, capacity);
        timestamps = Arrays.copyOf(timestamps, capacity);
        shapes = Arrays.copyOf(shapes, capacity);
    }
}
