package dev.attest.harness.check;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a check has found so far.
 *
 * @param violations the first few of {@code violationCount}
 */
public record CheckReport(
        long acceptedCount, long duplicateCount, long rejectedCount, long violationCount, List<Violation> violations) {
    static final int MAX_LISTED_VIOLATIONS = 20;
    static final CheckReport EMPTY = new CheckReport(0, 0, 0, 0, List.of());

    public boolean isValid() {
        return violationCount == 0;
    }

    /** Returns the number of results that equal the model's. */
    public long getCorrectCount() {
        return acceptedCount + duplicateCount + rejectedCount;
    }

    CheckReport merge(CheckReport other) {
        return new CheckReport(
                acceptedCount + other.acceptedCount,
                duplicateCount + other.duplicateCount,
                rejectedCount + other.rejectedCount,
                violationCount + other.violationCount,
                Stream.concat(violations.stream(), other.violations.stream())
                        .limit(MAX_LISTED_VIOLATIONS)
                        .toList());
    }

    @Override
    public String toString() {
        return String.format(
                        Locale.ROOT,
                        "%s: %,d results correct (%,d accepted, %,d duplicate, %,d rejected), %,d violations",
                        isValid() ? "PASSED" : "FAILED",
                        getCorrectCount(),
                        acceptedCount,
                        duplicateCount,
                        rejectedCount,
                        violationCount)
                + violations.stream().map(violation -> "\n  " + violation).collect(Collectors.joining());
    }
}
