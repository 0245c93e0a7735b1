package dev.attest.store.kv;

import dev.attest.store.CorruptionException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Additive totals over a set of live entries. */
final class ContentSummary {
    long entryCount;
    long byteCount;
    long digest;

    static ContentSummary summarize(EntryCursor cursor) {
        ContentSummary summary = new ContentSummary();
        while (cursor.advance()) {
            summary.add(cursor.getKey(), Entries.hashKey(cursor.getKey()), cursor.getValue(), 1);
        }
        return summary;
    }

    static ContentSummary readFrom(ByteReader input) {
        ContentSummary summary = new ContentSummary();
        summary.entryCount = input.readVarLong();
        summary.byteCount = input.readVarLong();
        summary.digest = input.readLong();
        return summary;
    }

    void writeTo(ByteWriter output) {
        output.writeVarLong(entryCount);
        output.writeVarLong(byteCount);
        output.writeLong(digest);
    }

    /** Adds an entry if {@code sign} is 1, and removes it if -1. A null {@code value} is no entry. */
    void add(byte[] key, long keyHash, byte @Nullable [] value, int sign) {
        if (value != null) {
            entryCount += sign;
            byteCount += sign * (2L + key.length + value.length);
            digest += sign * Entries.computeDigest(keyHash, value);
        }
    }

    ContentSummary copy() {
        ContentSummary copy = new ContentSummary();
        copy.entryCount = entryCount;
        copy.byteCount = byteCount;
        copy.digest = digest;
        return copy;
    }

    void requireEqual(ContentSummary expected, String subject) {
        if (entryCount != expected.entryCount || byteCount != expected.byteCount || digest != expected.digest) {
            throw new CorruptionException("%s has %d entries with digest %016x, expected %d with digest %016x"
                    .formatted(subject, entryCount, digest, expected.entryCount, expected.digest));
        }
    }
}
