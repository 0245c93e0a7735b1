package dev.attest.log.kafka.fetch;

/**
 * The size of one broker's responses under a consumer quota or on a slow link. A broker empties a response that would exceed the quota and
 * charges nothing for it, so a large fetch can lose to the small ones of other clients for ever.
 */
final class FetchSizeLimit {
    private static final int MIN_BYTES = 4 << 10;

    private long limitBytes = Integer.MAX_VALUE;

    /** Returns the size for the next request, at most {@code maxBytes}. */
    int limitRequest(int maxBytes) {
        return (int) Math.min(maxBytes, limitBytes);
    }

    /** A response has not arrived within the longest timeout, so one of the same size would not either. */
    void recordLongestTimeout() {
        limitBytes = MIN_BYTES;
    }

    void recordResponse(long fetchedBytes, int throttleMs) {
        if (throttleMs > 0) {
            limitBytes = MIN_BYTES;
        } else {
            limitBytes = Math.min(Integer.MAX_VALUE, limitBytes + fetchedBytes / 2);
        }
    }
}
