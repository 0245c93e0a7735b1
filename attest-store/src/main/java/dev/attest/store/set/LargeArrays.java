package dev.attest.store.set;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;

/**
 * Reuses the arrays of memtables. They live in the old generation, where garbage costs page faults and full collections
 * (journal/rebuild.md). A released array is weakly reachable, so it counts against no budget. Thread-safe.
 */
final class LargeArrays {
    private static final int MIN_REUSED_BYTES = 1 << 20;
    private static final List<WeakReference<byte[]>> RELEASED = new ArrayList<>();

    private LargeArrays() {}

    /** Returns an array of {@code byteCount} bytes, or up to a quarter more, with any content. */
    static byte[] acquireArray(int byteCount) {
        if (byteCount >= MIN_REUSED_BYTES) {
            synchronized (RELEASED) {
                RELEASED.removeIf(reference -> reference.refersTo(null));
                for (int index = RELEASED.size() - 1; index >= 0; index--) {
                    byte[] array = RELEASED.get(index).get();
                    if (array != null && array.length >= byteCount && array.length - byteCount <= byteCount / 4) {
                        RELEASED.remove(index);
                        return array;
                    }
                }
            }
        }
        return new byte[byteCount];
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
