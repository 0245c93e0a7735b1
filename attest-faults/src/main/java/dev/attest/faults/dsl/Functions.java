package dev.attest.faults.dsl;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The user functions of a {@link Pipeline}, which the job and its model both call. */
public final class Functions {
    private static final long MODULUS = 1_000_003;
    private static final int KEY_COUNT = 5;

    private Functions() {}

    public static boolean isKept(long value) {
        return value % 3 != 0;
    }

    public static List<Long> splitValue(long value) {
        return value % 4 == 0 ? List.of() : value % 4 == 1 ? List.of(value) : List.of(value, value + 1);
    }

    public static String selectKey(long value) {
        return "key-" + Math.floorMod(value, KEY_COUNT);
    }

    public static long selectId(long value) {
        return value % 7;
    }

    /** Depends on the order of its arguments, and on which of them is missing. */
    public static long combineValues(@Nullable Long first, @Nullable Long second) {
        return Math.floorMod(31 * (first == null ? -1 : first) + (second == null ? -2 : second), MODULUS);
    }

    public static long summarizeWindow(long startMs, long endMs, long sum) {
        return combineValues(combineValues(sum, startMs), endMs);
    }
}
