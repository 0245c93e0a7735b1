package dev.attest.store.set;

import dev.attest.store.WindowedSetReader;
import dev.attest.store.io.Bytes;
import java.util.Arrays;

/**
 * Packs members losslessly. A packed member is a <em>shape</em>, {@code length << 2 | kind}, and {@code length} bytes.
 * Every member has exactly one packed form, so members are equal if and only if their packed forms are.
 */
final class Members {
    /** The limit on the length of a key plus the length of its member, so that an entry fits in one block. */
    static final int MAX_PAIR_BYTES = WindowedSetReader.MAX_PAIR_BYTES;

    static final int KIND_BITS = 2;
    static final int KIND_MASK = 3;
    static final int RAW = 0;
    static final int LOWER_CASE_UUID = 1;
    static final int UUID_BYTES = 16;

    private static final int UPPER_CASE_UUID = 2;
    private static final int UUID_TEXT_BYTES = 36;
    private static final long ONES = 0x0101010101010101L;

    private Members() {}

    static int getShape(int kind, int length) {
        return length << KIND_BITS | kind;
    }

    static int getKind(int shape) {
        return shape & KIND_MASK;
    }

    static int getLength(int shape) {
        return shape >>> KIND_BITS;
    }

    static int pack(byte[] member, byte[] target, int offset) {
        return pack(member, 0, member.length, target, offset);
    }

    /** Writes at most {@code length} bytes at {@code offset} and returns the shape. */
    static int pack(byte[] member, int start, int length, byte[] target, int offset) {
        int kind = length == UUID_TEXT_BYTES ? packUuid(member, start, target, offset) : RAW;
        if (kind != RAW) {
            return getShape(kind, UUID_BYTES);
        }
        Bytes.copy(member, start, target, offset, length);
        return getShape(RAW, length);
    }

    /** Reverses {@link #pack}. */
    static byte[] unpack(int shape, byte[] source, int offset) {
        if (getKind(shape) == RAW) {
            return Arrays.copyOfRange(source, offset, offset + getLength(shape));
        }
        char firstLetter = getKind(shape) == LOWER_CASE_UUID ? 'a' : 'A';
        long first = Bytes.getLong(source, offset);
        long second = Bytes.getLong(source, offset + 8);
        byte[] text = new byte[UUID_TEXT_BYTES];
        Bytes.putLong(text, 0, formatDigits(first & 15 * ONES, firstLetter));
        Bytes.putLong(text, 9, formatDigits(first >>> 4 & 15 * ONES, firstLetter));
        Bytes.putLong(text, 19, formatDigits(second & 15 * ONES, firstLetter));
        Bytes.putLong(text, 28, formatDigits(second >>> 4 & 15 * ONES, firstLetter));
        System.arraycopy(text, 13, text, 14, 4);
        System.arraycopy(text, 23, text, 24, 4);
        text[8] = text[13] = text[18] = text[23] = '-';
        return text;
    }

    static void copy(int shape, byte[] source, int sourceOffset, byte[] target, int targetOffset) {
        if (getLength(shape) == UUID_BYTES) {
            Bytes.putLong(target, targetOffset, Bytes.getLong(source, sourceOffset));
            Bytes.putLong(target, targetOffset + 8, Bytes.getLong(source, sourceOffset + 8));
        } else {
            Bytes.copy(source, sourceOffset, target, targetOffset, getLength(shape));
        }
    }

    /** Converts 8 digits at a time, and accepts the text only if formatting the digits gives the same bytes. */
    private static int packUuid(byte[] text, int start, byte[] target, int offset) {
        if (text[start + 8] != '-' || text[start + 13] != '-' || text[start + 18] != '-' || text[start + 23] != '-') {
            return RAW;
        }
        long text0 = Bytes.getLong(text, start);
        long text1 =
                Integer.toUnsignedLong(Bytes.getInt(text, start + 9)) | (long) Bytes.getInt(text, start + 14) << 32;
        long text2 =
                Integer.toUnsignedLong(Bytes.getInt(text, start + 19)) | (long) Bytes.getInt(text, start + 24) << 32;
        long text3 = Bytes.getLong(text, start + 28);
        Bytes.putLong(target, offset, parseDigits(text0) | parseDigits(text1) << 4);
        Bytes.putLong(target, offset + 8, parseDigits(text2) | parseDigits(text3) << 4);
        if (isHex(text0, 'a') && isHex(text1, 'a') && isHex(text2, 'a') && isHex(text3, 'a')) {
            return LOWER_CASE_UUID;
        }
        if (isHex(text0, 'A') && isHex(text1, 'A') && isHex(text2, 'A') && isHex(text3, 'A')) {
            return UPPER_CASE_UUID;
        }
        return RAW;
    }

    private static long parseDigits(long text) {
        return ((text & 15 * ONES) + 9 * (text >>> 6 & ONES)) & 15 * ONES;
    }

    private static boolean isHex(long text, char firstLetter) {
        return formatDigits(parseDigits(text), firstLetter) == text;
    }

    private static long formatDigits(long digits, char firstLetter) {
        long letters = (digits + 6 * ONES) >>> 4 & ONES;
        return digits + '0' * ONES + letters * (firstLetter - '0' - 10);
    }
}
