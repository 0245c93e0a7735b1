package dev.attest.store.set;

import dev.attest.store.CorruptionException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An immutable file of entries, with the parts of it that are in memory. Creating it reads nothing. Thread-safe. */
final class Run {
    private final BlockFile file;
    private final RunLayout layout;
    private final EntryFormat format;
    private volatile int @Nullable [] index;
    private volatile @Nullable BloomFilter filter;

    Run(BlockFile file, RunLayout layout, @Nullable BloomFilter filter) {
        this.file = file;
        this.layout = layout;
        this.format = layout.getEntryFormat();
        this.filter = filter;
    }

    BlockFile getFile() {
        return file;
    }

    RunLayout getLayout() {
        return layout;
    }

    long getEntryCount() {
        return layout.tally().count();
    }

    @Nullable
    BloomFilter getFilter() {
        return filter;
    }

    int getFilterWordCount() {
        BloomFilter current = filter;
        return current == null ? 0 : current.getWordCount();
    }

    /** Keeps {@code wordCount} words of each filter line in memory. Reads the file only to add words. */
    void resizeFilter(int wordCount) {
        BloomFilter current = filter;
        if (wordCount == 0) {
            filter = null;
        } else if (current == null || current.getWordCount() < wordCount) {
            filter = BloomFilter.readFrom(file, layout, wordCount);
        } else if (current.getWordCount() > wordCount) {
            filter = current.truncateLines(wordCount);
        }
    }

    /** Returns the newest stamp of a pair, or {@link SetState#NO_STAMP}, by reading the file. */
    long findStamp(PairBatch pairs, int pairIndex) {
        byte[] block = new byte[BlockFile.PAYLOAD_BYTES + EntryFormat.PADDING_BYTES];
        long hash = pairs.getHashes()[pairIndex];
        if (getFilterWordCount() < BloomFilter.WORDS_PER_LINE && !BloomFilter.mayContain(file, layout, hash, block)) {
            return SetState.NO_STAMP;
        }
        int[] prefixes = loadIndex();
        int prefix = PairHasher.getPrefix(hash);
        long stamp = SetState.NO_STAMP;
        for (int blockIndex = findLastBlock(prefixes, prefix); blockIndex >= 0; blockIndex--) {
            file.readBlock(blockIndex, block);
            stamp = Math.max(stamp, searchBlock(block, pairs, pairIndex));
            // Entries with one prefix can span several blocks.
            if (prefixes[blockIndex] != prefix) {
                break;
            }
        }
        return stamp;
    }

    /** Returns the index part of the file, which is read at the first call. */
    int[] loadIndex() {
        int[] values = index;
        return values != null ? values : readIndex();
    }

    private synchronized int[] readIndex() {
        int[] values = index;
        if (values == null) {
            ByteReader input = file.read(layout.getIndexStart(), Math.toIntExact(layout.getIndexBytes()));
            values = new int[input.getRemaining() / 4];
            for (int position = 0; position < values.length; position++) {
                values[position] = input.readInt();
            }
            index = values;
        }
        return values;
    }

    /** Returns the last data block that starts at or below {@code prefix}, or -1. */
    private int findLastBlock(int[] prefixes, int prefix) {
        int low = 0;
        for (int high = layout.dataBlockCount(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (prefixes[middle] <= prefix) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low - 1;
    }

    private long searchBlock(byte[] block, PairBatch pairs, int pairIndex) {
        byte[] key = pairs.getKey(pairIndex);
        int expectedShape = pairs.getShape(pairIndex);
        // Most entries differ in the first byte of the member.
        boolean isEmpty = Members.getLength(expectedShape) == 0;
        byte firstByte = isEmpty ? 0 : pairs.getPackedMembers()[pairs.getMemberOffset(pairIndex)];
        long stamp = SetState.NO_STAMP;
        int end = EntryFormat.readBlockEnd(block, 0);
        for (int offset = EntryFormat.BLOCK_HEADER_BYTES; offset < end; ) {
            long header = format.readHeader(block, offset);
            int shape = EntryFormat.readShape(header, block, offset + format.headerBytes());
            offset += format.headerBytes() + EntryFormat.getShapeBytes(shape);
            int keyCode = format.getKeyCode(header);
            if (offset + Members.getLength(shape) > end || keyCode >= layout.keyCount()) {
                throw describeMalformedEntry();
            }
            boolean isMatch =
                    (block[offset] == firstByte || isEmpty) && pairs.isMember(pairIndex, shape, block, offset);
            offset += Members.getLength(shape);
            if (keyCode == EntryCursor.INLINE_KEY) {
                int keyLength = EntryFormat.readLength(block, offset);
                offset += EntryFormat.getLengthBytes(keyLength) + keyLength;
                if (offset > end) {
                    throw describeMalformedEntry();
                }
                isMatch = isMatch && Arrays.equals(key, 0, key.length, block, offset - keyLength, offset);
            } else {
                isMatch = isMatch && isDictionaryKey(keyCode, key);
            }
            if (isMatch) {
                stamp = Math.max(stamp, format.getStamp(header));
            }
        }
        return stamp;
    }

    CorruptionException describeMalformedEntry() {
        return new CorruptionException(
                file.getReference().getFileName() + " has an entry that exceeds its block or its dictionary");
    }

    /** Reads the file: only an entry with an equal member gets here, so the dictionary needs no memory. */
    boolean isDictionaryKey(int keyCode, byte[] key) {
        int[] offsets = loadIndex();
        int group = layout.dataBlockCount() + keyCode / RunLayout.KEYS_PER_GROUP;
        int end = group + 1 < offsets.length ? offsets[group + 1] : layout.dictionaryBytes();
        ByteReader input = file.read(layout.getDictionaryStart() + offsets[group], end - offsets[group]);
        for (int skipCount = keyCode % RunLayout.KEYS_PER_GROUP; skipCount > 0; skipCount--) {
            input.skip(input.readVarInt());
        }
        return Arrays.equals(input.readSizedBytes(), key);
    }
}
