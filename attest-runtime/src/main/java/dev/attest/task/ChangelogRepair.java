package dev.attest.task;

import dev.attest.changelog.Changelog;
import dev.attest.log.OffsetRange;
import dev.attest.protocol.Backpressure;
import dev.attest.protocol.SessionClaim;
import dev.attest.protocol.VerifiedState;
import dev.attest.runtime.Request;
import dev.attest.store.CommitChain;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.FormatVersion;
import dev.attest.store.Rewrite;
import dev.attest.store.SnapshotCatalog;
import dev.attest.store.TaskStore;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the start of a running task's changelog. If records that a rebuild needs were deleted, the copies hold the only
 * state, and the owner writes a {@link Rewrite} of it before it processes more input.
 */
final class ChangelogRepair implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ChangelogRepair.class);
    private static final int MAX_RECORD_BYTES = 4 << 20;

    private final TaskStore store;
    private final SessionClaim claim;
    private final Changelog source;
    private final TopicPartition changelog;
    private final WorkerContext context;
    private final TaskHost host;
    private @Nullable Request<OffsetRange> offsets;
    private @Nullable Rewrite rewrite;
    private long logStart;

    /** The offset up to which snapshots permitted a truncation when {@link #logStart} was read. */
    private long maxLogStart;

    private long nextCheckMs;
    private boolean isActive;

    ChangelogRepair(VerifiedState state, Changelog source, WorkerContext context, TaskHost host) {
        store = state.getStore();
        claim = state.getClaim();
        setLogStart(state.getLogStart());
        this.source = source;
        changelog = source.partition();
        this.context = context;
        this.host = host;
        scheduleCheck();
    }

    /** All tasks of a worker check at the same time, so that they share the requests. */
    private void scheduleCheck() {
        long intervalMs = context.settings().logCheckIntervalMs();
        nextCheckMs = (Math.floorDiv(host.getNowMs(), intervalMs) + 1) * intervalMs;
    }

    /** Advances the checks, and returns whether a rewrite must precede further input. */
    boolean pollTruncation() {
        if (offsets == null && host.getNowMs() >= nextCheckMs) {
            offsets = source.requestOffsets();
            scheduleCheck();
        }
        if (offsets != null && offsets.poll()) {
            setLogStart(offsets.getResult().start());
            offsets = null;
        }
        if (!isActive && logStart > 0 && logStart > getFirstNeededOffset()) {
            isActive = true;
            LOGGER.error(
                    "Task {}: {} starts at offset {}, but a rebuild needs it from offset {}: records were deleted."
                            + " Processing pauses while this worker writes the state again",
                    changelog.partition(),
                    changelog,
                    logStart,
                    getFirstNeededOffset());
            context.listener().onChangelogTruncation(changelog.partition());
        }
        return isActive;
    }

    private void setLogStart(long offset) {
        CommitPoint last = store.getLastCommit();
        logStart = offset;
        maxLogStart = last == null ? 0 : SnapshotCatalog.findMaxLogStart(last.header());
    }

    /** Returns a recent start of the changelog. */
    long getLogStart() {
        return logStart;
    }

    private long getFirstNeededOffset() {
        CommitPoint last = store.getLastCommit();
        return last == null
                ? 0
                : Math.max(maxLogStart, last.header().rebuildStart().offset());
    }

    /** Starts a rewrite although the changelog is intact, which moves the rebuild start to its end. */
    void requestRewrite() {
        isActive = true;
    }

    boolean isAwaitingCheckpoint() {
        return rewrite == null && !Objects.equals(store.getLastCommit(), store.getDurableCommit());
    }

    boolean isActive() {
        return isActive;
    }

    boolean isRewriteOpen() {
        return rewrite != null;
    }

    int getRecordBytes() {
        return (int) Math.min(MAX_RECORD_BYTES, context.settings().writeBufferBytes());
    }

    /** Returns whether the next record can be sealed. A rewrite pauses checkpoints, so one precedes it. */
    boolean pollReady() {
        if (!isAwaitingCheckpoint()) {
            return true;
        }
        store.requestCheckpoint();
        store.runMaintenance(host.getNowMs());
        host.scheduleStep(Backpressure.POLL_INTERVAL_MS);
        return false;
    }

    /** Returns the rewrite's next record, or null if an ordinary commit must raise the format version first. */
    @Nullable
    CommitRecord sealNextRecord() {
        if (rewrite == null) {
            CommitPoint last = store.getLastCommit();
            if (last == null || last.header().getVersion() == FormatVersion.V1) {
                return null;
            }
            rewrite = store.openRewrite(
                    new CommitChain(
                            last.header(),
                            Math.max(logStart, last.offset() + 1),
                            claim.getSession().getId(),
                            claim.getClaimOffset()),
                    getRecordBytes());
        }
        return Objects.requireNonNull(rewrite.sealNextRecord());
    }

    void onApplied(CommitRecord record) {
        if (rewrite != null && !record.isInsideRewrite()) {
            close();
            store.requestCheckpoint();
            isActive = false;
            nextCheckMs = Long.MIN_VALUE;
            LOGGER.warn(
                    "Task {}: wrote the state to {} again, from offset {}",
                    changelog.partition(),
                    changelog,
                    getFirstNeededOffset());
        }
    }

    @Override
    public void close() {
        if (rewrite != null) {
            rewrite.close();
            rewrite = null;
        }
    }
}
