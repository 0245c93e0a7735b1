package dev.attest.faults.simulation.invariant;

import dev.attest.control.ControlRecord;
import dev.attest.faults.simulation.history.Event;
import java.util.HashMap;
import java.util.Map;

/** After the runbook's steps, no copy finds damage again. */
public final class RunbookEndsTheHalt implements Invariant {
    private final Map<String, ControlRecord.Halt> halts = new HashMap<>();
    private boolean isRepaired;

    @Override
    public void check(Event event) {
        isRepaired |= event instanceof Event.LogRepaired;
        if (event instanceof Event.ControlAppended appended) {
            ControlRecord.Halt previous = halts.remove(appended.key());
            if (appended.record() instanceof ControlRecord.Halt halt) {
                halts.put(appended.key(), halt);
                // The resume updates the recovery state of a halt before it clears it.
                boolean isNote = previous != null
                        && halt.reason().equals(previous.reason())
                        && halt.cause().equals(previous.cause())
                        && !halt.recovery().equals(previous.recovery())
                        && halt.recovery()
                                .notes()
                                .containsAll(previous.recovery().notes());
                Invariant.require(!isRepaired || isNote, () -> "the operator has followed the runbook");
            }
        }
    }
}
