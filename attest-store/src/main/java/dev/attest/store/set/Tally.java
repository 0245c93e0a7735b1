package dev.attest.store.set;

import dev.attest.store.CorruptionException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;

/** The number of some entries and the sum of their digest terms. */
record Tally(long count, long digest) {
    static final Tally ZERO = new Tally(0, 0);

    static Tally readFrom(ByteReader input) {
        return new Tally(input.readVarLong(), input.readLong());
    }

    void writeTo(ByteWriter output) {
        output.writeVarLong(count);
        output.writeLong(digest);
    }

    Tally plus(Tally other) {
        return new Tally(count + other.count, digest + other.digest);
    }

    Tally minus(Tally other) {
        return new Tally(count - other.count, digest - other.digest);
    }

    /** Throws {@link CorruptionException} unless this equals {@code expected}. */
    void verifyEquals(Tally expected, String subject) {
        if (count != expected.count || digest != expected.digest) {
            throw new CorruptionException("%s has %d entries with digest %016x, expected %d with digest %016x"
                    .formatted(subject, count, digest, expected.count, expected.digest));
        }
    }
}
