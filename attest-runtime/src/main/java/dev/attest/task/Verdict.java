package dev.attest.task;

import dev.attest.changelog.ChainCheck;
import dev.attest.store.CommitPoint;
import org.jspecify.annotations.Nullable;

/** The outcome of verifying a copy against the log, with the finding that led to it. */
public record Verdict(Kind kind, String reason) {
    /** What happens to the local state. */
    public enum Kind {
        REUSE,
        REPLAY,
        REBUILD,
        HALT
    }

    /** Returns the verdict on a copy that was verified at {@code last}, after it applied {@code replayedCount} commits. */
    static Verdict describeVerified(@Nullable CommitPoint last, @Nullable String rebuildReason, long replayedCount) {
        if (last == null) {
            return new Verdict(Kind.REUSE, "neither the log nor the disk has a commit");
        }
        String commit = ChainCheck.describe(last);
        if (rebuildReason != null) {
            return new Verdict(Kind.REBUILD, rebuildReason + "; rebuilt up to " + commit);
        }
        return replayedCount > 0
                ? new Verdict(
                        Kind.REPLAY,
                        "the local state was " + replayedCount + " commit(s) behind; replayed up to " + commit)
                : new Verdict(Kind.REUSE, "the local state is at the last " + commit);
    }
}
