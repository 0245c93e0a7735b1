package dev.attest.execution;

import dev.attest.api.KeyValueSpec;
import dev.attest.api.StoreSpec;
import dev.attest.api.WindowedSetSpec;
import dev.attest.runtime.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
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

    /** Follows each step. Sparse input jumps at every record, so within a minute only a far larger jump is reported too. */
    void recordTime(long streamTimeMs) {
        long jumpMs = streamTimeMs - previousTimeMs;
        if (jumpMs > minLifetimeMs
                && previousTimeMs > 0
                && (clock.getMonotonicMs() >= nextWarningMs || jumpMs / 2 > reportedJumpMs)) {
            nextWarningMs = clock.getMonotonicMs() + WARNING_INTERVAL_MS;
            reportedJumpMs = jumpMs;
            LOGGER.warn(
                    "The stream time of task {} jumped from {} to {}, which exceeds the window or time to live of stores {}",
                    partition,
                    Instant.ofEpochMilli(previousTimeMs),
                    Instant.ofEpochMilli(streamTimeMs),
                    stores.stream()
                            .filter(store -> jumpMs > getLifetimeMs(store))
                            .map(StoreSpec::name)
                            .toList());
        }
        previousTimeMs = streamTimeMs;
    }
}
