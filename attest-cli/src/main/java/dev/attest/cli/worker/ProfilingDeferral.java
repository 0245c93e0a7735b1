package dev.attest.cli.worker;

import com.sun.jna.Native;
import com.sun.jna.Pointer;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Makes HotSpot compile without profiling code until {@link #close}. That code takes about twice as long to run, and pays off
 * only after a restart's stall ({@code journal/profiling-deferral.md}).
 *
 * <p>HotSpot does the same by itself while the optimizing compiler has a long queue. No option changes that rule at run
 * time, so this class writes the memory of its flags. HotSpot reads them only to choose when and how it compiles a method, and
 * every choice is valid at any time.
 */
final class ProfilingDeferral implements AutoCloseable {
    /** Set to {@code false} to leave the JVM's flags unchanged. */
    static final String ENABLED_PROPERTY = "attest.defer.profiling";

    private static final Map<String, Long> DEFERRING_VALUES = Map.ofEntries(
            // Even an empty queue exceeds these limits.
            Map.entry("Tier3DelayOn", -1L),
            Map.entry("Tier3DelayOff", -1L),
            // By default, a method with 10 times its threshold of calls, or 2^14 loop iterations, ignores the limits.
            Map.entry("TieredOldPercentage", 1_000_000L),
            Map.entry("Tier2BackedgeNotifyFreqLog", 22L),
            // Spreads the later recompilations: a method gets profiling code after up to 2^14 further calls.
            Map.entry("Tier2InvokeNotifyFreqLog", 14L),
            // This code is temporary, so inlining costs more than it saves.
            Map.entry("C1MaxInlineSize", 12L),
            Map.entry("C1InlineStackLimit", 3L));

    /** Without the optimizing compiler, this many records take about as long as its work. */
    static final long MAX_RECORD_COUNT = 500_000;

    /** After the resumption, the worker replays its standbys, loads their filters, and starts merges and peer connections. */
    static final long SETTLING_MS = 45_000;

    private final Map<Pointer, Long> originalValues = new HashMap<>();
    private long endMs = Long.MIN_VALUE;

    /** Changes no flag. */
    ProfilingDeferral() {}

    /** Changes nothing unless the JVM is a 64-bit HotSpot that has all flags, with the expected type. */
    static ProfilingDeferral start() {
        ProfilingDeferral deferral = new ProfilingDeferral();
        try {
            if (!"false".equals(System.getProperty(ENABLED_PROPERTY)) && Native.POINTER_SIZE == Long.BYTES) {
                deferral.writeFlags(HotSpotFlags.findLongFlags(DEFERRING_VALUES.keySet()));
            }
        } catch (LinkageError e) {
            // The start only takes longer.
        }
        return deferral;
    }

    private void writeFlags(Map<String, Pointer> addresses) {
        if (addresses.size() == DEFERRING_VALUES.size()) {
            for (Map.Entry<String, Long> flag : DEFERRING_VALUES.entrySet()) {
                Pointer address = Objects.requireNonNull(addresses.get(flag.getKey()));
                originalValues.put(address, address.getLong(0));
                address.setLong(0, flag.getValue());
            }
        }
    }

    /**
     * Returns whether the deferral should continue. A worker that runs no task needs optimized code for its first handover,
     * and so does a long backlog.
     */
    boolean pollBenefit(boolean isResuming, List<CopyReport> copies, long nowMs) {
        long recordCount = 0;
        boolean hasRunningTask = false;
        for (CopyReport copy : copies) {
            recordCount += copy.processedCount();
            hasRunningTask |= copy.phase() == PhaseName.RUNNING;
        }
        endMs = isResuming ? nowMs + SETTLING_MS : endMs;
        return recordCount < MAX_RECORD_COUNT && (isResuming || (hasRunningTask && nowMs < endMs));
    }

    /** Restores the flags. The JVM then recompiles the hot methods with profiling code, as they are called. */
    @Override
    public void close() {
        originalValues.forEach((flag, value) -> flag.setLong(0, value));
    }
}
