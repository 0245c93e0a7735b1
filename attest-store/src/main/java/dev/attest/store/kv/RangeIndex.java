package dev.attest.store.kv;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import dev.attest.store.memory.Parity;
import dev.attest.store.memory.SpanChecksums;

/** The first key, position and length of consecutive parts of a run. Immutable. */
final class RangeIndex {
    private static final int PART_BYTES = 16;
    private static final int LENGTH_OFFSET = 4;
    private static final int POSITION_OFFSET = 8;

    /** For each part the offset of its key (4), its length (4) and its position (8); the end of the keys (4); the keys. */
    private final byte[] image;

    /** A search follows the offsets before these are verified, so each offset also has a {@link Parity}. */
    private final SpanChecksums checksums;

    /** Restores an index from its {@link #getImage}. */
    RangeIndex(byte[] image) {
        this.image = image;
        checksums = new SpanChecksums(image, 0, image.length);
    }

    /** Parses the remaining bytes of {@code input}. */
    RangeIndex(ByteReader input) {
        int count = input.readCount();
        if (count == 0) {
            throw new CorruptionException("a run index is empty");
        }
        ByteWriter keys = new ByteWriter(input.getRemaining());
        int keysStart = Math.toIntExact(computeOverheadBytes(count));
        ByteWriter output = new ByteWriter(keysStart + input.getRemaining());
        for (int index = 0; index < count; index++) {
            output.writeInt(Parity.encodeInt(keysStart + keys.getLength()));
            int keyLength = input.readVarInt();
            keys.writeBytes(input.getArray(), input.skip(keyLength), keyLength);
            long position = input.readVarLong();
            output.writeInt(input.readVarInt());
            output.writeLong(position);
        }
        input.requireEnd();
        output.writeInt(Parity.encodeInt(keysStart + keys.getLength()));
        output.writeBytes(keys.getArray(), 0, keys.getLength());
        image = output.toByteArray();
        checksums = new SpanChecksums(image, 0, image.length);
    }

    /** Returns the size of an image without its keys. */
    static long computeOverheadBytes(int partCount) {
        return (long) PART_BYTES * partCount + Integer.BYTES;
    }

    byte[] getImage() {
        return image;
    }

    int getCount() {
        return getKeyOffset(0) / PART_BYTES;
    }

    private int getKeyOffset(int index) {
        return Parity.requireInt(Bytes.getInt(image, PART_BYTES * index));
    }

    /** Returns the last part whose first key is at most {@code key}, or 0. */
    int findPart(byte[] key) {
        int low = 0;
        int high = getCount() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (Entries.compareKeys(image, getKeyOffset(middle), getKeyOffset(middle + 1), key, 0, key.length) <= 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        // The keys of this part and the next prove the result, whatever the other keys were.
        verifyRange(getKeyOffset(low), getKeyOffset(Math.min(getCount(), low + 2)));
        return low;
    }

    private void verifyRange(int from, int to) {
        checksums.verifyRange(image, 0, from, to, "the index of a key-value run");
    }

    int getLength(int index) {
        verifyRange(PART_BYTES * index, PART_BYTES * (index + 1));
        return Bytes.getInt(image, PART_BYTES * index + LENGTH_OFFSET);
    }

    long getPosition(int index) {
        verifyRange(PART_BYTES * index, PART_BYTES * (index + 1));
        return Bytes.getLong(image, PART_BYTES * index + POSITION_OFFSET);
    }

    ByteReader readPart(BlockFile file, int index, byte[] buffer) {
        return file.read(Bytes.getLong(image, PART_BYTES * index + POSITION_OFFSET), getLength(index), buffer);
    }

    /** Encodes an index. */
    static final class Builder {
        private final ByteWriter parts = new ByteWriter(256);
        private int count;

        void addPart(byte[] firstKey, long position, long length) {
            parts.writeSizedBytes(firstKey);
            parts.writeVarLong(position);
            parts.writeVarLong(length);
            count++;
        }

        int getCount() {
            return count;
        }

        /** Appends the index and empties this builder. */
        void drainTo(ByteWriter output) {
            output.writeVarLong(count);
            output.writeBytes(parts.getArray(), 0, parts.getLength());
            parts.truncate(0);
            count = 0;
        }
    }
}
