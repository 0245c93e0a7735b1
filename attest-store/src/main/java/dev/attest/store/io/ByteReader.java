package dev.attest.store.io;

import dev.attest.store.error.CorruptionException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;

/** Reads what {@link ByteWriter} wrote. Malformed or short input throws {@link CorruptionException}. */
public final class ByteReader {
    private final byte[] array;
    private int position;
    private int limit;

    public ByteReader(byte[] array) {
        this(array, 0, array.length);
    }

    public ByteReader(byte[] array, int position, int limit) {
        this.array = array;
        this.position = position;
        this.limit = limit;
    }

    public byte[] getArray() {
        return array;
    }

    public int getPosition() {
        return position;
    }

    public int getRemaining() {
        return limit - position;
    }

    public void setRange(int newPosition, int newLimit) {
        position = newPosition;
        limit = newLimit;
    }

    /** Consumes {@code byteCount} bytes and returns their index in {@link #getArray}. */
    public int skip(int byteCount) {
        if (byteCount < 0 || byteCount > limit - position) {
            throw new CorruptionException("expected " + byteCount + " more bytes, found " + getRemaining());
        }
        position += byteCount;
        return position - byteCount;
    }

    /** Returns an unsigned byte. */
    public int readByte() {
        return array[skip(1)] & 0xFF;
    }

    public int readInt() {
        return Bytes.getInt(array, skip(4));
    }

    public long readLong() {
        return Bytes.getLong(array, skip(8));
    }

    public long readVarLong() {
        // Small enough to be inlined everywhere.
        return position < limit && array[position] >= 0 ? array[position++] : readLongVarLong();
    }

    private long readLongVarLong() {
        long value = 0;
        // The JIT compiler would unroll a counted loop at every call site.
        for (long weight = 1; weight != 0; weight <<= 7) {
            int next = readByte();
            value |= (next & 0x7F) * weight;
            if (next < 0x80) {
                return value;
            }
        }
        throw new CorruptionException("varint is longer than 10 bytes");
    }

    public long readSignedVarLong() {
        long value = readVarLong();
        return (value >>> 1) ^ -(value & 1);
    }

    /** Reads a varint from 0 to {@link Integer#MAX_VALUE}. */
    public int readVarInt() {
        return readVarIntAtMost(Integer.MAX_VALUE);
    }

    /** Reads the number of following items of at least one byte each, so the result is safe to allocate. */
    public int readCount() {
        return readVarIntAtMost(getRemaining() - 1);
    }

    public int readVarIntAtMost(int maximum) {
        long value = readVarLong();
        if (value < 0 || value > maximum) {
            throw new CorruptionException("expected a value from 0 to " + maximum + ", found " + value);
        }
        return (int) value;
    }

    public byte[] readBytes(int byteCount) {
        int start = skip(byteCount);
        return Arrays.copyOfRange(array, start, position);
    }

    public byte[] readSizedBytes() {
        return readBytes(readVarInt());
    }

    /** Consumes a varint length and that many bytes, and returns a reader over them without copying. */
    public ByteReader readSizedSlice() {
        int start = skip(readVarInt());
        return new ByteReader(array, start, position);
    }

    public String readString() {
        int byteCount = readVarInt();
        return new String(array, skip(byteCount), byteCount, StandardCharsets.UTF_8);
    }

    public UUID readUuid() {
        return new UUID(readLong(), readLong());
    }

    public void requireEnd() {
        if (position != limit) {
            throw new CorruptionException("expected the end of the data, found " + getRemaining() + " more bytes");
        }
    }
}
