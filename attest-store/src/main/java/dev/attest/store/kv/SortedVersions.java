package dev.attest.store.kv;

import dev.attest.store.io.Bytes;
import dev.attest.store.memory.Parity;
import java.util.Arrays;

/**
 * Versions with distinct keys, in key order. Each has a <em>digit</em>: the 8 bytes after the prefix that all keys share. A
 * search therefore reads a key from the log, which is a cache miss, only if its digit is equal.
 */
final class SortedVersions {
    private final VersionLog log;

    /** Pairs of a digit and an address, whose highest bit makes the {@link Parity} of the pair even. */
    private long[] pairs;

    private int size;
    private int prefixLength;

    SortedVersions(VersionLog log, int capacity) {
        this.log = log;
        pairs = new long[2 * capacity];
    }

    int getSize() {
        return size;
    }

    long getAddress(int index) {
        return Parity.requireLong(pairs[2 * index] ^ pairs[2 * index + 1]) ^ (pairs[2 * index] & Long.MAX_VALUE);
    }

    private long getVerifiedAddress(int index) {
        long address = getAddress(index);
        log.verifyVersion(address);
        return address;
    }

    private long getDigit(int index) {
        return Parity.requireEven(pairs[2 * index] ^ pairs[2 * index + 1]) ^ pairs[2 * index + 1];
    }

    private void setPair(int index, long digit, long address) {
        pairs[2 * index] = digit;
        pairs[2 * index + 1] = address | (long) Long.bitCount(digit ^ address) << (Long.SIZE - 1);
    }

    /** Replaces a version by another one of the same key. */
    void setAddress(int index, long address) {
        setPair(index, getDigit(index), address);
    }

    /** Returns the number of keys below the one from {@code start} to {@code end} in {@code array}. */
    int countKeysBelow(byte[] array, int start, int end) {
        if (prefixLength > 0) {
            log.verifyVersion(getAddress(0));
            int firstStart = VersionLog.getKeyStart(getAddress(0));
            int comparison = Entries.compareKeys(
                    log.getSegment(getAddress(0)),
                    firstStart,
                    firstStart + prefixLength,
                    array,
                    start,
                    Math.min(end, start + prefixLength));
            if (comparison != 0) {
                return comparison < 0 ? size : 0;
            }
        }
        long digit = readDigit(array, start + prefixLength, end);
        int low = 0;
        int high = size;
        while (low < high) {
            int middle = (low + high) >>> 1;
            long middleDigit = getDigit(middle);
            if (middleDigit == digit
                    ? log.compareKey(getVerifiedAddress(middle), array, start, end) < 0
                    : middleDigit < digit) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    boolean hasKeyAt(int index, byte[] array, int start, int end) {
        return index < size
                && getDigit(index) == readDigit(array, start + prefixLength, end)
                && log.hasKey(getVerifiedAddress(index), array, start, end - start);
    }

    void insertVersion(int index, long address) {
        if (2 * size == pairs.length) {
            pairs = Arrays.copyOf(pairs, 4 * size + 2);
        }
        System.arraycopy(pairs, 2 * index, pairs, 2 * index + 2, 2 * (size++ - index));
        setPair(index, 0, address);
        if (index == 0 || index == size - 1) {
            updatePrefix();
        }
        updateDigit(index);
    }

    void removeVersion(int index) {
        System.arraycopy(pairs, 2 * index + 2, pairs, 2 * index, 2 * (--size - index));
        prefixLength = size == 0 ? 0 : prefixLength;
    }

    /** Removes and returns the versions from {@code index} on. */
    SortedVersions splitAt(int index) {
        SortedVersions upper = new SortedVersions(log, size);
        System.arraycopy(pairs, 2 * index, upper.pairs, 0, 2 * (size - index));
        upper.size = size - index;
        upper.prefixLength = prefixLength;
        size = index;
        updatePrefix();
        upper.updatePrefix();
        return upper;
    }

    private void updatePrefix() {
        long first = getAddress(0);
        long last = getAddress(size - 1);
        int sharedLength = size == 1
                ? 0
                : Arrays.mismatch(
                        log.getSegment(first),
                        VersionLog.getKeyStart(first),
                        log.getValueStart(first),
                        log.getSegment(last),
                        VersionLog.getKeyStart(last),
                        log.getValueStart(last));
        if (sharedLength != prefixLength) {
            log.verifyVersion(first);
            log.verifyVersion(last);
            prefixLength = sharedLength;
            for (int index = 0; index < size; index++) {
                updateDigit(index);
            }
        }
    }

    private void updateDigit(int index) {
        long address = getVerifiedAddress(index);
        setPair(
                index,
                readDigit(
                        log.getSegment(address),
                        VersionLog.getKeyStart(address) + prefixLength,
                        log.getValueStart(address)),
                address);
    }

    /** Returns up to 8 bytes, padded with zeros, as a number whose signed order is their unsigned order. */
    private static long readDigit(byte[] array, int start, int end) {
        long digit = 0;
        if (end - start >= Long.BYTES) {
            digit = Long.reverseBytes(Bytes.getLong(array, start));
        } else {
            for (int index = start; index < end; index++) {
                digit |= (array[index] & 0xFFL) << (56 - 8 * (index - start));
            }
        }
        return digit ^ Long.MIN_VALUE;
    }
}
