package dev.attest.store.set;

import dev.attest.store.io.BitFields;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;

/**
 * Writes or reads one section's version 4 UUIDs without their 6 constant bits. Of a {@linkplain Members packed} UUID, byte 8
 * is left out: its high half replaces the version digit, and its two lowest bits come first, as a bit field.
 */
final class RandomUuidCodec {
    private static final int VERSION_SHIFT = 36;
    private static final long VERSION_MASK = 0xFL << VERSION_SHIFT;
    private static final long VERSION = 4L << VERSION_SHIFT;
    private static final int VARIANT_MASK = 0b1100;
    private static final int VARIANT = 0b1000;
    private static final int LOW_BIT_COUNT = 2;
    private static final int ENCODED_BYTES = Members.UUID_BYTES - 1;

    private final byte[] decoded = new byte[Members.UUID_BYTES];
    private final BitFields bits = new BitFields();

    /** Returns whether the packed UUID at {@code offset} has version 4 and the standard variant. */
    static boolean isRandomUuid(byte[] source, int offset) {
        return (Bytes.getLong(source, offset) & VERSION_MASK) == VERSION
                && (source[offset + 8] & VARIANT_MASK) == VARIANT;
    }

    void writeUuid(byte[] source, int offset, ByteWriter output) {
        long omitted = source[offset + 8] & 0xFF;
        bits.writeBits(output, omitted, LOW_BIT_COUNT);
        output.writeLong((Bytes.getLong(source, offset) & ~VERSION_MASK) | (omitted >> 4) << VERSION_SHIFT);
        output.writeBytes(source, offset + 9, ENCODED_BYTES - Long.BYTES);
    }

    /** Returns the packed UUID in an array that the next call overwrites. */
    byte[] readUuid(ByteReader input) {
        long lowBits = bits.readBits(input, LOW_BIT_COUNT);
        byte[] source = input.getArray();
        int offset = input.skip(ENCODED_BYTES);
        long first = Bytes.getLong(source, offset);
        long omitted = (first & VERSION_MASK) >> (VERSION_SHIFT - 4) | VARIANT | lowBits;
        Bytes.putLong(decoded, 0, (first & ~VERSION_MASK) | VERSION);
        Bytes.putLong(decoded, 8, (Bytes.getLong(source, offset + 7) & ~0xFFL) | omitted);
        return decoded;
    }
}
