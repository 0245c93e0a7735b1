package dev.attest.store.set;

import dev.attest.store.io.BlockFile;
import dev.attest.store.io.BlockFileWriter;
import dev.attest.store.io.Bytes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;

/**
 * A blocked Bloom filter with 16 bits per entry. A hash selects one line of 8 words and one bit in each word. A file block
 * holds 63 lines.
 *
 * <p>Memory can hold just the first {@link #getWordCount} words of each line: every word that is left out saves an eighth
 * of the memory and multiplies the false positive rate, 0.09% with all words, by about 2.4. With a fractional count, that
 * share of the lines has one more word.
 */
final class BloomFilter implements FilterBuilder {
    static final int WORDS_PER_LINE = 8;
    static final int LINE_BYTES = 8 * WORDS_PER_LINE;
    static final int LINES_PER_BLOCK = BlockFile.PAYLOAD_BYTES / LINE_BYTES;
    static final int SELECTOR_BITS_PER_WORD = 6;
    /** The share of a word's 64 bits that the entries of its line set. */
    static final double FALSE_POSITIVE_RATE_PER_WORD = 0.4;

    private static final int ENTRIES_PER_LINE = 32;

    private final int lineCount;
    private final double wordCount;
    private final int minWordCount;
    /** The first lines, which have one word more than {@link #minWordCount}. */
    private final int longLineCount;

    private final long[] words;

    private BloomFilter(int lineCount, double wordCount) {
        this.lineCount = lineCount;
        this.wordCount = wordCount;
        minWordCount = (int) wordCount;
        longLineCount = (int) (lineCount * (wordCount - minWordCount));
        words = new long[Math.multiplyExact(lineCount, minWordCount) + longLineCount];
    }

    static BloomFilter forEntryCount(long entryCount) {
        return new BloomFilter(computeLineCount(entryCount), WORDS_PER_LINE);
    }

    static BloomFilter forOneBlock() {
        return new BloomFilter(LINES_PER_BLOCK, WORDS_PER_LINE);
    }

    static int computeLineCount(long entryCount) {
        return Math.toIntExact(entryCount / ENTRIES_PER_LINE + 1);
    }

    /** Reads the first {@code wordCount} words of each line of a run's filter. */
    static BloomFilter readFrom(BlockFile file, RunLayout layout, double wordCount) {
        BloomFilter filter = new BloomFilter(layout.filterLineCount(), wordCount);
        long firstBlock = layout.dataBlockCount();
        file.scanBlocks(
                firstBlock,
                firstBlock + layout.getFilterBlockCount(),
                (chunk, blockIndex) -> filter.decodeChunk((int) (blockIndex - firstBlock), chunk));
        return filter;
    }

    /** Tests {@code hash} against a filter on disk, with one read into {@code block}. */
    static boolean mayContain(BlockFile file, RunLayout layout, long hash, byte[] block) {
        int line = getLine(hash, layout.filterLineCount());
        file.readBlock((long) layout.dataBlockCount() + line / LINES_PER_BLOCK, block);
        long selector = getSelector(hash);
        long result = 1;
        for (int word = 0; word < WORDS_PER_LINE; word++, selector >>>= SELECTOR_BITS_PER_WORD) {
            result &= Bytes.getLong(block, line % LINES_PER_BLOCK * LINE_BYTES + 8 * word) >>> selector;
        }
        return result != 0;
    }

    /** Returns the bit index for each word, from the lowest bits up. */
    static long getSelector(long hash) {
        return (hash * 0x9E3779B97F4A7C15L) >>> 16;
    }

    @Override
    public int getLineCount() {
        return lineCount;
    }

    double getWordCount() {
        return wordCount;
    }

    /** Returns the number of words that every line has. */
    int getMinWordCount() {
        return minWordCount;
    }

    long[] getWords() {
        return words;
    }

    /** Returns the index in {@link #getWords} of the line of {@code hash}. */
    int getOffset(long hash) {
        return getLineOffset(getLine(hash, lineCount));
    }

    private int getLineOffset(int line) {
        return line * minWordCount + Math.min(line, longLineCount);
    }

    private int getLineLength(int line) {
        return minWordCount + (line < longLineCount ? 1 : 0);
    }

    /** Adds to a filter that has all words. */
    @Override
    public void addHash(long hash) {
        addToLine(getLine(hash, lineCount), hash);
    }

    void addToLine(int line, long hash) {
        int offset = line * WORDS_PER_LINE;
        long selector = getSelector(hash);
        for (int word = 0; word < WORDS_PER_LINE; word++) {
            words[offset + word] |= 1L << (selector >>> (SELECTOR_BITS_PER_WORD * word));
        }
    }

    boolean mayContain(long hash) {
        int offset = getOffset(hash);
        long selector = getSelector(hash);
        long result = 1;
        int lineLength = getLineLength(getLine(hash, lineCount));
        for (int word = 0; word < lineLength; word++, selector >>>= SELECTOR_BITS_PER_WORD) {
            result &= words[offset + word] >>> selector;
        }
        return result != 0;
    }

    /** Returns a filter with the first {@code newWordCount} words of each line. */
    BloomFilter truncateLines(double newWordCount) {
        BloomFilter result = new BloomFilter(lineCount, newWordCount);
        for (int line = 0; line < lineCount; line++) {
            result.copyLine(words, getLineOffset(line), line);
        }
        return result;
    }

    /** Writes a filter that has all words, from a block boundary. */
    @Override
    public void writeTo(BlockFileWriter output) {
        byte[] block = new byte[BlockFile.PAYLOAD_BYTES];
        for (int offset = 0; offset < words.length; offset += LINES_PER_BLOCK * WORDS_PER_LINE) {
            int blockWordCount = Math.min(LINES_PER_BLOCK * WORDS_PER_LINE, words.length - offset);
            wrapWords(block).put(words, offset, blockWordCount);
            Arrays.fill(block, 8 * blockWordCount, block.length, (byte) 0);
            output.write(block, 0, block.length);
        }
    }

    private void decodeChunk(int firstBlock, ByteBuffer chunk) {
        LongBuffer source = chunk.duplicate().order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
        long[] lines = new long[LINES_PER_BLOCK * WORDS_PER_LINE];
        int firstLine = firstBlock * LINES_PER_BLOCK;
        for (int start = 0; start < source.limit(); start += BlockFile.BLOCK_BYTES / 8, firstLine += LINES_PER_BLOCK) {
            int blockWordCount = Math.min(LINES_PER_BLOCK, lineCount - firstLine) * WORDS_PER_LINE;
            if (wordCount == WORDS_PER_LINE) {
                source.get(start, words, firstLine * WORDS_PER_LINE, blockWordCount);
            } else {
                source.get(start, lines, 0, blockWordCount);
                for (int line = 0; line * WORDS_PER_LINE < blockWordCount; line++) {
                    copyLine(lines, line * WORDS_PER_LINE, firstLine + line);
                }
            }
        }
    }

    private void copyLine(long[] source, int sourceOffset, int line) {
        System.arraycopy(source, sourceOffset, words, getLineOffset(line), getLineLength(line));
    }

    private static LongBuffer wrapWords(byte[] array) {
        return ByteBuffer.wrap(array, 0, LINES_PER_BLOCK * LINE_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer();
    }

    /** Ascends with the hash prefix, so that a run fills its filter sequentially. */
    static int getLine(long hash, int lineCount) {
        return (int) (((hash >>> 32) * lineCount) >>> 32);
    }
}
