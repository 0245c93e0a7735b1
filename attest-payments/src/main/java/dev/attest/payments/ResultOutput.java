package dev.attest.payments;

import dev.attest.api.Handover;
import dev.attest.api.InputRecord;
import dev.attest.api.Output;
import dev.attest.api.TaskContext;
import java.util.List;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;

/** Writes the result of each payment of one input partition, unless the task replays that payment. */
record ResultOutput(
        TaskContext task, int partition, ResultWriter writer, Output<byte[], byte[]> results, Handover handover) {
    ResultOutput(TaskContext task, int partition, Output<byte[], byte[]> results, Handover handover) {
        this(task, partition, new ResultWriter(partition), results, handover);
    }

    void emitResult(InputRecord<byte[], ?> record, byte[] result) {
        if (handover.isReplayed(record.getOffset())) {
            handover.reportReplayedResult(
                    record.getOffset(), PaymentResults.extractDecision(result), PaymentResults.extractTotal(result));
            return;
        }
        try {
            results.emit(record.getKey(), result);
        } catch (RecordTooLargeException | InvalidRecordException e) {
            // Huge headers, a huge key, or a null key on a compacted topic must not block the partition.
            byte[] key = record.getKey();
            boolean isKeyKept = key != null && key.length <= Payments.MAX_ID_BYTES;
            results.emit(isKeyKept ? key : new byte[0], result, record.getTimestampMs(), List.of());
        }
    }

    /** Like {@link #emitResult}, for a record that is removed, possibly because the output refuses its timestamp. */
    void emitRemoval(InputRecord<byte[], ?> record, byte[] result) {
        try {
            emitResult(record, result);
        } catch (InvalidRecordException e) {
            results.emit(record.getKey(), result, task.getStreamTimeMs(), List.of());
        }
    }
}
