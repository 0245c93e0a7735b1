package dev.attest.store.set;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;

/** The number of some entries and the sum of their digest terms. */
record DigestSummary(long count, long digest) {
    static final DigestSummary ZERO = new DigestSummary(0, 0);

    static DigestSummary readFrom(ByteReader input) {
        return new DigestSummary(input.readVarLong(), input.readLong());
    }

    void writeTo(ByteWriter output) {
        output.writeVarLong(count);
        output.writeLong(digest);
    }

    DigestSummary plus(DigestSummary other) {
        return new DigestSummary(count + other.count, digest + other.digest);
    }

    DigestSummary minus(DigestSummary other) {
        return new DigestSummary(count - other.count, digest - other.digest);
    }

    /** Throws {@link CorruptionException} unless this equals {@code expected}. */
    void verifyEquals(DigestSummary expected, String subject) {
        if (count != expected.count || digest != expected.digest) {
            throw new CorruptionException("%s has %d entries with digest %016x, expected %d with digest %016x"
                    .formatted(subject, count, digest, expected.count, expected.digest));
        }
    }
}
