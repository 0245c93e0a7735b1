package dev.attest.task;

import dev.attest.runtime.Stall;
import dev.attest.store.TransferProgress;
import org.jspecify.annotations.Nullable;

/**
 * The state of one worker's copy of a task.
 *
 * @param changelogOffset the offset that the copy has read or written up to, or -1 if it has no usable state
 * @param changelogLag the changelog offsets left to read, or -1 if unknown, as for a closed copy
 * @param inputLag the input offsets left to process, or -1 if unknown. A standby has a lag only while no commit arrives
 * @param verdict the verdict of the latest acquisition, or of the rebuild or halt in progress
 * @param isBlocked whether this copy is unusable (a foreign or failing disk), so that another worker should run the task
 * @param processedCount the input records that this copy has processed since the worker started
 * @param stall why the task does not advance on this worker, which owns it; null if it advances or has no input
 * @param isPartitioningUnchecked whether the task is running and would not detect a misrouted record
 * @param transfer the progress of receiving another worker's files, or null
 * @param isWarmUpPending whether this standby's thread has yet to finish its {@link WarmUp}. It can take over regardless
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
        long diskBytes,
        @Nullable Stall stall,
        boolean isPartitioningUnchecked,
        @Nullable TransferProgress transfer,
        boolean isWarmUpPending) {
    /** The changelog lag that a copy replays without a noticeable stall: 10 s of commits and their markers. */
    public static final long MAX_CAUGHT_UP_LAG = 200;

    public static CopyReport createWithoutStall(
            int partition,
            PhaseName phase,
            long changelogOffset,
            long changelogLag,
            long inputLag,
            @Nullable Verdict verdict,
            boolean isBlocked,
            long processedCount,
            long diskBytes) {
        return new CopyReport(
                partition,
                phase,
                changelogOffset,
                changelogLag,
                inputLag,
                verdict,
                isBlocked,
                processedCount,
                diskBytes,
                null,
                false,
                null,
                false);
    }

    public CopyReport withStall(@Nullable Stall newStall) {
        return new CopyReport(
                partition,
                phase,
                changelogOffset,
                changelogLag,
                inputLag,
                verdict,
                isBlocked,
                processedCount,
                diskBytes,
                newStall,
                isPartitioningUnchecked,
                transfer,
                isWarmUpPending);
    }

    public CopyReport withInputLag(long newLag) {
        return new CopyReport(
                partition,
                phase,
                changelogOffset,
                changelogLag,
                newLag,
                verdict,
                isBlocked,
                processedCount,
                diskBytes,
                stall,
                isPartitioningUnchecked,
                transfer,
                isWarmUpPending);
    }

    public CopyReport withPartitioningUnchecked(boolean isUnchecked) {
        return new CopyReport(
                partition,
                phase,
                changelogOffset,
                changelogLag,
                inputLag,
                verdict,
                isBlocked,
                processedCount,
                diskBytes,
                stall,
                isUnchecked,
                transfer,
                isWarmUpPending);
    }

    public CopyReport withTransfer(@Nullable TransferProgress progress) {
        return new CopyReport(
                partition,
                phase,
                changelogOffset,
                changelogLag,
                inputLag,
                verdict,
                isBlocked,
                processedCount,
                diskBytes,
                stall,
                isPartitioningUnchecked,
                progress,
                isWarmUpPending);
    }

    public CopyReport withWarmUpPending(boolean isPending) {
        return new CopyReport(
                partition,
                phase,
                changelogOffset,
                changelogLag,
                inputLag,
                verdict,
                isBlocked,
                processedCount,
                diskBytes,
                stall,
                isPartitioningUnchecked,
                transfer,
                isPending);
    }

    public boolean isRestoringOrWarmingUp() {
        return phase == PhaseName.RESTORING || isWarmUpPending;
    }

    public boolean isCaughtUpStandby() {
        return phase == PhaseName.STANDBY && changelogLag >= 0 && changelogLag <= MAX_CAUGHT_UP_LAG;
    }

    /** Returns whether the copy has read changelog, or its transfer has advanced. */
    public boolean hasAdvancedSince(CopyReport previous) {
        return changelogOffset > previous.changelogOffset
                || (transfer != null && previous.transfer != null && !transfer.equals(previous.transfer));
    }

    public boolean isRebuilding() {
        return verdict != null && verdict.kind() == Verdict.Kind.REBUILD;
    }
}
