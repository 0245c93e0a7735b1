package dev.attest.membership;

import dev.attest.control.ControlRecord.Claim;
import dev.attest.control.Logged;
import dev.attest.control.WorkerId;
import dev.attest.protocol.ClaimRemoval;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Lets a watcher fence a dead worker and remove all its claims. Each successor fences too, and continues after its own
 * fence or this tombstone, whichever comes first ({@code journal/suspicions.md}).
 */
final class DeadClaimRemover {
    private final MembershipContext context;
    private final Map<Claim, ClaimRemoval> removals = new LinkedHashMap<>();

    DeadClaimRemover(MembershipContext context) {
        this.context = context;
    }

    void startRemovals(WorkerId dead) {
        for (int partition = 0; partition < context.taskCount(); partition++) {
            for (Logged<Claim> claim : context.control().getTask(partition).claims()) {
                if (claim.value().worker().equals(dead)) {
                    removals.computeIfAbsent(
                            claim.value(),
                            key -> ClaimRemoval.startWithFence(key, context.ownership(), context.scheduling()));
                }
            }
        }
    }

    void pollRemovals() {
        removals.entrySet()
                .removeIf(entry -> !isLive(entry.getKey()) || entry.getValue().pollTombstone());
    }

    private boolean isLive(Claim claim) {
        return context.control().getTask(claim.partition()).claims().stream()
                .anyMatch(live -> live.value().equals(claim));
    }
}
