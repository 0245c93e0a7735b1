package dev.attest.store.kv;

import java.util.Arrays;
import java.util.List;

/** Sorts versions by 4 key bytes at a time, packed with their index into longs, so that comparisons miss no cache. */
final class KeySorter {
    private static final int INDEX_BITS = 28;
    private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;
    private static final int MAX_LEVEL = 32;

    private final VersionLog log;
    private final long[] addresses;
    private final long[] items;

    private KeySorter(VersionLog log, long[] addresses) {
        this.log = log;
        this.addresses = addresses;
        items = new long[addresses.length];
        Arrays.setAll(items, index -> index);
    }

    /** Returns {@code addresses} in the unsigned byte order of their keys. */
    static long[] sortVersions(VersionLog log, long[] addresses) {
        KeySorter sorter = new KeySorter(log, addresses);
        sorter.sortRange(0, addresses.length, 0, 0);
        Arrays.setAll(sorter.items, index -> sorter.getAddress(sorter.items[index]));
        return sorter.items;
    }

    /** Sorts items whose keys agree in their first {@code offset} bytes. */
    private void sortRange(int from, int to, int offset, int level) {
        // Keys that ended before the offset are equal.
        if (to - from < 2 || log.getKeyLength(getAddress(items[from])) < offset) {
            return;
        }
        if (level == MAX_LEVEL) {
            List<Long> sorted = Arrays.stream(items, from, to)
                    .boxed()
                    .sorted((left, right) -> log.compareKeys(getAddress(left), getAddress(right)))
                    .toList();
            for (int index = from; index < to; index++) {
                items[index] = sorted.get(index - from);
            }
            return;
        }
        int sharedLength = measureSharedPrefix(from, to, offset);
        for (int index = from; index < to; index++) {
            items[index] =
                    (readDigit(getAddress(items[index]), sharedLength) << INDEX_BITS) | (items[index] & INDEX_MASK);
        }
        Arrays.sort(items, from, to);
        int start = from;
        for (int end = from + 1; end <= to; end++) {
            if (end == to || items[end] >>> INDEX_BITS != items[start] >>> INDEX_BITS) {
                sortRange(start, end, sharedLength + 4, level + 1);
                start = end;
            }
        }
    }

    private int measureSharedPrefix(int from, int to, int offset) {
        long first = getAddress(items[from]);
        int firstStart = VersionLog.getKeyStart(first);
        int sharedLength = log.getKeyLength(first);
        for (int index = from + 1; index < to && sharedLength > offset; index++) {
            long other = getAddress(items[index]);
            int mismatch = Arrays.mismatch(
                    log.getSegment(first),
                    firstStart + offset,
                    firstStart + sharedLength,
                    log.getSegment(other),
                    VersionLog.getKeyStart(other) + offset,
                    log.getValueStart(other));
            sharedLength = mismatch < 0 ? sharedLength : offset + mismatch;
        }
        return sharedLength;
    }

    /** Returns 4 bytes padded with zeros, then 3 bits for their number, so that a key precedes its extensions. */
    private long readDigit(long address, int offset) {
        byte[] segment = log.getSegment(address);
        int start = VersionLog.getKeyStart(address) + offset;
        int length = Math.min(4, log.getKeyLength(address) - offset);
        long digit = 0;
        for (int index = 0; index < length; index++) {
            digit |= (segment[start + index] & 0xFFL) << (24 - 8 * index);
        }
        return (digit << 3) | length;
    }

    private long getAddress(long item) {
        return addresses[(int) item & INDEX_MASK];
    }
}
