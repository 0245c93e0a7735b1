package dev.attest.log.kafka.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Writes LZ4 blocks of records that share a template, such as JSON with the same fields in the same order. A general
 * compressor hashes every position to find a match. This one knows the template's <em>anchors</em>, one 8-byte word of
 * each constant part, so it only scans for the next anchor and extends the match against its previous occurrence. Input
 * that does not fit the template gives a larger block, never a wrong one.
 */
final class TemplateCompressor {
    /** The copy of literals writes up to this many bytes past their end. */
    static final int TARGET_PADDING_BYTES = 16;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final int SAMPLE_RECORD_COUNT = 64;
    private static final int MIN_MATCH_BYTES = 4;
    private static final int MAX_TOKEN_LENGTH = 15;

    /** Covers the rules of the block format: the last match starts 12 bytes before the end, and ends 5 before it. */
    private static final int END_MARGIN_BYTES = 16;

    private final long[] anchors;
    private final int[] previousIndexes;

    /** For each anchor, the bytes that its search skips at first: a little less than its last variable part. */
    private final int[] skippedLengths;

    private TemplateCompressor(long[] anchors) {
        this.anchors = anchors;
        previousIndexes = new int[anchors.length];
        skippedLengths = new int[anchors.length];
    }

    /** Finds the anchors of the records, of {@code recordBytes} on average, from {@code start} up to {@code end}. */
    static TemplateCompressor learnTemplate(byte[] source, int start, int end, int recordBytes) {
        int sampleEnd = (int) Math.min(end - Long.BYTES, start + (long) SAMPLE_RECORD_COUNT * recordBytes);
        Map<Long, Integer> counts = new HashMap<>();
        for (int index = start; index < sampleEnd; index++) {
            counts.merge(getWord(source, index), 1, Integer::sum);
        }
        int recordCount = (sampleEnd - start) / recordBytes;
        int minCount = Math.max(2, recordCount * 9 / 10);
        LongStream.Builder anchors = LongStream.builder();
        long firstAnchor = 0;
        int firstIndex = -1;
        long bestWord = 0;
        int bestCount = 0;
        int firstVariableIndex = start;
        while (firstVariableIndex < sampleEnd
                && counts.getOrDefault(getWord(source, firstVariableIndex), 0) >= minCount) {
            firstVariableIndex++;
        }
        for (int index = firstVariableIndex; index < sampleEnd; index++) {
            int count = Math.min(recordCount, counts.getOrDefault(getWord(source, index), 0));
            // The first of the most frequent words is best. The end of the sample makes counts differ by one.
            if (count >= minCount && count > bestCount + 1) {
                bestWord = getWord(source, index);
                bestCount = count;
            } else if (count < minCount && bestCount > 0) {
                // A constant part ends here.
                if (firstIndex < 0) {
                    firstAnchor = bestWord;
                    firstIndex = index;
                } else if (bestWord == firstAnchor && index - firstIndex > recordBytes / 2) {
                    break;
                }
                anchors.add(bestWord);
                bestCount = 0;
            }
        }
        return new TemplateCompressor(anchors.build().toArray());
    }

    /** Compresses at most 64 KiB, and returns the index after the block in {@code target}. */
    int compressBlock(byte[] source, int start, int end, byte[] target, int targetStart) {
        Arrays.fill(previousIndexes, -1);
        int searchEnd = anchors.length == 0 ? start : end - END_MARGIN_BYTES;
        int literalStart = start;
        int output = targetStart;
        int searchStart = start;
        int matchStart = start;
        int distance = 0;
        for (int anchor = 0; searchStart < searchEnd; anchor = anchor + 1 == anchors.length ? 0 : anchor + 1) {
            int previousIndex = previousIndexes[anchor];
            if (previousIndex >= 0
                    && previousIndex + distance > matchStart
                    && previousIndex + distance + Long.BYTES <= literalStart) {
                // The variable part before this anchor was also equal, so the last match includes it.
                previousIndexes[anchor] = previousIndex + distance;
                continue;
            }
            int index = findAnchor(source, searchStart, searchEnd, anchor);
            if (index == searchEnd) {
                break;
            }
            previousIndexes[anchor] = index;
            searchStart = index + Long.BYTES;
            if (previousIndex >= 0) {
                distance = index - previousIndex;
                matchStart = index;
                searchStart = findMatchEnd(source, searchStart, searchEnd, distance);
                output = writeSequence(source, literalStart, index, searchStart - index, distance, target, output);
                literalStart = searchStart;
            }
        }
        output = writeToken(end - literalStart, 0, target, output);
        System.arraycopy(source, literalStart, target, output, end - literalStart);
        return output + end - literalStart;
    }

    /** Most variable parts have nearly the length of their predecessor, so one test without a loop finds the anchor. */
    private int findAnchor(byte[] source, int start, int end, int anchor) {
        long word = anchors[anchor];
        int index = start + skippedLengths[anchor];
        if (index + Long.BYTES < end) {
            index += Long.numberOfTrailingZeros(matchWordEnds(source, index, word)) >>> 3;
            if (getWord(source, index) == word) {
                return index;
            }
        }
        index = findWord(source, start, end, word);
        skippedLengths[anchor] =
                Math.max(0, Math.max(index - start - 7, Math.min(index - start, skippedLengths[anchor])));
        return index;
    }

    private static int findWord(byte[] source, int start, int end, long word) {
        for (int index = start; index < end; index += Long.BYTES) {
            for (long zeros = matchWordEnds(source, index, word); zeros != 0; zeros &= zeros - 1) {
                int candidate = index + (Long.numberOfTrailingZeros(zeros) >>> 3);
                if (getWord(source, candidate) == word) {
                    return Math.min(candidate, end);
                }
            }
        }
        return end;
    }

    /** Tests 8 positions for two bytes of {@code word}, and sets a bit in the byte of each that may match. */
    private static long matchWordEnds(byte[] source, int index, long word) {
        long differences = (getWord(source, index) ^ ((word & 0xFF) * LOW_BITS))
                | (getWord(source, index + 7) ^ ((word >>> 56) * LOW_BITS));
        return (differences - LOW_BITS) & ~differences & LOW_BITS << 7;
    }

    private static int findMatchEnd(byte[] source, int start, int end, int distance) {
        int index = start;
        // The compiler prepares a loop with a limit for many iterations, which costs more than these few.
        long difference = getWord(source, index) ^ getWord(source, index - distance);
        while ((difference | (end - 1 - index) >>> 31) == 0) {
            index += Long.BYTES;
            difference = getWord(source, index) ^ getWord(source, index - distance);
        }
        return index < end ? index + (Long.numberOfTrailingZeros(difference) >>> 3) : index;
    }

    private static int writeSequence(
            byte[] source, int literalStart, int literalEnd, int matchBytes, int distance, byte[] target, int start) {
        int literalBytes = literalEnd - literalStart;
        int output = writeToken(literalBytes, matchBytes - MIN_MATCH_BYTES, target, start);
        int copiedBytes = 0;
        do {
            WORDS.set(target, output + copiedBytes, getWord(source, literalStart + copiedBytes));
            WORDS.set(
                    target,
                    output + copiedBytes + Long.BYTES,
                    getWord(source, literalStart + copiedBytes + Long.BYTES));
            copiedBytes += 2 * Long.BYTES;
        } while (copiedBytes < literalBytes);
        output += literalBytes;
        target[output] = (byte) distance;
        target[output + 1] = (byte) (distance >>> 8);
        return writeLengthExtension(matchBytes - MIN_MATCH_BYTES, target, output + 2);
    }

    private static int writeToken(int literalLength, int matchLength, byte[] target, int start) {
        target[start] =
                (byte) (Math.min(literalLength, MAX_TOKEN_LENGTH) << 4 | Math.min(matchLength, MAX_TOKEN_LENGTH));
        return writeLengthExtension(literalLength, target, start + 1);
    }

    private static int writeLengthExtension(int length, byte[] target, int start) {
        if (length < MAX_TOKEN_LENGTH) {
            return start;
        }
        int output = start;
        int remaining = length - MAX_TOKEN_LENGTH;
        for (; remaining >= 0xFF; remaining -= 0xFF) {
            target[output++] = (byte) 0xFF;
        }
        target[output] = (byte) remaining;
        return output + 1;
    }

    private static long getWord(byte[] source, int index) {
        return (long) WORDS.get(source, index);
    }
}
