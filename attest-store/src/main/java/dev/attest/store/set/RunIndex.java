package dev.attest.store.set;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.Bytes;
import dev.attest.store.memory.MemoryRegion;
import dev.attest.store.memory.Parity;
import dev.attest.store.memory.SpanChecksums;
import dev.attest.store.table.MemoryAccount;
import java.nio.ByteBuffer;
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
    /** The first prefix of each data block, and then the dictionary offset of each group of keys, each with its {@link Parity}. */
    private final MemoryRegion index;

    private final @Nullable MemoryRegion dictionary;
    private final SpanChecksums dictionaryChecksums;

    RunIndex(BlockFile file, RunLayout layout, MemoryAccount memory) {
        this.file = file;
        this.layout = layout;
        int dictionaryBytes = getResidentDictionaryBytes(layout);
        ByteReader input = file.read(
                layout.getIndexStart() - dictionaryBytes, Math.toIntExact(getMemoryBytes(layout)), BLOCKS.get());
        dictionaryChecksums = new SpanChecksums(input.getArray(), input.getPosition(), dictionaryBytes);
        dictionary = dictionaryBytes > 0 ? copyToRegion(input, dictionaryBytes, memory) : null;
        byte[] array = input.getArray();
        for (int offset = input.getPosition();
                offset < input.getPosition() + input.getRemaining();
                offset += Integer.BYTES) {
            Bytes.putInt(array, offset, Parity.encodeInt(Bytes.getInt(array, offset)));
        }
        index = copyToRegion(input, input.getRemaining(), memory);
    }

    private static MemoryRegion copyToRegion(ByteReader input, int byteCount, MemoryAccount memory) {
        MemoryRegion region = memory.createRegion(byteCount);
        region.appendBytes(ByteBuffer.wrap(input.getArray()), input.skip(byteCount), byteCount);
        return region;
    }

    void release() {
        index.release();
        if (dictionary != null) {
            dictionary.release();
        }
    }

    static long getMemoryBytes(RunLayout layout) {
        return getResidentDictionaryBytes(layout) + layout.getIndexBytes();
    }

    int getFirstPrefix(int blockIndex) {
        return getEntry(blockIndex);
    }

    private int getEntry(int entryIndex) {
        int value = Parity.decodeInt(index.getInt(entryIndex));
        index.requireValid();
        if (value < 0) {
            throw describeDamage("index");
        }
        return value;
    }

    private int getGroupOffset(int group) {
        return group * RunLayout.KEYS_PER_GROUP < layout.keyCount()
                ? getEntry(layout.dataBlockCount() + group)
                : layout.dictionaryBytes();
    }

    /** Returns the last data block that starts at or below {@code prefix}, or -1. */
    int findLastBlock(int prefix) {
        // Prefixes are uniform, so a narrow range around the interpolated block nearly always holds the result.
        int estimate = (int) (((long) prefix * layout.dataBlockCount()) >>> 31);
        int low = estimate >= 32 && getFirstPrefix(estimate - 32) <= prefix ? estimate - 32 : 0;
        int high = estimate + 32 < layout.dataBlockCount() && getFirstPrefix(estimate + 32) > prefix
                ? estimate + 32
                : layout.dataBlockCount();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getFirstPrefix(middle) <= prefix) {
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
        int start = getGroupOffset(keyCode / RunLayout.KEYS_PER_GROUP);
        int end = getGroupOffset(keyCode / RunLayout.KEYS_PER_GROUP + 1);
        if (start < 0 || start > end || end > layout.dictionaryBytes()) {
            throw new CorruptionException("%s has keys from byte %d to %d of a dictionary of %d bytes"
                    .formatted(file.getReference().getFileName(), start, end, layout.dictionaryBytes()));
        }
        ByteReader input;
        if (dictionary == null) {
            input = file.read(layout.getDictionaryStart() + start, end - start, BLOCKS.get());
        } else {
            input = readDictionary(dictionary, start, end);
        }
        for (int skipCount = keyCode % RunLayout.KEYS_PER_GROUP; skipCount > 0; skipCount--) {
            input.skip(input.readVarInt());
        }
        return input.readSizedBytes();
    }

    private ByteReader readDictionary(MemoryRegion region, int start, int end) {
        int position = start - start % SpanChecksums.SPAN_BYTES;
        int spansEnd = Math.min(layout.dictionaryBytes(), end + Math.floorMod(-end, SpanChecksums.SPAN_BYTES));
        byte[] bytes = region.copyBytes(position, spansEnd - position);
        region.requireValid();
        dictionaryChecksums.verifyRange(bytes, -position, start, end, "the dictionary of a run");
        return new ByteReader(bytes, start - position, end - position);
    }

    private CorruptionException describeDamage(String part) {
        return new CorruptionException(
                "the " + part + " of " + file.getReference().getFileName() + " is damaged in memory");
    }

    private static int getResidentDictionaryBytes(RunLayout layout) {
        return layout.dictionaryBytes() <= layout.digestSummary().count() / MIN_ENTRIES_PER_DICTIONARY_BYTE
                ? layout.dictionaryBytes()
                : 0;
    }
}
