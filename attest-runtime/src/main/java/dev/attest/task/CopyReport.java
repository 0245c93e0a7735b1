package dev.attest.task;

import org.jspecify.annotations.Nullable;

/**
 * The state of one worker's copy of a task.
 *
 * @param changelogOffset the offset that the copy has read or written up to, or -1 if it has no usable state
 * @param changelogLag the changelog offsets left to read, or -1 if unknown, as for a closed copy
 * @param verdict the verdict of the latest acquisition, or of the rebuild or halt in progress
 * @param isBlocked whether this copy is unusable (a foreign or failing disk), so that another worker should run the task
 * @param processedCount the input records that this copy has processed since the worker started
 */
public record CopyReport(
        int partition,
        PhaseName phase,
        long changelogOffset,
        long changelogLag,
        long inputLag,
        @Nullable Verdict verdict,
        boolean isBlocked,
        long processedCount,
        long diskBytes) {
    /** The changelog lag that a copy replays without a noticeable stall: 10 s of commits and their markers. */
    public static final long MAX_CAUGHT_UP_LAG = 200;

    public boolean isCaughtUpStandby() {
        return phase == PhaseName.STANDBY && changelogLag <= MAX_CAUGHT_UP_LAG;
    }

    public boolean isRebuilding() {
        return verdict != null && verdict.kind() == Verdict.Kind.REBUILD;
    }
}
