package dev.attest.plan;

import java.util.stream.Collectors;

/** A plan has losses that the operator has not accepted. None of its steps has run. */
public final class AcceptanceRequiredException extends IllegalStateException {
    private final transient Plan plan;

    AcceptanceRequiredException(Plan plan) {
        super("the plan was not applied, because it is not exact. To accept these losses, pass --accept "
                + plan.computeHash()
                + plan.unacceptedLosses().stream().map(loss -> "\n  " + loss).collect(Collectors.joining()));
        this.plan = plan;
    }

    public Plan getPlan() {
        return plan;
    }
}
