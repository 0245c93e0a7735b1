package dev.attest.store.kv;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.memory.Parity;
import dev.attest.store.table.SeededHash;

/**
 * Maps each key to its latest version, by linear probing. A slot is 31 bits of the key's hash, a parity bit and the address relative to
 * {@code base}. Slots below the log's head are dead, so eviction does not touch the index. A key whose tag many others
 * have gets its tag from {@link SeededHash} instead.
 */
final class VersionIndex {
    private static final int MIN_SLOT_COUNT = 16;
    private static final long ADDRESS_MASK = 0xFFFFFFFFL;
    private static final long PARITY_BIT = 1L << Integer.SIZE;
    private static final long DEAD_ADDRESS = 1;
    private static final int MAX_EQUAL_TAG_COUNT = 8;

    private final VersionLog log;
    private final long multiplier;
    private long[] slots = new long[MIN_SLOT_COUNT];
    private int usedCount;
    private long base;
    private boolean hasSeededTags;

    /** The slot that a search has found last, which {@link #replaceVersion} usually changes. It can be outdated. */
    private int lastIndex;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing loads that only fill the cache.
    private long loadedSum;

    VersionIndex(VersionLog log, long seed) {
        this.log = log;
        multiplier = seed | 1;
    }

    long getMemoryBytes() {
        return 8L * slots.length;
    }

    /** Returns the latest version of the key that is in memory, or {@link VersionLog#NONE}. */
    long findVersion(byte[] array, int start, int length, long keyHash) {
        long address = findTaggedVersion(array, start, length, keyHash, computeTag(keyHash));
        return address != VersionLog.NONE || !hasSeededTags
                ? address
                : findTaggedVersion(
                        array, start, length, keyHash, computeTag(SeededHash.hashBytes(array, start, length)));
    }

    /** Like the other {@code findVersion}, but first tries the slot at {@code hintIndex}, which can be any non-negative number. */
    long findVersion(byte[] array, int start, int length, long keyHash, int hintIndex) {
        int index = hintIndex & (slots.length - 1);
        long relativeAddress = getSlot(index) ^ computeTag(keyHash);
        long address = base + relativeAddress;
        if (relativeAddress >>> Integer.SIZE == 0
                && address >= log.getHead()
                && log.hasVerifiedKey(address, array, start, length, keyHash)) {
            lastIndex = index;
            return address;
        }
        return findVersion(array, start, length, keyHash);
    }

    private long findTaggedVersion(byte[] array, int start, int length, long keyHash, long tag) {
        for (int index = computeFirstIndex(tag); getSlot(index) != 0; index = computeNextIndex(index)) {
            long address = base + (getSlot(index) ^ tag);
            if ((getSlot(index) & ~ADDRESS_MASK) == tag
                    && address >= log.getHead()
                    && log.hasVerifiedKey(address, array, start, length, keyHash)) {
                lastIndex = index;
                return address;
            }
        }
        return VersionLog.NONE;
    }

    /** Loads the slots and the versions of the first {@code count} keys into the CPU cache, and sets their {@code hintIndexes}. */
    void loadVersions(long[] keyHashes, int count, long[] addresses, int[] hintIndexes) {
        var unused = findSlots(keyHashes, 0, count, new int[count], hintIndexes);
        loadSlotVersions(hintIndexes, 0, count, addresses);
    }

    /**
     * Searches the slots of some keys. No load or branch of the first loop depends on a loaded value, so its cache misses overlap.
     *
     * @param missingPositions receives the positions in {@code keyHashes} of nearly all keys that are not in memory
     * @param hintIndexes receives, at the position of each key, a hint for {@link #findVersion(byte[], int, int, long, int)}
     * @return the number of missing positions
     */
    int findSlots(long[] keyHashes, int from, int to, int[] missingPositions, int[] hintIndexes) {
        long sum = 0;
        for (int position = from; position < to; position++) {
            sum += slots[computeFirstIndex(computeTag(keyHashes[position]))];
        }
        loadedSum = sum;
        int missingCount = 0;
        for (int position = from; position < to; position++) {
            long tag = computeTag(keyHashes[position]);
            int index = computeFirstIndex(tag);
            while (getSlot(index) != 0 && (getSlot(index) & ~ADDRESS_MASK) != tag) {
                index = computeNextIndex(index);
            }
            hintIndexes[position] = index;
            missingPositions[missingCount] = position;
            missingCount += isLive(getSlot(index)) ? 0 : 1;
        }
        return missingCount;
    }

    /** Loads the versions of some results of {@link #findSlots} into the CPU cache. It overwrites {@code addresses}. */
    void loadSlotVersions(int[] hintIndexes, int from, int to, long[] addresses) {
        int count = 0;
        for (int position = from; position < to; position++) {
            long slot = getSlot(hintIndexes[position] & (slots.length - 1));
            addresses[count] = base + (slot & ADDRESS_MASK);
            count += isLive(slot) ? 1 : 0;
        }
        long sum = 0;
        for (int position = 0; position < count; position++) {
            sum += log.loadVersionStart(addresses[position]);
        }
        for (int position = 0; position < count; position++) {
            sum += log.loadVersionEnd(addresses[position]);
        }
        loadedSum = sum;
    }

    /** Changes the result of {@link #findVersion} from {@code current} to {@code next}; either can be none. */
    void replaceVersion(long keyHash, long current, long next) {
        if (next - base > ADDRESS_MASK || (current == VersionLog.NONE && usedCount >= slots.length / 4 * 3)) {
            rebuildSlots();
        }
        if (!replaceTaggedVersion(computeTag(keyHash), current, next, MAX_EQUAL_TAG_COUNT)) {
            hasSeededTags = true;
            long address = current == VersionLog.NONE ? next : current;
            long tag = computeTag(SeededHash.hashBytes(
                    log.getSegment(address), VersionLog.getKeyStart(address), log.getKeyLength(address)));
            if (!replaceTaggedVersion(tag, current, next, Integer.MAX_VALUE)) {
                throw new CorruptionException("the index has no slot for the version at address " + current);
            }
        }
    }

    /** Returns false if {@code current} has another tag, or if a new key meets {@code maxEqualCount} slots with {@code tag}. */
    private boolean replaceTaggedVersion(long tag, long current, long next, int maxEqualCount) {
        int index = computeFirstIndex(tag);
        if (current == VersionLog.NONE) {
            int equalCount = 0;
            while (isLive(getSlot(index))) {
                if ((getSlot(index) & ~ADDRESS_MASK) == tag && ++equalCount == maxEqualCount) {
                    return false;
                }
                index = computeNextIndex(index);
            }
            usedCount += getSlot(index) == 0 ? 1 : 0;
        } else if (slots[lastIndex & (slots.length - 1)] == encodeSlot(tag | (current - base))) {
            index = lastIndex & (slots.length - 1);
        } else {
            while (getSlot(index) != (tag | (current - base))) {
                if (getSlot(index) == 0) {
                    return false;
                }
                index = computeNextIndex(index);
            }
        }
        setSlot(index, tag | Math.max(DEAD_ADDRESS, next - base));
        return true;
    }

    /** Drops the dead slots, and leaves the table at most half full. */
    void rebuildSlots() {
        long[] previous = slots;
        long newBase = log.getHead() - DEAD_ADDRESS - 1;
        usedCount = 0;
        for (long slot : previous) {
            usedCount += isLive(decodeSlot(slot)) ? 1 : 0;
        }
        slots = new long[Math.max(MIN_SLOT_COUNT, 4 * Integer.highestOneBit(usedCount))];
        for (long encoded : previous) {
            long slot = decodeSlot(encoded);
            if (isLive(slot)) {
                int index = computeFirstIndex(slot);
                while (getSlot(index) != 0) {
                    index = computeNextIndex(index);
                }
                setSlot(index, slot - (newBase - base));
            }
        }
        base = newBase;
    }

    private long getSlot(int index) {
        return decodeSlot(slots[index]);
    }

    private void setSlot(int index, long slot) {
        slots[index] = encodeSlot(slot);
    }

    private static long encodeSlot(long slot) {
        return slot | (Long.bitCount(slot) & 1) * PARITY_BIT;
    }

    private static long decodeSlot(long encoded) {
        return Parity.requireEven(encoded) & ~PARITY_BIT;
    }

    private boolean isLive(long slot) {
        return slot != 0 && base + (slot & ADDRESS_MASK) >= log.getHead();
    }

    private long computeTag(long keyHash) {
        return (keyHash * multiplier) & ~(PARITY_BIT | ADDRESS_MASK);
    }

    private int computeFirstIndex(long slot) {
        return (int) (((slot >>> 32) * slots.length) >>> 32);
    }

    private int computeNextIndex(int index) {
        return (index + 1) & (slots.length - 1);
    }
}
