package dev.attest.faults.simulation.invariant;

import dev.attest.faults.simulation.history.Event;
import java.util.function.Supplier;

/** A property of a simulation's events. Failures are reported under the name of the implementing class. */
public interface Invariant {
    /** Throws {@link AssertionError} if {@code event} breaks the property. */
    void check(Event event);

    static void require(boolean condition, Supplier<String> message) {
        if (!condition) {
            throw new AssertionError(message.get());
        }
    }
}
