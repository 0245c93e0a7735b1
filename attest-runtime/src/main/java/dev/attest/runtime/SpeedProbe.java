package dev.attest.runtime;

import java.util.concurrent.CompletableFuture;

/** Measures a worker's {@link Speed}. */
@FunctionalInterface
public interface SpeedProbe {
    /** Never has a result. */
    SpeedProbe DISABLED = CompletableFuture::new;

    /** Starts a measurement without blocking. The previous one must have completed. */
    CompletableFuture<Speed> measureSpeed();
}
