package dev.attest.plan;

import java.util.stream.Collectors;

/** A plan has losses that the operator has not accepted. None of its steps has run. */
public final class AcceptanceRequiredException extends IllegalStateException {
    private final transient Plan plan;

    AcceptanceRequiredException(Plan plan) {
        super("the plan is not exact, and was not applied. To accept these losses, repeat the command with --accept "
                + plan.computeHash()
                + plan.unacceptedLosses().stream().map(loss -> "\n  " + loss).collect(Collectors.joining()));
        this.plan = plan;
    }

    public Plan getPlan() {
        return plan;
    }
}
