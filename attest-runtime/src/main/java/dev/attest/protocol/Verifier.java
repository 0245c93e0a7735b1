package dev.attest.protocol;

import dev.attest.audit.Tear;
import dev.attest.changelog.ChainCheck;
import dev.attest.changelog.Changelog;
import dev.attest.changelog.LogDamageException;
import dev.attest.control.HaltCause;
import dev.attest.control.LogMonitor;
import dev.attest.log.OffsetRange;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import dev.attest.store.CommitPoint;
import dev.attest.store.StoreDefinition;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a copy from its claim through {@link ExclusiveClaim} and {@link PassedBarrier} to {@link VerifiedState}. The copy
 * keeps reading the changelog during every step.
 *
 * <p>Kafka can lose a claim, a barrier or a reported log end. So the attempt fails, and a new claim follows, when neither
 * a step nor the copy has advanced for the timeout.
 */
public final class Verifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(Verifier.class);

    private final SessionClaim claim;
    private final Follower follower;
    private final Changelog changelog;
    private final LogMonitor monitor;
    private final EvidenceVerification evidence;
    private final Scheduling scheduling;
    private final WriterFence writerFence;
    private final LevelRestoration level;
    private final long topicCheckTicket;
    private final Request<OffsetRange> offsets;
    private final long initialAppliedCount;

    private final long timeoutMs;

    private UUID barrierNonce;
    private @Nullable PendingBarrier barrier;
    private @Nullable CommitPoint commitBeforeBarrier;
    private boolean isCheckingMarker;
    private long lastMarkerCheckMs = Long.MIN_VALUE;
    private @Nullable CompletableFuture<?> repair;
    private long lastProgressMs;
    private long observedProgressCount;
    private String awaited = "";
    private boolean hasFailed;
    private boolean isAwaitingCheckpoint;
    private boolean isAwaitingBatches;

    /** {@code initialAppliedCount} is the follower's count when the copy last was a standby, or 0. */
    public Verifier(
            SessionClaim claim,
            Follower follower,
            long initialAppliedCount,
            LogMonitor monitor,
            EvidenceVerification evidence,
            UUID barrierNonce,
            long timeoutMs) {
        this.timeoutMs = timeoutMs;
        this.claim = claim;
        this.follower = follower;
        this.initialAppliedCount = initialAppliedCount;
        this.monitor = monitor;
        this.evidence = evidence;
        this.barrierNonce = barrierNonce;
        changelog = follower.getChangelog();
        scheduling = changelog.scheduling();
        writerFence = new WriterFence(claim, changelog);
        level = new LevelRestoration(claim.getContext(), scheduling);
        topicCheckTicket = monitor.requestCheck();
        offsets = changelog.requestOffsets();
        lastProgressMs = scheduling.getNowMs();
        follower.expediteFetches();
    }

    public SessionClaim getClaim() {
        return claim;
    }

    public Follower getFollower() {
        return follower;
    }

    /** Returns the number of commits that the copy had to apply. */
    public long getReplayedCount() {
        return follower.getAppliedCount() - initialAppliedCount;
    }

    /** Returns whether the claim must be released before another attempt. */
    public boolean hasFailed() {
        return hasFailed;
    }

    /** Returns whether the attempt waits for the store's writes to the disk. */
    public boolean isAwaitingDisk() {
        return isAwaitingCheckpoint || follower.isAwaitingDisk();
    }

    /** Returns whether the latest poll waited for a {@link WriterFence}, or for batches of the changelog or an output, in vain. */
    public boolean isAwaitingBatches() {
        return isAwaitingBatches && lastProgressMs < scheduling.getNowMs();
    }

    /** Returns whether the state flag is pending, and the copy has neither held nor applied a commit. */
    public boolean isAwaitingStateFlag() {
        return needsStateFlag() && getReplayedCount() == 0;
    }

    /** A task with a commit does not wait, because its earlier results would repeat without the flag anyway. */
    private boolean needsStateFlag() {
        return monitor.isStateFlagPending() && follower.getCopy().getLastCommit() == null;
    }

    public String describeWait() {
        return awaited;
    }

    /** Returns whether the attempt has read all batches that it compares. */
    public boolean hasComparedBatches() {
        return evidence.hasSearchedOutputs();
    }

    /** Returns whether Kafka has accepted the claim, the fences and the barrier. */
    public boolean hasAppendedBarrier() {
        return barrier != null && barrier.getOffset() >= 0;
    }

    /** Advances the steps and returns the verified state, with the stores of {@code definitions}, at their end. */
    public @Nullable VerifiedState poll(List<StoreDefinition> definitions) {
        hasFailed = claim.poll() == SessionClaim.Status.FAILED || (barrier != null && barrier.getFailure() != null);
        if (hasFailed) {
            return null;
        }
        PassedBarrier passed = pollBarrier();
        boolean hasOffsets = offsets.poll();
        if (passed == null || barrier == null) {
            pollLostMarkerCheck();
            waitFor(
                    barrier == null
                            ? claim.describeWait()
                            : barrier.getOffset() < 0
                                    ? "the append of its barrier"
                                    : "its barrier at offset " + barrier.getOffset() + " of " + changelog.partition());
            return null;
        }
        if (!writerFence.isComplete() && !pollWriterFence()) {
            return null;
        }
        claim.getTrace().recordStep(AcquisitionTrace.Step.BARRIER_READ);
        // A late reply can show a later owner's truncation, which only that owner's commits explain.
        if (!hasOffsets || follower.getPosition() < offsets.getResult().end()) {
            waitFor("the end of " + changelog.partition());
            return null;
        }
        if (!monitor.hasPassed(topicCheckTicket)) {
            waitFor("the check of the topic IDs");
            return null;
        }
        if (needsStateFlag()) {
            waitFor("the transaction coordinator to store the state flag");
            return null;
        }
        if (!level.pollLevel(follower.getCopy().getLastCommit())) {
            waitFor("the feature level of its last commit");
            return null;
        }
        claim.getTrace().recordStep(AcquisitionTrace.Step.TOPICS_CHECKED);
        isAwaitingBatches = true;
        if (!pollTearCheck(passed)) {
            return null;
        }
        claim.getTrace().recordStep(AcquisitionTrace.Step.TEAR_CHECKED);
        EvidenceVerification.Status status = evidence.poll(passed);
        isAwaitingBatches = !hasComparedBatches();
        if (status != EvidenceVerification.Status.ENDED) {
            hasFailed = status == EvidenceVerification.Status.OBSOLETE;
            waitFor(evidence.describeWait());
            return null;
        }
        awaited = "the verification of its rebuilt files";
        lastProgressMs = scheduling.getNowMs();
        Replica copy = follower.getCopy();
        CommitPoint last = copy.getLastCommit();
        if (last != null && !copy.open().isComplete() && follower.restartRebuild(last.header())) {
            hasFailed = true;
            return null;
        }
        if (last != null && copy.open().needsAudit()) {
            changelog.checkLogStart(offsets.getResult().start(), last.header());
            scheduling.scheduleStep(MigrationReader.AUDIT_CHECK_INTERVAL_MS);
            return null;
        }
        if (last != null && !copy.open().prepareWriteBuffer()) {
            isAwaitingCheckpoint = !last.equals(copy.open().getDurableCommit());
            scheduling.scheduleStep(Backpressure.POLL_INTERVAL_MS);
            return null;
        }
        claim.getTrace().recordStep(AcquisitionTrace.Step.VERIFIED);
        return new VerifiedState(
                passed, follower, definitions, offsets.getResult().start(), monitor.getDescription(), evidence);
    }

    /** Returns true once no session whose claim can be lost commits after the barrier. A fence discards the barrier. */
    private boolean pollWriterFence() {
        WriterFence.Status status = writerFence.poll(follower.getRecentWriters());
        isAwaitingBatches = status == WriterFence.Status.PENDING;
        if (status == WriterFence.Status.PENDING) {
            waitFor("the fence of the sessions from before an election of the control topic's leader");
        } else if (status == WriterFence.Status.NEEDS_BARRIER) {
            barrier = null;
            barrierNonce = new UUID(barrierNonce.getMostSignificantBits(), barrierNonce.getLeastSignificantBits() + 1);
            scheduling.scheduleStep(0);
        }
        return status == WriterFence.Status.COMPLETE;
    }

    /** Returns true once the task has no torn transaction that it may repair. A repair ends the attempt, so that the next one verifies it. */
    private boolean pollTearCheck(PassedBarrier passed) {
        if (!evidence.pollTearCheck(passed)) {
            waitFor(evidence.describeWait());
            return false;
        }
        Tear tear = evidence.getTear();
        if (tear != null) {
            if (repair == null) {
                tear.requireExactRepair();
                if (tear.needsReceipt()) {
                    if (!evidence.pollReceipt(passed)) {
                        isAwaitingBatches = false;
                        waitFor("its write receipt in the consumer group");
                        return false;
                    }
                    if (!evidence.pollOrphanSearches(passed)) {
                        waitFor("the search for the results of lost commits");
                        return false;
                    }
                    if (evidence.hasLostReceipt() || evidence.hasOrphanResults()) {
                        // The lost records can include a repair. The evidence check halts the task.
                        return true;
                    }
                    tear = tear.withReceiptOrigin(evidence.getReceiptOrigin());
                }
                LOGGER.warn(
                        "Task {}: {}. Committing a repair",
                        changelog.partition().partition(),
                        tear.description());
                repair = claim.commitRepair(tear);
            }
            hasFailed = repair.isDone();
        }
        return tear == null;
    }

    /** Checks again each time that the copy has waited a quarter of the timeout for its barrier. */
    private void pollLostMarkerCheck() {
        isCheckingMarker = isCheckingMarker
                || (hasAppendedBarrier()
                        && scheduling.hasReached(Math.max(lastProgressMs, lastMarkerCheckMs) + timeoutMs / 4));
        if (isCheckingMarker && evidence.pollChangelogMarker()) {
            isCheckingMarker = false;
            lastMarkerCheckMs = scheduling.getNowMs();
        }
    }

    private void waitFor(String description) {
        long progressCount = follower.getProgressCount() + evidence.getProgressCount();
        if (claim.isAwaitingRelease() || !description.equals(awaited) || progressCount != observedProgressCount) {
            awaited = description;
            observedProgressCount = progressCount;
            lastProgressMs = scheduling.getNowMs();
        }
        if (scheduling.hasReached(lastProgressMs + timeoutMs)) {
            LOGGER.warn(
                    "Task {}: claiming it again, after waiting {} ms for {}",
                    changelog.partition().partition(),
                    timeoutMs,
                    awaited);
            hasFailed = true;
        }
    }

    private @Nullable PassedBarrier pollBarrier() {
        ExclusiveClaim exclusive = barrier == null ? claim.pollExclusive() : null;
        if (exclusive != null) {
            follower.getCopy().open();
            commitBeforeBarrier = follower.getCopy().getLastCommit();
            barrier = exclusive.appendBarrier(changelog, barrierNonce);
            follower.expectBarrier(barrier);
            evidence.requestEvidence(barrier);
            claim.getTrace().recordStep(AcquisitionTrace.Step.FENCED);
        }
        long barrierOffset = barrier == null ? -1 : barrier.getOffset();
        if (barrierOffset >= 0) {
            claim.getTrace().recordStep(AcquisitionTrace.Step.BARRIER_APPENDED);
            checkDiskIsNotAhead(barrierOffset);
        }
        follower.advance();
        PassedBarrier passed = follower.checkBarrier();
        // A rebuild that starts past the barrier reads a later owner's commits.
        hasFailed = passed == null && barrierOffset >= 0 && follower.getPosition() > barrierOffset;
        return passed;
    }

    private void checkDiskIsNotAhead(long barrierOffset) {
        if (commitBeforeBarrier != null && commitBeforeBarrier.offset() >= barrierOffset) {
            throw new LogDamageException(
                    new HaltCause.LostCommits(),
                    "the disk is ahead of the log: it holds " + ChainCheck.describe(commitBeforeBarrier) + ", but "
                            + changelog.partition() + " ended at offset " + barrierOffset);
        }
    }
}
