package dev.attest.migration;

/** A kind of loss that a {@link Cutover} checks for, with the option that waives those checks. */
public enum Risk {
    SKIPPED_RESULTS("--skip-results"),
    DIFFERENT_RESULTS("--accept-different-results"),
    MISSING_IMPORTS("--accept-missing-imports"),
    PROVISIONAL_RESULTS("--accept-provisional-results"),
    SHORTER_WINDOW("--accept-shorter-window");

    private final String option;

    Risk(String option) {
        this.option = option;
    }

    String getOption() {
        return option;
    }
}
