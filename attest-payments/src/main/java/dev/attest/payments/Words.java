package dev.attest.payments;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Little-endian access to 8 bytes of an array at a time. */
final class Words {
    static final long LOW_BITS = 0x0101010101010101L;
    static final long HIGH_BITS = 0x8080808080808080L;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Words() {}

    static long getWord(byte[] array, int index) {
        return (long) WORDS.get(array, index);
    }

    static void putWord(byte[] array, int index, long word) {
        WORDS.set(array, index, word);
    }

    /** Copies between ranges that do not overlap. Up to five overlapping words cost less than the library's call. */
    static void copyBytes(byte[] source, int sourceIndex, byte[] target, int targetIndex, int length) {
        int last = length - Long.BYTES;
        if (last < 0 || last > 4 * Long.BYTES) {
            System.arraycopy(source, sourceIndex, target, targetIndex, length);
            return;
        }
        if (last > 2 * Long.BYTES) {
            putWord(target, targetIndex + Long.BYTES, getWord(source, sourceIndex + Long.BYTES));
            putWord(target, targetIndex + last - Long.BYTES, getWord(source, sourceIndex + last - Long.BYTES));
        }
        putWord(target, targetIndex + (last >>> 1), getWord(source, sourceIndex + (last >>> 1)));
        putWord(target, targetIndex + last, getWord(source, sourceIndex + last));
        putWord(target, targetIndex, getWord(source, sourceIndex));
    }
}
