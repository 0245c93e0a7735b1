package dev.attest.api;

/**
 * A processor with a fast path that creates no object for a record. It parses a whole batch in one loop, announces the batch's
 * lookups in another, and then processes each record from what it has prepared. Each record is still a call of its own, with its
 * own stream time, atomicity and retries.
 *
 * <p>The runtime can pass any record to {@link #process} instead, as it does after a failure, so both must have the same effect.
 */
public interface BatchProcessor<K, V> extends Processor<K, V> {
    /** The prepared records of one batch. */
    @FunctionalInterface
    interface PreparedBatch {
        /**
         * Like {@link Processor#process}, for the record at {@code index}. The indexes ascend, and the batch can be abandoned at any.
         *
         * @return false to discard the call's writes and leave this record to {@code process}
         */
        boolean processRecord(int index) throws Exception;
    }

    /** Replaces {@link #prefetch} for the records of {@code batch}. It must not write. If it throws, they go to {@link #process}. */
    PreparedBatch prepareBatch(InputBatch batch);
}
