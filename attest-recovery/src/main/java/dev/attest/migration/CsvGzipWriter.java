package dev.attest.migration;

import dev.attest.store.io.Bytes;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.zip.CRC32;

/**
 * Writes CSV text in the gzip format (RFC 1951 and 1952). It looks for matches only around each separator, at the same
 * separator of the previous row: a general compressor spends most of its time inside random IDs, which never match
 * ({@code journal/fixed-costs.md}). Any other text is only compressed less.
 */
final class CsvGzipWriter implements Closeable {
    private static final byte[] HEADER = {0x1f, (byte) 0x8b, 8, 0, 0, 0, 0, 0, 0, (byte) 0xff};
    private static final int END_OF_BLOCK = 256;
    private static final int LITERAL_SYMBOL_COUNT = 286;
    private static final int DISTANCE_SYMBOL_COUNT = 30;
    private static final int MAX_DISTANCE = 32 << 10;
    private static final int MAX_MATCH_BYTES = 257;

    /** A shorter match takes more bits than its literals. */
    private static final int MIN_MATCH_BYTES = 4;

    /** The size of a block's header and end, at most. */
    private static final int BLOCK_OVERHEAD_BYTES = 256;

    private static final long ONES = 0x0101_0101_0101_0101L;
    private static final long LOW_BITS = 0x7F * ONES;

    private final OutputStream output;
    private final CRC32 checksum = new CRC32();

    /** The position of the last separator after each field of a row, or 0. */
    private final int[] separators;

    private final int[] literalCounts = new int[LITERAL_SYMBOL_COUNT];
    private final int[] distanceCounts = new int[DISTANCE_SYMBOL_COUNT];

    /** The start, the length and the distance of each match of the current block. */
    private int[] matches = {};

    private int matchesEnd;
    private byte[] encoded = new byte[BLOCK_OVERHEAD_BYTES];

    /** The length of the content of {@link #encoded}, in bits. The rest of its last byte is zero. */
    private long bitCount;

    private long inputBytes;

    CsvGzipWriter(OutputStream output, int fieldCount) {
        this.output = output;
        separators = new int[fieldCount];
        for (byte value : HEADER) {
            writeBits(value & 0xFF, Byte.SIZE);
        }
    }

    /** Writes the first {@code length} bytes of {@code text} as one block. */
    void writeRows(byte[] text, int length) throws IOException {
        checksum.update(text, 0, length);
        inputBytes += length;
        // No code has more than 15 bits.
        if (encoded.length < BLOCK_OVERHEAD_BYTES + 2 * length) {
            encoded = Arrays.copyOf(encoded, BLOCK_OVERHEAD_BYTES + 3 * length);
            matches = new int[encoded.length / 2];
        }
        findMatches(text, length);
        encodeBlock(text, length);
        output.write(encoded, 0, (int) (bitCount >>> 3));
        encoded[0] = encoded[(int) (bitCount >>> 3)];
        bitCount &= 7;
    }

    @Override
    public void close() throws IOException {
        try (output) {
            // The final block is empty, and has the fixed codes.
            writeBits(0b011, 10);
            writeBits(0, (int) -bitCount & 7);
            writeBits(checksum.getValue(), Integer.SIZE);
            writeBits(inputBytes & 0xFFFF_FFFFL, Integer.SIZE);
            output.write(encoded, 0, (int) (bitCount >>> 3));
        }
    }

    private void findMatches(byte[] text, int length) {
        Arrays.fill(separators, 0);
        Arrays.fill(literalCounts, 0);
        Arrays.fill(distanceCounts, 0);
        matchesEnd = 0;
        int literalStart = 0;
        int field = 0;
        for (int offset = 0; offset + Long.BYTES <= length; offset += Long.BYTES) {
            long word = Bytes.getLong(text, offset);
            for (long found = matchBytes(word, ',') | matchBytes(word, '\n'); found != 0; found &= found - 1) {
                int position = offset + (Long.numberOfTrailingZeros(found) >>> 3);
                int distance = position - separators[field];
                separators[field] = position;
                field = text[position] == '\n' ? 0 : Math.min(field + 1, separators.length - 1);
                if (position >= literalStart && distance > 0 && distance <= MAX_DISTANCE) {
                    literalStart = tryAddMatch(text, literalStart, position, distance, length);
                }
            }
        }
        countLiterals(text, literalStart, length);
    }

    /** Returns the highest bit of each byte of {@code word} that equals {@code character}. */
    private static long matchBytes(long word, char character) {
        long difference = word ^ (character * ONES);
        return ~(((difference & LOW_BITS) + LOW_BITS) | difference | LOW_BITS);
    }

    /** Extends a match from {@code position} in both directions. Returns the start of the next literals. */
    private int tryAddMatch(byte[] text, int literalStart, int position, int distance, int length) {
        int start = position;
        int minStart = Math.max(Math.max(literalStart, distance), position - MAX_MATCH_BYTES);
        while (start > minStart && text[start - 1] == text[start - 1 - distance]) {
            start--;
        }
        int end = position;
        int maxEnd = Math.min(length, start + MAX_MATCH_BYTES);
        while (end < maxEnd && text[end] == text[end - distance]) {
            end++;
        }
        if (end - start < MIN_MATCH_BYTES) {
            return literalStart;
        }
        countLiterals(text, literalStart, start);
        literalCounts[END_OF_BLOCK + 1 + computeSymbol(end - start - 3, 2)]++;
        distanceCounts[computeSymbol(distance - 1, 1)]++;
        matches[matchesEnd++] = start;
        matches[matchesEnd++] = end - start;
        matches[matchesEnd++] = distance;
        return end;
    }

    private void countLiterals(byte[] text, int start, int end) {
        for (int position = start; position < end; position++) {
            literalCounts[text[position] & 0xFF]++;
        }
    }

    /** A symbol states the magnitude of {@code value} and the {@code precision} bits after its highest one. */
    private static int computeSymbol(int value, int precision) {
        int extraBitCount = countExtraBits(value, precision);
        return (extraBitCount << precision) + (value >>> extraBitCount);
    }

    private static int countExtraBits(int value, int precision) {
        return Math.max(0, Integer.SIZE - 1 - precision - Integer.numberOfLeadingZeros(value));
    }

    private void encodeBlock(byte[] text, int length) {
        // Each code needs two symbols, whatever the block contains.
        literalCounts[0]++;
        literalCounts[END_OF_BLOCK]++;
        distanceCounts[0]++;
        distanceCounts[1]++;
        HuffmanCode literals = new HuffmanCode(literalCounts);
        HuffmanCode distances = new HuffmanCode(distanceCounts);
        writeBlockHeader(literals, distances);
        int literalStart = 0;
        for (int index = 0; index < matchesEnd; index += 3) {
            writeLiterals(text, literalStart, matches[index], literals);
            writeValue(matches[index + 1] - 3, 2, END_OF_BLOCK + 1, literals);
            writeValue(matches[index + 2] - 1, 1, 0, distances);
            literalStart = matches[index] + matches[index + 1];
        }
        writeLiterals(text, literalStart, length, literals);
        writeBits(literals.getCode(END_OF_BLOCK), literals.getLength(END_OF_BLOCK));
    }

    /** Declares a block that is not final and has dynamic codes, whose lengths take 4 bits each. */
    private void writeBlockHeader(HuffmanCode literals, HuffmanCode distances) {
        writeBits(0b100, 3);
        writeBits(LITERAL_SYMBOL_COUNT - 257, 5);
        writeBits(DISTANCE_SYMBOL_COUNT - 1, 5);
        writeBits(0b1111, 4);
        // The three symbols for repeated lengths come first, and are unused.
        writeBits(0, 3 * 3);
        for (int length = 0; length < 16; length++) {
            writeBits(4, 3);
        }
        writeLengths(literals);
        writeLengths(distances);
    }

    private void writeLengths(HuffmanCode code) {
        for (int symbol = 0; symbol < code.getSymbolCount(); symbol++) {
            writeBits(Integer.reverse(code.getLength(symbol)) >>> (Integer.SIZE - 4), 4);
        }
    }

    /** Keeps the pending bits in a register, because {@link #writeBits} waits for its own previous store. */
    private void writeLiterals(byte[] text, int start, int end, HuffmanCode literals) {
        int offset = (int) (bitCount >>> 3);
        int pendingCount = (int) bitCount & 7;
        long pending = encoded[offset] & 0xFF;
        for (int position = start; position < end; position++) {
            int symbol = text[position] & 0xFF;
            pending |= (long) literals.getCode(symbol) << pendingCount;
            pendingCount += literals.getLength(symbol);
            Bytes.putLong(encoded, offset, pending);
            offset += pendingCount >>> 3;
            pending >>>= pendingCount & ~7;
            pendingCount &= 7;
        }
        bitCount = 8L * offset + pendingCount;
    }

    private void writeValue(int value, int precision, int firstSymbol, HuffmanCode code) {
        int symbol = firstSymbol + computeSymbol(value, precision);
        int extraBitCount = countExtraBits(value, precision);
        long extraBits = value & ((1L << extraBitCount) - 1);
        writeBits(extraBits << code.getLength(symbol) | code.getCode(symbol), code.getLength(symbol) + extraBitCount);
    }

    private void writeBits(long bits, int count) {
        int offset = (int) (bitCount >>> 3);
        Bytes.putLong(encoded, offset, bits << (bitCount & 7) | (encoded[offset] & 0xFF));
        bitCount += count;
    }
}
