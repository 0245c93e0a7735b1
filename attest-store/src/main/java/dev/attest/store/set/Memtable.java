package dev.attest.store.set;

import dev.attest.store.memory.Parity;
import dev.attest.store.table.SeededHash;

/**
 * Committed entries that await a flush, the two uncommitted layers above them, and one hash index of each pair's newest
 * entry. The index addresses the three logs as if they were concatenated. Applying the sealed layer's section appends the
 * same entries to the committed log, so it changes no address. The index catches up at the next lookup, so a standby or
 * a rebuild never builds it.
 *
 * <p>The index has groups of 8 slots, probed linearly. A group's 8 tags, each a nonzero hash byte or 0 for a free slot,
 * are one word, so the lookup of an absent pair is usually one load and no mispredicted branch. Each tag and address has even
 * {@link Parity}.
 */
final class Memtable {
    /** The number of independent loads that precede their use, so that their cache misses overlap. */
    private static final int CHUNK_SIZE = 128;

    private static final int ABSENT = -1;
    private static final int GROUP_SIZE = 8;
    private static final int MAX_ENTRIES_PER_GROUP = 5;
    /** Random hashes reach this less than once in a billion probes. */
    private static final int MAX_PROBED_GROUP_COUNT = 32;
    /** The index, with room to grow. */
    private static final int INDEX_BYTES_PER_ENTRY = 12;

    private static final long ONES = 0x0101010101010101L;
    private static final long LOW_BITS = 0x7F * ONES;

    private final EntryLog log;
    private final int expectedEntryCount;
    private EntryLog sealedLayer;
    private EntryLog openLayer;
    private long[] tags = new long[0];
    private int[] addresses = new int[0];
    private int indexedLength;
    private boolean isSeeded;
    /** Whether a probe was too long, and the index has yet to switch to {@link SeededHash}. */
    private boolean needsSeed;

    /** The highest address that has replaced an older entry of its pair in the index. */
    private int shadowingAddress = ABSENT;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing loads that only fill the cache.
    private long loadedSum;

    Memtable(PairHasher hasher) {
        this(new EntryLog(hasher), 0);
    }

    private Memtable(EntryLog log, int expectedEntryCount) {
        this.log = log;
        this.expectedEntryCount = expectedEntryCount;
        sealedLayer = new EntryLog(log.getHasher());
        openLayer = new EntryLog(log.getHasher());
    }

    /** Returns a memtable that expects to hold as much as this one, and moves the uncommitted layers there. */
    Memtable createSuccessor() {
        Memtable successor =
                new Memtable(log.createSuccessor(), Capacities.predictSize(log.getEntryCount(), expectedEntryCount));
        successor.sealedLayer = sealedLayer;
        successor.openLayer = openLayer;
        sealedLayer = new EntryLog(log.getHasher());
        openLayer = new EntryLog(log.getHasher());
        if (shadowingAddress >= log.getLength()) {
            clearIndex();
        }
        return successor;
    }

    /** Returns the committed entries. */
    EntryLog getLog() {
        return log;
    }

    long getCommittedBytes() {
        return computeUsedBytes(log);
    }

    long getOpenBytes() {
        return computeUsedBytes(openLayer);
    }

    /** Adds to the open layer. */
    void addPair(PairBatch pairs, int index, long timestamp) {
        long hash = pairs.getHashes()[index];
        int keyCode = openLayer
                .getKeys()
                .findOrAddKey(
                        pairs.getKeyHashes()[index],
                        pairs.getArray(),
                        pairs.getKeyOffset(index),
                        pairs.getKeyLength(index));
        int address = getLength();
        openLayer.appendEntry(
                hash, timestamp, keyCode, pairs.getShape(index), pairs.getArray(), pairs.getMemberOffset(index));
        if (indexedLength == address && isIndexUsable()) {
            insertEntry(getIndexedPrefix(pairs, index), address);
            indexedLength = getLength();
        }
    }

    /** Makes the open layer the sealed one, and returns it. */
    EntryLog sealLayer() {
        sealedLayer = openLayer;
        openLayer = openLayer.createSuccessor();
        return sealedLayer;
    }

    /** Called after the sealed layer's section has extended the committed log from {@code previousLength}. */
    void dropSealedLayer(int previousLength) {
        if (log.getLength() - previousLength != sealedLayer.getLength()) {
            throw new IllegalStateException("the applied section has %d bytes of entries, and its layer has %d"
                    .formatted(log.getLength() - previousLength, sealedLayer.getLength()));
        }
        sealedLayer.releaseArray();
        sealedLayer = new EntryLog(log.getHasher());
    }

    void discardOpenLayer() {
        openLayer = new EntryLog(log.getHasher());
        if (indexedLength > getLength()) {
            clearIndex();
        }
    }

    void discardLayers() {
        sealedLayer = new EntryLog(log.getHasher());
        discardOpenLayer();
    }

    /** Returns the newest timestamp of a pair in any layer, or {@link SetState#NO_TIMESTAMP}. */
    long findTimestamp(PairBatch pairs, int index) {
        int address = updateIndex() ? findAddress(pairs, index) : ABSENT;
        return address == ABSENT ? SetState.NO_TIMESTAMP : getTimestamp(address);
    }

    /** Returns the newest committed timestamp of a pair, or {@link SetState#NO_TIMESTAMP}. */
    long findCommittedTimestamp(PairBatch pairs, int index) {
        int address = updateIndex() ? findAddress(pairs, index) : ABSENT;
        if (address < log.getLength()) {
            return address == ABSENT ? SetState.NO_TIMESTAMP : log.getTimestamp(address);
        }
        long timestamp = SetState.NO_TIMESTAMP;
        if (address <= shadowingAddress) {
            for (int offset = 0; offset < log.getLength(); offset = log.getNextOffset(offset)) {
                timestamp =
                        log.isPair(offset, pairs, index) ? Math.max(timestamp, log.getTimestamp(offset)) : timestamp;
            }
        }
        return timestamp;
    }

    /** Loads what looking up and adding the pairs from {@code from} up to {@code to} needs into the CPU cache. */
    void loadPairs(PairBatch pairs, int from, int to) {
        if (indexedLength > 0) {
            loadGroups(pairs.getHashes(), from, to);
            long sum = 0;
            for (int index = from; index < to; index++) {
                int group = getHomeGroup(PairHasher.getPrefix(pairs.getHashes()[index]));
                // A group can span two cache lines. This is its first free slot, or else its last slot.
                sum += addresses[getFirstSlot(group, matchTags(group, 0) | Long.MIN_VALUE)];
            }
            loadedSum = sum + openLayer.getKeys().loadKeys(pairs.getKeyHashes(), from, to);
        }
    }

    /** Raises the timestamps of the pairs from index {@code from} up to {@code to}. */
    void findTimestamps(PairBatch pairs, int from, int to) {
        if (!updateIndex()) {
            return;
        }
        for (int start = from; start < to; start += CHUNK_SIZE) {
            int end = Math.min(to, start + CHUNK_SIZE);
            loadGroups(pairs.getHashes(), start, end);
            for (int index = start; index < end; index++) {
                pairs.raiseTimestamp(index, findTimestamp(pairs, index));
            }
        }
    }

    /** Returns whether the index is addressed by {@link SeededHash}. */
    boolean isSeeded() {
        return isSeeded;
    }

    private int getIndexedPrefix(PairBatch pairs, int index) {
        return isSeeded ? pairs.getPair(index).computeSeededPrefix() : PairHasher.getPrefix(pairs.getHashes()[index]);
    }

    private int findAddress(PairBatch pairs, int index) {
        int prefix = getIndexedPrefix(pairs, index);
        for (int group = getHomeGroup(prefix), groupCount = 1; ; group = getNextGroup(group, groupCount++)) {
            for (long matches = matchTags(group, getTag(prefix)); matches != 0; matches &= matches - 1) {
                int address = Parity.requireInt(addresses[getFirstSlot(group, matches)]);
                // Higher addresses are those of layers that have moved to the successor.
                if (address < getLength() && getLayer(address).isPair(getOffset(address), pairs, index)) {
                    return address;
                }
            }
            if (matchTags(group, 0) != 0) {
                return ABSENT;
            }
        }
    }

    /** Returns whether there is an entry. */
    private boolean updateIndex() {
        while (indexedLength < getLength() || needsSeed) {
            indexNewEntries();
        }
        return indexedLength > 0;
    }

    private void indexNewEntries() {
        if (!isIndexUsable()) {
            isSeeded |= needsSeed;
            needsSeed = false;
            int capacity = Capacities.chooseCapacity(getEntryCount(), expectedEntryCount + expectedEntryCount / 2);
            clearIndex();
            tags = new long[capacity / MAX_ENTRIES_PER_GROUP + 1];
            addresses = new int[tags.length * GROUP_SIZE];
        }
        int[] prefixes = new int[Math.min(CHUNK_SIZE, (getLength() - indexedLength) / EntryLog.HEADER_BYTES)];
        while (indexedLength < getLength() && !needsSeed) {
            indexChunk(prefixes);
        }
    }

    private void indexChunk(int[] prefixes) {
        EntryLog layer = getLayer(indexedLength);
        int layerStart = indexedLength - getOffset(indexedLength);
        int count = 0;
        for (int offset = indexedLength - layerStart;
                count < prefixes.length && offset < layer.getLength();
                offset = layer.getNextOffset(offset)) {
            prefixes[count++] = isSeeded
                    ? EntryLog.getPair(layer.getArray(), offset, layer.getKeys())
                            .computeSeededPrefix()
                    : EntryLog.getPrefix(layer.getArray(), offset);
        }
        long sum = 0;
        for (int index = 0; index < count; index++) {
            int group = getHomeGroup(prefixes[index]);
            sum += tags[group] + addresses[group * GROUP_SIZE];
        }
        loadedSum = sum;
        for (int index = 0; index < count; index++) {
            insertEntry(prefixes[index], indexedLength);
            indexedLength = layerStart + layer.getNextOffset(indexedLength - layerStart);
        }
    }

    private void loadGroups(long[] hashes, int from, int to) {
        long sum = 0;
        for (int index = from; index < to; index++) {
            sum += tags[getHomeGroup(PairHasher.getPrefix(hashes[index]))];
        }
        loadedSum = sum;
    }

    private void insertEntry(int prefix, int address) {
        long tag = getTag(prefix);
        for (int group = getHomeGroup(prefix), groupCount = 1; ; group = getNextGroup(group, groupCount++)) {
            for (long matches = matchTags(group, tag); matches != 0; matches &= matches - 1) {
                if (mergeEntry(getFirstSlot(group, matches), address)) {
                    return;
                }
            }
            long freeSlots = matchTags(group, 0);
            if (freeSlots != 0) {
                tags[group] |= tag << (Long.numberOfTrailingZeros(freeSlots) - 7);
                addresses[getFirstSlot(group, freeSlots)] = Parity.encodeInt(address);
                return;
            }
        }
    }

    /** Returns whether {@code slot} has the pair of the entry at {@code address}; it then keeps the newer entry. */
    private boolean mergeEntry(int slot, int address) {
        int other = Parity.requireInt(addresses[slot]);
        if (!getLayer(address).isSamePair(getOffset(address), getLayer(other), getOffset(other))) {
            return false;
        }
        if (getTimestamp(address) > getTimestamp(other)) {
            addresses[slot] = Parity.encodeInt(address);
            shadowingAddress = address;
        }
        return true;
    }

    private void clearIndex() {
        tags = new long[0];
        addresses = new int[0];
        indexedLength = 0;
        shadowingAddress = ABSENT;
    }

    private int getLength() {
        return log.getLength() + sealedLayer.getLength() + openLayer.getLength();
    }

    private int getEntryCount() {
        return log.getEntryCount() + sealedLayer.getEntryCount() + openLayer.getEntryCount();
    }

    private EntryLog getLayer(int address) {
        return address < log.getLength()
                ? log
                : address - log.getLength() < sealedLayer.getLength() ? sealedLayer : openLayer;
    }

    /** Returns the offset of an entry in its layer. */
    private int getOffset(int address) {
        int offset = address - log.getLength();
        return offset < 0 ? address : offset < sealedLayer.getLength() ? offset : offset - sealedLayer.getLength();
    }

    private long getTimestamp(int address) {
        return getLayer(address).getTimestamp(getOffset(address));
    }

    private boolean isIndexUsable() {
        return !needsSeed && getEntryCount() <= MAX_ENTRIES_PER_GROUP * tags.length;
    }

    private static long computeUsedBytes(EntryLog layer) {
        return layer.getUsedBytes() + (long) INDEX_BYTES_PER_ENTRY * layer.getEntryCount();
    }

    /** Returns the highest bit of each byte of the group's tags that equals {@code tag}. */
    private long matchTags(int group, long tag) {
        long difference = Parity.requireEven(tags[group]) ^ (tag * ONES);
        return ~(((difference & LOW_BITS) + LOW_BITS) | difference | LOW_BITS);
    }

    private static int getFirstSlot(int group, long matches) {
        return group * GROUP_SIZE + (Long.numberOfTrailingZeros(matches) >>> 3);
    }

    private static long getTag(int prefix) {
        int bits = Math.max(1, prefix >>> 24);
        return (long) bits << 1 | (Integer.bitCount(bits) & 1);
    }

    /**
     * The index uses only the prefix, which the log stores. It is scrambled, because entries can arrive in its order.
     */
    private int getHomeGroup(int prefix) {
        return (int) (((prefix * 0x9E37_79B9L & 0xFFFF_FFFFL) * tags.length) >>> 32);
    }

    private int getNextGroup(int group, int probedGroupCount) {
        if (probedGroupCount == MAX_PROBED_GROUP_COUNT) {
            needsSeed = !isSeeded;
        }
        return group + 1 == tags.length ? 0 : group + 1;
    }
}
