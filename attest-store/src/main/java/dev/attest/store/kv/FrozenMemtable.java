package dev.attest.store.kv;

import java.util.Arrays;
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
        long[] addresses = new long[1 + Math.min(1 << 16, getIndex(end) / 2)];
        int count = 0;
        BitSet replaced = new BitSet(getIndex(end));
        BitSet absentFromRuns = new BitSet(getIndex(end));
        for (long address = log.findVersion(start, end); address < end; address = log.findNextVersion(address, end)) {
            int flags = log.getFlags(address);
            if ((flags & VersionLog.DEAD) == 0) {
                long previous = log.getPrevious(address);
                boolean isAbsent = (flags & VersionLog.NEW) != 0;
                if (previous >= start) {
                    replaced.set(getIndex(previous));
                    isAbsent = absentFromRuns.get(getIndex(previous));
                }
                if (isAbsent) {
                    absentFromRuns.set(getIndex(address));
                }
                if ((flags & VersionLog.CLEAN) == 0 && (!isAbsent || log.getValueLength(address) >= 0)) {
                    addresses = count < addresses.length ? addresses : Arrays.copyOf(addresses, 2 * count);
                    addresses[count++] = address;
                }
            }
        }
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            addresses[keptCount] = addresses[index];
            keptCount += replaced.get(getIndex(addresses[index])) ? 0 : 1;
        }
        return Arrays.copyOf(addresses, keptCount);
    }

    /** No two versions have the same result. */
    private int getIndex(long address) {
        return Math.toIntExact((address - start) / VersionLog.HEADER_BYTES);
    }
}
