package dev.attest.faults.simulation;

import dev.attest.control.ControlRecord;
import dev.attest.faults.simulation.history.Event;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * Selects the events that a settled application must not have: every transition and control record, except for the
 * renewal of a claim whose session has reached its epoch limit. The simulated limit is as low as 2 commits.
 */
final class PlacementChanges {
    private record KeyedClaim(String key, UUID sessionId) {}

    private final Predicate<UUID> hasReachedEpochLimit;

    /** By the high bits of the nonce, which a renewal keeps. */
    private final Map<Long, KeyedClaim> latestClaims = new HashMap<>();

    private final Set<String> renewedKeys = new HashSet<>();

    /** {@code hasReachedEpochLimit} takes a session ID. */
    PlacementChanges(Predicate<UUID> hasReachedEpochLimit) {
        this.hasReachedEpochLimit = hasReachedEpochLimit;
    }

    /** Returns whether {@code event} is a change. Call it once for each event, in order. */
    boolean detectChange(Event event) {
        if (!(event instanceof Event.ControlAppended appended)) {
            return event instanceof Event.Transitioned;
        }
        if (!(appended.record() instanceof ControlRecord.Claim claim)) {
            return appended.record() != null || !renewedKeys.remove(appended.key());
        }
        KeyedClaim previous = latestClaims.put(
                claim.nonce().getMostSignificantBits(), new KeyedClaim(appended.key(), claim.sessionId()));
        if (previous == null || !hasReachedEpochLimit.test(previous.sessionId())) {
            return true;
        }
        renewedKeys.add(previous.key());
        return false;
    }
}
