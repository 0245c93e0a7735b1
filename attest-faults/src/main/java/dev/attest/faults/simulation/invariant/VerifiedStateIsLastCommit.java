package dev.attest.faults.simulation.invariant;

import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;
import dev.attest.store.CommitPoint;

/**
 * A task starts on exactly the model's state at a commit, and only a later claim can have committed past it. That later
 * claim has fenced it, as {@link OldInstanceNeverCommits} checks.
 */
public record VerifiedStateIsLastCommit(History history) implements Invariant {
    @Override
    public void check(Event event) {
        if (event instanceof Event.Verified verified) {
            int partition = verified.copy().partition();
            CommitPoint commit = verified.store().getLastCommit();
            CommitPoint next = history.getNextCommit(partition, commit);
            Invariant.require(
                    next == null
                            || !history.isIntact(partition, next)
                            || history.getClaimOffset(next) > verified.claimOffset(),
                    () -> "the store lacks " + next);
            history.checkState(partition, verified.store().readCommitted(), commit);
        }
    }
}
