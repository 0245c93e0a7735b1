package dev.attest.store.set;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;

/**
 * Reuses the arrays of memtables. They live in the old generation, where garbage costs page faults and full collections
 * (journal/rebuild.md). A released array is weakly reachable, so it counts against no budget. Thread-safe.
 */
final class LargeArrays {
    static final int MIN_REUSED_BYTES = 512 << 10;

    private static final int MAX_DOUBLED_BYTES = 8 << 20;

    /** With its header, an array of a power of two would take one more region of G1. */
    private static final int HEADER_MARGIN_BYTES = 64;

    private static final List<WeakReference<byte[]>> RELEASED = new ArrayList<>();

    private LargeArrays() {}

    /** Returns an array of at least {@code byteCount} bytes, with any content. */
    static byte[] acquireArray(int byteCount) {
        if (byteCount < MIN_REUSED_BYTES) {
            return new byte[byteCount];
        }
        int length = roundUpLength(Math.addExact(byteCount, HEADER_MARGIN_BYTES)) - HEADER_MARGIN_BYTES;
        synchronized (RELEASED) {
            RELEASED.removeIf(reference -> reference.refersTo(null));
            for (int index = RELEASED.size() - 1; index >= 0; index--) {
                byte[] array = RELEASED.get(index).get();
                if (array != null && array.length == length) {
                    RELEASED.remove(index);
                    return array;
                }
            }
        }
        return new byte[length];
    }

    /** Few distinct lengths make reuse likely: 1, 2, 4, 8, 12, 16, 24, 32 MiB and so on. */
    private static int roundUpLength(int byteCount) {
        int lowerPower = Integer.highestOneBit(byteCount - 1);
        int step = lowerPower < MAX_DOUBLED_BYTES ? lowerPower : lowerPower / 2;
        return Math.multiplyExact((byteCount - 1) / step + 1, step);
    }

    /** No thread may use {@code array} afterwards. */
    static void releaseArray(byte[] array) {
        if (array.length >= MIN_REUSED_BYTES) {
            synchronized (RELEASED) {
                RELEASED.add(new WeakReference<>(array));
            }
        }
    }
}
