package dev.attest.store.kv;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.BitFields;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Packs the values of a delta that all consist of the same number of varints, as sums and counts do. A number is stored as its
 * width in bits, relative to that of the previous column, and then its bits below the highest.
 *
 * <pre>
 * layout: for each column, the lowest relative width (signed varint) and the size of the width field (3 bits)
 * </pre>
 */
final class VarintColumns {
    private static final int MAX_COLUMN_COUNT = 4;

    /** Fewer values do not repay the layout. */
    private static final int MIN_VALUE_COUNT = 4;

    /** Nine bytes of a varint. */
    private static final int MAX_WIDTH = 63;

    private static final int FIELD_SIZE_BITS = 3;

    private final int[] minWidths = new int[MAX_COLUMN_COUNT];
    private final int[] fieldSizes = new int[MAX_COLUMN_COUNT];
    private int columnCount;

    private VarintColumns() {}

    /** Returns null unless the values of {@code entries}, in the encoding of {@link Entries}, have a common layout. */
    static @Nullable VarintColumns findLayout(ByteReader entries) {
        VarintColumns layout = new VarintColumns();
        int[] maxWidths = new int[MAX_COLUMN_COUNT];
        Arrays.fill(layout.minWidths, MAX_WIDTH);
        Arrays.fill(maxWidths, -MAX_WIDTH);
        int valueCount = 0;
        for (; entries.getRemaining() > 0; valueCount++) {
            int keyLength = entries.readVarInt();
            int valueLength = Math.max(0, entries.readVarInt() - 1);
            int start = entries.skip(keyLength + valueLength) + keyLength;
            int count = layout.measureValue(entries.getArray(), start, start + valueLength, maxWidths);
            if (count == 0 || (valueCount > 0 && count != layout.columnCount)) {
                return null;
            }
            layout.columnCount = count;
        }
        for (int column = 0; column < layout.columnCount; column++) {
            layout.fieldSizes[column] = getWidth(maxWidths[column] - layout.minWidths[column]);
        }
        return valueCount < MIN_VALUE_COUNT ? null : layout;
    }

    /** Returns the number of varints from {@code start} up to {@code end}, or 0 unless each has its shortest form. */
    private int measureValue(byte[] array, int start, int end, int[] maxWidths) {
        int column = 0;
        int previousWidth = 0;
        for (int offset = start; offset < end; offset++) {
            int lowBitCount = 7 * (offset - start);
            if (column == MAX_COLUMN_COUNT || lowBitCount == MAX_WIDTH || (array[offset] == 0 && offset > start)) {
                return 0;
            }
            if (array[offset] >= 0) {
                int width = lowBitCount + getWidth(array[offset]);
                minWidths[column] = Math.min(minWidths[column], width - previousWidth);
                maxWidths[column] = Math.max(maxWidths[column], width - previousWidth);
                previousWidth = width;
                column++;
                start = offset + 1;
            }
        }
        return start == end ? column : 0;
    }

    static VarintColumns readLayout(ByteReader input, BitFields bits, int columnCount) {
        if (columnCount < 1 || columnCount > MAX_COLUMN_COUNT) {
            throw new CorruptionException("a delta has " + columnCount + " columns, expected 1 to " + MAX_COLUMN_COUNT);
        }
        VarintColumns layout = new VarintColumns();
        layout.columnCount = columnCount;
        for (int column = 0; column < columnCount; column++) {
            layout.minWidths[column] = (int) input.readSignedVarLong();
            layout.fieldSizes[column] = (int) bits.readBits(input, FIELD_SIZE_BITS);
        }
        return layout;
    }

    void writeLayout(ByteWriter output, BitFields bits) {
        for (int column = 0; column < columnCount; column++) {
            output.writeSignedVarLong(minWidths[column]);
            bits.writeBits(output, fieldSizes[column], FIELD_SIZE_BITS);
        }
    }

    int getColumnCount() {
        return columnCount;
    }

    void packValue(ByteReader input, ByteWriter output, BitFields bits) {
        for (int column = 0, previousWidth = 0; column < columnCount; column++) {
            long number = input.readVarLong();
            int width = getWidth(number);
            bits.writeBits(output, width - previousWidth - minWidths[column], fieldSizes[column]);
            bits.writeBits(output, number, Math.max(0, width - 1));
            previousWidth = width;
        }
    }

    void unpackValue(ByteReader input, ByteWriter output, BitFields bits) {
        for (int column = 0, width = 0; column < columnCount; column++) {
            width += minWidths[column] + (int) bits.readBits(input, fieldSizes[column]);
            if (width < 0 || width > MAX_WIDTH) {
                throw new CorruptionException("a number has " + width + " bits, expected 0 to " + MAX_WIDTH);
            }
            output.writeVarLong(width == 0 ? 0 : 1L << (width - 1) | bits.readBits(input, width - 1));
        }
    }

    private static int getWidth(long number) {
        return Long.SIZE - Long.numberOfLeadingZeros(number);
    }
}
