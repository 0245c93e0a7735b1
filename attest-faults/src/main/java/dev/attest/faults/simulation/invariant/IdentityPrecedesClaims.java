package dev.attest.faults.simulation.invariant;

import dev.attest.control.ControlRecord;
import dev.attest.faults.simulation.history.Event;

/** No task is claimed before an identity record exists, or its barrier would look like a lost control topic. */
public final class IdentityPrecedesClaims implements Invariant {
    private boolean hasIdentity;

    @Override
    public void check(Event event) {
        if (event instanceof Event.ControlAppended appended) {
            hasIdentity |= appended.record() instanceof ControlRecord.Identity;
            Invariant.require(
                    hasIdentity || !(appended.record() instanceof ControlRecord.Claim),
                    () -> "no identity is registered");
        }
    }
}
