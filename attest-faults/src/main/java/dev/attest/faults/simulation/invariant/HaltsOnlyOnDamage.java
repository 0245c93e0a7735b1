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
            Invariant.require(damagedPartitions.contains(halt.partition()), () -> "the log is intact");
        } else if (event instanceof Event.VerdictGiven given && given.verdict().kind() == Verdict.Kind.HALT) {
            Invariant.require(
                    given.hasHadDiskFault()
                            || given.verdict().reason().contains(Workload.INJECTED_FAILURE)
                            || damagedPartitions.contains(given.copy().partition()),
                    () -> "the log and the disk are intact");
        }
    }
}
