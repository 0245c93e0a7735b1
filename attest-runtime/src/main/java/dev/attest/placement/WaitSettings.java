package dev.attest.placement;

/**
 * How long the coordinator waits for workers. None of these depends on the failure timeout.
 *
 * @param joinGapMs the time without a join after which a series of starts seems to have ended
 * @param maxJoinGapMs the time without a join after which it has ended even though disks are missing
 * @param maxStartupMs the longest wait for further workers in all
 * @param workersPerGap at a first start, one more {@code joinGapMs} for this many workers, whose starts have longer gaps
 * @param tasksPerGap and one more for this many tasks per thread, which suggest that most workers are still missing
 * @param minAbsenceMs the shortest wait for a failed worker's disk, which covers a restart
 * @param restoreBytesPerMs the assumed speed at which one worker receives copies from its peers
 * @param maxCatchUpMs the longest time for which a worker's input lag defers transfers to it
 * @param copyStartMs the end of a stop's timeout that is reserved for a new copy to report its first progress
 * @param maxScaleDownGapMs the longest time from one exit to the next stop in a scale-down
 */
record WaitSettings(
        long joinGapMs,
        long maxJoinGapMs,
        long maxStartupMs,
        int workersPerGap,
        int tasksPerGap,
        long minAbsenceMs,
        long restoreBytesPerMs,
        long maxCatchUpMs,
        long copyStartMs,
        long maxScaleDownGapMs) {
    static final WaitSettings DEFAULT =
            new WaitSettings(1_000, 5_000, 60_000, 8, 64, 20_000, 150_000, 30_000, 10_000, 60_000);
}
