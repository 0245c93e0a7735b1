package dev.attest.protocol;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlView;
import dev.attest.control.ControlWriter;
import dev.attest.control.Logged;
import dev.attest.control.TaskControl;
import dev.attest.control.WorkerId;

/** What claims need from their worker. Thread-safe. */
public record OwnershipContext(WorkerId worker, ControlView control, ControlWriter writer, Fencer fencer) {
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

    /**
     * Starts to abort the transactions of {@code ended} while the report of its end is still being appended. This only
     * shortens the fences of its successors; no claim relies on it.
     */
    public void startFences(WorkerId ended, int taskCount) {
        for (int partition = 0; partition < taskCount; partition++) {
            for (Logged<ControlRecord.Claim> claim : control.getTask(partition).claims()) {
                if (claim.value().worker().equals(ended)) {
                    var unused = fencer.fence(claim.value().sessionId());
                }
            }
        }
    }
}
