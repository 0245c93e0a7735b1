package dev.attest.membership;

import dev.attest.control.ControlRecord.Claim;
import dev.attest.control.Logged;
import dev.attest.control.WorkerId;
import dev.attest.protocol.ClaimRemoval;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Lets a watcher fence a dead worker and remove all its claims. Each successor fences too, and continues after its own
 * fence or this tombstone, whichever comes first ({@code journal/suspicions.md}).
 */
final class DeadClaimRemover {
    private static final long SEARCH_INTERVAL_MS = 3_000;

    /** Below Kafka's default {@code connections.max.idle.ms}. */
    private static final long PREPARATION_INTERVAL_MS = 120_000;

    private final MembershipContext context;
    private final Map<Claim, ClaimRemoval> removals = new LinkedHashMap<>();
    private final Map<UUID, Long> preparationTimesMs = new HashMap<>();
    private long nextSearchMs = Long.MIN_VALUE;

    DeadClaimRemover(MembershipContext context) {
        this.context = context;
    }

    /** Keeps the connections open that a fence of {@code worker} needs, so that it ends before the successors' claims. */
    void prepareRemovals(WorkerId worker, long nowMs) {
        if (nowMs >= nextSearchMs) {
            nextSearchMs = nowMs + SEARCH_INTERVAL_MS;
            preparationTimesMs.values().removeIf(timeMs -> nowMs - timeMs >= PREPARATION_INTERVAL_MS);
            for (Claim claim : listClaims(worker)) {
                if (preparationTimesMs.putIfAbsent(claim.sessionId(), nowMs) == null) {
                    context.log().prepareTakeover(context.topics().getControl(), claim.sessionId());
                }
            }
        }
    }

    void startRemovals(WorkerId dead) {
        for (Claim claim : listClaims(dead)) {
            removals.computeIfAbsent(
                    claim, key -> ClaimRemoval.startWithFence(key, context.ownership(), context.scheduling()));
        }
    }

    private List<Claim> listClaims(WorkerId worker) {
        List<Claim> claims = new ArrayList<>();
        for (int partition = 0; partition < context.taskCount(); partition++) {
            for (Logged<Claim> claim : context.control().getTask(partition).claims()) {
                if (claim.value().worker().equals(worker)) {
                    claims.add(claim.value());
                }
            }
        }
        return claims;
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
