package dev.attest.protocol;

import dev.attest.changelog.Barrier;
import dev.attest.log.GapCheck;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommittedRecord;
import dev.attest.store.TaskStore;
import dev.attest.store.Timeline;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Proof that every transaction of an earlier claim is decided, and that a reader sees each one that committed. */
public final class PassedBarrier {
    private final ExclusiveClaim claim;
    private final long offset;
    private final int leaderEpoch;
    private final Barrier barrier;

    PassedBarrier(ExclusiveClaim claim, long offset, int leaderEpoch, Barrier barrier) {
        this.leaderEpoch = leaderEpoch;
        this.barrier = barrier;
        this.claim = claim;
        this.offset = offset;
    }

    public SessionClaim getClaim() {
        return claim.getClaim();
    }

    /** Returns the barrier's offset in the changelog. */
    public long getOffset() {
        return offset;
    }

    /** Returns the changelog's leader epoch in which the barrier was appended, or -1. */
    int getLeaderEpoch() {
        return leaderEpoch;
    }

    GapCheck.Start getGapStart() {
        return GapCheck.Start.atBarrier(offset, barrier.encodeValue());
    }

    /** Returns the timeline of the commits after this barrier, which continue the state at {@code source}. */
    public Timeline startTimeline(@Nullable CommitHeader source) {
        UUID nonce = barrier.nonce();
        return Timeline.startAfter(source, nonce.getMostSignificantBits() ^ nonce.getLeastSignificantBits());
    }

    /** Applies a commit that precedes the barrier to a stopped worker's store, for an operator. */
    public void applyEarlierCommit(TaskStore store, CommittedRecord commit) {
        if (commit.offset() > offset) {
            throw new IllegalStateException("another session has committed at offset " + commit.offset()
                    + ", after the barrier at offset " + offset);
        }
        store.apply(commit);
    }
}
