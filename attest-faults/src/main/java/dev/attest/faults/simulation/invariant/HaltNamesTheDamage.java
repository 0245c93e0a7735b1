package dev.attest.faults.simulation.invariant;

import dev.attest.control.ControlRecord;
import dev.attest.control.HaltCause;
import dev.attest.faults.simulation.history.Event;
import java.util.Set;
import java.util.TreeSet;

/** The cause of a halt is one that the damage so far can have. */
public final class HaltNamesTheDamage implements Invariant {
    private final Set<String> damageKinds = new TreeSet<>();

    @Override
    public void check(Event event) {
        if (event instanceof Event.LogDamaged damaged) {
            damageKinds.add(damaged.kind());
        } else if (event instanceof Event.FirstStartRefused) {
            Invariant.require(
                    damageKinds.stream().anyMatch(kind -> kind.endsWith("_CONTROL")),
                    () -> "the control topic is intact");
        } else if (event instanceof Event.ControlAppended appended
                && appended.record() instanceof ControlRecord.Halt halt) {
            // Such a halt follows an election without a loss too, and says so.
            String regex = getKindRegex(halt.cause())
                    + (halt.reason().contains("can have lost commits") ? "|TRIM_(OUTPUT|MANAGED)" : "");
            Invariant.require(
                    damageKinds.stream().anyMatch(kind -> kind.matches(regex)), () -> "no damage matches " + regex);
        }
    }

    /** A lost claim or fence can fork the changelog, and a lost decision can abort records in any topic. */
    private static String getKindRegex(HaltCause cause) {
        if (cause instanceof HaltCause.LostCommits || cause instanceof HaltCause.BrokenChain) {
            return ".*_(CHANGELOG|CONTROL|TRANSACTION_STATE)|MIRROR_.*";
        } else if (cause instanceof HaltCause.LostResults lost) {
            return lost.isProven()
                    ? "(TRUNCATE|DELETE)_(OUTPUT|MANAGED|TRANSACTION_STATE)"
                    : ".*_(OUTPUT|MANAGED|TRANSACTION_STATE)|(TRIM|TRUNCATE)_CHANGELOG";
        } else if (cause instanceof HaltCause.OpenTransaction) {
            return "TRUNCATE_(OUTPUT|MANAGED|CHANGELOG|TRANSACTION_STATE)";
        } else if (cause instanceof HaltCause.LostTopics) {
            return ".*_(CHANGELOG|CONTROL)|MIRROR_.*";
        }
        return ".*";
    }
}
