package dev.attest.runtime;

import java.util.UUID;
import java.util.random.RandomGenerator;

/** Creates identifiers from an injected random source. */
public final class RandomIds {
    private RandomIds() {}

    public static UUID createId(RandomGenerator random) {
        return new UUID(random.nextLong(), random.nextLong());
    }
}
