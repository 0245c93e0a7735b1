package dev.attest.store.io;

/**
 * Writes or reads fields of up to 63 bits between the ordinary bytes of one stream. A field's whole bytes are stored in place.
 * Its remaining bits share a byte with those of later fields, and that byte is stored where it is first needed.
 */
public final class BitFields {
    private int sharedOffset;
    private int freeBitCount;

    /** Writes the lowest {@code width} bits of {@code value}. */
    public void writeBits(ByteWriter output, long value, int width) {
        for (; width >= Byte.SIZE; width -= Byte.SIZE, value >>>= Byte.SIZE) {
            output.writeByte((int) value & 0xFF);
        }
        int bits = (int) value & ((1 << width) - 1);
        if (freeBitCount > 0) {
            output.getArray()[sharedOffset] |= (byte) (bits << (Byte.SIZE - freeBitCount));
        }
        if (width > freeBitCount) {
            sharedOffset = output.getLength();
            output.writeByte(bits >> freeBitCount);
        }
        freeBitCount = (freeBitCount - width) & 7;
    }

    public long readBits(ByteReader input, int width) {
        long value = 0;
        int shift = 0;
        for (; width >= Byte.SIZE; width -= Byte.SIZE, shift += Byte.SIZE) {
            value |= (long) input.readByte() << shift;
        }
        int bits = freeBitCount == 0 ? 0 : (input.getArray()[sharedOffset] & 0xFF) >> (Byte.SIZE - freeBitCount);
        if (width > freeBitCount) {
            sharedOffset = input.getPosition();
            bits |= input.readByte() << freeBitCount;
        }
        freeBitCount = (freeBitCount - width) & 7;
        return value | (long) (bits & ((1 << width) - 1)) << shift;
    }
}
