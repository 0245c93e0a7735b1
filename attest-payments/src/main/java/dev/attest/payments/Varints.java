package dev.attest.payments;

import java.nio.ByteBuffer;

/** Zigzag varints. The codecs of the store and of Kafka are internal, and this job uses public APIs only. */
final class Varints {
    private Varints() {}

    static int computeSize(long value) {
        return (Long.SIZE + 6 - Long.numberOfLeadingZeros(encodeZigzag(value) | 1)) / 7;
    }

    static void writeLong(long value, ByteBuffer output) {
        long bits = encodeZigzag(value);
        for (; (bits & ~0x7FL) != 0; bits >>>= 7) {
            output.put((byte) (bits | 0x80));
        }
        output.put((byte) bits);
    }

    /** Throws {@link IllegalArgumentException} if the varint is longer than 10 bytes. */
    static long readLong(ByteBuffer input) {
        long bits = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = input.get();
            bits |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return (bits >>> 1) ^ -(bits & 1);
            }
        }
        throw new IllegalArgumentException("the varint before byte " + input.position() + " exceeds 10 bytes");
    }

    private static long encodeZigzag(long value) {
        return (value << 1) ^ (value >> 63);
    }
}
