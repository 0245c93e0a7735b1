package dev.attest.faults.simulation.invariant;

import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;
import dev.attest.store.CommitHash;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;

/**
 * Each commit is the child of the task's last one, and its outputs are exactly the model's results for the committed
 * input between their positions. Between damage and its repair, the oracle judges its choice of a parent. This invariant extends the {@link History}, so it precedes those that read it.
 */
public record ExactlyOnce(History history) implements Invariant {
    @Override
    public void check(Event event) {
        if (event instanceof Event.LogDamaged damaged) {
            history.markLogDamaged(damaged.partitions());
        } else if (event instanceof Event.LogRepaired || event instanceof Event.ResultsExact) {
            history.markLogRepaired();
        } else if (event instanceof Event.WorkerStarted started) {
            history.addWorker(started.id(), started.fetchedRecords());
        } else if (event instanceof Event.Committed committed) {
            CommitPoint last = history.getLastCommit(committed.partition());
            CommitHeader header = committed.commit().header();
            Invariant.require(
                    !history.isIntact(committed.partition(), last)
                            || (header.parentHash()
                                            .equals(
                                                    last == null
                                                            ? CommitHash.NONE
                                                            : last.header().hash())
                                    && header.sequence()
                                            == (last == null ? 1 : last.header().sequence() + 1)),
                    () -> "the commit is not the child of the last one, " + last);
            history.addCommit(committed);
        }
    }
}
