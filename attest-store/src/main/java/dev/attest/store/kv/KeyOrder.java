package dev.attest.store.kv;

import dev.attest.store.error.CorruptionException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the versions from one address on, as a B-tree of two levels. A key is inserted when a scan needs it, so that
 * writes pay nothing for order. A scan removes the tombstones that it passes, unless they hide an entry of the runs.
 */
final class KeyOrder {
    private static final int MAX_LEAF_SIZE = 64;
    private static final int BATCH_SIZE = 16;

    private final VersionLog log;
    private final VersionIndex index;
    private final long start;
    private final long[] keyHashes = new long[BATCH_SIZE];
    private final List<SortedVersions> leaves = new ArrayList<>();

    /** The lower bound of each leaf but the first. */
    private final SortedVersions root;

    /** The versions that a later layer has replaced. Any other one that is not dead needs no lookup in the index. */
    private final BitSet replaced = new BitSet();

    private long sortedEnd;
    private boolean hasRemovedKeys;

    KeyOrder(VersionLog log, VersionIndex index, long start) {
        this.log = log;
        this.index = index;
        this.start = start;
        sortedEnd = start;
        root = new SortedVersions(log, 0);
        leaves.add(new SortedVersions(log, 0));
    }

    /**
     * Returns the keys from {@code from} up to {@code to}; null is unbounded. {@code versionSelector} maps the latest version
     * of each to the visible one, or to an address below the head to skip it. The cursor can remove keys whose
     * tombstones are below {@code committedEnd}, which invalidates other cursors.
     */
    EntryCursor openCursor(byte[] from, byte @Nullable [] to, long committedEnd, LongUnaryOperator versionSelector) {
        long end = log.getTail();
        for (long address = log.findVersion(sortedEnd, end);
                address < end;
                address = log.findNextVersion(address, end)) {
            long previous = log.getPrevious(address);
            if (previous >= start) {
                replaced.set(getBitIndex(previous), getBitIndex(previous) + 2);
            }
            if ((previous < start || (hasRemovedKeys && log.getValueLength(previous) < 0))
                    && !log.hasFlag(address, VersionLog.DEAD)) {
                insertKey(address);
            }
        }
        sortedEnd = end;
        return new LeafCursor(from, to, committedEnd, versionSelector);
    }

    /** No version is shorter than 16 bytes, so each has two bits. They are equal unless one has flipped. */
    private int getBitIndex(long address) {
        return (int) ((address - start) >>> 3);
    }

    private boolean isLatest(long address) {
        boolean isReplaced = replaced.get(getBitIndex(address));
        if (isReplaced != replaced.get(getBitIndex(address) + 1)) {
            throw new CorruptionException("the key order of the entry at address " + address + " is damaged in memory");
        }
        return !isReplaced && !log.hasFlag(address, VersionLog.DEAD);
    }

    private int findLeaf(byte[] array, int keyStart, int keyEnd) {
        int leafIndex = root.countKeysBelow(array, keyStart, keyEnd);
        return root.hasKeyAt(leafIndex, array, keyStart, keyEnd) ? leafIndex + 1 : leafIndex;
    }

    private void insertKey(long address) {
        byte[] segment = log.getSegment(address);
        int keyStart = VersionLog.getKeyStart(address);
        int keyEnd = log.getValueStart(address);
        int leafIndex = findLeaf(segment, keyStart, keyEnd);
        SortedVersions leaf = leaves.get(leafIndex);
        int position = leaf.countKeysBelow(segment, keyStart, keyEnd);
        if (leaf.hasKeyAt(position, segment, keyStart, keyEnd)) {
            if (log.hasFlag(leaf.getAddress(position), VersionLog.DEAD)) {
                leaf.setAddress(position, address);
            }
            return;
        }
        leaf.insertVersion(position, address);
        if (leaf.getSize() == MAX_LEAF_SIZE) {
            // Ascending keys leave full leaves behind.
            boolean isLastKey = leafIndex == root.getSize() && position == MAX_LEAF_SIZE - 1;
            SortedVersions upper = leaf.splitAt(isLastKey ? position : MAX_LEAF_SIZE / 2);
            leaves.add(leafIndex + 1, upper);
            root.insertVersion(leafIndex, upper.getAddress(0));
        }
    }

    /** Looks up the keys in batches, so that their cache misses overlap. */
    private final class LeafCursor extends EntryCursor {

        private final byte @Nullable [] to;
        private final long committedEnd;
        private final LongUnaryOperator versionSelector;
        private int leafIndex;
        private SortedVersions leaf;
        private int position;
        private int endPosition;
        private int loadedPosition;

        LeafCursor(byte[] from, byte @Nullable [] to, long committedEnd, LongUnaryOperator versionSelector) {
            this.committedEnd = committedEnd;
            this.to = to;
            this.versionSelector = versionSelector;
            leafIndex = findLeaf(from, 0, from.length);
            leaf = leaves.get(leafIndex);
            position = leaf.countKeysBelow(from, 0, from.length);
            findEndPosition();
        }

        @Override
        boolean advance() {
            while (position < endPosition || enterNextLeaf()) {
                if (position >= loadedPosition) {
                    loadBatch();
                }
                long first = leaf.getAddress(position++);
                log.verifyVersion(first);
                long latest = isLatest(first)
                        ? first
                        : index.findVersion(
                                log.getSegment(first),
                                VersionLog.getKeyStart(first),
                                log.getKeyLength(first),
                                log.hashKey(first));
                long address = versionSelector.applyAsLong(latest);
                if (latest < committedEnd && log.getValueLength(latest) < 0 && log.hasFlag(first, VersionLog.NEW)) {
                    removePreviousKey();
                } else if (address >= log.getHead()) {
                    return setEntry(log, address);
                }
            }
            return false;
        }

        private void removePreviousKey() {
            hasRemovedKeys = true;
            leaf.removeVersion(--position);
            endPosition--;
            loadedPosition--;
            if (leaf.getSize() == 0 && leaves.size() > 1) {
                leaves.remove(leafIndex--);
                root.removeVersion(Math.max(0, leafIndex));
            }
        }

        private boolean enterNextLeaf() {
            if (endPosition < leaf.getSize() || leafIndex + 1 == leaves.size()) {
                return false;
            }
            leaf = leaves.get(++leafIndex);
            position = 0;
            loadedPosition = 0;
            findEndPosition();
            return endPosition > 0;
        }

        private void findEndPosition() {
            endPosition = to == null ? leaf.getSize() : leaf.countKeysBelow(to, 0, to.length);
        }

        private void loadBatch() {
            loadedPosition = Math.min(endPosition, position + BATCH_SIZE);
            for (int next = position; next < loadedPosition; next++) {
                // Storing the result keeps the compiler from removing the load.
                keyHashes[next - position] = log.loadVersionStart(leaf.getAddress(next));
            }
            for (int next = position; next < loadedPosition; next++) {
                keyHashes[next - position] = log.loadVersionEnd(leaf.getAddress(next));
            }
            int replacedCount = 0;
            for (int next = position; next < loadedPosition; next++) {
                if (!isLatest(leaf.getAddress(next))) {
                    log.verifyVersion(leaf.getAddress(next));
                    keyHashes[replacedCount++] = log.hashKey(leaf.getAddress(next));
                }
            }
            if (replacedCount > 1) {
                index.loadVersions(keyHashes, replacedCount, keyHashes, new int[replacedCount]);
            }
        }
    }
}
