package dev.attest.store.set;

import dev.attest.store.CorruptionException;

/**
 * What a commit states about a windowed set besides its new entries.
 *
 * @param inserted all entries since the first commit, whether or not they have expired
 * @param expiryFloor the lowest stamp that is live; it never decreases, so a longer window revives nothing
 */
record SetState(Tally inserted, long expiryFloor, long windowSeconds) {
    /** The highest stamp: 46 bits. */
    static final long MAX_STAMP = (1L << 46) - 1;

    /** The result of a lookup that finds nothing. It is below every expiry floor. */
    static final long NO_STAMP = -1;

    static final SetState EMPTY = new SetState(Tally.ZERO, 0, 0);

    SetState {
        if (expiryFloor < 0 || windowSeconds < 0) {
            throw new CorruptionException(
                    "expiryFloor " + expiryFloor + " and windowSeconds " + windowSeconds + " must not be negative");
        }
    }

    /** Returns the lowest stamp that is live at {@code streamTimeSeconds} under {@code window} seconds. */
    long getMinLiveStamp(long streamTimeSeconds, long window) {
        return Math.max(expiryFloor, Math.max(0, streamTimeSeconds) - window);
    }

    static long requireStamp(long stamp) {
        if (stamp < 0 || stamp > MAX_STAMP) {
            throw new CorruptionException("stamp " + stamp + " is outside 0 to " + MAX_STAMP);
        }
        return stamp;
    }
}
