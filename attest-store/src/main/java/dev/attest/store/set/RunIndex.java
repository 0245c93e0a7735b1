package dev.attest.store.set;

import dev.attest.store.CorruptionException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the data blocks and the dictionary keys of a run. Immutable. */
final class RunIndex {
    /** A dictionary stays on disk unless it has at most one byte for this many entries. */
    private static final int MIN_ENTRIES_PER_DICTIONARY_BYTE = 8;

    private static final ThreadLocal<byte[]> BLOCKS =
            ThreadLocal.withInitial(() -> new byte[2 * BlockFile.BLOCK_BYTES]);

    private final BlockFile file;
    private final RunLayout layout;
    private final int[] firstPrefixes;
    /** The dictionary offset of each group of keys, and then the dictionary's length. */
    private final int[] groupOffsets;

    private final byte @Nullable [] dictionary;

    RunIndex(BlockFile file, RunLayout layout) {
        this.file = file;
        this.layout = layout;
        ByteReader input = file.read(
                layout.getIndexStart() - getResidentDictionaryBytes(layout), Math.toIntExact(getHeapBytes(layout)));
        dictionary = getResidentDictionaryBytes(layout) > 0 ? input.readBytes(layout.dictionaryBytes()) : null;
        firstPrefixes = new int[layout.dataBlockCount()];
        Arrays.setAll(firstPrefixes, block -> input.readInt());
        groupOffsets = new int[input.getRemaining() / 4 + 1];
        Arrays.setAll(groupOffsets, group -> input.getRemaining() > 0 ? input.readInt() : layout.dictionaryBytes());
    }

    static long getHeapBytes(RunLayout layout) {
        return getResidentDictionaryBytes(layout) + layout.getIndexBytes();
    }

    int getFirstPrefix(int blockIndex) {
        return firstPrefixes[blockIndex];
    }

    /** Returns the last data block that starts at or below {@code prefix}, or -1. */
    int findLastBlock(int prefix) {
        // Prefixes are uniform, so a narrow range around the interpolated block nearly always holds the result.
        int estimate = (int) (((long) prefix * firstPrefixes.length) >>> 31);
        int low = estimate >= 32 && firstPrefixes[estimate - 32] <= prefix ? estimate - 32 : 0;
        int high = estimate + 32 < firstPrefixes.length && firstPrefixes[estimate + 32] > prefix
                ? estimate + 32
                : firstPrefixes.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (firstPrefixes[middle] <= prefix) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low - 1;
    }

    /** Can read the file, which is rare: only an entry with an equal member needs its key. */
    boolean isDictionaryKey(int keyCode, byte[] key) {
        return Arrays.equals(readKey(keyCode), key);
    }

    byte[] readKey(int keyCode) {
        int start = groupOffsets[keyCode / RunLayout.KEYS_PER_GROUP];
        int end = groupOffsets[keyCode / RunLayout.KEYS_PER_GROUP + 1];
        if (start < 0 || start > end || end > layout.dictionaryBytes()) {
            throw new CorruptionException("%s has keys from byte %d to %d of a dictionary of %d bytes"
                    .formatted(file.getReference().getFileName(), start, end, layout.dictionaryBytes()));
        }
        ByteReader input = dictionary != null
                ? new ByteReader(dictionary, start, end)
                : file.read(layout.getDictionaryStart() + start, end - start, BLOCKS.get());
        for (int skipCount = keyCode % RunLayout.KEYS_PER_GROUP; skipCount > 0; skipCount--) {
            input.skip(input.readVarInt());
        }
        return input.readSizedBytes();
    }

    private static int getResidentDictionaryBytes(RunLayout layout) {
        return layout.dictionaryBytes() <= layout.tally().count() / MIN_ENTRIES_PER_DICTIONARY_BYTE
                ? layout.dictionaryBytes()
                : 0;
    }
}
