package dev.attest.membership;

/**
 * The progress of a graceful stop.
 *
 * @param durationMs the time since the worker began to leave, which orders the stops for any coordinator
 * @param remainingMs the time after which it exits with its tasks, unless the handover advances
 */
public record StopProgress(long durationMs, long remainingMs) {
    /** {@link #remainingMs} at the start of a stop, and whenever the handover has advanced. */
    public static final long HANDOVER_TIMEOUT_MS = 30_000;
}
