package dev.attest.store.set;

import dev.attest.store.io.BlockFile;
import dev.attest.store.io.BlockFileWriter;
import dev.attest.store.io.Bytes;
import dev.attest.store.memory.MemoryRegion;
import dev.attest.store.memory.Parity;
import dev.attest.store.table.MemoryAccount;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A blocked Bloom filter with 16 bits per entry. A hash selects one line of 8 words and one bit in each word. A file block
 * holds 63 lines.
 *
 * <p>Memory can hold just the first {@link #getWordCount} words of each line: every word that is left out saves an eighth
 * of the memory and multiplies the false positive rate, 0.11% with all words, by about 2.4. With a fractional count, that
 * share of the lines has one more word.
 *
 * <p>The words are outside the heap, each with its {@link Parity}. An answer counts only if {@link #isValid} returns true afterwards.
 */
final class BloomFilter {
    static final int WORDS_PER_LINE = 8;
    static final int LINE_BYTES = 8 * WORDS_PER_LINE;
    static final int LINES_PER_BLOCK = BlockFile.PAYLOAD_BYTES / LINE_BYTES;
    static final int SELECTOR_BITS_PER_WORD = 6;
    /** The share of a word's 64 bits that the entries of its line set. */
    static final double FALSE_POSITIVE_RATE_PER_WORD = 0.4;

    private static final int ENTRIES_PER_LINE = 32;
    private static final ThreadLocal<byte[]> LINES =
            ThreadLocal.withInitial(() -> new byte[LINES_PER_BLOCK * LINE_BYTES]);

    private final int lineCount;
    private final double wordCount;
    private final int minWordCount;
    /** The first lines, which have one word more than {@link #minWordCount}. */
    private final int longLineCount;

    private final MemoryRegion words;

    /** The filter is complete after {@link #appendBlock} for each of its blocks. */
    BloomFilter(int lineCount, double wordCount, MemoryAccount memory) {
        this.lineCount = lineCount;
        this.wordCount = wordCount;
        minWordCount = (int) wordCount;
        longLineCount = (int) (lineCount * (wordCount - minWordCount));
        words = memory.createRegion(8L * (Math.multiplyExact(lineCount, minWordCount) + longLineCount));
    }

    static int computeLineCount(long entryCount) {
        return Math.toIntExact(entryCount / ENTRIES_PER_LINE + 1);
    }

    /** Reads the first {@code wordCount} words of each line of a run's filter. */
    static BloomFilter readFrom(
            BlockFile file, RunLayout layout, double wordCount, MemoryAccount memory, Runnable afterRead) {
        BloomFilter filter = new BloomFilter(layout.filterLineCount(), wordCount, memory);
        long firstBlock = layout.dataBlockCount();
        file.scanBlocks(firstBlock, firstBlock + layout.getFilterBlockCount(), (chunk, blockIndex) -> {
            filter.decodeChunk((int) (blockIndex - firstBlock), chunk);
            afterRead.run();
        });
        return filter;
    }

    /** Tests {@code hash} against a filter on disk, with one read into {@code block}. */
    static boolean mayContain(BlockFile file, RunLayout layout, long hash, byte[] block) {
        int line = getLine(hash, layout.filterLineCount());
        file.readBlock((long) layout.dataBlockCount() + line / LINES_PER_BLOCK, block);
        return testLine(block, line % LINES_PER_BLOCK * LINE_BYTES, WORDS_PER_LINE, hash);
    }

    /** Tests {@code hash} against the first {@code wordCount} words of its line, which starts at {@code offset}. */
    static boolean testLine(byte[] block, int offset, int wordCount, long hash) {
        long selector = getSelector(hash);
        long result = 1;
        for (int word = 0; word < wordCount; word++, selector >>>= SELECTOR_BITS_PER_WORD) {
            result &= Bytes.getLong(block, offset + 8 * word) >>> selector;
        }
        return result != 0;
    }

    /** Tests {@code hash} against all words of its line. */
    static boolean testWords(long[] words, long hash) {
        long selector = getSelector(hash);
        long result = 1;
        for (int word = 0; word < WORDS_PER_LINE; word++) {
            result &= words[word] >>> (selector >>> (word * SELECTOR_BITS_PER_WORD));
        }
        return result != 0;
    }

    /** Returns the bit index for each word, from the lowest bits up. */
    static long getSelector(long hash) {
        return (hash * 0x9E3779B97F4A7C15L) >>> 16;
    }

    int getLineCount() {
        return lineCount;
    }

    double getWordCount() {
        return wordCount;
    }

    /** Returns the number of words that every line has. */
    int getMinWordCount() {
        return minWordCount;
    }

    boolean isValid() {
        return words.isValid();
    }

    void release() {
        words.release();
    }

    MemoryRegion getWords() {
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

    boolean mayContain(long hash) {
        int offset = getOffset(hash);
        long selector = getSelector(hash);
        long result = 1;
        int lineLength = getLineLength(getLine(hash, lineCount));
        for (int word = 0; word < lineLength; word++, selector >>>= SELECTOR_BITS_PER_WORD) {
            result &= Parity.decodeFilterWord(words.getLong(offset + word)) >>> selector;
        }
        return result != 0;
    }

    /** Returns a copy with the first {@code newWordCount} words of each line. It counts only if this one is still valid. */
    BloomFilter truncateLines(double newWordCount, MemoryAccount memory) {
        BloomFilter result = new BloomFilter(lineCount, newWordCount, memory);
        ByteBuffer kept = ByteBuffer.wrap(LINES.get()).order(ByteOrder.LITTLE_ENDIAN);
        for (int firstLine = 0; firstLine < lineCount; firstLine += LINES_PER_BLOCK) {
            kept.clear();
            for (int line = firstLine; line < getBlockEnd(firstLine); line++) {
                for (int word = 0; word < result.getLineLength(line); word++) {
                    kept.putLong(words.getLong(getLineOffset(line) + word));
                }
            }
            result.words.appendBytes(kept, 0, kept.position());
        }
        return result;
    }

    /** Writes a filter that has all words, from a block boundary. */
    void writeTo(BlockFileWriter output) {
        byte[] block = LINES.get();
        for (int firstLine = 0; firstLine < lineCount; firstLine += LINES_PER_BLOCK) {
            int byteCount = (getBlockEnd(firstLine) - firstLine) * LINE_BYTES;
            words.readBytes((long) firstLine * LINE_BYTES, block, byteCount);
            for (int offset = 0; offset < byteCount; offset += Long.BYTES) {
                Bytes.putLong(block, offset, Parity.decodeFilterWord(Bytes.getLong(block, offset)));
            }
            output.write(block, 0, byteCount);
            output.padToBlock();
        }
        words.requireValid();
    }

    /** Appends the file block at {@code offset} of {@code source}. */
    void appendBlock(ByteBuffer source, int offset, int firstLine) {
        byte[] lines = LINES.get();
        source.get(offset, lines);
        int byteCount = 0;
        for (int line = firstLine; line < getBlockEnd(firstLine); line++) {
            for (int word = 0; word < getLineLength(line); word++, byteCount += Long.BYTES) {
                long bits = Bytes.getLong(lines, (line - firstLine) * LINE_BYTES + Long.BYTES * word);
                Bytes.putLong(lines, byteCount, Parity.encodeFilterWord(bits));
            }
        }
        words.appendBytes(ByteBuffer.wrap(lines), 0, byteCount);
    }

    private void decodeChunk(int firstBlock, ByteBuffer chunk) {
        for (int index = 0; index * BlockFile.BLOCK_BYTES < chunk.limit(); index++) {
            appendBlock(chunk, index * BlockFile.BLOCK_BYTES, (firstBlock + index) * LINES_PER_BLOCK);
        }
    }

    private int getBlockEnd(int firstLine) {
        return Math.min(lineCount, firstLine + LINES_PER_BLOCK);
    }

    /** Ascends with the hash prefix, so that a run fills its filter sequentially. */
    static int getLine(long hash, int lineCount) {
        return (int) (((hash >>> 32) * lineCount) >>> 32);
    }
}
