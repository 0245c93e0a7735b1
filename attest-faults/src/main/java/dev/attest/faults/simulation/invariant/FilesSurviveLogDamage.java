package dev.attest.faults.simulation.invariant;

import dev.attest.faults.simulation.history.Event;
import java.util.HashSet;
import java.util.Set;

/** Once the log has lost data of a task, its copies can be the last ones, and none is wiped before the repair. */
public final class FilesSurviveLogDamage implements Invariant {
    private final Set<Integer> damagedPartitions = new HashSet<>();

    @Override
    public void check(Event event) {
        if (event instanceof Event.LogDamaged damaged) {
            damagedPartitions.addAll(damaged.partitions());
        } else if (event instanceof Event.LogRepaired) {
            damagedPartitions.clear();
        } else if (event instanceof Event.ChangelogRewritten rewritten) {
            damagedPartitions.remove(rewritten.partition());
        } else if (event instanceof Event.Wiping wiping) {
            Invariant.require(!damagedPartitions.contains(wiping.copy().partition()), () -> "the log is damaged");
        }
    }
}
