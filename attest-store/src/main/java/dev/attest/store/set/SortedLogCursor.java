package dev.attest.store.set;

import java.util.Arrays;

/** Reads a frozen {@link EntryLog} in hash order. */
final class SortedLogCursor extends EntryCursor {
    private static final int MIN_RADIX_SORT_SIZE = 1024;
    private static final int DIGIT_BITS = 11;
    private static final int CHUNK_SIZE = 64;

    private final EntryLog log;
    /** Each value is a hash prefix and then an entry offset. */
    private final long[] order;

    private int index;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads of loadChunk.
    private long loadedSum;

    SortedLogCursor(EntryLog log) {
        super(log.getKeys(), log.getArray(), log.getTally(), "the memtable");
        this.log = log;
        long[] values = new long[log.getEntryCount()];
        for (int entry = 0, offset = 0; entry < values.length; entry++, offset = log.getNextOffset(offset)) {
            values[entry] = (long) PairHasher.getPrefix(log.computeHash(offset)) << 32 | offset;
        }
        order = sortValues(values);
    }

    @Override
    boolean readEntry() {
        if (index == order.length) {
            return false;
        }
        if (index % CHUNK_SIZE == 0) {
            loadChunk();
        }
        int offset = (int) order[index++];
        hash = log.computeHash(offset);
        stamp = log.getStamp(offset);
        shape = log.getShape(offset);
        memberOffset = EntryLog.getMemberOffset(offset);
        keyCode = log.getKeyCode(offset);
        return true;
    }

    /** Loads the next entries independently of each other, so that their cache misses overlap. */
    private void loadChunk() {
        long sum = 0;
        for (int next = index, end = Math.min(order.length, index + CHUNK_SIZE); next < end; next++) {
            int offset = (int) order[next];
            sum += array[offset] + array[Math.min(array.length - 1, offset + 27)];
        }
        loadedSum = sum;
    }

    private static long[] sortValues(long[] values) {
        if (values.length < MIN_RADIX_SORT_SIZE) {
            Arrays.sort(values);
            return values;
        }
        long[] sorted = new long[values.length];
        sortByDigit(values, sorted, 32);
        sortByDigit(sorted, values, 32 + DIGIT_BITS);
        sortByDigit(values, sorted, 32 + 2 * DIGIT_BITS);
        return sorted;
    }

    private static void sortByDigit(long[] source, long[] target, int shift) {
        int mask = (1 << DIGIT_BITS) - 1;
        int[] starts = new int[mask + 2];
        for (long value : source) {
            starts[((int) (value >>> shift) & mask) + 1]++;
        }
        for (int digit = 0; digit <= mask; digit++) {
            starts[digit + 1] += starts[digit];
        }
        for (long value : source) {
            target[starts[(int) (value >>> shift) & mask]++] = value;
        }
    }
}
