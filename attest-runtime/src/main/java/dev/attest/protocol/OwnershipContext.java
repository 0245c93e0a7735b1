package dev.attest.protocol;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlView;
import dev.attest.control.ControlWriter;
import dev.attest.control.Logged;
import dev.attest.control.TaskControl;
import dev.attest.control.WorkerId;

/** What claims need from their worker. Thread-safe. */
public record OwnershipContext(WorkerId worker, ControlView control, ControlWriter writer, Fencer fencer) {
    /**
     * Returns whether {@code task} is being transferred to a worker that has not claimed it yet. Until then its previous
     * owner runs it.
     */
    public boolean isAwaitingReceiver(TaskControl task) {
        WorkerId owner =
                task.placement() == null ? null : task.placement().value().owner();
        return owner != null
                && !owner.equals(worker)
                && task.claims().stream()
                        .noneMatch(claim -> claim.value().worker().equals(owner));
    }

    /** Returns whether the placement makes this worker the owner and lets it fence every claim below {@code offset}. */
    public boolean mayFenceClaimsBefore(TaskControl task, long offset) {
        Logged<ControlRecord.Placement> placement = task.placement();
        return placement != null
                && task.isOwner(worker)
                && task.claims().stream()
                        .allMatch(claim -> claim.offset() >= offset
                                || claim.value().worker().equals(worker)
                                || placement.value().revokedClaims().contains(claim.offset()));
    }
}
