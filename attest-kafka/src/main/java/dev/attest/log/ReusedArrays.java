package dev.attest.log;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reuses the arrays of a backlog's fetched batches and staged outputs, which each young collection would otherwise copy
 * (journal/rebuild.md). A released array is weakly reachable, so it counts against no limit. Thread-safe.
 */
public final class ReusedArrays {
    static final int MIN_REUSED_BYTES = 64 << 10;
    private static final int LENGTH_STEP = 16 << 10;
    private static final Map<Integer, ArrayDeque<WeakReference<byte[]>>> RELEASED_BY_LENGTH = new HashMap<>();

    private ReusedArrays() {}

    /** Returns an array that starts with the bytes of {@code source} from index {@code from} up to {@code to}. */
    public static byte[] copyRange(byte[] source, int from, int to) {
        if (to - from < MIN_REUSED_BYTES) {
            return Arrays.copyOfRange(source, from, to);
        }
        int length = ((to - from - 1) / LENGTH_STEP + 1) * LENGTH_STEP;
        byte[] array = pollArray(length);
        if (array == null) {
            return Arrays.copyOfRange(source, from, from + length);
        }
        System.arraycopy(source, from, array, 0, to - from);
        return array;
    }

    /** Returns an array of {@code length} bytes, with any content. */
    static byte[] acquireArray(int length) {
        byte[] array = length < MIN_REUSED_BYTES ? null : pollArray(length);
        return array != null ? array : new byte[length];
    }

    /** No thread may use {@code array} afterwards. */
    public static void releaseArray(byte[] array) {
        if (array.length >= MIN_REUSED_BYTES && array.length % LENGTH_STEP == 0) {
            synchronized (RELEASED_BY_LENGTH) {
                RELEASED_BY_LENGTH
                        .computeIfAbsent(array.length, unused -> new ArrayDeque<>())
                        .push(new WeakReference<>(array));
            }
        }
    }

    private static byte @Nullable [] pollArray(int length) {
        synchronized (RELEASED_BY_LENGTH) {
            ArrayDeque<WeakReference<byte[]>> released = RELEASED_BY_LENGTH.get(length);
            byte[] array = null;
            while (array == null && released != null && !released.isEmpty()) {
                array = released.pop().get();
            }
            return array;
        }
    }
}
