package dev.attest.changelog;

import dev.attest.log.Cursor;
import dev.attest.log.OffsetRange;
import dev.attest.log.PositionLostException;
import dev.attest.runtime.Request;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.SnapshotCatalog;
import org.jspecify.annotations.Nullable;

/**
 * Finds the offset from which the log can rebuild a task, by reading the end of the changelog. No files are deleted
 * before this search has succeeded, since they may be the last copy.
 */
public final class RebuildStartSearch implements AutoCloseable {
    private static final int SPAN_FACTOR = 8;

    private final Changelog changelog;
    private final Request<OffsetRange> offsets;
    private final long minimumEnd;
    private long span = SPAN_FACTOR;
    private @Nullable CommitReader reader;
    private @Nullable CommitRecord lastCommit;

    /** Reads at least up to {@code minimumEnd}. */
    public RebuildStartSearch(Changelog changelog, long minimumEnd) {
        this.changelog = changelog;
        this.minimumEnd = minimumEnd;
        offsets = changelog.requestOffsets();
    }

    /** Returns the offset that is read next, or -1. */
    public long getPosition() {
        return reader == null ? -1 : reader.getPosition();
    }

    /** See {@link CommitReader#isQueued}. */
    public boolean isQueued() {
        return reader != null && reader.isQueued();
    }

    public Cursor.@Nullable Stall getStall() {
        return reader == null ? null : reader.getStall();
    }

    public long getMinimumEnd() {
        return minimumEnd;
    }

    /**
     * Returns the offset, or -1 while the search continues.
     *
     * @throws LogDamageException if the log start is past the rebuild start; not yet proof, since an owner
     *     may have committed and truncated during the search
     * @throws PositionLostException if the log was truncated during the search
     */
    public long poll() {
        if (!pollLastCommit()) {
            return -1;
        }
        return lastCommit == null ? 0 : lastCommit.getHeader().rebuildStart().offset();
    }

    /** Returns the last commit, or null if the log has none, after {@link #pollLastCommit} has returned true. */
    public @Nullable CommitHeader getLastCommit() {
        return lastCommit == null ? null : lastCommit.getHeader();
    }

    /** Returns the log's offsets at the start of the search, after {@link #pollLastCommit} has returned true. */
    public OffsetRange getOffsets() {
        return offsets.getResult();
    }

    /** Returns the snapshots to start from if the log has lost the rebuild start, after {@link #pollLastCommit} has returned true. */
    public @Nullable SnapshotCatalog findNeededSnapshots() {
        CommitHeader last = getLastCommit();
        return last == null
                ? null
                : SnapshotCatalog.findNeeded(last, getOffsets().start());
    }

    /** Returns the whole record of {@link #getLastCommit}. */
    public @Nullable CommitRecord getLastRecord() {
        return lastCommit;
    }

    /** Returns whether the end of the log has been read, and the log can rebuild that state. Throws as {@link #poll}. */
    public boolean pollLastCommit() {
        return pollEnd(false);
    }

    /** Like {@link #pollLastCommit}, but does not wait for an open transaction, so a later commit can exist. */
    public boolean pollLastStableCommit() {
        return pollEnd(true);
    }

    private boolean pollEnd(boolean stopsAtOpenTransaction) {
        if (!offsets.poll()) {
            return false;
        }
        long start = offsets.getResult().start();
        long end = Math.max(minimumEnd, offsets.getResult().end());
        long from = Math.max(start, end - span);
        if (reader == null) {
            reader = new CommitReader(changelog, from);
            reader.keepReservation();
        }
        for (CommittedRecord commit = reader.poll(); commit != null; commit = reader.poll()) {
            lastCommit = commit.record();
        }
        if (reader.getPosition() < end && !(stopsAtOpenTransaction && reader.getLag() == 0)) {
            return false;
        }
        if (lastCommit == null && from > start) {
            close();
            span *= SPAN_FACTOR;
            return pollEnd(stopsAtOpenTransaction);
        }
        changelog.checkLogStart(start, getLastCommit());
        return true;
    }

    @Override
    public void close() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}
