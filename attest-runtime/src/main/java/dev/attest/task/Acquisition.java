package dev.attest.task;

import dev.attest.changelog.Barrier;
import dev.attest.changelog.ChainCheck;
import dev.attest.changelog.Changelog;
import dev.attest.changelog.LogDamageException;
import dev.attest.control.LogMonitor;
import dev.attest.log.OffsetRange;
import dev.attest.protocol.SessionClaim;
import dev.attest.runtime.Request;
import dev.attest.store.CommitPoint;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The steps from a claim to verified state: fence, barrier, read up to the barrier, verify. */
final class Acquisition {
    private static final Logger LOGGER = LoggerFactory.getLogger(Acquisition.class);

    private final SessionClaim claim;
    private final Follower follower;
    private final LocalCopy copy;
    private final Changelog changelog;
    private final LogMonitor monitor;
    private final TaskHost host;
    private final long topicCheckTicket;
    private final Request<OffsetRange> offsets;
    private final long initialAppliedCount;
    private final long startMs;
    private long fencedMs;
    private @Nullable CompletableFuture<Long> barrierAppend;
    private @Nullable CommitPoint commitBeforeBarrier;
    private boolean hasFailed;

    /** {@code initialAppliedCount} is the follower's count when the copy last was a standby, or 0. */
    Acquisition(
            SessionClaim claim,
            Follower follower,
            long initialAppliedCount,
            LocalCopy copy,
            Changelog changelog,
            LogMonitor monitor,
            TaskHost host) {
        this.claim = claim;
        this.follower = follower;
        this.initialAppliedCount = initialAppliedCount;
        this.copy = copy;
        this.changelog = changelog;
        this.monitor = monitor;
        this.host = host;
        topicCheckTicket = monitor.requestCheck();
        offsets = changelog.requestOffsets();
        startMs = host.getNowMs();
    }

    SessionClaim getClaim() {
        return claim;
    }

    Follower getFollower() {
        return follower;
    }

    /** Returns whether the claim must be released before another attempt. */
    boolean hasFailed() {
        return hasFailed;
    }

    /** Returns whether Kafka has accepted the claim, the fences and the barrier. */
    boolean hasAppendedBarrier() {
        return barrierAppend != null && barrierAppend.isDone() && !barrierAppend.isCompletedExceptionally();
    }

    /** Advances the acquisition and returns the verified state at its end. */
    @Nullable
    VerifiedState poll() {
        SessionClaim.Status status = claim.poll();
        hasFailed = status == SessionClaim.Status.FAILED
                || (barrierAppend != null && barrierAppend.isCompletedExceptionally());
        if (hasFailed) {
            return null;
        }
        if (status == SessionClaim.Status.EXCLUSIVE && barrierAppend == null) {
            appendBarrier();
        }
        long barrierOffset =
                hasAppendedBarrier() ? Objects.requireNonNull(barrierAppend).join() : -1;
        if (barrierOffset >= 0) {
            checkDiskIsNotAhead(barrierOffset);
            follower.setBarrierOffset(barrierOffset);
        }
        follower.advance();
        boolean hasOffsets = offsets.poll();
        if (!follower.hasPassedBarrier()) {
            // A rebuild that starts past the barrier reads a later owner's commits.
            hasFailed = barrierOffset >= 0 && follower.getPosition() > barrierOffset;
            return null;
        }
        // A late reply can show a later owner's truncation, which only that owner's commits explain.
        if (!hasOffsets || follower.getPosition() < offsets.getResult().end() || !monitor.hasPassed(topicCheckTicket)) {
            return null;
        }
        if (copy.getLastCommit() != null && !copy.open().prepareWriteBuffer()) {
            host.scheduleStep(Backpressure.POLL_INTERVAL_MS);
            return null;
        }
        LOGGER.debug(
                "Task {}: claimed and fenced in {} ms, verified after {} ms",
                changelog.partition().partition(),
                fencedMs - startMs,
                host.getNowMs() - startMs);
        return VerifiedState.verify(
                claim, copy, changelog, offsets.getResult().start(), follower.getAppliedCount() - initialAppliedCount);
    }

    private void appendBarrier() {
        Barrier barrier = new Barrier(host.createId(), claim.getClaimOffset());
        copy.open();
        commitBeforeBarrier = copy.getLastCommit();
        follower.expectBarrier(barrier);
        barrierAppend =
                host.watch(changelog.log().append(changelog.partition(), barrier.encodeKey(), barrier.encodeValue()));
        fencedMs = host.getNowMs();
    }

    private void checkDiskIsNotAhead(long barrierOffset) {
        if (commitBeforeBarrier != null && commitBeforeBarrier.offset() >= barrierOffset) {
            throw new LogDamageException(
                    "the disk is ahead of the log: it holds " + ChainCheck.describe(commitBeforeBarrier) + ", but "
                            + changelog.partition() + " ended at offset " + barrierOffset);
        }
    }
}
