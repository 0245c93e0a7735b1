package dev.attest.store.set;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.Bytes;
import java.util.Arrays;
import java.util.Comparator;

/**
 * Orders an {@link EntryLog} by hash. It copies the entries into partitions by the highest bits of their hash, and sorts
 * one partition at a time. A partition fits the CPU cache, so main memory is accessed only sequentially. Every hash is
 * computed again from the copy, and the end is reached only if the count and digest are those of the log.
 */
final class LogSorter {
    private static final int PREFIX_BITS = 31;
    private static final int PARTITION_BYTES = 32 << 10;
    private static final int UUID_ENTRY_BYTES = EntryLog.HEADER_BYTES + Members.UUID_BYTES;

    /** Only equal or crafted hashes exceed this, and would make the insertion sort quadratic. */
    private static final int MAX_BUCKET_SIZE = 32;

    private final EntryLog log;
    private final byte[] array;
    private final int partitionBits;

    /** The offset after each partition in {@link #array}. */
    private final int[] partitionEnds;

    private final int[] partitionSizes;
    private int nextPartition;

    private final long[] order;

    private final long[] unsorted;
    private final long[] hashes;
    private final int[] bucketStarts;
    private int orderSize;
    private DigestSummary sorted = DigestSummary.ZERO;

    LogSorter(EntryLog log) {
        this.log = log;
        array = LargeArrays.acquireArray(log.getLength());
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
        hashes = new long[order.length];
        bucketStarts = new int[1 << getBucketBits(order.length)];
    }

    /** Returns the copy of the entries. */
    byte[] getArray() {
        return array;
    }

    /** Returns the size of the current partition. */
    int getEntryCount() {
        return orderSize;
    }

    /** Returns the current partition in ascending order. Each value is a hash prefix and then an entry offset. */
    long[] getOrder() {
        return order;
    }

    /** Returns the hashes of the current partition, in any order. */
    long[] getHashes() {
        return hashes;
    }

    /** Ends the use of this sorter. */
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

    /** Returns false at the end. It distributes a partition over buckets of less than one entry on average. */
    boolean sortNextPartition() {
        while (nextPartition < partitionSizes.length && partitionSizes[nextPartition] == 0) {
            nextPartition++;
        }
        if (nextPartition == partitionSizes.length) {
            sorted.verifyEquals(log.getDigestSummary(), "the memtable");
            return false;
        }
        int start = nextPartition == 0 ? 0 : partitionEnds[nextPartition - 1];
        orderSize = partitionSizes[nextPartition++];
        hashEntries(start);
        int bucketCount = 1 << getBucketBits(orderSize);
        int shift = Integer.SIZE + PREFIX_BITS - partitionBits - getBucketBits(orderSize);
        Arrays.fill(bucketStarts, 0, bucketCount, 0);
        countBuckets(shift, bucketCount - 1);
        int maxBucketSize = convertSizesToStarts(bucketStarts, bucketCount);
        fillBuckets(shift, bucketCount - 1);
        if (maxBucketSize > MAX_BUCKET_SIZE) {
            Arrays.sort(order, 0, orderSize);
        } else {
            sortByInsertion();
        }
        sortCollisions();
        int partitionShift = Integer.SIZE + PREFIX_BITS - partitionBits;
        if (order[0] >>> partitionShift != nextPartition - 1
                || order[orderSize - 1] >>> partitionShift != nextPartition - 1) {
            throw new CorruptionException("an entry of the memtable does not match its hash prefix");
        }
        return true;
    }

    private void hashEntries(int offset) {
        long digest = 0;
        for (int entry = 0; entry < orderSize; entry++) {
            long hash = EntryLog.computeHash(array, offset, log.getKeys(), log.getHasher());
            hashes[entry] = hash;
            unsorted[entry] = (long) PairHasher.getPrefix(hash) << Integer.SIZE | offset;
            digest += PairHasher.getDigestTerm(hash, EntryLog.getTimestamp(array, offset));
            offset += EntryLog.getEntryBytes(array, offset);
        }
        sorted = sorted.plus(new DigestSummary(orderSize, digest));
    }

    private void countBuckets(int shift, int mask) {
        for (int entry = 0; entry < orderSize; entry++) {
            bucketStarts[(int) (unsorted[entry] >>> shift) & mask]++;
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

    /** Orders the entries of each prefix by their pairs, for {@link CollisionSearch}. */
    private void sortCollisions() {
        for (int start = 0, end = 1; end <= orderSize; start = end++) {
            while (end < orderSize && (order[end] ^ order[start]) >>> Integer.SIZE == 0) {
                end++;
            }
            if (end - start > 1) {
                sortByPair(start, end);
            }
        }
    }

    private void sortByPair(int start, int end) {
        Long[] entries = new Long[end - start];
        Arrays.setAll(entries, index -> order[start + index]);
        Arrays.sort(entries, Comparator.comparing(entry -> EntryLog.getPair(array, entry.intValue(), log.getKeys())));
        for (int index = start; index < end; index++) {
            order[index] = entries[index - start];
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
