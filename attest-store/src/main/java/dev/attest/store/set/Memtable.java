package dev.attest.store.set;

/**
 * An {@link EntryLog} with a hash index of each pair's newest entry. It serves as an uncommitted layer and as committed
 * data that awaits a flush. The index catches up at the next lookup, so a standby or a rebuild never builds it.
 *
 * <p>The index has groups of 8 slots, probed linearly. A group's 8 tags, each a nonzero hash byte or 0 for a free slot,
 * are one word, so the lookup of an absent pair is usually one load and no mispredicted branch.
 */
final class Memtable {
    /** The number of independent loads that precede their use, so that their cache misses overlap. */
    private static final int CHUNK_SIZE = 128;

    private static final int GROUP_SIZE = 8;
    private static final int MAX_ENTRIES_PER_GROUP = 5;
    /** The index, with room to grow. */
    private static final int INDEX_BYTES_PER_ENTRY = 12;

    private static final long ONES = 0x0101010101010101L;
    private static final long LOW_BITS = 0x7F * ONES;

    private final EntryLog log;
    private final int expectedEntryCount;
    private long[] tags = new long[0];
    private int[] offsets = new int[0];
    private int indexedLength;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing loads that only fill the cache.
    private long loadedSum;

    Memtable(PairHasher hasher) {
        this(new EntryLog(hasher), 0);
    }

    private Memtable(EntryLog log, int expectedEntryCount) {
        this.log = log;
        this.expectedEntryCount = expectedEntryCount;
    }

    /** Returns an empty memtable that expects to hold as much as this one. */
    Memtable createSuccessor() {
        return new Memtable(log.createSuccessor(), Capacities.predictSize(log.getEntryCount(), expectedEntryCount));
    }

    EntryLog getLog() {
        return log;
    }

    long getUsedBytes() {
        return log.getUsedBytes() + (long) INDEX_BYTES_PER_ENTRY * log.getEntryCount();
    }

    void addPair(PairBatch pairs, int index, long stamp) {
        byte[] key = pairs.getKey(index);
        long hash = pairs.getHashes()[index];
        int keyCode = log.getKeys().findOrAddKey(pairs.getKeyHashes()[index], key, 0, key.length);
        int offset = log.appendEntry(
                hash, stamp, keyCode, pairs.getShape(index), pairs.getPackedMembers(), pairs.getMemberOffset(index));
        if (indexedLength == offset && hasCapacity()) {
            insertEntry(hash, offset);
            indexedLength = log.getLength();
        }
    }

    /** Returns the newest stamp of a pair, or {@link SetState#NO_STAMP}. */
    long findStamp(PairBatch pairs, int index) {
        return updateIndex() ? searchGroups(pairs, index) : SetState.NO_STAMP;
    }

    /** Loads what looking up and adding the pairs from {@code from} up to {@code to} needs into the CPU cache. */
    void loadPairs(PairBatch pairs, int from, int to) {
        if (indexedLength > 0) {
            long sum = log.getKeys().loadKeys(pairs.getKeyHashes(), from, to);
            for (int index = from; index < to; index++) {
                int group = getHomeGroup(pairs.getHashes()[index]);
                sum += tags[group] + offsets[group * GROUP_SIZE];
            }
            loadedSum = sum;
        }
    }

    /** Raises the stamps of the pairs from index {@code from} up to {@code to}. */
    void findStamps(PairBatch pairs, int from, int to) {
        if (!updateIndex()) {
            return;
        }
        for (int start = from; start < to; start += CHUNK_SIZE) {
            int end = Math.min(to, start + CHUNK_SIZE);
            loadGroups(pairs.getHashes(), start, end);
            for (int index = start; index < end; index++) {
                pairs.raiseStamp(index, searchGroups(pairs, index));
            }
        }
    }

    private long searchGroups(PairBatch pairs, int index) {
        long hash = pairs.getHashes()[index];
        for (int group = getHomeGroup(hash); ; group = getNextGroup(group)) {
            for (long matches = matchTags(group, getTag(hash)); matches != 0; matches &= matches - 1) {
                int offset = offsets[getFirstSlot(group, matches)];
                if (log.isPair(offset, pairs, index)) {
                    return log.getStamp(offset);
                }
            }
            if (matchTags(group, 0) != 0) {
                return SetState.NO_STAMP;
            }
        }
    }

    /** Returns whether there is an entry. */
    private boolean updateIndex() {
        if (indexedLength < log.getLength()) {
            indexNewEntries();
        }
        return indexedLength > 0;
    }

    private void indexNewEntries() {
        if (!hasCapacity()) {
            int capacity = Capacities.chooseCapacity(log.getEntryCount(), expectedEntryCount + expectedEntryCount / 4);
            tags = new long[capacity / MAX_ENTRIES_PER_GROUP + 1];
            offsets = new int[tags.length * GROUP_SIZE];
            indexedLength = 0;
        }
        long[] hashes = new long[Math.min(CHUNK_SIZE, (log.getLength() - indexedLength) / EntryLog.HEADER_BYTES)];
        while (indexedLength < log.getLength()) {
            indexChunk(hashes);
        }
    }

    private void indexChunk(long[] hashes) {
        int count = 0;
        for (int offset = indexedLength;
                count < hashes.length && offset < log.getLength();
                offset = log.getNextOffset(offset)) {
            hashes[count++] = (long) EntryLog.getPrefix(log.getArray(), offset) << 33;
        }
        long sum = 0;
        for (int index = 0; index < count; index++) {
            int group = getHomeGroup(hashes[index]);
            sum += tags[group] + offsets[group * GROUP_SIZE];
        }
        loadedSum = sum;
        for (int index = 0; index < count; index++) {
            insertEntry(hashes[index], indexedLength);
            indexedLength = log.getNextOffset(indexedLength);
        }
    }

    private void loadGroups(long[] hashes, int from, int to) {
        long sum = 0;
        for (int index = from; index < to; index++) {
            sum += tags[getHomeGroup(hashes[index])];
        }
        loadedSum = sum;
    }

    private void insertEntry(long hash, int offset) {
        long tag = getTag(hash);
        for (int group = getHomeGroup(hash); ; group = getNextGroup(group)) {
            for (long matches = matchTags(group, tag); matches != 0; matches &= matches - 1) {
                int slot = getFirstSlot(group, matches);
                if (log.isSamePair(offset, offsets[slot])) {
                    offsets[slot] = log.getStamp(offset) > log.getStamp(offsets[slot]) ? offset : offsets[slot];
                    return;
                }
            }
            long freeSlots = matchTags(group, 0);
            if (freeSlots != 0) {
                tags[group] |= tag << (Long.numberOfTrailingZeros(freeSlots) - 7);
                offsets[getFirstSlot(group, freeSlots)] = offset;
                return;
            }
        }
    }

    private boolean hasCapacity() {
        return log.getEntryCount() <= MAX_ENTRIES_PER_GROUP * tags.length;
    }

    /** Returns the highest bit of each byte of the group's tags that equals {@code tag}. */
    private long matchTags(int group, long tag) {
        long difference = tags[group] ^ (tag * ONES);
        return ~(((difference & LOW_BITS) + LOW_BITS) | difference | LOW_BITS);
    }

    private static int getFirstSlot(int group, long matches) {
        return group * GROUP_SIZE + (Long.numberOfTrailingZeros(matches) >>> 3);
    }

    private static long getTag(long hash) {
        return Math.max(1, PairHasher.getPrefix(hash) >>> 23);
    }

    /**
     * The index uses only the prefix, which the log stores. It is scrambled, because entries can arrive in its order.
     */
    private int getHomeGroup(long hash) {
        return (int) (((PairHasher.getPrefix(hash) * 0x9E37_79B9L & 0xFFFF_FFFFL) * tags.length) >>> 32);
    }

    private int getNextGroup(int group) {
        return group + 1 == tags.length ? 0 : group + 1;
    }
}
