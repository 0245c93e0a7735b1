package dev.attest.store.kv;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the versions from one address on, as a B-tree of two levels. A key is inserted when a scan needs it, so that
 * writes pay nothing for order.
 */
final class KeyOrder {
    private static final int MAX_LEAF_SIZE = 64;

    private final VersionLog log;
    private final VersionIndex index;
    private final long start;
    private final List<SortedVersions> leaves = new ArrayList<>();

    /** The first key of each leaf but the first. */
    private final SortedVersions root;

    private long sortedEnd;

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
     * of each to the visible one, or to an address below the head to skip it.
     */
    EntryCursor openCursor(byte[] from, byte @Nullable [] to, LongUnaryOperator versionSelector) {
        long end = log.getTail();
        for (long address = log.findVersion(sortedEnd, end);
                address < end;
                address = log.findNextVersion(address, end)) {
            if (log.getPrevious(address) < start && !log.hasFlag(address, VersionLog.DEAD)) {
                insertKey(address);
            }
        }
        sortedEnd = end;
        return new LeafCursor(from, to, versionSelector);
    }

    private void insertKey(long address) {
        byte[] segment = log.getSegment(address);
        int keyStart = VersionLog.getKeyStart(address);
        int keyEnd = log.getValueStart(address);
        int leafIndex = root.countKeysBelow(segment, keyStart, keyEnd);
        SortedVersions leaf = leaves.get(leafIndex);
        int position = leaf.countKeysBelow(segment, keyStart, keyEnd);
        // The key is present if this version has replaced one of the open layer since the last scan.
        if (position < leaf.getSize()
                ? leaf.hasKeyAt(position, segment, keyStart, keyEnd)
                : leafIndex < root.getSize() && root.hasKeyAt(leafIndex, segment, keyStart, keyEnd)) {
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
        private static final int BATCH_SIZE = 16;

        private final byte @Nullable [] to;
        private final LongUnaryOperator versionSelector;
        private int leafIndex;
        private SortedVersions leaf;
        private int position;
        private int endPosition;
        private int loadedPosition;

        LeafCursor(byte[] from, byte @Nullable [] to, LongUnaryOperator versionSelector) {
            this.to = to;
            this.versionSelector = versionSelector;
            leafIndex = root.countKeysBelow(from, 0, from.length);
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
                long latest = index.findVersion(
                        log.getSegment(first),
                        VersionLog.getKeyStart(first),
                        log.getKeyLength(first),
                        log.hashKey(first));
                long address = versionSelector.applyAsLong(latest);
                if (address >= log.getHead()) {
                    return setEntry(log, address);
                }
            }
            return false;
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
            long[] keyHashes = new long[Math.min(BATCH_SIZE, endPosition - position)];
            for (int offset = 0; offset < keyHashes.length; offset++) {
                keyHashes[offset] = log.loadVersionStart(leaf.getAddress(position + offset));
            }
            for (int offset = 0; offset < keyHashes.length; offset++) {
                log.verifyVersion(leaf.getAddress(position + offset));
                keyHashes[offset] = log.hashKey(leaf.getAddress(position + offset));
            }
            index.loadVersions(keyHashes, 0, keyHashes.length, keyHashes, new int[keyHashes.length]);
            loadedPosition = position + keyHashes.length;
        }
    }
}
