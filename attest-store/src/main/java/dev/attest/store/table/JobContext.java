package dev.attest.store.table;

import dev.attest.store.io.BlockFileWriter;

/** What a {@link TableJob} may do on its thread. */
public interface JobContext {
    /** Creates a file with a random ID. The task store closes it, and deletes it unless the table lists it after install. */
    BlockFileWriter createFile();

    /** Throws if the store was closed or wiped. Writers call it on their own; long loops that only read must call it. */
    void checkCancelled();

    /** Called between the reads of a load. Waits briefly if the lookups of this worker are more urgent. */
    default void yieldToLookups() {
        checkCancelled();
    }
}
