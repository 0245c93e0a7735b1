package dev.attest.store.table;

import dev.attest.store.WindowedSetReader;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The keys of a windowed set's section, to which the later sections of the same commit refer. They are stored as their
 * common prefix and then each suffix after its length: in bytes, or in 4-bit digits if all suffixes are hexadecimal.
 */
public final class SharedKeys {
    /** A larger commit comes from a backlog, where CPU time matters more and the batch's compression works. */
    public static final int MAX_KEY_COUNT = 512;

    private static final byte[] DIGITS = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);

    /** A digit of a length that another digit follows. The length is their sum. */
    private static final int MAX_DIGIT = 15;

    private static final long ONES = 0x0101_0101_0101_0101L;

    private byte[] array = Bytes.EMPTY;
    private int[] offsets = {0};
    private int keyCount;

    /** The number of 4-bit digits that the current list has so far. */
    private int digitCount;

    public int getKeyCount() {
        return keyCount;
    }

    /** Returns all keys, concatenated. */
    public byte[] getArray() {
        return array;
    }

    public int getOffset(int index) {
        return offsets[index];
    }

    public int getLength(int index) {
        return offsets[index + 1] - offsets[index];
    }

    /** Writes and shares the first {@code count} keys of {@code keys}, at least one, which {@code keyOffsets} delimits. */
    public void writeKeys(byte[] keys, int[] keyOffsets, int count, ByteWriter output) {
        array = keys;
        offsets = keyOffsets;
        keyCount = count;
        int prefixLength = findCommonPrefixLength();
        boolean isHexadecimal = areSuffixesHexadecimal(prefixLength);
        output.writeVarLong(2L * prefixLength + (isHexadecimal ? 1 : 0));
        output.writeBytes(array, 0, prefixLength);
        digitCount = 0;
        for (int index = 0; index < keyCount; index++) {
            int suffixLength = getLength(index) - prefixLength;
            if (isHexadecimal) {
                writeDigits(offsets[index] + prefixLength, suffixLength, output);
            } else {
                output.writeVarLong(suffixLength);
                output.writeBytes(array, offsets[index] + prefixLength, suffixLength);
            }
        }
    }

    /** Reads and shares {@code count} keys. */
    public void readKeys(ByteReader input, int count) {
        int header = input.readVarIntAtMost(2 * WindowedSetReader.MAX_PAIR_BYTES + 1);
        boolean isHexadecimal = header % 2 == 1;
        int prefixLength = header / 2;
        int prefixStart = input.skip(prefixLength);
        int lastWordOffset = Math.max(0, prefixLength - Long.BYTES);
        long firstWord = loadWord(input.getArray(), prefixStart);
        long lastWord = loadWord(input.getArray(), prefixStart + lastWordOffset);
        keyCount = count;
        offsets = new int[count + 1];
        array = new byte[count * (prefixLength + Long.BYTES) + Long.BYTES];
        digitCount = 0;
        for (int index = 0; index < count; index++) {
            int suffixLength = isHexadecimal ? readDigitLength(input) : input.readVarInt();
            if (suffixLength > WindowedSetReader.MAX_PAIR_BYTES - prefixLength) {
                throw new CorruptionException(
                        "key " + index + " has more than " + WindowedSetReader.MAX_PAIR_BYTES + " bytes");
            }
            int suffixStart = offsets[index] + prefixLength;
            int end = suffixStart + suffixLength;
            offsets[index + 1] = end;
            if (end + Long.BYTES > array.length) {
                array = Arrays.copyOf(array, 2 * end + Long.BYTES);
            }
            if (prefixLength <= 2 * Long.BYTES) {
                Bytes.putLong(array, offsets[index], firstWord);
                Bytes.putLong(array, offsets[index] + lastWordOffset, lastWord);
            } else {
                System.arraycopy(input.getArray(), prefixStart, array, offsets[index], prefixLength);
            }
            if (isHexadecimal) {
                readDigits(input, suffixStart, suffixLength);
            } else {
                System.arraycopy(input.getArray(), input.skip(suffixLength), array, suffixStart, suffixLength);
            }
        }
    }

    private int findCommonPrefixLength() {
        int prefixLength = getLength(0);
        for (int index = 1; index < keyCount; index++) {
            int mismatch = Arrays.mismatch(array, 0, prefixLength, array, offsets[index], offsets[index + 1]);
            prefixLength = mismatch < 0 ? prefixLength : mismatch;
        }
        return prefixLength;
    }

    private boolean areSuffixesHexadecimal(int prefixLength) {
        int differences = 0;
        for (int index = 0; index < keyCount && differences == 0; index++) {
            for (int offset = offsets[index] + prefixLength; offset < offsets[index + 1]; offset++) {
                differences |= DIGITS[parseDigit(array[offset])] ^ array[offset];
            }
        }
        return differences == 0;
    }

    /** Returns any digit for a character that is none. */
    private static int parseDigit(byte character) {
        return (character + 9 * (character >> 6)) & MAX_DIGIT;
    }

    private void writeDigits(int start, int length, ByteWriter output) {
        for (int remaining = length; remaining >= 0; remaining -= MAX_DIGIT) {
            writeDigit(Math.min(remaining, MAX_DIGIT), output);
        }
        int offset = start;
        int end = start + length;
        if (digitCount % 2 == 1 && offset < end) {
            writeDigit(parseDigit(array[offset++]), output);
        }
        for (; offset + 1 < end; offset += 2) {
            output.writeByte(parseDigit(array[offset]) | (parseDigit(array[offset + 1]) << 4));
        }
        if (offset < end) {
            writeDigit(parseDigit(array[offset]), output);
        }
    }

    private void writeDigit(int digit, ByteWriter output) {
        if (digitCount++ % 2 == 0) {
            output.writeByte(digit);
        } else {
            output.getArray()[output.getLength() - 1] |= (byte) (digit << 4);
        }
    }

    private int readDigitLength(ByteReader input) {
        int length = 0;
        for (int digit = MAX_DIGIT; digit == MAX_DIGIT; length += digit) {
            digit = (digitCount++ % 2 == 0 ? input.readByte() : input.getArray()[input.getPosition() - 1] >> 4)
                    & MAX_DIGIT;
        }
        return length;
    }

    /** Writes whole words, so up to 8 bytes after the digits change too. */
    private void readDigits(ByteReader input, int start, int length) {
        int usedCount = digitCount & 1;
        int position = input.skip((length + 1 - usedCount) >> 1) - usedCount;
        Bytes.putLong(array, start, formatDigits(loadWord(input.getArray(), position) >>> (4 * usedCount)));
        for (int index = Long.BYTES; index < length; index += Long.BYTES) {
            Bytes.putLong(
                    array,
                    start + index,
                    formatDigits(loadWord(input.getArray(), position + index / 2) >>> (4 * usedCount)));
        }
        digitCount += length;
    }

    /** Returns the characters of the 8 lowest digits of {@code bits}. */
    private static long formatDigits(long bits) {
        long digits = (bits & 0xFFFF) | ((bits & 0xFFFF_0000L) << 16);
        digits = (digits | digits << 8) & 0x00FF_00FF_00FF_00FFL;
        digits = (digits | digits << 4) & (MAX_DIGIT * ONES);
        return digits + '0' * ONES + (((digits + 6 * ONES) >>> 4) & ONES) * ('a' - '0' - 10);
    }

    private static long loadWord(byte[] source, int position) {
        return position + Long.BYTES <= source.length
                ? Bytes.getLong(source, position)
                : Bytes.getLong(Arrays.copyOfRange(source, position, position + Long.BYTES), 0);
    }
}
