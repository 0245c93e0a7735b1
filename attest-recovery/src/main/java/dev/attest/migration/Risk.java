package dev.attest.migration;

import dev.attest.control.InputRange;
import dev.attest.plan.Loss;
import java.util.List;

/** A group of losses that a {@link Cutover} checks for, with the option that waives those checks. */
public enum Risk {
    SKIPPED_RESULTS("--skip-results", Loss.Kind.MISSING_RESULTS),
    REPEATED_RESULTS("--repeat-results", Loss.Kind.REPEATED_RESULTS),
    DIFFERENT_RESULTS("--accept-different-results", Loss.Kind.INCOMPLETE_STATE),
    MISSING_IMPORTS("--accept-missing-imports", Loss.Kind.MISSING_IMPORTS),
    PROVISIONAL_RESULTS("--accept-provisional-results", Loss.Kind.UNVERIFIED_RESULTS),
    MISSING_ERASURES("--accept-missing-erasures", Loss.Kind.INCOMPLETE_STATE),
    LATE_EXPIRY("--late-expiry", Loss.Kind.LATE_EXPIRY),
    SHORTER_WINDOW("--accept-shorter-window", Loss.Kind.INCOMPLETE_STATE);

    private final String option;
    private final Loss.Kind kind;

    Risk(String option, Loss.Kind kind) {
        this.kind = kind;
        this.option = option;
    }

    String getOption() {
        return option;
    }

    Loss createLoss(int task, String description, InputRange... inputs) {
        return new Loss(kind, task, List.of(inputs), description);
    }
}
