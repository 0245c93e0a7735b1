package dev.attest.faults.simulation.invariant;

import dev.attest.faults.simulation.history.Event;
import java.util.HashMap;
import java.util.Map;

/** Once a task instance has started, no instance with an earlier claim commits. */
public final class OldInstanceNeverCommits implements Invariant {
    private final Map<Integer, Long> newestStartedClaims = new HashMap<>();

    @Override
    public void check(Event event) {
        if (event instanceof Event.Verified verified) {
            newestStartedClaims.merge(verified.copy().partition(), verified.claimOffset(), Math::max);
        } else if (event instanceof Event.LogRepaired repaired && repaired.hasNewControlTopic()) {
            newestStartedClaims.clear();
        } else if (event instanceof Event.Committed committed) {
            long newest = newestStartedClaims.getOrDefault(committed.partition(), -1L);
            Invariant.require(
                    committed.commit().header().claimOffset() == newest,
                    () -> "the newest instance that has started has claim " + newest);
        }
    }
}
