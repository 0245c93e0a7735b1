package dev.attest.execution;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Bytes that follow a non-negative, big-endian time, so that byte order is time order. */
final class TimePrefix {
    private TimePrefix() {}

    static byte[] prepend(long timeMs, byte[] payload) {
        return ByteBuffer.allocate(Long.BYTES + payload.length)
                .putLong(timeMs)
                .put(payload)
                .array();
    }

    static long getTimeMs(byte[] prefixed) {
        return ByteBuffer.wrap(prefixed).getLong();
    }

    static byte[] getPayload(byte[] prefixed) {
        return Arrays.copyOfRange(prefixed, Long.BYTES, prefixed.length);
    }
}
