package dev.attest.protocol;

import dev.attest.commit.Session;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlRecord.Claim;
import dev.attest.control.Logged;
import dev.attest.control.TaskControl;
import dev.attest.runtime.Scheduling;
import java.util.ArrayList;
import java.util.List;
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
        /** The append failed, the session ended, or an earlier claim may not be fenced. Release the claim. */
        FAILED
    }

    private final Claim claim;
    private final Session session;
    private final OwnershipContext context;
    private final Scheduling scheduling;
    private final CompletableFuture<Long> append;
    private @Nullable List<ClaimRemoval> earlierClaims;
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
        append = scheduling.watch(context.writer().append(claim));
    }

    public Session getSession() {
        return session;
    }

    /** Returns the claim's offset. Requires an exclusive claim. */
    public long getClaimOffset() {
        return append.join();
    }

    /** Advances the fencing, and ends the session if a later owner has removed the claim. */
    public Status poll() {
        if (session.hasEnded() || append.isCompletedExceptionally()) {
            return Status.FAILED;
        }
        if (!append.isDone() || context.control().getPosition() <= getClaimOffset()) {
            return Status.PENDING;
        }
        TaskControl task = context.control().getTask(claim.partition());
        if (!checkClaim(task)) {
            return Status.FAILED;
        }
        if (earlierClaims == null) {
            if (!context.mayFenceClaimsBefore(task, getClaimOffset())) {
                return Status.FAILED;
            }
            earlierClaims = task.claims().stream()
                    .filter(other -> other.offset() < getClaimOffset())
                    .map(other -> other.value().sessionId().equals(session.getId())
                            ? ClaimRemoval.startWithoutFence(other.value(), context, scheduling)
                            : ClaimRemoval.startWithFence(other.value(), context, scheduling))
                    .collect(Collectors.toCollection(ArrayList::new));
        }
        earlierClaims.removeIf(ClaimRemoval::pollTombstone);
        for (ClaimRemoval removal : earlierClaims) {
            if (!removal.pollFence()) {
                return Status.PENDING;
            }
        }
        return Status.EXCLUSIVE;
    }

    /** Advances the claim as {@link #poll} does, and returns the proof that it is exclusive, or null. */
    public @Nullable ExclusiveClaim pollExclusive() {
        return poll() == Status.EXCLUSIVE ? new ExclusiveClaim(this) : null;
    }

    /** Returns what a pending claim waits for. */
    public String describeWait() {
        return earlierClaims == null
                ? "its claim to be read back from the control topic"
                : earlierClaims.stream().map(ClaimRemoval::describeFence).collect(Collectors.joining(" and "));
    }

    @SuppressWarnings("ReferenceEquality") // The view returns the same instance until the task changes.
    private boolean checkClaim(TaskControl task) {
        if (task != checkedControl
                && task.claims().stream().noneMatch(other -> other.value().equals(claim))) {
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
            if (!append.isDone()) {
                return false;
            }
            release = session.hasEnded()
                    ? ClaimRemoval.startWithFence(claim, context, scheduling)
                    : ClaimRemoval.startWithoutFence(claim, context, scheduling);
        }
        return release.pollTombstone();
    }
}
