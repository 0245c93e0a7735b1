package dev.attest.control;

import dev.attest.log.Log;
import dev.attest.runtime.Scheduling;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets the {@linkplain Log#fetchStateFlag state flag} for a later {@link FirstStartCheck}, and renews it before it expires.
 * A task's first commit waits for the first write. The caller's periodic polls suffice for the later ones.
 */
final class StateFlagWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(StateFlagWriter.class);
    private static final long RENEWAL_INTERVAL_MS = TimeUnit.HOURS.toMillis(1);
    private static final long FIRST_CHECK_DELAY_MS = 2_000;
    private static final long MIN_RETRY_INTERVAL_MS = 50;
    private static final long MAX_RETRY_INTERVAL_MS = 5_000;

    private final Log log;
    private final Scheduling scheduling;
    private @Nullable CompletableFuture<Void> write;
    private long nextWriteMs = Long.MIN_VALUE;
    private long retryIntervalMs = MIN_RETRY_INTERVAL_MS;
    private long intervalMs;
    private volatile boolean hasSetFlag;

    StateFlagWriter(Log log, Scheduling scheduling) {
        this.log = log;
        this.scheduling = scheduling;
    }

    /** Returns whether no write of this worker has succeeded yet. Thread-safe. */
    boolean isPending() {
        return !hasSetFlag;
    }

    /**
     * Returns whether the first write has just succeeded. Requires an identity record in the control topic, so that a
     * concurrent first start finds it after the flag.
     */
    boolean poll() {
        boolean wasPending = isPending();
        if (write == null && scheduling.getNowMs() >= nextWriteMs) {
            write = scheduling.watch(
                    isPending() || intervalMs == RENEWAL_INTERVAL_MS ? log.setStateFlag() : restoreFlag());
        }
        if (write != null && write.isDone()) {
            String failure = Scheduling.describeFailure(write);
            if (failure != null) {
                LOGGER.warn("This worker did not set the state flag: {}", failure);
            } else {
                hasSetFlag = true;
                intervalMs = Math.min(RENEWAL_INTERVAL_MS, Math.max(FIRST_CHECK_DELAY_MS, 4 * intervalMs));
            }
            write = null;
            nextWriteMs = scheduling.getNowMs() + (failure == null ? intervalMs : retryIntervalMs);
            retryIntervalMs = Math.min(MAX_RETRY_INTERVAL_MS, 2 * retryIntervalMs);
        }
        if (write == null && isPending()) {
            scheduling.scheduleStep(Math.max(0, nextWriteMs - scheduling.getNowMs()));
        }
        return wasPending && hasSetFlag;
    }

    /** A concurrent first start creates the flag as cleared, possibly after this worker's write, and can end before it sets it. */
    private CompletableFuture<Void> restoreFlag() {
        return log.isStateFlagCleared()
                .thenCompose(isCleared -> isCleared ? log.setStateFlag() : CompletableFuture.completedFuture(null));
    }
}
