package dev.attest.store.set;

import dev.attest.store.io.BlockFile;
import dev.attest.store.io.BlockFileWriter;
import dev.attest.store.io.Bytes;
import java.util.Arrays;

/**
 * A blocked Bloom filter with 16 bits per entry. A hash selects one line of 8 words and one bit in each word. A file block
 * holds 63 lines.
 *
 * <p>Memory can hold just the first {@link #getWordCount} words of each line: every word that is left out saves an eighth
 * of the memory and multiplies the false positive rate, 0.09% with all words, by about 2.4.
 */
final class BloomFilter {
    static final int WORDS_PER_LINE = 8;
    static final int LINE_BYTES = 8 * WORDS_PER_LINE;
    static final int LINES_PER_BLOCK = BlockFile.PAYLOAD_BYTES / LINE_BYTES;

    private static final int ENTRIES_PER_LINE = 32;
    private static final int BLOCKS_PER_READ = 16;
    /** Keeps each array below 4 MiB, so that a fragmented heap can hold it. */
    private static final int LINES_PER_SEGMENT = 1024 * LINES_PER_BLOCK;
    /** With the 16-byte array header, aligns the lines of an array that starts a heap region to cache lines. */
    private static final int PADDING_WORDS = 6;

    private final int lineCount;
    private final int wordCount;
    private final long[][] segments;

    private BloomFilter(int lineCount, int wordCount) {
        this.lineCount = lineCount;
        this.wordCount = wordCount;
        segments = new long[(lineCount - 1) / LINES_PER_SEGMENT + 1][];
        for (int index = 0; index < segments.length; index++) {
            int segmentLineCount = Math.min(LINES_PER_SEGMENT, lineCount - index * LINES_PER_SEGMENT);
            segments[index] = new long[PADDING_WORDS + segmentLineCount * wordCount];
        }
    }

    static BloomFilter forEntryCount(long entryCount) {
        return new BloomFilter(Math.toIntExact(entryCount / ENTRIES_PER_LINE + 1), WORDS_PER_LINE);
    }

    /** Reads the first {@code wordCount} words of each line of a run's filter. */
    static BloomFilter readFrom(BlockFile file, RunLayout layout, int wordCount) {
        BloomFilter filter = new BloomFilter(layout.filterLineCount(), wordCount);
        int blockCount = layout.getFilterBlockCount();
        byte[] buffer = new byte[Math.min(BLOCKS_PER_READ, blockCount) * BlockFile.BLOCK_BYTES];
        for (int block = 0; block < blockCount; block++) {
            if (block % BLOCKS_PER_READ == 0) {
                int readCount = Math.min(BLOCKS_PER_READ, blockCount - block);
                file.readBlocks((long) layout.dataBlockCount() + block, readCount, buffer, 0);
            }
            filter.decodeBlock(block, buffer, block % BLOCKS_PER_READ * BlockFile.PAYLOAD_BYTES);
        }
        return filter;
    }

    /** Tests {@code hash} against a filter on disk, with one read into {@code block}. */
    static boolean mayContain(BlockFile file, RunLayout layout, long hash, byte[] block) {
        int line = getLine(hash, layout.filterLineCount());
        file.readBlock((long) layout.dataBlockCount() + line / LINES_PER_BLOCK, block);
        long selector = getSelector(hash);
        long result = 1;
        for (int word = 0; word < WORDS_PER_LINE; word++) {
            result &=
                    Bytes.getLong(block, line % LINES_PER_BLOCK * LINE_BYTES + 8 * word) >>> (selector >>> (6 * word));
        }
        return result != 0;
    }

    int getLineCount() {
        return lineCount;
    }

    int getWordCount() {
        return wordCount;
    }

    /** Adds to a filter that has all words. */
    void addHash(long hash) {
        int line = getLine(hash, lineCount);
        long[] words = getSegment(line);
        int offset = getOffset(line);
        long selector = getSelector(hash);
        for (int word = 0; word < WORDS_PER_LINE; word++) {
            words[offset + word] |= 1L << (selector >>> (6 * word));
        }
    }

    /** Returns the first word of the line of {@code hash}. Consecutive calls overlap their cache misses. */
    long loadFirstWord(long hash) {
        int line = getLine(hash, lineCount);
        return getSegment(line)[getOffset(line)];
    }

    /** Returns 1 if the result of {@link #loadFirstWord} has the bit of {@code hash}, and otherwise 0. */
    static int testFirstWord(long firstWord, long hash) {
        return (int) (firstWord >>> getSelector(hash)) & 1;
    }

    /** Returns 1 if all words in memory have the bits of {@code hash}, and otherwise 0, without a branch on them. */
    int testAllWords(long hash) {
        int line = getLine(hash, lineCount);
        long[] words = getSegment(line);
        int offset = getOffset(line);
        long selector = getSelector(hash);
        long result = 1;
        for (int word = 0; word < wordCount; word++, selector >>>= 6) {
            result &= words[offset + word] >>> selector;
        }
        return (int) result;
    }

    /** Returns a filter with the first {@code newWordCount} words of each line. */
    BloomFilter truncateLines(int newWordCount) {
        BloomFilter result = new BloomFilter(lineCount, newWordCount);
        for (int line = 0; line < lineCount; line++) {
            System.arraycopy(
                    getSegment(line), getOffset(line), result.getSegment(line), result.getOffset(line), newWordCount);
        }
        return result;
    }

    /** Writes a filter that has all words, from a block boundary. */
    void writeTo(BlockFileWriter output) {
        byte[] block = new byte[BlockFile.PAYLOAD_BYTES];
        for (int firstLine = 0; firstLine < lineCount; firstLine += LINES_PER_BLOCK) {
            long[] words = getSegment(firstLine);
            int offset = getOffset(firstLine);
            int blockWordCount = Math.min(LINES_PER_BLOCK, lineCount - firstLine) * WORDS_PER_LINE;
            for (int word = 0; word < blockWordCount; word++) {
                Bytes.putLong(block, 8 * word, words[offset + word]);
            }
            Arrays.fill(block, 8 * blockWordCount, block.length, (byte) 0);
            output.write(block, 0, block.length);
        }
    }

    private void decodeBlock(int block, byte[] buffer, int bufferOffset) {
        int firstLine = block * LINES_PER_BLOCK;
        long[] words = getSegment(firstLine);
        int offset = getOffset(firstLine);
        for (int line = 0; line < Math.min(LINES_PER_BLOCK, lineCount - firstLine); line++) {
            for (int word = 0; word < wordCount; word++) {
                words[offset++] = Bytes.getLong(buffer, bufferOffset + line * LINE_BYTES + 8 * word);
            }
        }
    }

    private long[] getSegment(int line) {
        return segments[line / LINES_PER_SEGMENT];
    }

    private int getOffset(int line) {
        return PADDING_WORDS + line % LINES_PER_SEGMENT * wordCount;
    }

    /** Ascends with the hash prefix, so that a run fills its filter sequentially. */
    private static int getLine(long hash, int lineCount) {
        return (int) (((hash >>> 32) * lineCount) >>> 32);
    }

    /** Returns 6 bits for each word. */
    private static long getSelector(long hash) {
        return (hash * 0x9E3779B97F4A7C15L) >>> 16;
    }
}
