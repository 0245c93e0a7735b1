package dev.attest.faults.simulation.invariant;

import dev.attest.control.ControlRecord;
import dev.attest.faults.simulation.history.Event;

/** After the runbook's steps, no copy finds damage again. */
public final class RunbookEndsTheHalt implements Invariant {
    private boolean isRepaired;

    @Override
    public void check(Event event) {
        isRepaired |= event instanceof Event.LogRepaired;
        if (event instanceof Event.ControlAppended appended && appended.record() instanceof ControlRecord.Halt) {
            Invariant.require(!isRepaired, () -> "the operator has followed the runbook");
        }
    }
}
