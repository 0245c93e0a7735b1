package dev.attest.task;

import dev.attest.program.ProcessingException;
import dev.attest.protocol.Follower;
import dev.attest.protocol.SessionClaim;
import dev.attest.protocol.Verifier;
import dev.attest.runtime.Stall;
import dev.attest.runtime.Stall.Cause;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Names what the owner of one task waits for, in each phase. */
final class Blockers {
    static final Stall COMMIT = new Stall(Cause.COMMIT_PENDING, "the transaction has not committed", 0);
    static final Stall FIRST_FETCH =
            new Stall(Cause.INPUT_UNREACHABLE, "the first fetch of an input has no response", 0);
    static final Stall BACKLOG = new Stall(Cause.BACKLOG, "the thread works on the backlogs of other tasks", 0);

    /** Not movable, because the tasks of a disk that is only slow would overload the next one. */
    static final Stall DISK = new Stall(Cause.DISK, "the store waits for its writes to the disk", 0, false);

    static final Stall REWRITE = new Stall(Cause.RESTORING, "the owner writes the state to the changelog again", 0);

    static final Stall ERASURE = new Stall(Cause.RESTORING, "an erasure reads every key of the task's stores", 0);

    private static final Stall RELEASE =
            new Stall(Cause.SUSPENDED, "the last transaction or the release of the claim is not confirmed", 0);

    /** How long an event explains the wait that follows it. */
    private static final long RECENT_MS = 3_000;

    private final FailedRecords failures;
    private final SnapshotCopySource snapshotSource;
    private final PrefetchedCopy prefetchedCopy;
    private long followerPosition;
    private long followerMovedMs;

    Blockers(FailedRecords failures, SnapshotCopySource snapshotSource, PrefetchedCopy prefetchedCopy) {
        this.prefetchedCopy = prefetchedCopy;
        this.snapshotSource = snapshotSource;
        this.failures = failures;
    }

    @Nullable
    Stall findBlocker(Phase phase, TaskHost host) {
        if (phase instanceof Phase.Halted halted) {
            return describeFault(halted.halt().getFault());
        }
        ProcessingException failure = failures.getFailure();
        if (failure != null) {
            return new Stall(Cause.FAILED_RECORD, String.valueOf(failure.getMessage()), 0);
        }
        if (phase instanceof Phase.Running running) {
            Stall blocker = running.task().findBlocker();
            // A busy task nearly always waits for a commit, which would hide the stall of its readers. A cut-over is
            // one of those.
            Stall blockedOutput = running.task().getAudit().getBlockedOutput();
            if (blockedOutput != null
                    && (blocker == null
                            || blocker.cause() == Cause.HANDOVER
                            || (COMMIT.equals(blocker)
                                    && host.getCommitCycle().getStalledSinceMs() > host.getNowMs() - RECENT_MS))) {
                return blockedOutput;
            }
            return COMMIT.equals(blocker) ? describeCommit(host) : prefetchedCopy.explainBlocker(blocker);
        }
        Stall snapshotWait = snapshotSource.findBlocker();
        Stall blocker = snapshotWait != null ? snapshotWait : findOwnershipBlocker(phase, host);
        if (blocker != null
                && (blocker.cause() == Cause.FENCE_PENDING || blocker.cause() == Cause.SUSPENDED)
                && host.getCommitCycle().wasSessionEndedByQuota()) {
            // Claims and barriers share the quota.
            return new Stall(
                    Cause.THROTTLED,
                    "a Kafka quota ended the last session; " + blocker.detail(),
                    blocker.durationMs(),
                    blocker.isMovable());
        }
        return blocker;
    }

    private @Nullable Stall findOwnershipBlocker(Phase phase, TaskHost host) {
        if (phase instanceof Phase.Acquiring acquiring) {
            if (acquiring.verifier().isAwaitingDisk()) {
                return DISK;
            }
            return acquiring.verifier().hasAppendedBarrier()
                    ? describeRestore(acquiring.verifier(), host.getNowMs())
                    : describeClaim(acquiring.verifier().getClaim());
        }
        if (phase instanceof Phase.Following following) {
            if (following.follower().isAwaitingDisk()) {
                return DISK;
            }
            return new Stall(
                    Cause.FENCE_PENDING,
                    host.getCommitCycle().getReadySession() == null
                            ? "the transactional producer has not started: "
                                    + describeCommit(host).detail()
                            : "the previous owner has not released its claim",
                    0);
        }
        return phase instanceof Phase.Suspended ? RELEASE : null;
    }

    private static Stall describeCommit(TaskHost host) {
        return Objects.requireNonNullElse(host.getCommitCycle().getStall(host.getNowMs()), COMMIT)
                .withDuration(0);
    }

    private static Stall describeClaim(SessionClaim claim) {
        String wait = claim.describeWait();
        return new Stall(
                Cause.FENCE_PENDING,
                "the task waits for " + (wait.isEmpty() ? "" : wait + ", and then for ") + "its barrier",
                0);
    }

    private static Stall describeFault(Fault fault) {
        return new Stall(
                fault.kind() == Fault.Kind.PROCESSOR ? Cause.FAILED_RECORD : Cause.HALTED,
                fault.reason(),
                0,
                fault.kind() == Fault.Kind.COPY);
    }

    private Stall describeRestore(Verifier verifier, long nowMs) {
        Follower follower = verifier.getFollower();
        long position = follower.isAuditing() ? follower.getAuditPosition() : follower.getPosition();
        if (position != followerPosition || follower.isQueued()) {
            followerPosition = position;
            followerMovedMs = nowMs;
        }
        if (follower.isAuditing() && (position < 0 || nowMs - followerMovedMs < RECENT_MS)) {
            return new Stall(Cause.RESTORING, "the copy compares its files of format version 1 with the changelog", 0);
        }
        if (follower.getLag() == 0 && !follower.isAuditing()) {
            return new Stall(Cause.RESTORING, "the copy waits for " + verifier.describeWait(), 0, true);
        }
        return nowMs - followerMovedMs < RECENT_MS
                ? new Stall(Cause.RESTORING, "the copy reads the changelog at offset " + followerPosition, 0)
                : new Stall(
                        Cause.CHANGELOG_UNREACHABLE,
                        "the copy has read nothing after changelog offset " + followerPosition,
                        0);
    }
}
