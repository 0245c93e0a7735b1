package dev.attest.store.set;

/**
 * An {@link EntryLog} with a hash index of each pair's newest entry. It serves as an uncommitted layer and as committed
 * data that awaits a flush. The index catches up at the next lookup, so a standby or a rebuild never builds it.
 */
final class Memtable {
    /** The number of independent loads that precede their use, so that their cache misses overlap. */
    private static final int CHUNK_SIZE = 64;

    private static final int MIN_SLOT_COUNT = 8;

    private final EntryLog log;
    /** Linear probing, at most half full. A slot is 0, or the low 32 hash bits and then the entry offset plus 1. */
    private long[] slots = new long[MIN_SLOT_COUNT];

    private int indexedLength;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads of loadSlots.
    private long loadedSum;

    Memtable(PairHasher hasher, int expectedBytes) {
        log = new EntryLog(hasher, expectedBytes);
    }

    EntryLog getLog() {
        return log;
    }

    /** Includes the index, or the arrays that a flush sorts, whether or not they exist yet. */
    long getHeapBytes() {
        return log.getEntryCount() == 0
                ? 0
                : log.getHeapBytes() + Math.max(8L * slots.length, 16L * log.getEntryCount());
    }

    void addPair(PairBatch pairs, int index, long stamp) {
        updateIndex();
        byte[] key = pairs.getKey(index);
        long hash = pairs.getHashes()[index];
        int keyCode = log.getKeys().findOrAddKey(pairs.getKeyHash(index), key, 0, key.length);
        int offset = log.appendEntry(
                hash, stamp, keyCode, pairs.getShape(index), pairs.getPackedMembers(), pairs.getMemberOffset(index));
        reserveSlots();
        insertEntry(hash, offset);
        indexedLength = log.getLength();
    }

    /** Returns the newest stamp of a pair, or {@link SetState#NO_STAMP}. */
    long findStamp(PairBatch pairs, int index) {
        updateIndex();
        long hash = pairs.getHashes()[index];
        for (int slot = getHomeSlot((int) hash); slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
            int offset = (int) slots[slot] - 1;
            if ((int) (slots[slot] >>> 32) == (int) hash && log.isPair(offset, pairs, index)) {
                return log.getStamp(offset);
            }
        }
        return SetState.NO_STAMP;
    }

    /** Raises the stamps of the pairs from index {@code from} up to {@code to}. */
    void findStamps(PairBatch pairs, int from, int to) {
        if (log.getEntryCount() == 0) {
            return;
        }
        updateIndex();
        for (int start = from; start < to; start += CHUNK_SIZE) {
            int end = Math.min(to, start + CHUNK_SIZE);
            loadSlots(pairs.getHashes(), start, end);
            for (int index = start; index < end; index++) {
                pairs.raiseStamp(index, findStamp(pairs, index));
            }
        }
    }

    private void updateIndex() {
        if (indexedLength < log.getLength()) {
            indexNewEntries();
        }
    }

    private void indexNewEntries() {
        reserveSlots();
        long[] hashes = new long[CHUNK_SIZE];
        while (indexedLength < log.getLength()) {
            int count = 0;
            for (int offset = indexedLength;
                    count < CHUNK_SIZE && offset < log.getLength();
                    offset = log.getNextOffset(offset)) {
                hashes[count++] = log.computeHash(offset);
            }
            loadSlots(hashes, 0, count);
            for (int index = 0; index < count; index++) {
                insertEntry(hashes[index], indexedLength);
                indexedLength = log.getNextOffset(indexedLength);
            }
        }
    }

    private void loadSlots(long[] hashes, int from, int to) {
        long sum = 0;
        for (int index = from; index < to; index++) {
            sum += slots[getHomeSlot((int) hashes[index])];
        }
        loadedSum = sum;
    }

    private void insertEntry(long hash, int offset) {
        int slot = getHomeSlot((int) hash);
        for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
            int otherOffset = (int) slots[slot] - 1;
            if ((int) (slots[slot] >>> 32) == (int) hash && log.isSamePair(offset, otherOffset)) {
                if (log.getStamp(otherOffset) >= log.getStamp(offset)) {
                    return;
                }
                break;
            }
        }
        slots[slot] = hash << 32 | (offset + 1);
    }

    private void reserveSlots() {
        if (2 * log.getEntryCount() <= slots.length) {
            return;
        }
        long[] oldSlots = slots;
        slots = new long[4 * Integer.highestOneBit(log.getEntryCount())];
        for (long value : oldSlots) {
            if (value != 0) {
                int slot = getHomeSlot((int) (value >>> 32));
                while (slots[slot] != 0) {
                    slot = (slot + 1) & (slots.length - 1);
                }
                slots[slot] = value;
            }
        }
    }

    /** Uses the low hash bits, because entries can arrive in the order of the high bits. */
    private int getHomeSlot(int lowHash) {
        return (int) ((Integer.toUnsignedLong(lowHash) * slots.length) >>> 32);
    }
}
