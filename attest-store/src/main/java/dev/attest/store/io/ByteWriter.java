package dev.attest.store.io;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;

/** A growable output buffer. Fixed-width integers are little-endian; varints are unsigned LEB128. */
public final class ByteWriter {
    private byte[] array;
    private int length;

    public ByteWriter(int initialCapacity) {
        array = new byte[initialCapacity];
    }

    /** Returns the backing array, which the next write can replace. */
    public byte[] getArray() {
        return array;
    }

    public int getLength() {
        return length;
    }

    /** Drops the bytes from {@code newLength} on. */
    public void truncate(int newLength) {
        length = newLength;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(array, length);
    }

    public void writeByte(int value) {
        ensureRemaining(1);
        array[length++] = (byte) value;
    }

    public void writeInt(int value) {
        ensureRemaining(4);
        Bytes.putInt(array, length, value);
        length += 4;
    }

    public void writeLong(long value) {
        ensureRemaining(8);
        Bytes.putLong(array, length, value);
        length += 8;
    }

    /** Writes 1 to 10 bytes; a negative {@code value} takes 10. */
    public void writeVarLong(long value) {
        ensureRemaining(10);
        while ((value & ~0x7FL) != 0) {
            array[length++] = (byte) (value | 0x80);
            value >>>= 7;
        }
        array[length++] = (byte) value;
    }

    /** Writes a zigzag varint. */
    public void writeSignedVarLong(long value) {
        writeVarLong((value << 1) ^ (value >> 63));
    }

    public void writeBytes(byte[] source, int offset, int byteCount) {
        ensureRemaining(byteCount);
        Bytes.copy(source, offset, array, length, byteCount);
        length += byteCount;
    }

    /** Writes a varint length and the bytes. */
    public void writeSizedBytes(byte[] source) {
        writeVarLong(source.length);
        writeBytes(source, 0, source.length);
    }

    public void writeString(String value) {
        writeSizedBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    public void writeUuid(UUID value) {
        writeLong(value.getMostSignificantBits());
        writeLong(value.getLeastSignificantBits());
    }

    private void ensureRemaining(int byteCount) {
        if (byteCount > array.length - length) {
            array = Arrays.copyOf(array, Math.max(Math.addExact(length, byteCount), array.length * 2));
        }
    }
}
