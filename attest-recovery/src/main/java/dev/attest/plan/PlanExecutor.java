package dev.attest.plan;

import java.util.Set;
import java.util.function.Consumer;

/**
 * Observes, plans, fences, observes again and applies.
 *
 * @param acceptedHashes the {@linkplain Plan#computeHash hashes} of the plans whose losses the operator accepts
 */
public record PlanExecutor(Set<String> acceptedHashes, Consumer<String> printer) {
    /** A fence can complete a commit or repair a torn one, which changes the plan once each. */
    private static final int MAX_FENCE_COUNT = 4;

    /**
     * Applies the first plan that a fence leaves unchanged, and returns it. Blocks.
     *
     * @throws AcceptanceRequiredException before any step, if that plan has a loss that is not accepted
     * @throws RefusalException if there is no plan, or after the steps of a plan with refusals
     */
    public Plan executePlan(Planner planner) {
        Plan plan = planner.createPlan();
        for (int fenceCount = 0; fenceCount < MAX_FENCE_COUNT; fenceCount++) {
            if (!planner.isFenceHarmless()) {
                requireAcceptance(plan);
            }
            String hash = plan.computeHash();
            if (planner.fenceWriters()) {
                plan = planner.createPlan();
            }
            if (plan.computeHash().equals(hash)) {
                requireAcceptance(plan);
                applySteps(planner, plan);
                return plan;
            }
        }
        throw new RefusalException("the plan has changed after each of " + MAX_FENCE_COUNT
                + " fences. Stop any other command of this application, and run this one again");
    }

    /** Prints the steps and throws {@link AcceptanceRequiredException} if {@code plan} has a loss that is not accepted. */
    public void requireAcceptance(Plan plan) {
        if (plan.needsAcceptance() && !acceptedHashes.contains(plan.computeHash())) {
            plan.steps().forEach(step -> printer.accept("Would " + step.description()));
            throw new AcceptanceRequiredException(plan);
        }
    }

    private void applySteps(Planner planner, Plan plan) {
        plan.losses().forEach(loss -> printer.accept("Accepted: " + loss));
        planner.recordLosses(plan);
        for (Plan.Step step : plan.steps()) {
            step.change().run();
            printer.accept("Done: " + step.description());
        }
        planner.recordLosses(plan);
        plan.throwRefusals();
    }
}
