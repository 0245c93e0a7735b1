package dev.attest.task;

import dev.attest.changelog.Barrier;
import dev.attest.changelog.ChainCheck;
import dev.attest.changelog.Changelog;
import dev.attest.changelog.CommitReader;
import dev.attest.changelog.LogDamageException;
import dev.attest.changelog.RebuildStartSearch;
import dev.attest.log.OffsetRange;
import dev.attest.log.PositionLostException;
import dev.attest.runtime.Request;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.TaskStore;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies the changelog to a copy: from its last commit if it has one that the log still holds, else as a rebuild. */
final class Follower implements AutoCloseable {
    private static final long RETRY_DELAY_MS = 200;

    private final LocalCopy copy;
    private final Changelog changelog;
    private final TaskHost host;
    private ChainCheck chain;
    private @Nullable CommitReader reader;
    private @Nullable RebuildStartSearch search;
    private @Nullable Request<OffsetRange> offsetsAfterLoss;
    private @Nullable String suspectedDamage;
    private @Nullable Barrier barrier;
    private long barrierOffset = -1;
    private long retryAtMs = Long.MIN_VALUE;
    private long appliedCount;

    /** The last commit that the search for the rebuild start found, until it is applied. */
    private @Nullable CommitRecord rebuildEnd;

    Follower(LocalCopy copy, Changelog changelog, TaskHost host) {
        this.copy = copy;
        this.changelog = changelog;
        this.host = host;
        chain = new ChainCheck(changelog.partition(), null);
    }

    /** Watches for {@code expected}, which is about to be appended. */
    void expectBarrier(Barrier expected) {
        barrier = expected;
        if (reader != null) {
            reader.expectBarrier(expected);
        }
    }

    void setBarrierOffset(long offset) {
        barrierOffset = offset;
    }

    /** Returns whether the copy has applied every commit before the barrier, its own last one confirmed among them. */
    boolean hasPassedBarrier() {
        // A rebuild can end at a later owner's commit. The copy is incomplete before it, through no fault of the log.
        if (reader == null || !reader.hasPassedBarrier() || rebuildEnd != null) {
            return false;
        }
        chain.checkAnchored();
        return true;
    }

    /** Returns the offset that is read next, or -1 if the copy is not being read into. */
    long getPosition() {
        return reader == null ? -1 : reader.getPosition();
    }

    long getLag() {
        return reader == null ? -1 : reader.getLag();
    }

    boolean isAnchored() {
        return chain.isAnchored();
    }

    long getAppliedCount() {
        return appliedCount;
    }

    /** Returns whether the copy is complete, warm and at the last stable offset. Not proof that the log has ended. */
    boolean isCaughtUp() {
        return getLag() == 0
                && chain.isAnchored()
                && copy.open().isComplete()
                && copy.open().isWarm();
    }

    /** Applies what has been fetched, within the host's restore budget. */
    void advance() {
        TaskStore store = copy.open();
        try {
            if (reader == null) {
                startReader();
            }
            if (reader != null) {
                applyCommits(reader, store);
            }
        } catch (PositionLostException e) {
            close();
            offsetsAfterLoss = changelog.requestOffsets();
        }
    }

    private void applyCommits(CommitReader source, TaskStore store) {
        while (host.hasRestoreBudget() && Backpressure.admitWrite(store, host)) {
            long previousBytes = source.getReadBytes();
            CommittedRecord commit = source.poll();
            host.chargeRestoreBudget(source.getReadBytes() - previousBytes);
            if (commit == null) {
                return;
            }
            if (chain.accept(commit)) {
                store.apply(commit);
                appliedCount++;
                if (rebuildEnd != null
                        && commit.record().getHeader().sequence()
                                >= rebuildEnd.getHeader().sequence()) {
                    rebuildEnd = null;
                }
            }
        }
    }

    private void startReader() {
        if (offsetsAfterLoss != null) {
            if (!offsetsAfterLoss.poll()) {
                return;
            }
            explainLostPosition(offsetsAfterLoss.getResult());
            offsetsAfterLoss = null;
        }
        if (!host.hasReached(retryAtMs)) {
            return;
        }
        CommitPoint last = copy.getLastCommit();
        long startOffset = last != null ? last.offset() : findRebuildStart();
        if (startOffset >= 0) {
            copy.wipeIfDamaged();
            if (last == null) {
                copy.open().planRebuild(rebuildEnd);
            }
            chain = new ChainCheck(changelog.partition(), last);
            reader = new CommitReader(changelog, startOffset);
            reader.enableRecycling();
            reader.expectBarrier(barrier);
        }
    }

    private void explainLostPosition(OffsetRange range) {
        CommitPoint last = copy.getLastCommit();
        if (last != null && last.offset() < range.start()) {
            copy.markDamaged(ChainCheck.describe(last) + " is older than the log start, offset " + range.start());
        } else {
            // Only a barrier can show that the disk is ahead of the log.
            retryAtMs = host.getNowMs() + RETRY_DELAY_MS;
        }
    }

    private long findRebuildStart() {
        if (search == null) {
            search = new RebuildStartSearch(changelog, barrierOffset + 1);
        }
        try {
            long offset = search.poll();
            if (offset >= 0) {
                rebuildEnd = search.getLastRecord();
                close();
            }
            return offset;
        } catch (LogDamageException e) {
            // The same finding twice, the second time behind a barrier, rules out a race with an owner's truncation.
            if (barrierOffset >= 0
                    && search.getMinimumEnd() > barrierOffset
                    && Objects.equals(e.getMessage(), suspectedDamage)) {
                throw e;
            }
            suspectedDamage = e.getMessage();
            close();
            retryAtMs = host.getNowMs() + RETRY_DELAY_MS;
            return -1;
        }
    }

    @Override
    public void close() {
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
