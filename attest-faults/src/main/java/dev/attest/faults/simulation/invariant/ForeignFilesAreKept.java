package dev.attest.faults.simulation.invariant;

import dev.attest.faults.simulation.history.Event;
import dev.attest.store.Evidence;

/** A task directory of another cluster is reported as foreign and never wiped. */
public final class ForeignFilesAreKept implements Invariant {
    @Override
    public void check(Event event) {
        if (event instanceof Event.StoreOpened opened && opened.copy().isForeign()) {
            Invariant.require(opened.evidence().kind() == Evidence.Kind.FOREIGN, () -> "the files are foreign");
        } else if (event instanceof Event.Wiping wiping) {
            Invariant.require(!wiping.copy().isForeign(), () -> "the files are foreign");
        }
    }
}
