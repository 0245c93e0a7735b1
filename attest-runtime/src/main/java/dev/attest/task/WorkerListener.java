package dev.attest.task;

import dev.attest.api.CounterSpec;
import dev.attest.commit.CommitListener;
import dev.attest.program.FailurePolicy;
import dev.attest.program.RecordCounts;
import java.util.Map;

/** Receives a worker's events, on the thread that caused them. Implementations return quickly. */
public interface WorkerListener extends CommitListener {
    default void onTransition(int partition, PhaseName from, PhaseName to) {}

    /** Called when an acquisition ends in a verdict, before the task processes its first record, or when a copy halts. */
    default void onVerdict(int partition, Verdict verdict) {}

    /** Called when an owner finds that its changelog lacks records that a rebuild needs. */
    default void onChangelogTruncation(int partition) {}

    /** Called when a copy discards its files to rebuild. */
    default void onWipe(int partition, String reason) {}

    /** Called when the transfer of another worker's files has published them, or has failed. */
    default void onTransferEnd(int partition, boolean isPublished) {}

    /** Called when a commit has named a new snapshot. */
    default void onSnapshotTaken(int partition, long uploadedBytes) {}

    /** Called when an owner could not take, check or delete a snapshot. It tries again. */
    default void onSnapshotFailure(int partition) {}

    /** Called when a copy has published the files of a snapshot, or has found none that it can load. */
    default void onSnapshotLoad(int partition, boolean isPublished) {}

    /**
     * Called about once a second by an owner that has a snapshot store.
     *
     * @param ageMs of the latest snapshot, or -1 if there is none
     * @param changelogBytes an estimate, before compression and replication
     */
    default void onSnapshotStatus(int partition, long ageMs, long changelogBytes) {}

    /** Called after a commit that has added {@code increase} to the totals of its task. */
    default void onRecordCounts(RecordCounts increase) {}

    /** Called after each step of a processing thread, with its duration divided by the number of those threads. */
    default void onBusyTime(long nanos) {}

    /** Called after a commit whose calls have incremented counters. */
    default void onCounterIncreases(Map<CounterSpec, Long> increases) {}

    /** Called for each failed attempt that leaves a record waiting. */
    default void onRecordFailure(int partition) {}

    /** Called when a record is dead-lettered, skipped or rejected; again if that does not commit. */
    default void onRecordRemoved(FailurePolicy.Removal removal) {}
}
