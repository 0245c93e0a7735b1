package dev.attest.payments;

import dev.attest.api.ByteSlice;
import dev.attest.api.Handover;
import dev.attest.api.Output;
import dev.attest.api.TaskContext;
import java.util.List;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.jspecify.annotations.Nullable;

/** Writes the result of each payment of one input partition, unless the task replays that payment. */
record ResultOutput(
        TaskContext task, int partition, ResultWriter writer, Output<ByteSlice, ByteSlice> results, Handover handover) {
    ResultOutput(TaskContext task, int partition, Output<ByteSlice, ByteSlice> results, Handover handover) {
        this(task, partition, new ResultWriter(partition), results, handover);
    }

    /** The first three arguments are those of the input record. */
    void emitResult(@Nullable ByteSlice key, long offset, long timestampMs, ByteSlice result) {
        if (handover.isReplayed(offset)) {
            byte[] bytes = result.toByteArray();
            handover.reportReplayedResult(
                    offset, PaymentResults.extractDecision(bytes), PaymentResults.extractTotal(bytes));
            return;
        }
        try {
            results.emit(key, result);
        } catch (RecordTooLargeException | InvalidRecordException e) {
            // Huge headers, a huge key, or a null key on a compacted topic must not block the partition.
            boolean isKeyKept = key != null && key.getLength() <= Payments.MAX_ID_BYTES;
            results.emit(isKeyKept ? key : new ByteSlice(), result, timestampMs, List.of());
        }
    }

    /** Like {@link #emitResult}, for a record that is removed, possibly because the output refuses its timestamp. */
    void emitRemoval(@Nullable ByteSlice key, long offset, long timestampMs, ByteSlice result) {
        try {
            emitResult(key, offset, timestampMs, result);
        } catch (InvalidRecordException e) {
            results.emit(key, result, task.getStreamTimeMs(), List.of());
        }
    }
}
