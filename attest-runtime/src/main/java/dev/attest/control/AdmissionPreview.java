package dev.attest.control;

import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlRecord.Identity;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.program.Program;
import dev.attest.runtime.BlockingScheduling;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the checks of a starting worker without its writes. Blocks.
 *
 * @param description has the {@code absentTopics} as a worker would create them
 * @param control is null if its topic is absent
 */
public record AdmissionPreview(
        Log log,
        Program program,
        LogDescription description,
        Set<String> absentTopics,
        @Nullable ControlReader control,
        RegistrationContext context,
        BlockingScheduling scheduling) {

    /** Returns why no task would run, or null. Throws {@link ConfigurationException} if the worker would be refused. */
    public @Nullable String findObjection() {
        if (control == null) {
            return checkFirstStart(new ControlState());
        }
        waitUntil("the end of the control topic", () -> control.isCaughtUp() || control.getFault() != null);
        if (control.getFault() != null) {
            return control.getFault();
        }
        if (control.getIdentities().isEmpty()) {
            return checkFirstStart(control);
        }
        try (LogMonitor monitor = new LogMonitor(log, program, control, scheduling, /* intervalMs= */ 0, context)) {
            waitUntil("the checks of the definition", () -> monitor.pollChecks(description));
            return monitor.getFault();
        }
    }

    private @Nullable String checkFirstStart(ControlView view) {
        Identity actual = Identities.createIdentity(program.getTopics(), description, program.getStores());
        FirstStartCheck earlierRun =
                new FirstStartCheck(log, program, actual, absentTopics, context, view, () -> {}, scheduling);
        waitUntil(
                "the search for an earlier run",
                () -> earlierRun.getHaltReason() != null || earlierRun.poll() != FirstStartCheck.Result.PENDING);
        if (earlierRun.getHaltReason() != null) {
            return earlierRun.getHaltReason();
        }
        if (earlierRun.poll() == FirstStartCheck.Result.CONTROL_TOPIC_LOST) {
            return IdentityRegistration.describeLostControlTopic(program.getTopics());
        }
        StartProposal starts = new StartProposal(log, program, view, scheduling, context.nonces());
        waitUntil("the start position", starts::pollOffsets);
        FirstStartAdmission admission =
                new FirstStartAdmission(log, program, actual, context.firstStart(), starts::getStartOffset, scheduling);
        waitUntil("the search for existing results", admission::poll);
        return admission.getRefusal();
    }

    private void waitUntil(String subject, BooleanSupplier condition) {
        scheduling.waitUntil(subject, () -> {
            if (control != null) {
                control.poll(task -> {});
            }
            return condition.getAsBoolean();
        });
    }
}
