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

    /** Compares {@code length} bytes. Up to three overlapping words cost less than the library's call. */
    public static boolean areEqual(int length, byte[] left, int leftOffset, byte[] right, int rightOffset) {
        if (length >= Long.BYTES && length <= 3 * Long.BYTES) {
            int last = length - Long.BYTES;
            int middle = last >>> 1;
            return ((getLong(left, leftOffset) ^ getLong(right, rightOffset))
                            | (getLong(left, leftOffset + middle) ^ getLong(right, rightOffset + middle))
                            | (getLong(left, leftOffset + last) ^ getLong(right, rightOffset + last)))
                    == 0;
        }
        return Arrays.equals(left, leftOffset, leftOffset + length, right, rightOffset, rightOffset + length);
    }

    public static void putInt(byte[] array, int index, int value) {
        INT.set(array, index, value);
    }

    public static void putLong(byte[] array, int index, long value) {
        LONG.set(array, index, value);
    }
}
