package dev.attest.store.set;

import dev.attest.store.io.Bytes;
import java.util.Arrays;

/**
 * Reads an {@link EntryLog} in hash order. It copies the entries into partitions by the highest bits of their hash, and
 * sorts one partition at a time. A partition fits the CPU cache, so main memory is accessed only sequentially.
 */
final class SortedLogCursor extends EntryCursor {
    private static final int PREFIX_BITS = 31;
    private static final int PARTITION_BYTES = 128 << 10;
    private static final int UUID_ENTRY_BYTES = EntryLog.HEADER_BYTES + Members.UUID_BYTES;

    /** Only equal or crafted hashes exceed this, and would make the insertion sort quadratic. */
    private static final int MAX_BUCKET_SIZE = 32;

    private final PairHasher hasher;
    private final int partitionBits;

    /** The offset after each partition in {@link #array}. */
    private final int[] partitionEnds;

    private final int[] partitionSizes;
    private int nextPartition;

    /** The entries of the current partition. Each value is a hash prefix and then an entry offset. */
    private final long[] order;

    private final long[] unsorted;
    private final int[] bucketStarts;
    private int orderSize;
    private int index;

    SortedLogCursor(EntryLog log) {
        super(log.getKeys(), LargeArrays.acquireArray(log.getLength()), log.getTally(), "the memtable");
        hasher = log.getHasher();
        partitionBits = Integer.SIZE - Integer.numberOfLeadingZeros(log.getLength() / PARTITION_BYTES);
        partitionEnds = new int[1 << partitionBits];
        partitionSizes = new int[1 << partitionBits];
        // Short calls let the JIT compiler replace the loops sooner than on-stack replacement would.
        for (int offset = 0; offset < log.getLength(); ) {
            offset = countEntries(log.getArray(), offset, Math.min(log.getLength(), offset + PARTITION_BYTES));
        }
        convertSizesToStarts(partitionEnds, partitionEnds.length);
        for (int offset = 0; offset < log.getLength(); ) {
            offset = copyEntries(log.getArray(), offset, Math.min(log.getLength(), offset + PARTITION_BYTES));
        }
        order = new long[Arrays.stream(partitionSizes).max().orElseThrow()];
        unsorted = new long[order.length];
        bucketStarts = new int[1 << getBucketBits(order.length)];
    }

    @Override
    boolean readEntry() {
        if (index == orderSize && !sortNextPartition()) {
            return false;
        }
        int offset = (int) order[index++];
        stamp = EntryLog.getStamp(array, offset);
        shape = EntryLog.getShape(array, offset);
        memberOffset = EntryLog.getMemberOffset(offset);
        keyCode = EntryLog.getKeyCode(array, offset);
        hash = hasher.hashPair(keys.getHash(keyCode), shape, array, memberOffset);
        return true;
    }

    /** Ends the use of this cursor. */
    void releaseArray() {
        LargeArrays.releaseArray(array);
    }

    private int countEntries(byte[] entries, int offset, int end) {
        while (offset < end) {
            int partition = EntryLog.getPrefix(entries, offset) >>> (PREFIX_BITS - partitionBits);
            int byteCount = EntryLog.getEntryBytes(entries, offset);
            partitionEnds[partition] += byteCount;
            partitionSizes[partition]++;
            offset += byteCount;
        }
        return offset;
    }

    private int copyEntries(byte[] entries, int offset, int end) {
        while (offset < end) {
            int partition = EntryLog.getPrefix(entries, offset) >>> (PREFIX_BITS - partitionBits);
            int byteCount = EntryLog.getEntryBytes(entries, offset);
            int target = partitionEnds[partition];
            partitionEnds[partition] = target + byteCount;
            if (byteCount == UUID_ENTRY_BYTES) {
                for (int word = 0; word < UUID_ENTRY_BYTES; word += Long.BYTES) {
                    Bytes.putLong(array, target + word, Bytes.getLong(entries, offset + word));
                }
            } else {
                System.arraycopy(entries, offset, array, target, byteCount);
            }
            offset += byteCount;
        }
        return offset;
    }

    /** Distributes the entries over buckets of less than one entry on average, and then orders the buckets' entries. */
    private boolean sortNextPartition() {
        while (nextPartition < partitionSizes.length && partitionSizes[nextPartition] == 0) {
            nextPartition++;
        }
        if (nextPartition == partitionSizes.length) {
            return false;
        }
        int start = nextPartition == 0 ? 0 : partitionEnds[nextPartition - 1];
        orderSize = partitionSizes[nextPartition++];
        index = 0;
        int bucketCount = 1 << getBucketBits(orderSize);
        int shift = Integer.SIZE + PREFIX_BITS - partitionBits - getBucketBits(orderSize);
        Arrays.fill(bucketStarts, 0, bucketCount, 0);
        countBuckets(start, shift, bucketCount - 1);
        int maxBucketSize = convertSizesToStarts(bucketStarts, bucketCount);
        fillBuckets(shift, bucketCount - 1);
        if (maxBucketSize > MAX_BUCKET_SIZE) {
            Arrays.sort(order, 0, orderSize);
        } else {
            sortByInsertion();
        }
        return true;
    }

    private void countBuckets(int offset, int shift, int mask) {
        for (int entry = 0; entry < orderSize; entry++) {
            long value = (long) EntryLog.getPrefix(array, offset) << Integer.SIZE | offset;
            unsorted[entry] = value;
            bucketStarts[(int) (value >>> shift) & mask]++;
            offset += EntryLog.getEntryBytes(array, offset);
        }
    }

    private void fillBuckets(int shift, int mask) {
        for (int entry = 0; entry < orderSize; entry++) {
            order[bucketStarts[(int) (unsorted[entry] >>> shift) & mask]++] = unsorted[entry];
        }
    }

    private void sortByInsertion() {
        for (int entry = 1; entry < orderSize; entry++) {
            long value = order[entry];
            int position = entry;
            for (; position > 0 && order[position - 1] > value; position--) {
                order[position] = order[position - 1];
            }
            order[position] = value;
        }
    }

    private int getBucketBits(int entryCount) {
        return Math.min(PREFIX_BITS - partitionBits, Integer.SIZE - Integer.numberOfLeadingZeros(entryCount));
    }

    /** Replaces each of the first {@code count} sizes by the sum of those before it, and returns the largest. */
    private static int convertSizesToStarts(int[] sizes, int count) {
        int maxSize = 0;
        for (int position = 0, start = 0; position < count; position++) {
            int size = sizes[position];
            sizes[position] = start;
            start += size;
            maxSize = Math.max(maxSize, size);
        }
        return maxSize;
    }
}
