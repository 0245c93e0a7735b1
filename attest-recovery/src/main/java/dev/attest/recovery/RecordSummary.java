package dev.attest.recovery;

import dev.attest.execution.ReplayDigest.ResultHash;
import org.jspecify.annotations.Nullable;

/**
 * What an input record and its result have in common.
 *
 * @param inputOffset for a result, in the topic that the task read at that time
 * @param isRemoved whether this is a result that an operator has decided, which a replay would not reproduce
 * @param resultHash null for an input record
 * @param inputPartition -1 for an input record
 */
record RecordSummary(
        long inputOffset,
        int keyHash,
        @Nullable String id,
        long timestampMs,
        boolean isRemoved,
        boolean isDuplicate,
        @Nullable ResultHash resultHash,
        int inputPartition) {
    RecordSummary(long inputOffset, int keyHash, @Nullable String id, long timestampMs, boolean isRemoved) {
        this(inputOffset, keyHash, id, timestampMs, isRemoved, false, null, -1);
    }

    /** Returns whether this result has added its ID to the state. */
    boolean isAccepted() {
        return id != null && !isDuplicate;
    }

    /** Like {@link #isResultOf}, but a rejection matches only an invalid value with its key and its timestamp. */
    boolean isCertainResultOf(RecordSummary input, boolean comparesTimestamps) {
        return isResultOf(input, comparesTimestamps)
                && (id != null
                        || (input.id == null
                                && keyHash == input.keyHash
                                && (!comparesTimestamps || timestampMs == input.timestampMs)));
    }

    /** Compares the content, not the offsets. A result without an ID can have lost its key and its timestamp. */
    boolean isResultOf(RecordSummary input, boolean comparesTimestamps) {
        boolean hasTimestamp = !comparesTimestamps || timestampMs == input.timestampMs || input.timestampMs <= 0;
        return id == null
                ? (keyHash == input.keyHash && hasTimestamp)
                        || (input.id == null && (keyHash == input.keyHash || hasTimestamp))
                : id.equals(input.id) && keyHash == input.keyHash && hasTimestamp;
    }
}
