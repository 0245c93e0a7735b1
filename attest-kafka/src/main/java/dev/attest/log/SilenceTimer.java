package dev.attest.log;

/** Measures {@link Log#getSilenceMs} and {@link Log#hasSilentBroker} across all connections of a process. Thread-safe. */
public final class SilenceTimer {
    /** A connection repeats its finding more often than this. */
    private static final long SILENT_BROKER_EXPIRY_MS = 250;

    private volatile long silentBrokerMs = Long.MIN_VALUE / 2;
    private long responseMs;
    private long dueMs = Long.MAX_VALUE;

    public SilenceTimer(long nowMs) {
        responseMs = nowMs;
    }

    /** Notes a request, or a failed attempt to connect, that a broker should answer at {@code timeMs}. */
    public synchronized void expectResponse(long timeMs) {
        dueMs = Math.min(dueMs, timeMs);
    }

    public synchronized void recordResponse(long nowMs) {
        responseMs = Math.max(responseMs, nowMs);
        dueMs = Long.MAX_VALUE;
    }

    public void recordSilentBroker(long nowMs) {
        silentBrokerMs = nowMs;
    }

    public boolean hasSilentBroker(long nowMs) {
        return nowMs - silentBrokerMs < SILENT_BROKER_EXPIRY_MS;
    }

    public synchronized long getSilenceMs(long nowMs) {
        return nowMs > dueMs ? nowMs - responseMs : 0;
    }
}
