package dev.attest.plan;

import dev.attest.control.InputRange;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * One way in which the outcome of a plan differs, or can differ, from exactly one right result for each input.
 *
 * @param task {@link #ALL_TASKS} if the loss is not that of one task
 * @param inputs the affected input, or empty if no evidence bounds it
 * @param description part of the plan's hash, so it names no time and no growing end offset
 */
public record Loss(Kind kind, int task, List<InputRange> inputs, String description) {
    public static final int ALL_TASKS = -1;

    public enum Kind {
        /** The input stays without results. */
        MISSING_RESULTS,
        /** The input gets results again. */
        REPEATED_RESULTS,
        /** No evidence shows whether results are missing or repeat. */
        UNVERIFIED_RESULTS,
        /** The state lacks input that has results, or differs from the one that gave them. */
        INCOMPLETE_STATE,
        /** The state lacks imported rows. */
        MISSING_IMPORTS,
        /** IDs stay in the window for longer than they would have. */
        LATE_EXPIRY,
        /** Records that can be another application's are aborted. */
        ABORTED_RECORDS
    }

    @Override
    public String toString() {
        return (task == ALL_TASKS ? "Every task" : "Task " + task) + ", "
                + kind.name().toLowerCase(Locale.ROOT).replace('_', ' ')
                + (inputs.isEmpty()
                        ? ""
                        : inputs.stream().map(InputRange::toString).collect(Collectors.joining(", ", " for ", "")))
                + ": " + description;
    }
}
