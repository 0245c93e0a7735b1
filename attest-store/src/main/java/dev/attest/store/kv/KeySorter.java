package dev.attest.store.kv;

import dev.attest.store.io.Bytes;
import java.util.Arrays;
import java.util.Comparator;

/**
 * A radix sort of versions by their keys. It copies the first bytes in which the keys differ into <em>columns</em> of one byte
 * for each key, so that its passes stay in the CPU cache and compare nothing ({@code journal/record-cost.md}).
 */
final class KeySorter {
    /** The key bytes that one level examines. */
    private static final int WINDOW_BYTES = 3 * Long.BYTES;

    private static final int MAX_LEVEL = 16;
    private static final int MAX_INSERTION_SORT_SIZE = 24;

    /** A byte has fewer values than its varying bits allow, so the columns need more bits than the count of the keys has. */
    private static final int SPARE_BIT_COUNT = 32;

    private final VersionLog log;
    private final long[] addresses;

    private KeySorter(VersionLog log, long[] addresses) {
        this.log = log;
        this.addresses = addresses;
    }

    /** Sorts {@code addresses} in the unsigned byte order of their keys, and returns it. */
    static long[] sortVersions(VersionLog log, long[] addresses) {
        new KeySorter(log, addresses).sortRange(0, addresses.length, 0, 0);
        return addresses;
    }

    /** Sorts versions whose keys, padded with zeros, agree in their first {@code offset} bytes. */
    private void sortRange(int from, int to, int offset, int level) {
        if (to - from <= MAX_INSERTION_SORT_SIZE) {
            sortByInsertion(from, to);
            return;
        }
        if (level == MAX_LEVEL) {
            sortByComparison(from, to);
            return;
        }
        long[] words = readWindows(from, to, offset);
        int[] positions = selectPositions(words, to - from);
        if (positions.length == 0) {
            sortRange(from, to, offset + WINDOW_BYTES, level + 1);
            return;
        }
        byte[][] columns = new byte[positions.length][];
        Arrays.setAll(columns, index -> extractColumn(words, positions[index]));
        int[] order = sortColumns(columns);
        long[] unsorted = Arrays.copyOfRange(addresses, from, to);
        for (int index = 0; index < order.length; index++) {
            addresses[from + index] = unsorted[order[index]];
        }
        for (int start = 0, end; start < order.length; start = end) {
            end = findEndOfTies(columns, order, start);
            if (end - start > 1) {
                sortRange(from + start, from + end, offset + positions[positions.length - 1] + 1, level + 1);
            }
        }
    }

    /** Returns the window of each key as little-endian words, padded with zeros. */
    private long[] readWindows(int from, int to, int offset) {
        long[] words = new long[3 * (to - from)];
        for (int index = from; index < to; index++) {
            byte[] segment = log.getSegment(addresses[index]);
            int start = VersionLog.getKeyStart(addresses[index]) + offset;
            int length = log.getKeyLength(addresses[index]) - offset;
            if (start + WINDOW_BYTES > segment.length) {
                segment =
                        length <= 0 ? new byte[WINDOW_BYTES] : Arrays.copyOfRange(segment, start, start + WINDOW_BYTES);
                start = 0;
            }
            int target = 3 * (index - from);
            words[target] = retainBytes(Bytes.getLong(segment, start), length);
            words[target + 1] = retainBytes(Bytes.getLong(segment, start + Long.BYTES), length - Long.BYTES);
            words[target + 2] = retainBytes(Bytes.getLong(segment, start + 2 * Long.BYTES), length - 2 * Long.BYTES);
        }
        return words;
    }

    private static long retainBytes(long word, int byteCount) {
        int halfShift = Byte.SIZE / 2 * Math.max(0, Math.min(Long.BYTES, byteCount));
        return word & ~(-1L << halfShift << halfShift);
    }

    /** Returns the first positions in the window at which the keys differ, until those should separate most keys. */
    private static int[] selectPositions(long[] words, int keyCount) {
        long[] differences = new long[3];
        for (int index = 0; index < words.length; index += 3) {
            differences[0] |= words[index] ^ words[0];
            differences[1] |= words[index + 1] ^ words[1];
            differences[2] |= words[index + 2] ^ words[2];
        }
        int[] positions = new int[WINDOW_BYTES];
        int count = 0;
        int missingBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(keyCount) + SPARE_BIT_COUNT;
        for (int position = 0; position < WINDOW_BYTES && missingBitCount > 0; position++) {
            int bitCount = Long.bitCount(differences[position / Long.BYTES] >>> (Byte.SIZE * position) & 0xFF);
            if (bitCount > 0) {
                positions[count++] = position;
                missingBitCount -= bitCount;
            }
        }
        return Arrays.copyOf(positions, count);
    }

    private static byte[] extractColumn(long[] words, int position) {
        byte[] column = new byte[words.length / 3];
        for (int index = 0; index < column.length; index++) {
            column[index] = (byte) (words[3 * index + position / Long.BYTES] >>> (Byte.SIZE * position));
        }
        return column;
    }

    /** Returns the indexes in the order of their columns. */
    private static int[] sortColumns(byte[][] columns) {
        int[] order = new int[columns[0].length];
        Arrays.setAll(order, index -> index);
        int[] spare = new int[order.length];
        for (int index = columns.length - 1; index >= 0; index--) {
            distributeIndexes(columns[index], order, spare);
            int[] sorted = spare;
            spare = order;
            order = sorted;
        }
        return order;
    }

    private static void distributeIndexes(byte[] column, int[] source, int[] target) {
        int[] starts = new int[257];
        for (byte value : column) {
            starts[(value & 0xFF) + 1]++;
        }
        for (int value = 1; value < starts.length; value++) {
            starts[value] += starts[value - 1];
        }
        for (int index : source) {
            target[starts[column[index] & 0xFF]++] = index;
        }
    }

    private static int findEndOfTies(byte[][] columns, int[] order, int start) {
        for (int end = start + 1; end < order.length; end++) {
            int difference = 0;
            for (byte[] column : columns) {
                difference |= column[order[end]] ^ column[order[start]];
            }
            if (difference != 0) {
                return end;
            }
        }
        return order.length;
    }

    private void sortByInsertion(int from, int to) {
        for (int index = from + 1; index < to; index++) {
            long address = addresses[index];
            int position = index;
            for (; position > from && log.compareKeys(addresses[position - 1], address) > 0; position--) {
                addresses[position] = addresses[position - 1];
            }
            addresses[position] = address;
        }
    }

    private void sortByComparison(int from, int to) {
        Comparator<Long> keyOrder = log::compareKeys;
        long[] sorted = Arrays.stream(addresses, from, to)
                .boxed()
                .sorted(keyOrder)
                .mapToLong(Long::longValue)
                .toArray();
        System.arraycopy(sorted, 0, addresses, from, sorted.length);
    }
}
