package dev.attest.snapshot;

import dev.attest.control.ControlRecord.SnapshotRequest;
import java.util.List;
import java.util.UUID;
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
