package dev.attest.protocol;

import dev.attest.changelog.AnchorProbe;
import dev.attest.changelog.ChainCheck;
import dev.attest.changelog.Changelog;
import dev.attest.changelog.CommitReader;
import dev.attest.changelog.LogDamageException;
import dev.attest.changelog.RebuildStartSearch;
import dev.attest.changelog.RecentWriters;
import dev.attest.control.LogMonitor;
import dev.attest.control.OutputOffsets;
import dev.attest.log.Cursor;
import dev.attest.log.OffsetRange;
import dev.attest.log.PositionLostException;
import dev.attest.runtime.Request;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.SnapshotCatalog;
import dev.attest.store.TaskStore;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies the changelog to a copy: from its last commit if it has one that the log still holds, else as a rebuild. */
public final class Follower implements AutoCloseable {
    private static final long RETRY_DELAY_MS = 200;
    private static final long MIN_DISK_WAIT_MS = 1_000;
    private static final long AUDIT_RETRY_DELAY_MS = 2_000;

    private final Replica copy;
    private final Changelog changelog;
    private final RestoreHost host;
    private ChainCheck chain;
    private @Nullable CommitReader reader;
    private @Nullable RebuildStartSearch search;
    private @Nullable Request<OffsetRange> offsetsAfterLoss;
    private @Nullable String suspectedDamage;
    private @Nullable SnapshotCatalog neededSnapshots;
    private @Nullable PendingBarrier barrier;
    private @Nullable AnchorProbe probe;
    private @Nullable MigrationReader audit;
    private long retryAtMs = Long.MIN_VALUE;
    private long nextAuditMs = Long.MIN_VALUE;
    private long appliedCount;

    /** The offset from which this follower has rebuilt the copy, if it has. */
    private long rebuildOffset = Long.MAX_VALUE;

    private boolean isInsideRewrite;
    private long progressCount;
    private long diskWaitStartMs = Long.MAX_VALUE;

    /** The last commit that the search for the rebuild start found, until it is applied. */
    private @Nullable CommitHeader rebuildEnd;

    public Follower(Replica copy, Changelog changelog, RestoreHost host) {
        this.copy = copy;
        this.changelog = changelog.withMemory(host::getCommitMemory);
        this.host = host;
        chain = new ChainCheck(changelog.partition(), null);
    }

    /** Returns a number that grows unless the follower waits for Kafka. */
    long getProgressCount() {
        return progressCount;
    }

    /** Returns whether the last commit that was read belongs to an unfinished rewrite. */
    boolean isInsideRewrite() {
        return isInsideRewrite;
    }

    /** Returns the output offsets of the copy's last commit. Requires a passed barrier. */
    OutputOffsets getOutputOffsets() {
        return Objects.requireNonNull(reader).getOutputOffsets();
    }

    /** Requires a passed barrier. */
    RecentWriters getRecentWriters() {
        return Objects.requireNonNull(reader).getRecentWriters();
    }

    Replica getCopy() {
        return copy;
    }

    public Changelog getChangelog() {
        return changelog;
    }

    /** Watches for {@code expected}, which this follower has not read yet. */
    public void expectBarrier(PendingBarrier expected) {
        barrier = expected;
        if (reader != null) {
            reader.expectBarrier(expected.getBarrier());
        }
    }

    /** Asks for each new commit at once, instead of in batches. */
    void expediteFetches() {
        if (reader != null) {
            reader.expediteFetches();
        }
    }

    private long getBarrierOffset() {
        return barrier == null ? -1 : barrier.getOffset();
    }

    /** Returns the proof once the copy has applied every commit before the barrier, its own last one among them. */
    public @Nullable PassedBarrier checkBarrier() {
        // A rebuild can end at a later owner's commit. The copy is incomplete before it, through no fault of the log.
        if (barrier == null || reader == null || rebuildEnd != null) {
            return null;
        }
        PassedBarrier passed = barrier.checkPassed(reader);
        if (passed != null) {
            chain.checkAnchored();
        }
        return passed;
    }

    /** Returns the offset that is read next, or -1 if the copy is not being read into. */
    public long getPosition() {
        return reader == null ? -1 : reader.getPosition();
    }

    public long getLag() {
        return reader == null ? -1 : reader.getLag();
    }

    /** Returns why {@link #getLag} is stale, or null. */
    public Cursor.@Nullable Stall getStall() {
        return search != null ? search.getStall() : reader == null ? null : reader.getStall();
    }

    /** See {@link CommitReader#estimateLagBytes}. */
    public long estimateLagBytes() {
        return reader == null ? 0 : reader.estimateLagBytes();
    }

    /** See {@link CommitReader#isQueued}. */
    public boolean isQueued() {
        return (reader != null && reader.isQueued()) || (search != null && search.isQueued());
    }

    /** Returns whether the store has accepted no commit for a second, because it waits for its writes to the disk. */
    public boolean isAwaitingDisk() {
        return diskWaitStartMs <= host.getNowMs() - MIN_DISK_WAIT_MS;
    }

    /** Starts, continues or ends the wait for the disk, and returns {@code isReady}. */
    private boolean trackDiskWait(boolean isReady) {
        diskWaitStartMs = isReady ? Long.MAX_VALUE : Math.min(diskWaitStartMs, host.getNowMs());
        return isReady;
    }

    /** Returns once the snapshots of which the copy must load one, because the changelog no longer has its rebuild start. */
    public @Nullable SnapshotCatalog takeNeededSnapshots() {
        SnapshotCatalog needed = neededSnapshots;
        neededSnapshots = null;
        return needed;
    }

    public boolean isAnchored() {
        return chain.isAnchored();
    }

    public long getAppliedCount() {
        return appliedCount;
    }

    /** Returns whether the copy is complete, warm and at the last stable offset. Not proof that the log has ended. */
    public boolean isCaughtUp() {
        return hasReadAllCommits() && !copy.open().needsAudit() && copy.open().isWarm();
    }

    private boolean hasReadAllCommits() {
        return getLag() == 0 && chain.isAnchored() && copy.open().isComplete();
    }

    /** Returns whether the copy applies no commits until its {@linkplain TaskStore#needsAudit audit} has ended. */
    public boolean isAuditing() {
        return audit != null;
    }

    /** Returns the offset that the audit reads next, or -1 unless it reads the changelog. */
    public long getAuditPosition() {
        return audit == null ? -1 : audit.getPosition();
    }

    /** Applies what has been fetched, within the host's restore budget. */
    public void advance() {
        TaskStore store = copy.open();
        if (store.needsAudit() && hasReadAllCommits() && host.hasReached(nextAuditMs)) {
            // A reader has one cursor per partition.
            close();
            audit = MigrationReader.createForAudit(store, changelog, host);
        }
        if (audit != null && !pollAudit(audit)) {
            return;
        }
        try {
            if (reader == null) {
                startReader();
            }
            if (reader != null) {
                applyCommits(reader, store);
            }
            progressCount += isQueued() ? 1 : 0;
        } catch (PositionLostException e) {
            close();
            offsetsAfterLoss = changelog.requestOffsets();
        }
    }

    /** Throws {@link LogDamageException} if the log has lost the copy's last commit. It needs no barrier and no later commit. */
    public void checkAnchor(LogMonitor monitor) {
        CommitPoint last = chain.isAnchored() ? null : copy.getLastCommit();
        if (probe != null && !probe.getAnchor().equals(last)) {
            probe = null;
        }
        if (probe == null && last != null && (offsetsAfterLoss != null || getLag() == 0)) {
            probe = new AnchorProbe(changelog, last, monitor);
        }
        if (probe != null) {
            probe.checkAnchor(getPosition());
        }
    }

    private boolean pollAudit(MigrationReader current) {
        progressCount++;
        host.scheduleStep(MigrationReader.AUDIT_CHECK_INTERVAL_MS);
        if (current.advance() || !copy.open().needsAudit()) {
            audit = null;
            nextAuditMs = host.getNowMs() + AUDIT_RETRY_DELAY_MS;
        }
        return audit == null;
    }

    private void applyCommits(CommitReader source, TaskStore store) {
        while (host.hasRestoreBudget() && trackDiskWait(Backpressure.admitWrite(store, host))) {
            long previousBytes = source.getReadBytes();
            long previousPosition = source.getPosition();
            CommittedRecord commit = source.poll();
            host.chargeRestoreBudget(source.getReadBytes() - previousBytes);
            progressCount += source.getPosition() - previousPosition;
            if (commit == null) {
                return;
            }
            isInsideRewrite = commit.record().isInsideRewrite();
            if (!chain.accept(commit)) {
                store.verifyLastCommit(commit.record());
            } else {
                store.apply(commit);
                appliedCount++;
                if (rebuildEnd != null && commit.record().getHeader().sequence() >= rebuildEnd.sequence()) {
                    rebuildEnd = null;
                }
            }
        }
        progressCount++;
    }

    private void startReader() {
        if (offsetsAfterLoss != null) {
            // If the log was truncated by mistake, the commits in memory are the last ones.
            if (!offsetsAfterLoss.poll()
                    || !trackDiskWait(copy.pollCheckpoint(host))
                    || !pollForkCheck(offsetsAfterLoss.getResult())) {
                return;
            }
            explainLostPosition(offsetsAfterLoss.getResult());
            offsetsAfterLoss = null;
        }
        if (!pollWipe() || !host.hasReached(retryAtMs)) {
            return;
        }
        CommitPoint last = copy.getLastCommit();
        long startOffset = last != null ? last.offset() : findRebuildStart();
        if (startOffset >= 0) {
            CommitRecord lastLogged = search == null ? null : search.getLastRecord();
            close();
            copy.wipeIfDamaged();
            if (!pollWipe()) {
                // The search is repeated after the wipe.
                return;
            }
            if (last == null) {
                copy.open().planRebuild(lastLogged);
                rebuildOffset = startOffset;
            }
            chain = new ChainCheck(changelog.partition(), last);
            reader = new CommitReader(changelog, startOffset);
            reader.enableRecycling();
            if (last != null) {
                reader.useSchemaOf(last.header());
            }
            reader.expectBarrier(barrier == null ? null : barrier.getBarrier());
        }
    }

    private boolean pollWipe() {
        boolean isDone = trackDiskWait(copy.pollWipe(host));
        progressCount += isDone ? 0 : 1;
        return isDone;
    }

    /** A copy below the log start can be the last one of commits that the log has lost, so the timelines are compared before its wipe. */
    private boolean pollForkCheck(OffsetRange range) {
        CommitPoint own = copy.getLastCommit();
        if (own == null || own.offset() >= range.start()) {
            return true;
        }
        if (search == null) {
            search = new RebuildStartSearch(changelog, 0);
        }
        CommitHeader logged = null;
        try {
            if (!search.pollLastStableCommit()) {
                return false;
            }
            logged = search.getLastCommit();
        } catch (LogDamageException e) {
            // The search for the rebuild start finds that again, and keeps the files.
        }
        close();
        ChainCheck.checkTimelines(changelog.partition(), own, logged);
        return true;
    }

    private void explainLostPosition(OffsetRange range) {
        CommitPoint last = copy.getLastCommit();
        if (last != null && last.offset() < range.start()) {
            copy.markDamaged(ChainCheck.describe(last) + " is older than the log start, offset " + range.start());
        } else {
            // Only an append can show that the disk is ahead of the log.
            retryAtMs = host.getNowMs() + RETRY_DELAY_MS;
        }
    }

    private long findRebuildStart() {
        if (search == null) {
            search = new RebuildStartSearch(changelog, getBarrierOffset() + 1);
        }
        try {
            long previousPosition = search.getPosition();
            long offset = search.poll();
            progressCount += search.getPosition() == previousPosition ? 0 : 1;
            if (offset >= 0 && (neededSnapshots = search.findNeededSnapshots()) != null) {
                close();
                retryAtMs = host.getNowMs() + RETRY_DELAY_MS;
                host.scheduleStep(0);
                return -1;
            }
            if (offset >= 0) {
                rebuildEnd = search.getLastCommit();
            }
            return offset;
        } catch (LogDamageException e) {
            // The same finding twice, the second time behind a barrier, rules out a race with an owner's truncation.
            if (getBarrierOffset() >= 0
                    && search.getMinimumEnd() > getBarrierOffset()
                    && Objects.equals(e.getMessage(), suspectedDamage)) {
                throw e;
            }
            suspectedDamage = e.getMessage();
            close();
            retryAtMs = host.getNowMs() + RETRY_DELAY_MS;
            return -1;
        }
    }

    /**
     * Discards a copy that is incomplete at {@code last}, and returns true, unless it was rebuilt from that commit's rebuild start.
     * An earlier rebuild can have started for a later commit, which the changelog has lost since.
     */
    boolean restartRebuild(CommitHeader last) {
        if (rebuildOffset <= last.rebuildStart().offset() || isInsideRewrite) {
            return false;
        }
        copy.markDamaged(
                "its rebuild began after commit " + last.rebuildStart().sequence() + ", where a rebuild starts");
        reset();
        return true;
    }

    /** Stops reading. The next {@link #advance} starts from the commit that the copy has then. */
    public void reset() {
        close();
        rebuildEnd = null;
        offsetsAfterLoss = null;
        probe = null;
    }

    @Override
    public void close() {
        diskWaitStartMs = Long.MAX_VALUE;
        if (audit != null) {
            audit.close();
            audit = null;
        }
        if (reader != null) {
            reader.close();
            reader = null;
        }
        if (search != null) {
            search.close();
            search = null;
        }
    }
}
