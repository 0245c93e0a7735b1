package dev.attest.execution;

import dev.attest.api.KeyValueSpec;
import dev.attest.api.StoreSpec;
import dev.attest.api.WindowedSetSpec;
import dev.attest.runtime.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Warns when one step of a task's stream time exceeds a store's window or time to live. */
final class TimeJumpReporter {
    private static final Logger LOGGER = LoggerFactory.getLogger(TimeJumpReporter.class);
    private static final long WARNING_INTERVAL_MS = 60_000;

    private final int partition;
    private final List<StoreSpec> stores;
    private final long minLifetimeMs;
    private final Clock clock;
    private long previousTimeMs;
    private long nextWarningMs = Long.MIN_VALUE;
    private long reportedJumpMs;

    TimeJumpReporter(int partition, List<StoreSpec> stores, long streamTimeMs, Clock clock) {
        this.partition = partition;
        this.stores = stores;
        this.clock = clock;
        minLifetimeMs =
                stores.stream().mapToLong(TimeJumpReporter::getLifetimeMs).min().orElse(Long.MAX_VALUE);
        previousTimeMs = streamTimeMs;
    }

    /** Returns the window or time to live of {@code store}, or {@link Long#MAX_VALUE}. */
    static long getLifetimeMs(StoreSpec store) {
        if (store instanceof WindowedSetSpec<?, ?> set) {
            return set.window().toMillis();
        }
        Duration timeToLive = store instanceof KeyValueSpec<?, ?> keyValue ? keyValue.timeToLive() : null;
        return timeToLive == null ? Long.MAX_VALUE : timeToLive.toMillis();
    }

    /** Follows each step. */
    void recordTime(long streamTimeMs) {
        String warning = findWarning(streamTimeMs);
        if (warning != null) {
            LOGGER.warn("{}", warning);
        }
    }

    /** Sparse input jumps at every record, so within a minute only a far larger jump is reported too. */
    @Nullable
    String findWarning(long streamTimeMs) {
        long startMs = previousTimeMs;
        long jumpMs = streamTimeMs - startMs;
        previousTimeMs = streamTimeMs;
        if (jumpMs <= minLifetimeMs
                || startMs == 0
                || (clock.getMonotonicMs() < nextWarningMs && jumpMs / 2 <= reportedJumpMs)) {
            return null;
        }
        nextWarningMs = clock.getMonotonicMs() + WARNING_INTERVAL_MS;
        reportedJumpMs = jumpMs;
        return "The stream time of task " + partition + " jumped from " + Instant.ofEpochMilli(startMs) + " to "
                + Instant.ofEpochMilli(streamTimeMs)
                + ", which exceeds the window or time to live of stores "
                + stores.stream()
                        .filter(store -> jumpMs > getLifetimeMs(store))
                        .map(StoreSpec::name)
                        .toList();
    }
}
