package dev.attest.faults.simulation.invariant;

import dev.attest.control.ControlRecord;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.task.Verdict;
import java.util.HashSet;
import java.util.Set;

/** While the log is intact no halt is published, and a copy halts only after a fault of its own disk, or for an injected unsafe setting or processor failure. */
public final class HaltsOnlyOnDamage implements Invariant {
    private final Set<Integer> damagedPartitions = new HashSet<>();

    @Override
    public void check(Event event) {
        if (event instanceof Event.LogDamaged damaged) {
            damagedPartitions.addAll(damaged.partitions());
        } else if (event instanceof Event.ResultsExact) {
            damagedPartitions.clear();
        } else if (event instanceof Event.ControlAppended appended
                && appended.record() instanceof ControlRecord.Halt halt) {
            // A recovery of other tasks also halts one whose tear no owner has repaired yet, in order to repair it.
            boolean isRepairable =
                    halt.reason().matches(".* is torn: it has committed in \\[.*] and aborted in \\[[^]]*]");
            Invariant.require(
                    isExplained(halt.partition(), halt.reason()) || (isRepairable && !damagedPartitions.isEmpty()),
                    () -> "the log is intact");
        } else if (event instanceof Event.VerdictGiven given && given.verdict().kind() == Verdict.Kind.HALT) {
            Invariant.require(
                    given.hasHadDiskFault()
                            || given.verdict().reason().contains(Workload.INJECTED_FAILURE)
                            || isExplained(
                                    given.copy().partition(), given.verdict().reason()),
                    () -> "the log and the disk are intact");
        }
    }

    /** The search of a shared output cannot tell which task has lost a commit. */
    private boolean isExplained(int partition, String reason) {
        return damagedPartitions.contains(partition)
                || (!damagedPartitions.isEmpty() && reason.contains("unless they are those of another task"));
    }
}
