package dev.attest.placement.plan;

import dev.attest.control.ControlRecord;
import dev.attest.control.Logged;
import java.util.ArrayList;
import java.util.List;

/** Decides which claims an owner may fence. A fence interrupts every task of the session, so it is the last resort. */
final class ClaimRevoker {

    private ClaimRevoker() {}

    static List<Long> listRevokedClaims(Draft draft, DraftTask task, ControlRecord.Placement current) {
        DraftWorker owner = task.owner;
        if (owner == null || task.state.control().claims().isEmpty()) {
            return List.of();
        }
        boolean isReleaseOverdue = owner.member.id().equals(current.owner()) && task.state.isReleaseOverdue();
        List<Long> offsets = new ArrayList<>();
        for (Logged<ControlRecord.Claim> claim : task.state.control().claims()) {
            DraftWorker holder = draft.getWorker(claim.value().worker());
            if (holder != owner
                    && (holder.hasFailed()
                            || isReleaseOverdue
                            || current.revokedClaims().contains(claim.offset()))) {
                offsets.add(claim.offset());
            }
        }
        return offsets;
    }
}
