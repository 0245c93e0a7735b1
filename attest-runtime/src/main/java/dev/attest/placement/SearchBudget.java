package dev.attest.placement;

import java.util.function.LongSupplier;

/**
 * Bounds one stage of a plan, which runs between two heartbeats of the coordinator. The next plan continues the search. The
 * time limit applies when the code is not compiled yet, or the core is shared.
 */
final class SearchBudget {
    private final LongSupplier clockMs;
    private final long deadlineMs;
    private int remainingVisitCount;

    SearchBudget(PlannerSettings settings, LongSupplier clockMs) {
        this.clockMs = clockMs;
        deadlineMs = clockMs.getAsLong() + settings.maxStageMs();
        remainingVisitCount = settings.maxVisitCount();
    }

    void addVisits(int count) {
        remainingVisitCount -= count;
    }

    boolean isExhausted() {
        return remainingVisitCount <= 0 || clockMs.getAsLong() >= deadlineMs;
    }
}
