package dev.attest.store.kv;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;

/** Additive totals over a set of live entries. */
final class ContentSummary {
    long entryCount;
    long byteCount;
    long digest;

    static ContentSummary summarize(EntryCursor cursor) {
        ContentSummary summary = new ContentSummary();
        while (cursor.advance()) {
            summary.addEntry(cursor);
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

    /** Adds the current entry of {@code cursor}, unless it is a tombstone. */
    void addEntry(EntryCursor cursor) {
        if (!cursor.isTombstone()) {
            addEntry(cursor.getContentLength(), cursor.computeDigest(), 1);
        }
    }

    /** Adds an entry if {@code sign} is 1, and removes it if -1. */
    void addEntry(int keyAndValueBytes, long entryDigest, int sign) {
        entryCount += sign;
        byteCount += sign * (2L + keyAndValueBytes);
        digest += sign * entryDigest;
    }

    long computeHash() {
        return Hashing.xxh3_64().hashLongLongLongToLong(entryCount, byteCount, digest);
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
