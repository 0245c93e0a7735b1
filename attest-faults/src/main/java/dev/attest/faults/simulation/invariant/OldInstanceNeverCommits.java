package dev.attest.faults.simulation.invariant;

import dev.attest.faults.simulation.history.Event;
import java.util.HashMap;
import java.util.Map;

/** Once a task instance has started, no instance with an earlier claim commits. While Kafka can have lost claims or fences, the oracle judges such a commit by its results. */
public final class OldInstanceNeverCommits implements Invariant {
    private final Map<Integer, Long> newestStartedClaims = new HashMap<>();

    private boolean mayLackFences;
    private boolean isRestarted;

    @Override
    public void check(Event event) {
        if (event instanceof Event.Verified verified) {
            newestStartedClaims.merge(verified.copy().partition(), verified.claimOffset(), Math::max);
        } else if (event instanceof Event.LogDamaged damaged
                && damaged.kind().matches(".*(CONTROL|TRANSACTION_STATE)")) {
            mayLackFences = true;
        } else if (event instanceof Event.LogRepaired || event instanceof Event.ResultsExact) {
            mayLackFences = false;
            isRestarted = true;
            newestStartedClaims.clear();
        } else if (event instanceof Event.Committed committed && !mayLackFences) {
            long newest = newestStartedClaims.getOrDefault(
                    committed.partition(),
                    isRestarted ? committed.commit().header().claimOffset() : -1L);
            Invariant.require(
                    committed.commit().header().claimOffset() == newest,
                    () -> "the newest instance that has started has claim " + newest);
        }
    }
}
