package dev.attest.store;

import dev.attest.store.error.StoreException;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** The locked directory of one application on one worker, with the memory budget that its tasks share. Thread-safe. */
public interface StateDirectory extends AutoCloseable {
    /** Returns a random ID that is created with the directory and survives restarts. */
    UUID getDirectoryId();

    /** Returns the partitions that have a task directory with a manifest, in ascending order. */
    List<Integer> listPartitions();

    /** Opens one task in O(files). Deletes nothing but files that the manifest, if valid or absent, does not name. */
    TaskStore openTask(TaskIdentity identity);

    /**
     * Prepares to replace the state of a closed task with a peer's checkpoint. The task counts as open until the result is closed.
     *
     * @param onJobDone called on any thread after each job of the receiver
     * @throws StoreException unless {@code manifest} is a provable, later state of the task
     */
    CheckpointReceiver receiveCheckpoint(TaskIdentity identity, byte[] manifest, Runnable onJobDone);

    /**
     * Prepares to replace the task's files in {@code prefetched/} with those of another changelog's checkpoint. The task may be
     * open. A later {@link #receiveCheckpoint} takes the files that it needs, and requires that the result is closed.
     */
    CheckpointReceiver prefetchCheckpoint(byte[] manifest, Runnable onJobDone);

    void deletePrefetchedFiles(int partition);

    /**
     * Moves the files of a closed task to {@code set-aside/<topic ID>/} if they belong to one of {@code changelogIds}, and returns
     * whether it has.
     */
    boolean setCopyAside(int partition, Set<UUID> changelogIds);

    /** Returns the partitions that have files of an unfinished transfer, in ascending order. {@link #openTask} keeps these. */
    List<Integer> listUnfinishedTransfers();

    /** Returns the partitions that have data files, which can remain from an interrupted wipe, in ascending order. */
    List<Integer> listPartitionsWithData();

    /** Deletes the files of an unfinished transfer, if any. The task's store may be open. */
    void deleteReceivedFiles(int partition);

    /**
     * Opens every intact task and starts to load what its owner needs, one task at a time. {@link #openTask} later
     * returns such a store if it has the expected identity. Changes no file. Called at most once, before any other use.
     */
    void preloadTasks();

    /** Returns a number that grows while checkpoints complete, and stops growing if one of them hangs. */
    long getCheckpointProgress();

    /** Each processing thread calls it once. */
    JobPause createJobPause();

    /** Returns the bytes that can still be written to the directory's file system. */
    long getFreeBytes();

    /** Returns whether the memtables exceed their budget by half. A store within its share accepts a commit of any size. */
    boolean isMemtableMemoryExhausted();

    @Override
    void close();
}
