package dev.attest.execution;

import dev.attest.store.CommitField;
import dev.attest.store.InputProgress;

/**
 * Whether a task's input has agreed with its workers' clock while the brokers' clock was over an hour ahead of both. A
 * later owner with a slower clock could otherwise take the task's lead for proof that its own clock is the wrong one.
 */
public record ClockDispute(boolean isOpen) {
    private static final CommitField<ClockDispute> FIELD = new CommitField<>(11, ClockDispute.class);

    static boolean isOpenIn(InputProgress progress) {
        ClockDispute dispute = progress.findField(FIELD);
        return dispute != null && dispute.isOpen;
    }

    /** Opens or closes the dispute of {@code progress}. {@code brokerTimeMs} is negative if it is unknown. */
    static InputProgress updateField(InputProgress progress, long taskTimeMs, long workerTimeMs, long brokerTimeMs) {
        boolean wasOpen = isOpenIn(progress);
        boolean isOpen = brokerTimeMs > workerTimeMs + TaskTime.MAX_LEAD_MS
                && (wasOpen
                        || (Math.abs(taskTimeMs - workerTimeMs) <= TaskTime.MAX_LEAD_MS
                                && brokerTimeMs > taskTimeMs + TaskTime.MAX_LEAD_MS));
        return brokerTimeMs < 0 || isOpen == wasOpen ? progress : progress.withField(FIELD, new ClockDispute(isOpen));
    }
}
