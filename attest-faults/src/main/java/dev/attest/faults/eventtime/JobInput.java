package dev.attest.faults.eventtime;

import java.util.List;

/**
 * One source record of a random job.
 *
 * @param batch see {@link RandomJob.Arrival#BATCHES}; otherwise 0
 * @param arrivalMs the time of its append after the job's start. Records with 0 precede the first worker
 * @param transactionMs the time for which its transaction stays open, or 0 if it has none
 */
public record JobInput(
        int id,
        String source,
        int partition,
        Message message,
        long timestampMs,
        int batch,
        long arrivalMs,
        long transactionMs,
        boolean isAborted) {

    /** Returns the time by which all {@code inputs} are appended, and their transactions have ended. */
    public static long computePeriodMs(List<JobInput> inputs) {
        return inputs.stream()
                .mapToLong(input -> input.arrivalMs + input.transactionMs)
                .max()
                .orElse(0);
    }

    /** Returns the key that a table stores the record under. */
    String getRowKey() {
        return Integer.toString(message.key() % 3);
    }

    /** Returns whether a table deletes the key. */
    boolean isTombstone() {
        return message.digest() % 5 == 0;
    }
}
