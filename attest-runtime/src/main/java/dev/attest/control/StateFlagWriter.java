package dev.attest.control;

import dev.attest.log.Log;
import dev.attest.runtime.Scheduling;
import dev.attest.store.FeatureLevel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets the {@linkplain Log#fetchStateFlag state flag} for a later {@link FirstStartCheck}, and renews it before it expires.
 * Nothing waits for a write, so the caller's periodic polls suffice.
 */
final class StateFlagWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(StateFlagWriter.class);
    private static final long RENEWAL_INTERVAL_MS = TimeUnit.HOURS.toMillis(1);
    private static final long RETRY_INTERVAL_MS = 5_000;

    private final Log log;
    private final Scheduling scheduling;
    private @Nullable CompletableFuture<Void> write;
    private long nextWriteMs = Long.MIN_VALUE;

    StateFlagWriter(Log log, Scheduling scheduling) {
        this.log = log;
        this.scheduling = scheduling;
    }

    /** Requires an identity record in the control topic, so that a concurrent first start finds it after the flag. */
    void poll(FeatureLevel level) {
        if (write != null && write.isDone()) {
            String failure = Scheduling.describeFailure(write);
            if (failure != null) {
                LOGGER.warn("This worker did not set the state flag: {}", failure);
            }
            write = null;
            nextWriteMs = scheduling.getNowMs() + (failure == null ? RENEWAL_INTERVAL_MS : RETRY_INTERVAL_MS);
        }
        // The reset command of an earlier release does not clear the flag. It refuses an application at level 3.
        if (write == null && level.isAtLeast(FeatureLevel.LEVEL_3) && scheduling.getNowMs() >= nextWriteMs) {
            write = log.setStateFlag();
        }
    }
}
