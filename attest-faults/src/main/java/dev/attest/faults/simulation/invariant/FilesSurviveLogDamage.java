package dev.attest.faults.simulation.invariant;

import dev.attest.faults.simulation.history.Event;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/** Once the log has lost data of a task, its copies can be the last ones, and none is wiped before the repair. */
public final class FilesSurviveLogDamage implements Invariant {
    private final Set<Integer> damagedPartitions = new HashSet<>();

    private final Predicate<Event.Committed> isRebuildable;

    /** {@code isRebuildable} tells whether the changelog holds a commit's rebuild start. */
    public FilesSurviveLogDamage(Predicate<Event.Committed> isRebuildable) {
        this.isRebuildable = isRebuildable;
    }

    @Override
    public void check(Event event) {
        if (event instanceof Event.LogDamaged damaged) {
            damagedPartitions.addAll(damaged.partitions());
        } else if (event instanceof Event.LogRepaired || event instanceof Event.ResultsExact) {
            damagedPartitions.clear();
        } else if (event instanceof Event.Committed committed && isRebuildable.test(committed)) {
            damagedPartitions.remove(committed.partition());
        } else if (event instanceof Event.Wiping wiping) {
            Invariant.require(!damagedPartitions.contains(wiping.copy().partition()), () -> "the log is damaged");
        }
    }
}
