package dev.attest.faults.simulation.invariant;

import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;

/** A read of a running task returns exactly the model's state at the commit that it names, whatever is staged. */
public record ReadsSeeCommittedState(History history) implements Invariant {
    @Override
    public void check(Event event) {
        if (event instanceof Event.StateRead read) {
            history.checkState(read.copy().partition(), read.state(), read.commit());
        }
    }
}
