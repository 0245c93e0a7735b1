package dev.attest.faults.simulation.invariant;

import dev.attest.control.ControlRecord;
import dev.attest.faults.simulation.history.Event;
import java.util.HashMap;
import java.util.Map;

/** After the runbook's steps, no copy finds damage again. */
public final class RunbookEndsTheHalt implements Invariant {
    private final Map<String, String> reasons = new HashMap<>();
    private boolean isRepaired;

    @Override
    public void check(Event event) {
        isRepaired |= event instanceof Event.LogRepaired;
        if (event instanceof Event.ControlAppended appended) {
            String previous = reasons.remove(appended.key());
            if (appended.record() instanceof ControlRecord.Halt halt) {
                reasons.put(appended.key(), halt.reason());
                // The resume adds this note to a halt before it clears it.
                boolean isNote = previous != null && halt.reason().equals(previous + " [input moved]");
                Invariant.require(!isRepaired || isNote, () -> "the operator has followed the runbook");
            }
        }
    }
}
