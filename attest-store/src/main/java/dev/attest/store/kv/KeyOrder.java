package dev.attest.store.kv;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * The keys of the versions from one address on, sorted when a scan needs them, so that writes pay nothing for order. They
 * form a few sorted arrays, each much larger than the next.
 */
final class KeyOrder {
    private static final int LEVEL_RATIO = 32;

    private final VersionLog log;
    private final long start;
    private final List<long[]> levels = new ArrayList<>();
    private long sortedEnd;

    KeyOrder(VersionLog log, long start) {
        this.log = log;
        this.start = start;
        sortedEnd = start;
    }

    /**
     * Returns cursors that together yield the keys from {@code from} on. {@code versionFinder} selects the version of each,
     * or returns an address below the head to skip it.
     */
    List<EntryCursor> openCursors(byte[] from, ToLongFunction<byte[]> versionFinder) {
        sortNewVersions();
        List<EntryCursor> cursors = new ArrayList<>();
        for (long[] level : levels) {
            cursors.add(new EntryCursor() {
                private int index = findFirstAtOrAbove(level, 0, level.length, from, 0, from.length);

                @Override
                boolean advance() {
                    while (index < level.length) {
                        byte[] key = log.copyKey(level[index++]);
                        long address = versionFinder.applyAsLong(key);
                        if (address >= log.getHead()) {
                            return setEntry(key, log.copyValue(address));
                        }
                    }
                    return false;
                }
            });
        }
        return cursors;
    }

    private void sortNewVersions() {
        long end = log.getTail();
        if (sortedEnd == end) {
            return;
        }
        LongStream.Builder addresses = LongStream.builder();
        for (long address = log.findVersion(sortedEnd, end);
                address < end;
                address = log.findNextVersion(address, end)) {
            if (log.getPrevious(address) < start && !log.hasFlag(address, VersionLog.DEAD)) {
                addresses.add(address);
            }
        }
        sortedEnd = end;
        long[] level = KeySorter.sortVersions(log, addresses.build().toArray());
        if (level.length > 0) {
            while (!levels.isEmpty() && levels.get(levels.size() - 1).length <= (long) LEVEL_RATIO * level.length) {
                level = mergeLevels(levels.remove(levels.size() - 1), level);
            }
            levels.add(level);
        }
    }

    private long[] mergeLevels(long[] older, long[] newer) {
        long[] merged = new long[older.length + newer.length];
        int olderIndex = 0;
        for (int index = 0; index < newer.length; index++) {
            byte[] segment = log.getSegment(newer[index]);
            int keyStart = VersionLog.getKeyStart(newer[index]);
            int keyEnd = log.getValueStart(newer[index]);
            // Steps of the expected gap bound the binary search.
            int step = older.length / newer.length + 1;
            int low = olderIndex;
            while (low + step < older.length && log.compareKey(older[low + step], segment, keyStart, keyEnd) < 0) {
                low += step;
                step *= 2;
            }
            int position =
                    findFirstAtOrAbove(older, low, Math.min(older.length, low + step), segment, keyStart, keyEnd);
            System.arraycopy(older, olderIndex, merged, olderIndex + index, position - olderIndex);
            merged[position + index] = newer[index];
            olderIndex = position;
        }
        System.arraycopy(older, olderIndex, merged, olderIndex + newer.length, older.length - olderIndex);
        return merged;
    }

    private int findFirstAtOrAbove(long[] level, int low, int high, byte[] array, int keyStart, int keyEnd) {
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (log.compareKey(level[middle], array, keyStart, keyEnd) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
