package dev.attest.protocol;

import dev.attest.commit.Session;
import dev.attest.control.ControlRecord.Claim;
import dev.attest.control.TaskControl;
import dev.attest.runtime.Scheduling;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The control record of a {@link SessionClaim}. During a {@link dev.attest.commit.Rotation} it is appended again in the
 * name of the session's next ID, and the old record is removed once the session has that ID.
 */
final class RenewableClaim {
    private record Entry(Claim claim, CompletableFuture<Long> append) {}

    private final Session session;
    private final OwnershipContext context;
    private final Scheduling scheduling;

    /** These records' producers have no undecided transaction on the task, and will start none under them. */
    private final List<ClaimRemoval> obsoleteRecords = new ArrayList<>();

    private Entry current;
    private @Nullable Entry renewal;
    private UUID lastNonce;

    RenewableClaim(
            Claim claim,
            CompletableFuture<Long> append,
            Session session,
            OwnershipContext context,
            Scheduling scheduling) {
        this.session = session;
        this.context = context;
        this.scheduling = scheduling;
        lastNonce = claim.nonce();
        current = new Entry(claim, append);
        session.getRotation().addClaim(this);
    }

    /** Returns the record that names the session's present ID. */
    Claim getClaim() {
        return getCurrent().claim();
    }

    /** Advances the renewal of a claim that was read back and is live in {@code task}. */
    void advanceRenewal(TaskControl task) {
        long offset = getCurrent().append().join();
        UUID nextId = session.getRotation().getNextId();
        if (!pollRemovals() || nextId == null) {
            return;
        }
        if (renewal == null) {
            // An owner that is being replaced must not add a claim which its successor may not fence.
            if (task.isOwner(context.worker())) {
                Claim old = current.claim();
                lastNonce = new UUID(lastNonce.getMostSignificantBits(), lastNonce.getLeastSignificantBits() + 1);
                Claim next = new Claim(old.partition(), lastNonce, nextId, old.worker(), old.placementOffset());
                renewal = new Entry(next, scheduling.watch(context.writer().append(next)));
            }
        } else if (renewal.append().isCompletedExceptionally()) {
            discardRenewal();
        } else if (renewal.append().isDone()
                && !renewal.append().isCompletedExceptionally()
                && isNextClaim(offset, renewal.append().join())) {
            session.getRotation().markRenewed(this);
        }
    }

    /**
     * Ends the renewals, so that {@link #getClaim} no longer changes. Returns false, and does nothing, while an append
     * is in flight.
     */
    boolean stopRenewals() {
        if (!getCurrent().append().isDone()
                || (renewal != null && !renewal.append().isDone())) {
            return false;
        }
        session.getRotation().removeClaim(this);
        discardRenewal();
        return true;
    }

    /** Advances the removal of obsolete records, and returns whether none is left. */
    boolean pollRemovals() {
        if (!obsoleteRecords.isEmpty()) {
            obsoleteRecords.removeIf(ClaimRemoval::pollTombstone);
        }
        return obsoleteRecords.isEmpty();
    }

    /** The worker of a claim between the two records would fence only the first. */
    private boolean isNextClaim(long offset, long renewalOffset) {
        return context.control().getPosition() > renewalOffset
                && context.control().getTask(current.claim().partition()).claims().stream()
                        .filter(other -> !other.value().worker().equals(context.worker()))
                        .noneMatch(other -> other.offset() > offset && other.offset() < renewalOffset);
    }

    private Entry getCurrent() {
        if (renewal != null && renewal.claim().sessionId().equals(session.getId())) {
            Entry previous = current;
            current = renewal;
            renewal = null;
            removeRecord(previous);
        }
        return current;
    }

    private void discardRenewal() {
        if (renewal != null) {
            removeRecord(renewal);
            renewal = null;
        }
    }

    private void removeRecord(Entry entry) {
        obsoleteRecords.add(ClaimRemoval.startWithoutFence(entry.claim(), context, scheduling));
        scheduling.scheduleStep(0);
    }
}
