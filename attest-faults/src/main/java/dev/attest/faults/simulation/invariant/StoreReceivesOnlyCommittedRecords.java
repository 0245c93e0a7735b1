package dev.attest.faults.simulation.invariant;

import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;

/** A store applies a commit record only after the brokers have decided to commit it, and with its true offset. */
public record StoreReceivesOnlyCommittedRecords(History history) implements Invariant {
    @Override
    public void check(Event event) {
        if (event instanceof Event.Applying applying) {
            Invariant.require(
                    history.isCommitted(applying.copy().partition(), applying.commit()),
                    () -> "the record is not committed");
        }
    }
}
