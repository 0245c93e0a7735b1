package dev.attest.execution;

import dev.attest.store.CommitField;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputProgress;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Whether a task's input has agreed with its workers' clock while the brokers' clock was over an hour ahead of both. A
 * later owner with a slower clock could otherwise take the task's lead for proof that its own clock is the wrong one.
 */
public record ClockDispute(boolean isOpen) {
    private static final CommitField<ClockDispute> FIELD = new CommitField<>(11, ClockDispute.class);

    /** Marks an open dispute below feature level 4, which permits no field. */
    private static final String ATTRIBUTE_NAME = "clock-dispute";

    static boolean isOpenIn(InputProgress progress) {
        ClockDispute dispute = progress.findField(FIELD);
        return dispute == null ? progress.attributes().containsKey(ATTRIBUTE_NAME) : dispute.isOpen;
    }

    /** Opens or closes the dispute of {@code progress}. {@code brokerTimeMs} is negative if it is unknown. */
    static InputProgress updateField(
            InputProgress progress, FeatureLevel level, long taskTimeMs, long workerTimeMs, long brokerTimeMs) {
        boolean wasOpen = isOpenIn(progress);
        boolean isOpen = brokerTimeMs > workerTimeMs + TaskTime.MAX_LEAD_MS
                && (wasOpen
                        || (Math.abs(taskTimeMs - workerTimeMs) <= TaskTime.MAX_LEAD_MS
                                && brokerTimeMs > taskTimeMs + TaskTime.MAX_LEAD_MS));
        if (brokerTimeMs < 0 || isOpen == wasOpen) {
            return progress;
        }
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        attributes.remove(ATTRIBUTE_NAME);
        if (level.isAtLeast(FeatureLevel.LEVEL_4)) {
            return progress.withAttributes(attributes).withField(FIELD, new ClockDispute(isOpen));
        }
        if (isOpen) {
            attributes.put(ATTRIBUTE_NAME, "1");
        }
        return progress.withAttributes(attributes);
    }
}
