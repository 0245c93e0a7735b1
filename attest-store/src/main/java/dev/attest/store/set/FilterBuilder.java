package dev.attest.store.set;

import dev.attest.store.io.BlockFileWriter;

/** The filter of a run that is being written. */
interface FilterBuilder {
    int getLineCount();

    void addHash(long hash);

    /** Writes all filter blocks, from a block boundary. */
    void writeTo(BlockFileWriter output);
}
