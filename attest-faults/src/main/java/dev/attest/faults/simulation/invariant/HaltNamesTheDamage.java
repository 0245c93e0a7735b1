package dev.attest.faults.simulation.invariant;

import dev.attest.control.ControlRecord;
import dev.attest.control.HaltCause;
import dev.attest.faults.simulation.history.Event;
import java.util.Set;
import java.util.TreeSet;

/** The cause of a halt is one that the damage so far can have. */
public final class HaltNamesTheDamage implements Invariant {
    public static final String TEAR_NOTE = "transaction torn";

    private final Set<String> damageKinds = new TreeSet<>();
    private boolean hasTear;

    @Override
    public void check(Event event) {
        if (event instanceof Event.LogDamaged damaged) {
            damageKinds.add(damaged.kind());
        } else if (event instanceof Event.Noted noted) {
            hasTear |= noted.name().equals(TEAR_NOTE);
        } else if (event instanceof Event.FirstStartRefused) {
            Invariant.require(
                    damageKinds.stream().anyMatch(kind -> kind.endsWith("_CONTROL")),
                    () -> "the control topic is intact");
        } else if (event instanceof Event.ControlAppended appended
                && appended.record() instanceof ControlRecord.Halt halt) {
            // Such a halt follows an election without a loss too, and says so. Deleted evidence also prevents the
            // repair of a tear.
            String regex = getKindRegex(halt.cause())
                    + (halt.reason().contains("can have lost commits")
                                    || (hasTear && halt.cause() instanceof HaltCause.LostResults)
                            ? "|TRIM_(OUTPUT|MANAGED)"
                            : "");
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
