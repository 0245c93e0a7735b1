package dev.attest.store.kv;

import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;

/**
 * The change that a run makes to its store: the digests of the store before and after it. From the oldest run to the newest,
 * the transitions lead from the empty store to the committed digest, so a missing, extra or reordered run breaks the chain.
 */
record StateTransition(long before, long after) {
    /** The digest of a store without entries. */
    static final long EMPTY_DIGEST = 0;

    static StateTransition readFrom(ByteReader input) {
        return new StateTransition(input.readLong(), input.readLong());
    }

    void writeTo(ByteWriter output) {
        output.writeLong(before);
        output.writeLong(after);
    }
}
