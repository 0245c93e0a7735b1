package dev.attest.task;

import dev.attest.changelog.ChainCheck;
import dev.attest.changelog.Changelog;
import dev.attest.changelog.LogDamageException;
import dev.attest.protocol.SessionClaim;
import dev.attest.store.CommitPoint;
import dev.attest.store.TaskStore;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Permission to run: the store is at the log's last commit, and only this claim's session can commit the next one. It
 * exists in memory only and can be used once.
 */
final class VerifiedState {
    private final SessionClaim claim;
    private final Verdict verdict;
    private @Nullable TaskStore store;

    private VerifiedState(SessionClaim claim, TaskStore store, Verdict verdict) {
        this.claim = claim;
        this.store = store;
        this.verdict = verdict;
    }

    /**
     * Gives the verdict on a copy that has read up to the barrier of an exclusive claim.
     *
     * @param replayedCount the commits that the copy had to apply
     * @throws LogDamageException if the log does not hold all that the state needs
     */
    static VerifiedState verify(
            SessionClaim claim, LocalCopy copy, Changelog changelog, long logStart, long replayedCount) {
        TaskStore store = copy.open();
        CommitPoint last = store.getLastCommit();
        changelog.checkLogStart(logStart, last == null ? null : last.header());
        if (last == null) {
            return new VerifiedState(
                    claim, store, new Verdict(Verdict.Kind.REUSE, "neither the log nor the disk has a commit"));
        }
        if (!store.isComplete()) {
            throw new LogDamageException(changelog.partition() + " lacks commit "
                    + last.header().rebuildStart().sequence() + ", where a rebuild starts");
        }
        String commit = ChainCheck.describe(last);
        Verdict verdict;
        if (copy.getRebuildReason() != null) {
            verdict = new Verdict(Verdict.Kind.REBUILD, copy.getRebuildReason() + "; rebuilt up to " + commit);
        } else if (replayedCount > 0) {
            verdict = new Verdict(
                    Verdict.Kind.REPLAY,
                    "the local state was " + replayedCount + " commit(s) behind; replayed up to " + commit);
        } else {
            verdict = new Verdict(Verdict.Kind.REUSE, "the local state is at the last " + commit);
        }
        return new VerifiedState(claim, store, verdict);
    }

    SessionClaim getClaim() {
        return claim;
    }

    Verdict getVerdict() {
        return verdict;
    }

    TaskStore takeStore() {
        TaskStore taken = Objects.requireNonNull(store, "a VerifiedState can be used once");
        store = null;
        return taken;
    }
}
