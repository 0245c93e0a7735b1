package dev.attest.store.kv;

import dev.attest.store.io.Bytes;
import org.jspecify.annotations.Nullable;

/** Entries in ascending key order, tombstones included. Starts before the first one. */
abstract class EntryCursor {
    private byte[] key = Bytes.EMPTY;
    private byte @Nullable [] value;

    /** Moves to the next entry, or returns false at the end. */
    abstract boolean advance();

    final byte[] getKey() {
        return key;
    }

    /** Returns null for a tombstone. */
    final byte @Nullable [] getValue() {
        return value;
    }

    /** Sets the current entry and returns true. */
    final boolean setEntry(byte[] newKey, byte @Nullable [] newValue) {
        key = newKey;
        value = newValue;
        return true;
    }
}
