package dev.attest.store.set;

import dev.attest.store.memory.MemoryRegion;
import dev.attest.store.memory.Parity;
import java.util.Arrays;

/**
 * Tests a chunk of hashes against filters. Each step is a short loop without a branch on filter content, and the loads
 * have a loop of their own, so that the processor overlaps as many cache misses as it can.
 */
final class FilterProbe {
    static final int MAX_CHUNK_SIZE = 256;

    private final long[] hashes;
    private final long[] selectors;
    private final int[] offsets;
    private final long[] firstWords;
    private final int[] survivors;
    private int start;
    private int size;

    FilterProbe(long[] hashes, int maxChunkSize) {
        this.hashes = hashes;
        selectors = new long[maxChunkSize];
        offsets = new int[maxChunkSize];
        firstWords = new long[maxChunkSize];
        survivors = new int[maxChunkSize];
    }

    void selectChunk(int chunkStart, int chunkSize) {
        start = chunkStart;
        size = chunkSize;
        for (int index = 0; index < chunkSize; index++) {
            selectors[index] = BloomFilter.getSelector(hashes[chunkStart + index]);
        }
    }

    /** Returns the number of hashes of the chunk that {@code filter} may contain. */
    int testFilter(BloomFilter filter) {
        int count = size;
        if (filter.getMinWordCount() > 0) {
            count = testCommonWords(filter);
        } else {
            Arrays.setAll(survivors, index -> index);
        }
        return filter.getWordCount() > filter.getMinWordCount() ? testWholeLines(filter, count) : count;
    }

    private int testWholeLines(BloomFilter filter, int survivorCount) {
        int count = 0;
        for (int position = 0; position < survivorCount; position++) {
            int index = survivors[position];
            survivors[count] = index;
            count += filter.mayContain(hashes[start + index]) ? 1 : 0;
        }
        return count;
    }

    private int testCommonWords(BloomFilter filter) {
        MemoryRegion words = filter.getWords();
        for (int index = 0; index < size; index++) {
            offsets[index] = filter.getOffset(hashes[start + index]);
        }
        words.gatherLongs(offsets, size, firstWords);
        int count = 0;
        for (int index = 0; index < size; index++) {
            survivors[count] = index;
            count += (int) (Parity.decodeFilterWord(firstWords[index]) >>> selectors[index]) & 1;
        }
        for (int word = 1; word < filter.getMinWordCount() && count > 0; word++) {
            count = testWord(words, word, count);
        }
        return count;
    }

    /** Returns the index in the hashes of one result of {@link #testFilter}. */
    int getSurvivor(int survivorIndex) {
        return start + survivors[survivorIndex];
    }

    private int testWord(MemoryRegion words, int word, int survivorCount) {
        int shift = word * BloomFilter.SELECTOR_BITS_PER_WORD;
        int count = 0;
        for (int position = 0; position < survivorCount; position++) {
            int index = survivors[position];
            survivors[count] = index;
            long bits = Parity.decodeFilterWord(words.getLong(offsets[index] + word));
            count += (int) (bits >>> (selectors[index] >>> shift)) & 1;
        }
        return count;
    }
}
