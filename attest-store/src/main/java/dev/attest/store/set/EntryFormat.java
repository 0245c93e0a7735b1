package dev.attest.store.set;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.Bytes;

/**
 * The encoding of the entries of one run. The header has as few bytes as the run's keys and timestamps need: typically 4.
 *
 * <pre>
 * data block: end of the entries (2 bytes), entries, padding
 * entry:      header, member length (varint, for a raw member), packed member,
 *             key length (varint) and key, if the key reference is 0
 * header:     from the lowest bit: kind (2 bits), key code plus 1 or else 0 (keyBits), timestamp minus minTimestamp
 * </pre>
 */
record EntryFormat(long minTimestamp, int keyBits, int headerBytes) {
    static final int MAX_KEY_BITS = 16;
    static final int BLOCK_HEADER_BYTES = 2;
    /** Headers are accessed as 8 bytes, so a block's array needs this much after the payload. */
    static final int PADDING_BYTES = 8;

    static EntryFormat forRange(long minTimestamp, long maxTimestamp, int keyBits) {
        int timestampBits = Long.SIZE - Long.numberOfLeadingZeros(maxTimestamp - minTimestamp);
        return new EntryFormat(minTimestamp, keyBits, (Members.KIND_BITS + keyBits + timestampBits + 7) / 8);
    }

    long encodeHeader(int shape, int keyCode, long timestamp) {
        return ((timestamp - minTimestamp) << keyBits | (keyCode + 1)) << Members.KIND_BITS | Members.getKind(shape);
    }

    long readHeader(byte[] array, int offset) {
        return Bytes.getLong(array, offset) & -1L >>> (Long.SIZE - 8 * headerBytes);
    }

    long getTimestamp(long header) {
        return minTimestamp + (header >>> (Members.KIND_BITS + keyBits));
    }

    /** Returns a dictionary code or {@link RunCursor#INLINE_KEY}. */
    int getKeyCode(long header) {
        return ((int) header >>> Members.KIND_BITS & ((1 << keyBits) - 1)) - 1;
    }

    /**
     * Returns the offset after the entries with a dictionary key and a UUID that does not begin with {@code firstWord}.
     * They all have one size, so no load has to wait for the previous one.
     */
    int skipOtherUuids(byte[] array, int start, int end, long firstWord) {
        int entryBytes = headerBytes + Members.UUID_BYTES;
        int offset = start;
        while (offset + entryBytes <= end) {
            int header = Bytes.getInt(array, offset);
            if ((header & Members.KIND_MASK) == Members.RAW
                    || getKeyCode(header) == RunCursor.INLINE_KEY
                    || Bytes.getLong(array, offset + headerBytes) == firstWord) {
                break;
            }
            offset += entryBytes;
        }
        return offset;
    }

    /** Returns the shape of an entry whose header ends at {@code offset}. */
    static int readShape(long header, byte[] array, int offset) {
        int kind = (int) header & Members.KIND_MASK;
        return Members.getShape(kind, kind == Members.RAW ? readLength(array, offset) : Members.UUID_BYTES);
    }

    /** Returns the number of bytes between the header and the member. */
    static int getShapeBytes(int shape) {
        return Members.getKind(shape) == Members.RAW ? getLengthBytes(Members.getLength(shape)) : 0;
    }

    static int getLengthBytes(int length) {
        return length < 0x80 ? 1 : 2;
    }

    static int readLength(byte[] array, int offset) {
        int first = array[offset];
        return first >= 0 ? first : (first & 0x7F) | (array[offset + 1] & 0xFF) << 7;
    }

    /** Returns the offset after the length. */
    static int writeLength(int length, byte[] array, int offset) {
        if (length >= 0x80) {
            array[offset++] = (byte) (length | 0x80);
            length >>>= 7;
        }
        array[offset] = (byte) length;
        return offset + 1;
    }

    /** Returns the offset after the last entry of the data block at {@code blockOffset}. */
    static int readBlockEnd(byte[] array, int blockOffset) {
        int length = Bytes.getInt(array, blockOffset) & 0xFFFF;
        if (length <= BLOCK_HEADER_BYTES || length > BlockFile.PAYLOAD_BYTES) {
            throw new CorruptionException("the entries of a data block end at byte " + length);
        }
        return blockOffset + length;
    }
}
