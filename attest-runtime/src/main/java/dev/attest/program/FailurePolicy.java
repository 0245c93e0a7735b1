package dev.attest.program;

import org.jspecify.annotations.Nullable;

/** Decides which records an {@link Execution} leaves unprocessed. The defaults suit a run whose effects are discarded. */
public interface FailurePolicy {
    FailurePolicy WITHOUT_RETRIES = new FailurePolicy() {};
    String HOLD_REASON = "an earlier call timed out; run 'attest recover retry', 'skip' or 'dead-letter'";

    /** What became of a record that was not processed. */
    enum Outcome {
        DEAD_LETTERED,
        SKIPPED,
        REJECTED
    }

    /** Takes the place of a record's processing, so that no Serde, processor or handler sees it. An input record must match {@code fingerprint}. */
    record Removal(RecordId record, Outcome outcome, String reason, long fingerprint) {
        public Removal(RecordId record, Outcome outcome, String reason) {
            this(record, outcome, reason, RecordFingerprints.UNKNOWN);
        }
    }

    /** Returns the record that must be removed without an attempt, or null. Its removal ends the slice. */
    default @Nullable Removal getRemoval() {
        return null;
    }

    /** Returns the record that must fail with {@link #HOLD_REASON} without an attempt, or null. */
    default @Nullable RecordId getHeldRecord() {
        return null;
    }

    /** Returns whether a further attempt is pointless, so that {@code record} may be dead-lettered. */
    default boolean isPermanent(RecordId record, Throwable cause) {
        return true;
    }

    /** Returns whether {@code record}, whose failure is permanent, has yet to be retried. */
    default boolean needsRetry(RecordId record) {
        return false;
    }

    /** Called when the removal is staged, so again if it does not commit. */
    default void onRemoved(Removal removal) {}
}
