package dev.attest.store.set;

import dev.attest.store.table.SeededHash;
import java.util.Arrays;
import java.util.function.Supplier;

/** A view of a packed member and its key. Its order is that of the entries of a run that have the same hash prefix. */
final class PackedPair implements Comparable<PackedPair> {
    private final int shape;
    private final byte[] array;
    private final int memberOffset;
    private final Supplier<byte[]> key;

    /** {@code key} can read a file, so a comparison calls it only for equal members. */
    PackedPair(int shape, byte[] array, int memberOffset, Supplier<byte[]> key) {
        this.shape = shape;
        this.array = array;
        this.memberOffset = memberOffset;
        this.key = key;
    }

    /** Returns a replacement for the hash prefix that no choice of pairs makes collide. */
    int computeSeededPrefix() {
        byte[] keyBytes = key.get();
        return PairHasher.getPrefix(SeededHash.hashPair(
                SeededHash.hashBytes(keyBytes, 0, keyBytes.length),
                SeededHash.hashBytes(array, memberOffset, Members.getLength(shape))));
    }

    @Override
    public int compareTo(PackedPair other) {
        if (shape != other.shape) {
            return Integer.compare(shape, other.shape);
        }
        int length = Members.getLength(shape);
        int order = Arrays.compareUnsigned(
                array,
                memberOffset,
                memberOffset + length,
                other.array,
                other.memberOffset,
                other.memberOffset + length);
        return order != 0 ? order : Arrays.compareUnsigned(key.get(), other.key.get());
    }
}
