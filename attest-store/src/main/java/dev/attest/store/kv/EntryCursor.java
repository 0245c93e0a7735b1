package dev.attest.store.kv;

import dev.attest.store.io.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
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

    /** Returns the next {@code limit} live entries below {@code to}; null is unbounded. */
    final List<Map.Entry<byte[], byte[]>> collectEntries(byte @Nullable [] to, int limit) {
        List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
        while (entries.size() < limit && advance() && (to == null || Arrays.compareUnsigned(key, to) < 0)) {
            if (value != null) {
                entries.add(Map.entry(key, value));
            }
        }
        return entries;
    }

    /** Sets the current entry and returns true. */
    final boolean setEntry(byte[] newKey, byte @Nullable [] newValue) {
        key = newKey;
        value = newValue;
        return true;
    }
}
