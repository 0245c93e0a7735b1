package dev.attest.execution;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Bytes that follow a non-negative, big-endian time, so that byte order is time order. */
final class TimePrefix {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private TimePrefix() {}

    static byte[] prepend(long timeMs, byte[] payload) {
        byte[] prefixed = new byte[Long.BYTES + payload.length];
        LONG.set(prefixed, 0, timeMs);
        System.arraycopy(payload, 0, prefixed, Long.BYTES, payload.length);
        return prefixed;
    }

    static long getTimeMs(byte[] prefixed) {
        return (long) LONG.get(prefixed, 0);
    }

    static byte[] getPayload(byte[] prefixed) {
        return Arrays.copyOfRange(prefixed, Long.BYTES, prefixed.length);
    }
}
