package dev.attest.runtime;

import java.util.Locale;

/**
 * What a worker's machine gives it, whatever its tasks demand.
 *
 * @param cpuPercent the CPU time that the process gets, in percent of one core for each task thread
 * @param readMicros the time of a read from the state directory's device
 */
public record Speed(int cpuPercent, int readMicros) {
    /** One worker is much faster than another if a resource differs by this factor. */
    private static final int SIGNIFICANT_FACTOR = 3;

    private static final int MAX_SLOW_CPU_PERCENT = 100 / SIGNIFICANT_FACTOR;
    private static final int MIN_SLOW_READ_MICROS = 2_000;

    /** Returns whether a resource is slow enough to explain a wait. */
    public boolean isSlow() {
        return hasSlowCpu() || hasSlowDisk();
    }

    /** Requires {@link #isSlow}. A lack of CPU time also delays reads. */
    public Stall.Cause getCause() {
        return hasSlowCpu() ? Stall.Cause.SLOW_CPU : Stall.Cause.SLOW_DISK;
    }

    /** Requires {@link #isSlow}. */
    public String describeCause() {
        return hasSlowCpu()
                ? "the process gets " + cpuPercent + "% of a core for each task thread"
                : String.format(Locale.ROOT, "a read from the state directory takes %.1f ms", readMicros / 1000.0);
    }

    /** Returns whether this is much faster in a slow resource of {@code other}, and the reverse does not hold. */
    public boolean isMuchFasterThan(Speed other) {
        return hasAdvantageOver(other) && !other.hasAdvantageOver(this);
    }

    private boolean hasAdvantageOver(Speed other) {
        return (other.hasSlowCpu() && cpuPercent >= SIGNIFICANT_FACTOR * Math.max(1, other.cpuPercent))
                || (other.hasSlowDisk() && readMicros <= other.readMicros / SIGNIFICANT_FACTOR);
    }

    private boolean hasSlowCpu() {
        return cpuPercent <= MAX_SLOW_CPU_PERCENT;
    }

    private boolean hasSlowDisk() {
        return readMicros >= MIN_SLOW_READ_MICROS;
    }
}
