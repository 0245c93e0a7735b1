package dev.attest.store.kv;

import org.jspecify.annotations.Nullable;

/** All in-memory versions of one key, so that one hash probe serves every layer. A null value means no entry. */
final class Cell {
    static final int OPEN = 1;
    static final int SEALED = 2;
    static final int MEMTABLE = 4;
    static final int FROZEN = 8;

    final byte[] key;
    final long keyHash;

    @Nullable
    Cell next;

    /** The value seen through both uncommitted layers. */
    byte @Nullable [] current;

    /** The value of the sealed layer, while {@link #SEALED} is set. */
    byte @Nullable [] sealed;

    /** The value at the last applied commit: the only one that a flush reads. */
    byte @Nullable [] committed;

    /** The layers that hold this key. A cell in none of them equals the runs, and can be evicted. */
    byte layers;

    boolean isReferenced;
    boolean isQueued;

    /** False if no run, written or being written, has a live entry for the key, so that it needs no tombstone. */
    boolean mayBeInRuns = true;

    Cell(byte[] key, long keyHash, byte @Nullable [] value) {
        this.key = key;
        this.keyHash = keyHash;
        current = value;
        committed = value;
    }

    /** Returns false once the cell was evicted. */
    boolean isResident() {
        return isQueued || layers != 0;
    }

    boolean isIn(int layer) {
        return (layers & layer) != 0;
    }

    /** Estimates the heap size with {@code value}, including the slots that refer to the cell. */
    int estimateBytes(byte @Nullable [] value) {
        return 84 + key.length + (value == null ? 0 : 20 + value.length);
    }
}
