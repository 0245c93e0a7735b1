package dev.attest.cli.worker;

import com.sun.jna.Native;
import com.sun.jna.Pointer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Makes HotSpot compile without profiling code until {@link #close}. That code takes longer to compile and to run, and pays
 * off only after a restart's stall ({@code journal/restart-order.md}).
 *
 * <p>HotSpot does the same by itself while the optimizing compiler's queue is longer than two flags say. No option can
 * change them at run time, so this class writes their memory. They only choose between tiers, and never change a result.
 */
final class ProfilingDeferral implements AutoCloseable {
    /** Set to {@code false} to leave the JVM's flags unchanged. */
    static final String ENABLED_PROPERTY = "attest.defer.profiling";

    private static final Set<String> QUEUE_LIMITS = Set.of("Tier3DelayOn", "Tier3DelayOff");

    /** Even an empty queue exceeds it. */
    private static final long EXCEEDED_LIMIT = -1;

    private final Map<Pointer, Long> originalValues = new HashMap<>();

    private ProfilingDeferral() {}

    /** Changes nothing unless the JVM is a 64-bit HotSpot with both flags. */
    static ProfilingDeferral start() {
        ProfilingDeferral deferral = new ProfilingDeferral();
        try {
            Map<String, Pointer> flags =
                    !"false".equals(System.getProperty(ENABLED_PROPERTY)) && Native.POINTER_SIZE == Long.BYTES
                            ? HotSpotFlags.findLongFlags(QUEUE_LIMITS)
                            : Map.of();
            if (flags.size() == QUEUE_LIMITS.size()) {
                for (Pointer flag : flags.values()) {
                    deferral.originalValues.put(flag, flag.getLong(0));
                    flag.setLong(0, EXCEEDED_LIMIT);
                }
            }
        } catch (LinkageError e) {
            // The start only takes longer.
        }
        return deferral;
    }

    /** Restores the flags. The JVM then recompiles the hot methods with profiling code, as they are called. */
    @Override
    public void close() {
        originalValues.forEach((flag, value) -> flag.setLong(0, value));
    }
}
