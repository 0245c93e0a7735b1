package dev.attest.task;

import dev.attest.audit.HaltedTaskAudit;
import dev.attest.audit.TaskAudit;
import dev.attest.changelog.Changelog;
import dev.attest.changelog.LogDamageException;
import dev.attest.commit.Session;
import dev.attest.control.Agreement;
import dev.attest.control.HaltCause;
import dev.attest.control.TaskControl;
import dev.attest.control.WorkerId;
import dev.attest.log.Cursor;
import dev.attest.log.LogException;
import dev.attest.log.PositionLostException;
import dev.attest.log.PublishedOffset;
import dev.attest.program.InterruptedStoreException;
import dev.attest.program.ProcessingException;
import dev.attest.protocol.EvidenceVerification;
import dev.attest.protocol.Follower;
import dev.attest.protocol.LateClaims;
import dev.attest.protocol.SessionClaim;
import dev.attest.protocol.VerifiedState;
import dev.attest.protocol.Verifier;
import dev.attest.runtime.Backoff;
import dev.attest.snapshot.SharingProof;
import dev.attest.store.CommitPoint;
import dev.attest.store.StateReader;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.StoreException;
import dev.attest.store.error.UnsupportedFormatException;
import dev.attest.task.Phase.Acquiring;
import dev.attest.task.Phase.Closed;
import dev.attest.task.Phase.Following;
import dev.attest.task.Phase.Halted;
import dev.attest.task.Phase.Restoring;
import dev.attest.task.Phase.Running;
import dev.attest.task.Phase.Standby;
import dev.attest.task.Phase.Suspended;
import dev.attest.transfer.CheckpointServer;
import dev.attest.transfer.StandbyOffsets;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One worker's copy of one task, and the only owner of its transitions ({@link Phase#permitsTransition}). It moves
 * towards what the placement says. Every way out of a claim leads through {@link Suspended}, and every way into
 * {@link Running} through {@link Acquiring}. One thread at a time steps it.
 */
public final class Task {
    private static final Logger LOGGER = LoggerFactory.getLogger(Task.class);

    /** A stopping worker finishes an acquisition within this time after its claim. */
    private static final long FINAL_ACQUISITION_TIMEOUT_MS = 2_000;

    private static final long CLOSING_POLL_INTERVAL_MS = 10;

    private final int partition;
    private final TopicPartition changelogPartition;
    private final WorkerContext context;
    private final LocalCopy copy;
    private final PeerCopySource peerSource;
    private final SnapshotCopySource snapshotSource;
    private final PrefetchedCopy prefetchedCopy;
    private final SharingProof sharingProof;
    private final CheckpointServer checkpointServer;
    private final TaskReporter reporter;
    private final FailedRecords failures;
    private final CommittedReads reads = new CommittedReads();
    private final Backoff claimBackoff = new Backoff(20, 1_000);
    private final Backoff copyBackoff = new Backoff(1_000, 60_000);
    private final RepeatedFinding lostPositions = new RepeatedFinding();
    private final RoleTracker roles = new RoleTracker();
    private final TakeoverPreparation takeover;
    private final LateClaims lateClaims;
    private final AcquisitionTimeout acquisitionTimeout;
    private Phase phase;
    private @Nullable StoreException reportedFailure;
    private final HaltedTaskAudit haltedAudit;
    private @Nullable TaskAudit finalAudit;

    /** The released claim, if {@link #finalAudit} began while another worker was still placed to follow it. */
    private @Nullable SessionClaim finalClaim;

    private boolean hasBatchReadFailed;
    private long nextClaimMs = Long.MIN_VALUE;
    private long claimMs;
    private long claimedPlacementOffset = -1;
    private volatile long firstNeededOffset = StandbyOffsets.NONE;

    /** {@code onTransition} is called after the report shows a new phase or the end of the warm-up. */
    public Task(int partition, WorkerContext context, Runnable onTransition) {
        this.partition = partition;
        this.context = context;
        changelogPartition = new TopicPartition(context.program().getTopics().getChangelog(), partition);
        copy = new LocalCopy(partition, context);
        snapshotSource = new SnapshotCopySource(partition, copy, context);
        prefetchedCopy = new PrefetchedCopy(partition, copy, context);
        peerSource = new PeerCopySource(partition, copy, context, snapshotSource::isNeeded);
        sharingProof = new SharingProof(context.snapshots(), context.settings().applicationId(), partition);
        checkpointServer = new CheckpointServer(context.transfers(), changelogPartition, context.log());
        haltedAudit = new HaltedTaskAudit(
                context.log(),
                changelogPartition,
                context.partitionMonitor(),
                context.settings().logCheckIntervalMs(),
                context.clock().getMonotonicMs());
        acquisitionTimeout = new AcquisitionTimeout(context.settings().progressTimeoutMs());
        takeover = new TakeoverPreparation(context);
        lateClaims = new LateClaims(context.ownership());
        failures = new FailedRecords(partition, context);
        reporter = new TaskReporter(
                partition,
                copy,
                new Blockers(failures, snapshotSource, prefetchedCopy),
                context.listener(),
                onTransition);
        phase = new Closed(new Retention(copy, false, context));
        context.transfers().getStandbyOffsets().registerCopy(partition, () -> firstNeededOffset);
    }

    public int getPartition() {
        return partition;
    }

    public TaskReporter getReporter() {
        return reporter;
    }

    /** Queues a read of committed state. Thread-safe; the caller wakes the host. */
    public <T> CompletableFuture<T> readCommitted(BiFunction<StateReader, @Nullable CommitPoint, T> function) {
        return reads.add(function);
    }

    /** Returns the read of committed state that {@code thread} runs, if any. Thread-safe. */
    public @Nullable DiscardableCall findRead(Thread thread) {
        return reads.findCall(thread);
    }

    /** Returns the committed input positions of a running task, or none. */
    public Map<TopicPartition, PublishedOffset> createGroupOffsets() {
        return phase instanceof Running running ? createGroupOffsets(running.task()) : Map.of();
    }

    private Map<TopicPartition, PublishedOffset> createGroupOffsets(ActiveTask task) {
        CommitPoint last = copy.getLastCommit();
        return last == null ? Map.of() : task.getEvidenceWriter().createGroupOffsets(last.header());
    }

    /** Returns whether the task holds nothing of its host, and detaches it if so. */
    public boolean detachFromHost() {
        finalAudit = null;
        cancelHostRequests();
        return phase instanceof Closed;
    }

    /** Cancels the requests of a task without a claim, which are bound to its host's thread. */
    private void cancelHostRequests() {
        lateClaims.reset();
        takeover.cancelRehearsal();
        if (phase instanceof Closed closed) {
            closed.retention().close();
        }
    }

    public boolean holdsClaim() {
        return phase.holdsClaim();
    }

    public boolean isRunning() {
        return phase instanceof Running;
    }

    /** Returns whether the task is being acquired, or processes the input that waited for that. */
    public boolean isArriving() {
        return phase instanceof Acquiring
                || (phase instanceof Running running && !running.task().hasCaughtUp());
    }

    /**
     * Returns whether the task's wakeups and deadlines cover all that it waits for, apart from periodic maintenance.
     * Otherwise it also polls what the tasks share, such as the commit cycle.
     */
    public boolean isEventDriven() {
        if (phase instanceof Restoring restoring) {
            return restoring.follower().getLag() != 0;
        }
        if (phase instanceof Standby standby) {
            return !standby.isWarmUpPending();
        }
        return phase instanceof Running ? roles.isOwner() : phase instanceof Closed || phase instanceof Acquiring;
    }

    /** Returns whether the task has released its claim and closed its files. */
    public boolean isClosed() {
        return phase instanceof Closed && !copy.isOpen() && finalAudit == null;
    }

    /** Closes the files at once. No further step follows. */
    public void close() {
        peerSource.cancelRestore();
        snapshotSource.cancelLoad();
        prefetchedCopy.cancelPrefetch();
        copy.closeAfterError();
        reads.refuseAll(partition, PhaseName.CLOSED);
    }

    /** Makes the next step handle a failure that another user of the task's store has met. */
    void reportStoreFailure(StoreException failure) {
        reportedFailure = failure;
    }

    /** Does a bounded amount of work. If {@code isLeavingHost}, the task goes to {@link Closed}. */
    public void step(TaskHost host, boolean isLeavingHost) {
        TaskControl control = context.ownership().control().getTask(partition);
        Phase next;
        try {
            if (reportedFailure != null) {
                throw reportedFailure;
            }
            copy.runMaintenance(host);
            checkpointServer.poll(isSource() ? copy.open() : null, host);
            next = advance(control, host, isLeavingHost || host.isClosing());
        } catch (StoreException e) {
            reportedFailure = null;
            next = handleStoreFailure(e, host);
        } catch (ProcessingException e) {
            next = handleProcessingFailure(e, host);
        } catch (LogDamageException e) {
            next = leavePhase(Fault.createLogDamage(e.getHaltCause(), e.getMessage()), host);
        } catch (PositionLostException e) {
            boolean isConfirmed = lostPositions.confirmFinding(e.getInputTopic(), copy.getLastCommit());
            next = leavePhase(
                    isConfirmed ? Fault.createLogDamage(new HaltCause.Unspecified(), e.getMessage()) : null, host);
        } catch (LogException e) {
            next = leavePhase(new Fault(Fault.Kind.COPY, String.valueOf(e.getMessage())), host);
        }
        if (next.getName() != phase.getName()) {
            if (!phase.permitsTransition(next)) {
                throw new IllegalStateException(
                        "task " + partition + " cannot go from " + phase.getName() + " to " + next.getName());
            }
            host.scheduleStep(0);
        }
        phase = next;
        prefetchedCopy.advance(phase.getName(), host);
        if (!(phase instanceof Running)) {
            reads.refuseAll(partition, phase.getName());
        }
        // A successor's results can precede the ends that the checkpoint would state.
        if (finalAudit != null && ((finalClaim != null && finalClaim.hasSuccessor()) || finalAudit.pollFinalRound())) {
            finalAudit = null;
        }
        firstNeededOffset = findFirstNeededOffset();
        reporter.update(phase, host);
    }

    /** A copy that receives files also needs its own last commit, from which it continues if the transfer fails. */
    private long findFirstNeededOffset() {
        if (!(phase instanceof Following following)) {
            return StandbyOffsets.NONE;
        }
        long commitOffset = copy.getChangelogOffset();
        long offset = commitOffset >= 0 ? commitOffset : following.follower().getPosition();
        return Math.min(
                offset >= 0 ? offset : StandbyOffsets.NONE,
                Math.min(peerSource.getCheckpointOffset(), snapshotSource.getCommitOffset()));
    }

    /** Returns whether other workers may copy this one's files. */
    private boolean isSource() {
        return (phase instanceof Running || phase instanceof Standby) && copy.getLastCommit() != null;
    }

    private Phase advance(TaskControl control, TaskHost host, boolean isLeaving) {
        WorkerId worker = context.ownership().worker();
        boolean awaitsReceiver = phase instanceof Running && context.ownership().isAwaitingReceiver(control);
        boolean isOwner = !isLeaving && (control.isOwner(worker) || awaitsReceiver) && mayRunUnderAgreement();
        boolean isPlaced = !isLeaving && (control.isOwner(worker) || control.isStandby(worker));
        copy.setRole(roles.updateRole(isOwner, isPlaced, phase, host.getNowMs()));
        String sharedCause = Halt.findSharedCause(control, context);
        if (!isOwner) {
            hasBatchReadFailed = false;
            reporter.markProgress();
        }
        if (!isOwner && !phase.holdsClaim()) {
            failures.forgetFailure();
        }
        if (!phase.holdsClaim()) {
            lateClaims.removeAll(control, host);
        }
        if (phase instanceof Halted halted) {
            if (control.isOwner(worker) && context.monitor().getFault() == null) {
                haltedAudit.advanceRounds(context.monitor().getDescription(), host);
            }
            return advanceHalted(halted, host, isLeaving);
        } else if (phase instanceof Suspended suspended) {
            return advanceSuspended(suspended, host);
        } else if (phase instanceof Closed closed && !isPlaced) {
            if (!context.resumption().isPending() || host.isClosing()) {
                closed.retention().advance(control, () -> createChangelog(host), host);
            }
            return phase;
        } else if (sharedCause != null) {
            if (phase instanceof Running running) {
                running.task().abandonStagedWork();
            }
            return leavePhase(new Fault(Fault.Kind.PUBLISHED, sharedCause), host);
        } else if (phase instanceof Closed closed) {
            closed.retention().close();
            return new Restoring(new Follower(copy, createChangelog(host), host));
        } else if (phase instanceof Following following) {
            return isPlaced ? advanceFollowing(following, control, isOwner, host) : leavePhase(null, host);
        } else if (phase instanceof Acquiring acquiring) {
            SessionClaim claim = acquiring.verifier().getClaim();
            // The previous owner has left the audit of its results to this acquisition, and no later one need follow.
            boolean needsFinalAudit = host.isStopping()
                    && !claim.hasSuccessor()
                    && !host.hasReached(claimMs + FINAL_ACQUISITION_TIMEOUT_MS);
            claim.setKeptWithoutPlacement(needsFinalAudit);
            if (needsFinalAudit && host.isClosing()) {
                // The control topic's records no longer wake the tasks.
                host.scheduleStep(CLOSING_POLL_INTERVAL_MS);
            }
            return isOwner || needsFinalAudit
                    ? advanceAcquiring(acquiring.verifier(), acquiring.input(), host)
                    : leavePhase(null, host);
        }
        ActiveTask task = ((Running) phase).task();
        // Input that arrives before the last transaction starts does not have to wait for the next owner.
        return !isOwner && task.pollSeal() ? leavePhase(null, host) : advanceRunning(task, host);
    }

    /** A running task that has an earlier agreement is released, and then claimed again. */
    private boolean mayRunUnderAgreement() {
        Agreement agreement = context.monitor().getRunnableAgreement();
        return agreement != null
                && !(phase instanceof Running running
                        && !agreement.equals(running.task().getAgreement()));
    }

    /** The claim tells the previous owner to stop, so it waits until this copy could run at once. */
    private static boolean isReadyForHandover(Following following) {
        Follower follower = following.follower();
        return follower.getStall() == null
                && !follower.isAwaitingDisk()
                && (following instanceof Standby
                        ? follower.getLag() <= CopyReport.MAX_CAUGHT_UP_LAG
                        : follower.isCaughtUp());
    }

    private Phase advanceFollowing(Following following, TaskControl control, boolean isOwner, TaskHost host) {
        Follower follower = following.follower();
        if (!isOwner && context.resumption().isPending() && copy.getRebuildReason() == null) {
            return phase;
        }
        long previousAppliedCount = follower.getAppliedCount();
        if (isOwner || copy.getRebuildReason() == null || context.diskSpace().hasRoomForStandby()) {
            if (following instanceof Restoring && receiveFiles(follower, isOwner, host)) {
                return phase;
            }
            follower.advance();
            follower.checkAnchor(context.monitor());
        } else {
            snapshotSource.cancelLoad();
            peerSource.finishRestore();
        }
        if (isOwner
                && (context.ownership().mayFenceClaimsBefore(control, Long.MAX_VALUE)
                        || isReadyForHandover(following))) {
            reporter.markWaiting(host.getNowMs());
            Session session = host.getCommitCycle().getReadySession();
            if (session != null && host.hasReached(nextClaimMs)) {
                var placement = Objects.requireNonNull(control.placement());
                // Repeated attempts must not delay the commits of the other tasks.
                if (placement.offset() != claimedPlacementOffset) {
                    claimedPlacementOffset = placement.offset();
                    host.getCommitCycle().expectTask(partition);
                }
                claimMs = host.getNowMs();
                SessionClaim claim = new SessionClaim(placement, session, host.createId(), context.ownership(), host);
                return new Acquiring(
                        new Verifier(
                                claim,
                                follower,
                                following instanceof Standby ? previousAppliedCount : 0,
                                context.monitor(),
                                new EvidenceVerification(
                                        follower,
                                        context.program(),
                                        context.monitor(),
                                        context.ownership(),
                                        context.partitionMonitor(),
                                        context.resultFormat(),
                                        context.settings(),
                                        context.truncationAudit()),
                                host.createId(),
                                acquisitionTimeout.startAttempt(host.getNowMs())),
                        new InputPrefetch(
                                partition, context.program().getTopics().inputs(), host));
            }
        }
        if (following instanceof Standby standby) {
            sharingProof.advance(copy.getLastCommit(), context.directory().getDirectoryId(), host);
            takeover.prepareIfDue(control, follower.getChangelog(), copy.getLastCommit());
            if (follower.getPosition() < 0) {
                return new Restoring(follower);
            }
            return standby.isWarmUpPending() && follower.isCaughtUp() ? createStandby(follower, host) : phase;
        }
        if (isOwner || !follower.isCaughtUp()) {
            return phase;
        }
        copy.finishRebuild();
        peerSource.finishRestore();
        return createStandby(follower, host);
    }

    /** Returns false if {@code follower} should read the changelog now. */
    private boolean receiveFiles(Follower follower, boolean isOwner, TaskHost host) {
        if (!snapshotSource.isLoading() && peerSource.advanceCopy(follower, isOwner, host)) {
            return true;
        }
        boolean isLoading = snapshotSource.advanceCopy(follower, host);
        if (isLoading) {
            reporter.markProgress();
        }
        return isLoading;
    }

    private Standby createStandby(Follower follower, TaskHost host) {
        return new Standby(follower, !host.pollWarmUp(copy.open()));
    }

    private Phase advanceAcquiring(Verifier verifier, InputPrefetch input, TaskHost host) {
        Agreement agreement = context.monitor().getRunnableAgreement();
        if (agreement == null) {
            return leavePhase(null, host);
        }
        VerifiedState state = verifier.poll(agreement.listStoredStores());
        if (snapshotSource.pollNeed(verifier.getFollower())) {
            return leavePhase(null, host);
        }
        if (isAdvancing(verifier)) {
            reporter.markProgress();
        } else {
            reporter.markWaiting(host.getNowMs());
        }
        if (verifier.hasFailed()) {
            acquisitionTimeout.recordFailure(host.getNowMs());
            nextClaimMs = host.getNowMs() + claimBackoff.recordFailure(host.getNowMs());
            return leavePhase(null, host);
        }
        if (state == null) {
            if (verifier.getFollower().getLag() == 0) {
                input.followCommit(copy.getLastCommit());
            }
            return phase;
        }
        if (!agreement.equals(context.monitor().getRunnableAgreement())
                || agreement.getOffset() > state.getClaim().getClaimOffset()) {
            return leavePhase(null, host);
        }
        verifier.getFollower().close();
        reporter.reportVerdict(
                Verdict.describeVerified(copy.getLastCommit(), copy.getRebuildReason(), verifier.getReplayedCount()));
        copy.finishRebuild();
        try (input) {
            return new Running(new ActiveTask(state, agreement, changelogPartition, input, failures, context, host));
        }
    }

    /** Returns false while the acquisition waits for something that another worker may get. */
    private boolean isAdvancing(Verifier verifier) {
        hasBatchReadFailed = (hasBatchReadFailed || (verifier.hasFailed() && verifier.isAwaitingBatches()))
                && !verifier.hasComparedBatches();
        Cursor.Stall stall = verifier.getFollower().getStall();
        // The steps of a repeated attempt are no progress until it passes the read that failed.
        boolean isFetchBlocked =
                stall == null ? hasBatchReadFailed || verifier.isAwaitingBatches() : Cursor.Stall.mayBeLocal(stall);
        return (verifier.hasAppendedBarrier()
                        && !isFetchBlocked
                        && !verifier.isAwaitingStateFlag()
                        && (!verifier.isAwaitingDisk() || copy.pollDiskProgress()))
                || verifier.getClaim().isAwaitingRelease();
    }

    private Phase advanceRunning(ActiveTask task, TaskHost host) {
        if (task.getClaim().poll() == SessionClaim.Status.FAILED || task.needsVerification()) {
            return leavePhase(null, host);
        }
        // Moving tasks off a disk that is only slow would overload the next one.
        if ((task.processInput() || copy.pollDiskProgress())
                && !task.getExecution().hasFailingFetch()) {
            reporter.markProgress();
        } else {
            reporter.markWaiting(host.getNowMs());
        }
        try {
            if (!reads.answerAll(copy.open(), task.getAgreement(), context.clock())) {
                host.wake();
            }
        } catch (InterruptedStoreException e) {
            LOGGER.warn(
                    "Task {}: a query failed inside the store, which is verified again: {}", partition, e.getMessage());
            task.abandonStore();
            copy.closeAfterError();
            return leavePhase(null, host);
        }
        copy.truncateLog(task.getAudit().getFirstNeededOffset());
        return phase;
    }

    private Phase advanceSuspended(Suspended suspended, TaskHost host) {
        Suspension suspension = suspended.suspension();
        ActiveTask task = suspension.getTask();
        boolean isClaimValid = task != null && task.getClaim().poll() != SessionClaim.Status.FAILED;
        boolean isReleased = suspension.poll();
        Fault fault = suspension.getFault();
        boolean hasEnded = task != null && suspension.getTask() == null;
        // A marker after the last checkpoint could be the expired result of a lost commit.
        CompletableFuture<?> idleEnd = hasEnded && host.isStopping()
                ? host.getCommitCycle().endIdleTransactions()
                : CompletableFuture.completedFuture(null);
        // No successor may follow soon.
        if (task != null
                && hasEnded
                && (fault == null
                        ? host.isClosing()
                                || !hasOwner()
                                || (host.isStopping() && !task.getClaim().hasSuccessor())
                        : fault.kind() == Fault.Kind.PROCESSOR)) {
            finalAudit = task.getAudit();
            finalClaim = fault == null && !host.isClosing() && hasOwner() ? task.getClaim() : null;
            finalAudit.requestFinalRound(idleEnd);
            // After a failed claim, a successor can have published later positions.
            if (isClaimValid) {
                context.log().publishOffsets(createGroupOffsets(task));
            }
        }
        return isReleased ? enterUnclaimed(fault, host) : phase;
    }

    private boolean hasOwner() {
        var placement = context.ownership().control().getTask(partition).placement();
        return placement != null && placement.value().owner() != null;
    }

    private Phase advanceHalted(Halted halted, TaskHost host, boolean isLeaving) {
        boolean hasEnded = halted.halt().pollEnd(failures, host);
        if (!copy.pollCheckpoint(host)) {
            return phase;
        }
        copy.close();
        if (halted.halt().getFault().kind() != Fault.Kind.COPY) {
            copy.forgetDamage();
        }
        reporter.markProgress();
        return hasEnded || isLeaving ? enterUnclaimed(null, host) : phase;
    }

    private Phase handleProcessingFailure(ProcessingException failure, TaskHost host) {
        if (failure.isStoreInterrupted() && phase instanceof Running running) {
            running.task().abandonStore();
            copy.closeAfterError();
            if (failures.findRecordToRemove() != null) {
                return leavePhase(null, host);
            }
        }
        return leavePhase(new Fault(Fault.Kind.PROCESSOR, String.valueOf(failure.getMessage())), host);
    }

    /** Corruption leads to a rebuild, and any other error to a new verification; repeated ones to a backoff first. */
    private Phase handleStoreFailure(StoreException failure, TaskHost host) {
        LOGGER.warn("Task {}: the local store failed: {}", partition, failure.getMessage());
        ActiveTask task = phase instanceof Running running
                ? running.task()
                : phase instanceof Suspended suspended ? suspended.suspension().getTask() : null;
        if (task != null) {
            task.abandonStore();
        }
        String reason = String.valueOf(failure.getMessage());
        if (failure instanceof CorruptionException && copy.isOpen()) {
            copy.markDamaged(reason);
        } else {
            copy.closeAfterError();
        }
        if (phase instanceof Closed) {
            return phase;
        }
        boolean isIsolated =
                !(failure instanceof UnsupportedFormatException) && copyBackoff.recordIfIsolated(host.getNowMs());
        return leavePhase(isIsolated ? null : new Fault(Fault.Kind.COPY, reason), host);
    }

    /** Leaves the current phase, towards {@link Halted} if there is a {@code fault} and else towards {@link Closed}. */
    private Phase leavePhase(@Nullable Fault fault, TaskHost host) {
        peerSource.cancelRestore();
        snapshotSource.cancelLoad();
        Suspension suspension;
        if (phase instanceof Running running) {
            suspension = new Suspension(running.task().getClaim(), running.task());
        } else if (phase instanceof Acquiring acquiring) {
            acquiring.verifier().getFollower().close();
            acquiring.input().close();
            suspension = new Suspension(acquiring.verifier().getClaim(), null);
        } else if (phase instanceof Suspended suspended) {
            suspension = suspended.suspension();
        } else {
            if (phase instanceof Following following) {
                following.follower().close();
            }
            cancelHostRequests();
            return phase instanceof Halted ? phase : enterUnclaimed(fault, host);
        }
        if (fault != null) {
            suspension.addFault(fault);
        }
        return new Suspended(suspension);
    }

    private Phase enterUnclaimed(@Nullable Fault fault, TaskHost host) {
        if (fault == null) {
            return new Closed(new Retention(copy, true, context));
        }
        reporter.reportVerdict(new Verdict(Verdict.Kind.HALT, fault.reason()));
        long delayMs =
                fault.kind() == Fault.Kind.COPY ? Math.max(1_000, copyBackoff.recordFailure(host.getNowMs())) : 0;
        return new Halted(new Halt(partition, fault, host.getNowMs() + delayMs, context, host));
    }

    private Changelog createChangelog(TaskHost host) {
        return new Changelog(changelogPartition, context.log(), host.getChangelogReader(), host);
    }
}
