package dev.attest.protocol;

import dev.attest.audit.Tear;
import dev.attest.commit.Session;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlRecord.Claim;
import dev.attest.control.Logged;
import dev.attest.control.TaskControl;
import dev.attest.runtime.Scheduling;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One claim of one session on one task, from its append to its tombstone. It has no time limit. It is exclusive once
 * every earlier live claim's session is fenced; it never fences a later claim.
 */
public final class SessionClaim {
    /** The results of {@link #poll}. */
    public enum Status {
        PENDING,
        EXCLUSIVE,
        /** The append failed, the session ended, or the task has another owner. Release the claim. */
        FAILED
    }

    private final Claim claim;
    private final Session session;
    private final OwnershipContext context;
    private final Scheduling scheduling;
    private final CompletableFuture<Long> append;
    private final RenewableClaim renewable;
    private final AcquisitionTrace trace;

    /** The earlier claims whose tombstones have not been read, by nonce. */
    private final Map<UUID, ClaimRemoval> earlierClaims = new LinkedHashMap<>();

    /** The claims below this offset were known at the append, so they are earlier ones. */
    private final long knownPosition;

    private CompletableFuture<?> repair = CompletableFuture.completedFuture(null);
    private int controlEpoch;
    private boolean hasPolled;
    private boolean isReadBack;
    private boolean isAwaitingRelease;
    private boolean isKeptWithoutPlacement;
    private @Nullable ClaimRemoval release;
    private @Nullable TaskControl checkedControl;

    /** Appends the claim, once. {@code session} is ready. */
    public SessionClaim(
            Logged<ControlRecord.Placement> placement,
            Session session,
            UUID nonce,
            OwnershipContext context,
            Scheduling scheduling) {
        this.session = session;
        this.context = context;
        this.scheduling = scheduling;
        claim = new Claim(placement.value().partition(), nonce, session.getId(), context.worker(), placement.offset());
        knownPosition = context.control().getPosition();
        append = scheduling.watch(context.writer().append(claim));
        renewable = new RenewableClaim(claim, append, session, context, scheduling);
        trace = new AcquisitionTrace(claim.partition(), scheduling);
    }

    /** Starts to remove the claims below {@code offset}. Returns false, and starts nothing, unless it may fence them all. */
    private boolean startRemovals(TaskControl task, long offset) {
        if (!context.mayFenceClaimsBefore(task, offset)) {
            return false;
        }
        for (Logged<Claim> other : task.claims()) {
            if (other.offset() < offset
                    && !earlierClaims.containsKey(other.value().nonce())) {
                earlierClaims.put(
                        other.value().nonce(),
                        other.value().sessionId().equals(session.getId())
                                ? ClaimRemoval.startWithoutFence(other.value(), context, scheduling)
                                : ClaimRemoval.startWithFence(other.value(), context, scheduling));
            }
        }
        return true;
    }

    public AcquisitionTrace getTrace() {
        return trace;
    }

    OwnershipContext getContext() {
        return context;
    }

    public Session getSession() {
        return session;
    }

    /** Returns the offset of the claim's first record, also after a renewal. Requires an exclusive claim. */
    public long getClaimOffset() {
        return append.join();
    }

    /** Returns the latest leader epoch of the control topic in which {@link #poll} has found the claim live. */
    int getControlEpoch() {
        return controlEpoch;
    }

    Fencer getFencer() {
        return context.fencer();
    }

    /** Advances the fencing, and ends the session if a later owner has removed the claim. */
    public Status poll() {
        // Read first, because another thread can fail the append at any time.
        boolean isAppendDone = append.isDone();
        if (session.hasEnded() || append.isCompletedExceptionally()) {
            return Status.FAILED;
        }
        if (!hasPolled) {
            // Not in the constructor, so that all claims of a failover are appended in one request.
            hasPolled = true;
            startRemovals(context.control().getTask(claim.partition()), knownPosition);
        }
        if (!isAppendDone || context.control().getPosition() <= getClaimOffset()) {
            return Status.PENDING;
        }
        int leaderEpoch = context.control().getLeaderEpoch();
        TaskControl task = context.control().getTask(claim.partition());
        if (!checkClaim(task)) {
            return Status.FAILED;
        }
        controlEpoch = leaderEpoch;
        renewable.advanceRenewal(task);
        if (!isReadBack) {
            isAwaitingRelease = !startRemovals(task, getClaimOffset());
            if (isAwaitingRelease) {
                trace.recordStep(AcquisitionTrace.Step.RELEASE_REQUESTED);
                return task.isOwner(context.worker()) || isKeptWithoutPlacement ? Status.PENDING : Status.FAILED;
            }
            isReadBack = true;
            trace.recordStep(AcquisitionTrace.Step.CLAIMED);
        }
        return earlierClaims.isEmpty() || pollFences(task) ? Status.EXCLUSIVE : Status.PENDING;
    }

    /** Another worker's fence counts only through its tombstone. */
    private boolean pollFences(TaskControl task) {
        earlierClaims
                .keySet()
                .retainAll(task.claims().stream()
                        .map(other -> other.value().nonce())
                        .toList());
        boolean areAllFenced = true;
        for (ClaimRemoval removal : earlierClaims.values()) {
            areAllFenced &= removal.pollTombstone() || removal.pollFence();
        }
        return areAllFenced;
    }

    /** Advances the claim as {@link #poll} does, and returns the proof that it is exclusive, or null. */
    public @Nullable ExclusiveClaim pollExclusive() {
        return poll() == Status.EXCLUSIVE ? new ExclusiveClaim(this) : null;
    }

    /** Commits the repair of {@code tear} under this exclusive claim, whose release waits for it. Only a success completes the result. */
    CompletableFuture<?> commitRepair(Tear tear) {
        repair = scheduling.watch(session.enlistRepair(tear));
        return repair;
    }

    /** Makes the claim wait for the previous owner's release also if the placement no longer names this worker. */
    public void setKeptWithoutPlacement(boolean value) {
        isKeptWithoutPlacement = value;
    }

    /** Returns whether the control topic, as far as it is read, has another worker's claim after this one. */
    public boolean hasSuccessor() {
        return append.isDone()
                && !append.isCompletedExceptionally()
                && context.control().getTask(claim.partition()).claims().stream()
                        .anyMatch(other -> other.offset() > getClaimOffset()
                                && !other.value().worker().equals(context.worker()));
    }

    /** Returns whether an earlier claim has neither been released nor revoked. The coordinator bounds that wait. */
    public boolean isAwaitingRelease() {
        return isAwaitingRelease;
    }

    /** Returns what a pending claim waits for. */
    public String describeWait() {
        if (isAwaitingRelease) {
            return "the previous owner to release the task";
        }
        return !isReadBack
                ? "its claim to be read back from the control topic"
                : earlierClaims.values().stream()
                        .map(ClaimRemoval::describeFence)
                        .collect(Collectors.joining(" and "));
    }

    @SuppressWarnings("ReferenceEquality") // The view returns the same instance until the task changes.
    private boolean checkClaim(TaskControl task) {
        if (task != checkedControl
                && task.claims().stream().noneMatch(other -> other.value().equals(renewable.getClaim()))) {
            session.end("another session has taken over task " + claim.partition());
        }
        checkedControl = task;
        return !session.hasEnded();
    }

    /**
     * Advances the release and returns whether it is complete. Unless the session has ended, the caller has seen every
     * transaction under this claim confirmed.
     */
    public boolean release() {
        if (release == null) {
            if ((!repair.isDone() && poll() != Status.FAILED) || !renewable.stopRenewals()) {
                return false;
            }
            release = session.hasEnded()
                    ? ClaimRemoval.startWithFence(renewable.getClaim(), context, scheduling)
                    : ClaimRemoval.startWithoutFence(renewable.getClaim(), context, scheduling);
        }
        boolean isReleased = release.pollTombstone();
        return renewable.pollRemovals() && isReleased;
    }
}
