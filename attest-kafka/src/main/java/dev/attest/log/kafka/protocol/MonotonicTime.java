package dev.attest.log.kafka.protocol;

import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;

/** The clock for Kafka's network classes, which compute their timeouts from {@link Time#milliseconds}. */
enum MonotonicTime implements Time {
    INSTANCE;

    /** Those classes use 0 for a time in the distant past. */
    private static final long START_MS = 1L << 40;

    private static final long START_NANOS = System.nanoTime();

    @Override
    public long milliseconds() {
        return START_MS + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - START_NANOS);
    }

    @Override
    public long nanoseconds() {
        return System.nanoTime();
    }

    @Override
    public void sleep(long durationMs) {
        Utils.sleep(durationMs);
    }
}
