package dev.attest.store.set;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What the manifest records about a run. Its file has four parts:
 *
 * <pre>
 * data:       blocks of entries ({@link EntryFormat}) in ascending order of the hash prefix
 * filter:     blocks of {@link BloomFilter} lines
 * dictionary: length (varint) and bytes of each key, in code order
 * index:      each data block's first hash prefix (4 bytes), then the dictionary offset of every 32nd key (4)
 * </pre>
 *
 * @param minTimestamp at or below every timestamp
 */
record RunLayout(
        DigestSummary digestSummary,
        long minTimestamp,
        long maxTimestamp,
        int keyBits,
        int dataBlockCount,
        int filterLineCount,
        int keyCount,
        int dictionaryBytes) {
    static final int KEYS_PER_GROUP = 32;

    static RunLayout readFrom(ByteReader input, BlockFile file) {
        RunLayout layout = new RunLayout(
                DigestSummary.readFrom(input),
                SetState.requireTimestamp(input.readVarLong()),
                SetState.requireTimestamp(input.readVarLong()),
                input.readVarIntAtMost(EntryFormat.MAX_KEY_BITS),
                input.readVarInt(),
                input.readVarInt(),
                input.readVarIntAtMost(1 << EntryFormat.MAX_KEY_BITS),
                input.readVarInt());
        if (layout.minTimestamp > layout.maxTimestamp
                || layout.dataBlockCount == 0
                || layout.filterLineCount == 0
                || layout.getIndexStart() + layout.getIndexBytes() != file.getLength()) {
            throw new CorruptionException(
                    file.getReference().getFileName() + " of " + file.getLength() + " bytes does not match " + layout);
        }
        return layout;
    }

    void writeTo(ByteWriter output) {
        digestSummary.writeTo(output);
        output.writeVarLong(minTimestamp);
        output.writeVarLong(maxTimestamp);
        output.writeVarLong(keyBits);
        output.writeVarLong(dataBlockCount);
        output.writeVarLong(filterLineCount);
        output.writeVarLong(keyCount);
        output.writeVarLong(dictionaryBytes);
    }

    EntryFormat getEntryFormat() {
        return EntryFormat.forRange(minTimestamp, maxTimestamp, keyBits);
    }

    int getFilterBlockCount() {
        return Math.floorDiv(filterLineCount - 1, BloomFilter.LINES_PER_BLOCK) + 1;
    }

    long getDictionaryStart() {
        return ((long) dataBlockCount + getFilterBlockCount()) * BlockFile.PAYLOAD_BYTES;
    }

    long getIndexStart() {
        return getDictionaryStart() + dictionaryBytes;
    }

    long getIndexBytes() {
        return 4 * ((long) dataBlockCount + (keyCount + KEYS_PER_GROUP - 1) / KEYS_PER_GROUP);
    }

    /** Writes what the file's label covers. */
    void writeWithDigests(ByteWriter output, @Nullable BucketDigests digests) {
        writeTo(output);
        output.writeByte(digests == null ? 0 : 1);
        if (digests != null) {
            digests.writeTo(output);
        }
    }
}
