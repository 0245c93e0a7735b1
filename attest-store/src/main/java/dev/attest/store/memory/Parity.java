package dev.attest.store.memory;

import dev.attest.store.error.CorruptionException;

/** Protects words that stay in memory for days, where a flipped bit would hide an entry. The highest bit makes the parity even. */
public final class Parity {
    private Parity() {}

    /** Replaces the highest bit of a Bloom filter's word by its parity. */
    public static long encodeFilterWord(long word) {
        return word ^ ((long) Long.bitCount(word) << (Long.SIZE - 1));
    }

    /** Returns a superset of the original word's bits. That is all bits if one has flipped, so the lookup reads the disk. */
    public static long decodeFilterWord(long encoded) {
        return encoded | Long.MIN_VALUE | -(Long.bitCount(encoded) & 1L);
    }

    /** Adds the parity to {@code value}. A negative value decodes as damaged. */
    public static int encodeInt(int value) {
        return value ^ (Integer.bitCount(value & Integer.MAX_VALUE) << (Integer.SIZE - 1));
    }

    /** Returns the original value, or -1 if a bit has flipped. */
    public static int decodeInt(int encoded) {
        return (encoded & Integer.MAX_VALUE) | -(Integer.bitCount(encoded) & 1);
    }

    /** Adds the parity to {@code value}, which is not negative. */
    public static long encodeLong(long value) {
        return encodeFilterWord(value);
    }

    /** Reverses {@link #encodeLong}, and throws {@link CorruptionException} if a bit has flipped. */
    public static long requireLong(long encoded) {
        return requireEven(encoded) & Long.MAX_VALUE;
    }

    /** Reverses {@link #encodeInt}, and throws {@link CorruptionException} if a bit has flipped. */
    public static int requireInt(int encoded) {
        return (int) requireEven(Integer.toUnsignedLong(encoded)) & Integer.MAX_VALUE;
    }

    /** Returns {@code word}, and throws {@link CorruptionException} if its parity is odd. */
    public static long requireEven(long word) {
        if ((Long.bitCount(word) & 1) != 0) {
            throw new CorruptionException("a word of an index in memory does not match its parity");
        }
        return word;
    }
}
