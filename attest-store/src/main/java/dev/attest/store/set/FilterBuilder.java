package dev.attest.store.set;

import dev.attest.store.io.BlockFile;
import dev.attest.store.io.BlockFileWriter;
import dev.attest.store.table.MemoryAccount;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The filter of a run that is being written. The heap holds a window of its lines. Finished blocks go to a
 * {@link BloomFilter}, or to a temporary file if that would exceed the memory.
 */
final class FilterBuilder {
    private static final int WORDS_PER_BLOCK = BloomFilter.LINES_PER_BLOCK * BloomFilter.WORDS_PER_LINE;

    /** The hashes of one prefix can select two adjacent lines. */
    private static final int SORTED_WINDOW_LINE_COUNT = 2 * BloomFilter.LINES_PER_BLOCK;

    private final int lineCount;
    private final long[] window;
    private final byte[] block = new byte[BlockFile.BLOCK_BYTES];
    private final @Nullable BloomFilter resident;
    private final @Nullable BlockFileWriter temporaryFile;
    private int finishedLineCount;

    private FilterBuilder(
            long entryCount, boolean isSorted, MemoryAccount memory, @Nullable BlockFileWriter temporaryFile) {
        this.temporaryFile = temporaryFile;
        lineCount = BloomFilter.computeLineCount(entryCount);
        window = new long[BloomFilter.WORDS_PER_LINE * (isSorted ? SORTED_WINDOW_LINE_COUNT : lineCount)];
        resident = temporaryFile == null ? new BloomFilter(lineCount, BloomFilter.WORDS_PER_LINE, memory) : null;
    }

    /** The window is the whole filter, so {@code entryCount} must be small. */
    static FilterBuilder forUnsortedHashes(long entryCount, MemoryAccount memory) {
        return new FilterBuilder(entryCount, false, memory, null);
    }

    /** The hashes must come in ascending order of their prefix. */
    static FilterBuilder forSortedHashes(
            long entryCount, MemoryAccount memory, @Nullable BlockFileWriter temporaryFile) {
        return new FilterBuilder(entryCount, true, memory, temporaryFile);
    }

    int getLineCount() {
        return lineCount;
    }

    void addHashes(long[] hashes, int hashCount) {
        for (int index = 0; index < hashCount; index++) {
            int line = BloomFilter.getLine(hashes[index], lineCount);
            while ((line - finishedLineCount) * BloomFilter.WORDS_PER_LINE >= window.length) {
                advanceWindow();
            }
            int offset = (line - finishedLineCount) * BloomFilter.WORDS_PER_LINE;
            long selector = BloomFilter.getSelector(hashes[index]);
            for (int word = 0; word < BloomFilter.WORDS_PER_LINE; word++) {
                window[offset + word] |= 1L << (selector >>> (BloomFilter.SELECTOR_BITS_PER_WORD * word));
            }
        }
    }

    /** Writes all filter blocks, from a block boundary. Returns the filter, unless it was built in a file. */
    @Nullable
    BloomFilter finishFilter(BlockFileWriter output) {
        while ((lineCount - finishedLineCount) * BloomFilter.WORDS_PER_LINE > window.length) {
            advanceWindow();
        }
        for (int offset = 0; finishedLineCount < lineCount; offset += WORDS_PER_BLOCK) {
            finishBlock(offset);
        }
        if (resident != null) {
            resident.writeTo(output);
        } else {
            BlockFile file = Objects.requireNonNull(temporaryFile).finish();
            for (int blockIndex = 0; blockIndex < file.getReference().getBlockCount(); blockIndex++) {
                output.write(block, 0, file.readBlock(blockIndex, block));
            }
        }
        return resident;
    }

    private void advanceWindow() {
        finishBlock(0);
        System.arraycopy(window, WORDS_PER_BLOCK, window, 0, window.length - WORDS_PER_BLOCK);
        Arrays.fill(window, window.length - WORDS_PER_BLOCK, window.length, 0);
    }

    private void finishBlock(int windowOffset) {
        int blockLineCount = Math.min(BloomFilter.LINES_PER_BLOCK, lineCount - finishedLineCount);
        ByteBuffer lines = ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN);
        lines.asLongBuffer().put(window, windowOffset, blockLineCount * BloomFilter.WORDS_PER_LINE);
        if (resident != null) {
            resident.appendBlock(lines, 0, finishedLineCount);
        } else {
            Objects.requireNonNull(temporaryFile).write(block, 0, blockLineCount * BloomFilter.LINE_BYTES);
            temporaryFile.padToBlock();
        }
        finishedLineCount += blockLineCount;
    }
}
