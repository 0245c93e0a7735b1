package dev.attest.faults.simulation.invariant;

import dev.attest.faults.simulation.history.Copy;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;
import dev.attest.store.CommitPoint;
import dev.attest.store.Evidence;

/**
 * A store that opens as intact names a commit of the log. Unless a fault has changed its files, it is never damaged or
 * foreign, and has at least the commit that it last reported as durable.
 */
public record EvidenceIsTrue(History history) implements Invariant {
    @Override
    public void check(Event event) {
        if (event instanceof Event.StoreOpened opened) {
            Copy copy = opened.copy();
            CommitPoint commit = opened.lastCommit();
            Invariant.require(
                    commit == null || history.isCommitted(copy.partition(), commit),
                    () -> "the manifest names a commit that was not committed");
            if (!copy.isDamaged() && opened.evidence().kind() != Evidence.Kind.FOREIGN) {
                Invariant.require(
                        opened.evidence().kind() != Evidence.Kind.DAMAGED, () -> "no fault damaged the files");
                long durableSequence = copy.disk().durableSequences().getOrDefault(copy.partition(), 0L);
                Invariant.require(
                        (commit == null ? 0 : commit.header().sequence()) >= durableSequence,
                        () -> "commit " + durableSequence + " was reported as durable");
            }
        }
    }
}
