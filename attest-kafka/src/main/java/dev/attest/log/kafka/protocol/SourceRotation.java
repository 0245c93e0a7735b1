package dev.attest.log.kafka.protocol;

import java.util.List;

/**
 * Orders the brokers that a client asks for metadata. A few take turns, because each costs a connection. All of them can be cut
 * off from the controller, so they are replaced one by one, at growing intervals, while the client keeps demanding newer metadata.
 */
final class SourceRotation {
    static final int SOURCE_COUNT = 3;

    /** Also the longest gap within one series of demands. */
    private static final long MIN_REPLACEMENT_INTERVAL_MS = 2_000;

    private long firstDemandMs;
    private long lastDemandMs = Long.MIN_VALUE;
    private long nextReplacementMs;

    /** Moves {@code source} back in {@code brokers}, whose first {@link #SOURCE_COUNT} take turns. A periodic probe is not demanded. */
    <T> void endTurn(List<T> brokers, T source, boolean isDemanded, long nowMs) {
        boolean isReplaced = isDemanded && recordDemand(nowMs);
        if (brokers.remove(source)) {
            brokers.add(isReplaced ? brokers.size() : Math.min(brokers.size(), SOURCE_COUNT - 1), source);
        }
    }

    /** Returns whether a replacement is due. */
    private boolean recordDemand(long nowMs) {
        if (nowMs > lastDemandMs + MIN_REPLACEMENT_INTERVAL_MS) {
            firstDemandMs = nowMs;
            nextReplacementMs = nowMs + MIN_REPLACEMENT_INTERVAL_MS;
        }
        lastDemandMs = nowMs;
        if (nowMs < nextReplacementMs) {
            return false;
        }
        nextReplacementMs = nowMs + Math.max(MIN_REPLACEMENT_INTERVAL_MS, (nowMs - firstDemandMs) / 2);
        return true;
    }
}
