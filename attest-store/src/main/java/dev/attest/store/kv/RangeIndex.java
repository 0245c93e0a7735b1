package dev.attest.store.kv;

import dev.attest.store.CorruptionException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import java.util.Arrays;

/** The first key, position and length of consecutive parts of a run. Immutable. */
final class RangeIndex {
    private final byte[] keys;
    private final int[] keyOffsets;
    private final long[] positions;
    private final int[] lengths;

    /** Parses the remaining bytes of {@code input}. */
    RangeIndex(ByteReader input) {
        int count = input.readCount();
        if (count == 0) {
            throw new CorruptionException("a run index is empty");
        }
        ByteWriter keyBytes = new ByteWriter(input.getRemaining());
        keyOffsets = new int[count + 1];
        positions = new long[count];
        lengths = new int[count];
        for (int index = 0; index < count; index++) {
            int keyLength = input.readVarInt();
            keyBytes.writeBytes(input.getArray(), input.skip(keyLength), keyLength);
            keyOffsets[index + 1] = keyBytes.getLength();
            positions[index] = input.readVarLong();
            lengths[index] = input.readVarInt();
        }
        input.requireEnd();
        keys = keyBytes.toByteArray();
    }

    int getCount() {
        return positions.length;
    }

    long getMemoryBytes() {
        return 96 + keys.length + 16L * getCount();
    }

    /** Returns the last part whose first key is at most {@code key}, or 0. */
    int findPart(byte[] key) {
        int low = 0;
        int high = getCount() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (Arrays.compareUnsigned(keys, keyOffsets[middle], keyOffsets[middle + 1], key, 0, key.length) <= 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    int getLength(int index) {
        return lengths[index];
    }

    ByteReader readPart(BlockFile file, int index, byte[] buffer) {
        return file.read(positions[index], lengths[index], buffer);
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
