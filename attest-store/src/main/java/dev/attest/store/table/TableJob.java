package dev.attest.store.table;

/** Background work of one table. A job that fails or is cancelled is never installed, and its table is discarded. */
public interface TableJob {
    /** Returns the approximate number of bytes that {@link #run} reads, for the rate limit. */
    long getCostBytes();

    /** Returns the approximate number of bytes that a merge writes, for which the disk must have space. */
    default long getOutputBytes() {
        return 0;
    }

    /** Runs on a background thread, on data that the store's thread no longer modifies. */
    void run(JobContext context);

    /** Runs on the store's thread after {@link #run}, and switches the table to the result. */
    void install();
}
