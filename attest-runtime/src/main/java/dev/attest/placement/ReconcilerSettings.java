package dev.attest.placement;

/**
 * The limits of {@link MoveReconciler}.
 *
 * @param maxBytesInFlight the state that one worker restores at once, or takes over at once, for optional moves
 * @param minCopyBytes the least that a copy counts against that limit
 * @param minTransferLimit the optional transfers at once are at most this many, one for every two workers, or half of a worker's tasks
 * @param acquisitionTimeoutMs the time after which an owner's replay no longer counts as short
 * @param releaseTimeoutMs the time after which a live worker that has not released a task is fenced
 */
record ReconcilerSettings(
        long maxBytesInFlight,
        long minCopyBytes,
        int minTransferLimit,
        long acquisitionTimeoutMs,
        long releaseTimeoutMs) {
    static ReconcilerSettings create(long progressTimeoutMs) {
        return new ReconcilerSettings(512L << 20, 8L << 20, 32, 1_000, 2 * progressTimeoutMs);
    }
}
