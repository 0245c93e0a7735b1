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
}
