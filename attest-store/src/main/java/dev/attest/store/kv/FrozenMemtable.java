package dev.attest.store.kv;

import java.util.BitSet;

/** The committed versions between two addresses, as a flush sees them on its own thread. */
record FrozenMemtable(VersionLog log, long start, long end) {
    /** The number of versions whose cache misses overlap. */
    private static final int BATCH_SIZE = 32;

    /** Returns the last change of each key. Omits the deletion of a key that the runs do not hold. */
    EntryCursor openCursor() {
        long[] addresses = KeySorter.sortVersions(log, selectVersions());
        return new EntryCursor() {
            private int index;

            @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing loads that only fill the cache.
            private int loadedSum;

            @Override
            boolean advance() {
                if (index == addresses.length) {
                    return false;
                }
                if (index % BATCH_SIZE == 0) {
                    for (int ahead = index; ahead < Math.min(addresses.length, index + BATCH_SIZE); ahead++) {
                        loadedSum += log.loadVersionStart(addresses[ahead]);
                    }
                    for (int ahead = index; ahead < Math.min(addresses.length, index + BATCH_SIZE); ahead++) {
                        loadedSum += log.loadVersionEnd(addresses[ahead]);
                    }
                }
                log.verifyVersion(addresses[index]);
                return setEntry(log, addresses[index++]);
            }
        };
    }

    private long[] selectVersions() {
        BitSet selected = new BitSet(Math.toIntExact(end - start));
        BitSet absentFromRuns = new BitSet();
        for (long address = log.findVersion(start, end); address < end; address = log.findNextVersion(address, end)) {
            if (!log.hasFlag(address, VersionLog.DEAD)) {
                long previous = log.getPrevious(address);
                boolean isAbsent = log.hasFlag(address, VersionLog.NEW);
                if (previous >= start) {
                    selected.clear((int) (previous - start));
                    isAbsent = absentFromRuns.get((int) (previous - start));
                }
                if (isAbsent) {
                    absentFromRuns.set((int) (address - start));
                }
                if (!log.hasFlag(address, VersionLog.CLEAN) && (!isAbsent || log.getValueLength(address) >= 0)) {
                    selected.set((int) (address - start));
                }
            }
        }
        return selected.stream().mapToLong(distance -> start + distance).toArray();
    }
}
