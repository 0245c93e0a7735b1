package dev.attest.snapshot;

import dev.attest.control.ControlRecord.SnapshotRequest;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** What a {@link SnapshotWriter} needs from its task and its worker. */
public interface SnapshotHost {
    String getApplicationId();

    int getTaskCount();

    UUID getDirectoryId();

    List<UUID> listReplacedChangelogs();

    long getTruncationDelayMs();

    /** Returns the workers' wall clock. */
    long getEpochMs();

    UUID createId();

    List<String> listManagedInputs();

    /** Returns the offsets at which the {@link SnapshotManifest#tails} end, for the durable commit if this owner has made it. */
    Map<TopicPartition, Long> listTailEnds(CommitHeader commit);

    /**
     * Returns the sum of the positions in the managed inputs that are no stages.
     *
     * @param skipsBarriers whether a position ends before the barriers that the task has read last, which change nothing
     */
    long sumImportOffsets(InputProgress progress, boolean skipsBarriers);

    @Nullable
    SnapshotRequest findRequest();

    /** Returns whether running tasks are behind. Thread-safe. */
    boolean isOverloaded();

    /** Returns whether an upload should wait for that reason. It never does for long. */
    boolean pollPause();

    /** Returns whether the results up to the commit at {@code offset} are audited, and asks for that if not. */
    boolean pollAudit(long offset);

    /** Reports that a check has just passed, which lets the changelog start at {@code offset}. */
    void permitTruncation(long offset);

    void onUploaded(long byteCount);

    void onFailure();
}
