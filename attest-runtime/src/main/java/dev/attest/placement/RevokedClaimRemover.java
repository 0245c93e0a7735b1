package dev.attest.placement;

import dev.attest.control.ControlRecord.Claim;
import dev.attest.control.ControlRecord.Placement;
import dev.attest.control.Logged;
import dev.attest.control.TaskControl;
import dev.attest.membership.MembershipContext;
import dev.attest.protocol.ClaimRemoval;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets the coordinator fence a revoked session once and remove its claims. A broker serves the fences of one session
 * one after another, so leaving them to the new owners would add one fence per owner to the stall. The owners may
 * fence only if the removal is not done within a timeout. A restarted worker fences its predecessor itself, so that
 * a restart of all workers does not wait for one coordinator.
 */
final class RevokedClaimRemover {
    private record Attempt(ClaimRemoval removal, long startMs) {}

    private final MembershipContext context;
    private final Map<Claim, Attempt> attempts = new LinkedHashMap<>();

    RevokedClaimRemover(MembershipContext context) {
        this.context = context;
    }

    void pollRemovals() {
        attempts.values().removeIf(attempt -> attempt.removal().pollTombstone());
    }

    /**
     * Starts to remove the claims that {@code planned} revokes.
     *
     * @return {@code planned} without the revocations that are not due yet, or null if it then changes nothing
     */
    @Nullable
    Placement startRemovals(Placement planned, TaskControl task, long nowMs) {
        Placement current = task.placement() == null ? null : task.placement().value();
        List<Long> revokedClaims = new ArrayList<>();
        for (Logged<Claim> claim : task.claims()) {
            if (!planned.revokedClaims().contains(claim.offset())) {
                continue;
            }
            boolean isRestart = planned.owner() != null
                    && planned.owner().hasSameDirectory(claim.value().worker());
            if (isRestart || (current != null && current.revokedClaims().contains(claim.offset()))) {
                revokedClaims.add(claim.offset());
            } else {
                Attempt attempt = attempts.computeIfAbsent(
                        claim.value(),
                        key -> new Attempt(
                                ClaimRemoval.startWithFence(key, context.ownership(), context.scheduling()), nowMs));
                if (nowMs - attempt.startMs() >= context.settings().getHeartbeatTimeoutMs()) {
                    revokedClaims.add(claim.offset());
                }
            }
        }
        Placement next = new Placement(
                planned.partition(), planned.owner(), planned.standbys(), revokedClaims, planned.target());
        return next.equals(current) && !task.isPlacementDerived() ? null : next;
    }
}
