package dev.attest.store.io;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Little-endian access to byte arrays. */
public final class Bytes {
    public static final byte[] EMPTY = new byte[0];

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Bytes() {}

    public static int getInt(byte[] array, int index) {
        return (int) INT.get(array, index);
    }

    public static long getLong(byte[] array, int index) {
        return (long) LONG.get(array, index);
    }

    /** Compares {@code length} bytes. Up to five overlapping words cost less than the library's call. */
    public static boolean areEqual(int length, byte[] left, int leftOffset, byte[] right, int rightOffset) {
        if (length >= Long.BYTES && length <= 3 * Long.BYTES) {
            int last = length - Long.BYTES;
            int middle = last >>> 1;
            return ((getLong(left, leftOffset) ^ getLong(right, rightOffset))
                            | (getLong(left, leftOffset + middle) ^ getLong(right, rightOffset + middle))
                            | (getLong(left, leftOffset + last) ^ getLong(right, rightOffset + last)))
                    == 0;
        }
        if (length > 3 * Long.BYTES && length <= 5 * Long.BYTES) {
            return ((getLong(left, leftOffset) ^ getLong(right, rightOffset))
                            | (getLong(left, leftOffset + 8) ^ getLong(right, rightOffset + 8))
                            | (getLong(left, leftOffset + 16) ^ getLong(right, rightOffset + 16))
                            | (getLong(left, leftOffset + length - 16) ^ getLong(right, rightOffset + length - 16))
                            | (getLong(left, leftOffset + length - 8) ^ getLong(right, rightOffset + length - 8)))
                    == 0;
        }
        return Arrays.equals(left, leftOffset, leftOffset + length, right, rightOffset, rightOffset + length);
    }

    /** Copies between ranges that do not overlap. A short range costs less than the library's call, and can be loaded sooner. */
    public static void copy(byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
        if (length >= Long.BYTES && length <= 3 * Long.BYTES) {
            int last = length - Long.BYTES;
            putLong(target, targetOffset + (last >>> 1), getLong(source, sourceOffset + (last >>> 1)));
            putLong(target, targetOffset + last, getLong(source, sourceOffset + last));
            putLong(target, targetOffset, getLong(source, sourceOffset));
        } else if (length >= Integer.BYTES && length < Long.BYTES) {
            putInt(target, targetOffset + length - 4, getInt(source, sourceOffset + length - 4));
            putInt(target, targetOffset, getInt(source, sourceOffset));
        } else if (length > 3 * Long.BYTES && length <= 5 * Long.BYTES) {
            putLong(target, targetOffset + length - 16, getLong(source, sourceOffset + length - 16));
            putLong(target, targetOffset + length - 8, getLong(source, sourceOffset + length - 8));
            putLong(target, targetOffset, getLong(source, sourceOffset));
            putLong(target, targetOffset + 8, getLong(source, sourceOffset + 8));
            putLong(target, targetOffset + 16, getLong(source, sourceOffset + 16));
        } else {
            System.arraycopy(source, sourceOffset, target, targetOffset, length);
        }
    }

    public static void putInt(byte[] array, int index, int value) {
        INT.set(array, index, value);
    }

    public static void putLong(byte[] array, int index, long value) {
        LONG.set(array, index, value);
    }
}
