package dev.attest.log.kafka.protocol;

/**
 * The request timeout of one connection. It doubles when a request needs more than half of it, so that a broker which
 * slows down gradually causes no retry. It returns to its initial value only when
 * no request has needed more for {@link #RESET_DELAY_MS}: quick responses can lie between the attempts of a slow request.
 */
final class AdaptiveTimeout {
    static final int MAX_DOUBLING_COUNT = 4;
    static final long RESET_DELAY_MS = 10_000;

    private final int initialMs;
    private int doublingCount;
    private long resetAtMs = Long.MIN_VALUE;

    AdaptiveTimeout(int initialMs) {
        this.initialMs = initialMs;
    }

    static int computeTimeoutMs(long initialMs, int doublingCount) {
        return (int) Math.min(
                Integer.MAX_VALUE,
                Math.min(Integer.MAX_VALUE, initialMs) << Math.min(MAX_DOUBLING_COUNT, doublingCount));
    }

    /** Returns {@code timeoutMs}, extended up to its maximum to a wait that the broker's other connections have measured. */
    static int extendTimeoutMs(long timeoutMs, long initialMs, long expectedWaitMs) {
        return (int) Math.max(timeoutMs, Math.min(expectedWaitMs, computeTimeoutMs(initialMs, MAX_DOUBLING_COUNT)));
    }

    /** Returns the timeout of a request that is sent at {@code nowMs}. */
    int startRequest(long nowMs) {
        if (nowMs >= resetAtMs) {
            doublingCount = 0;
        }
        return computeTimeoutMs(initialMs, doublingCount);
    }

    void finishRequest(boolean hasTimedOut, long latencyMs, long nowMs) {
        if (hasTimedOut || latencyMs > computeTimeoutMs(initialMs, doublingCount) / 2) {
            doublingCount = Math.min(MAX_DOUBLING_COUNT, doublingCount + 1);
        }
        if (hasTimedOut || latencyMs > initialMs / 2) {
            resetAtMs = nowMs + RESET_DELAY_MS;
        }
    }
}
