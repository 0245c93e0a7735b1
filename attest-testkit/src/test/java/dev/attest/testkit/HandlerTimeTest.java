package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static dev.attest.testkit.Fixtures.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.TimerSpec;
import dev.attest.api.WindowSpec;
import java.time.Duration;
import java.time.Instant;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A handler sees the time at which it is due, however far stream time jumps. */
class HandlerTimeTest {
    private static final long HOUR_MS = 3_600_000;
    private static final KeyValueSpec<String, String> UNPAID = TABLE.withTimeToLive(Duration.ofHours(1));
    private static final TimerSpec<String> DEADLINES = TimerSpec.of("deadlines", Serdes.String());
    private static final WindowSpec<String, Long> MINUTES =
            WindowSpec.tumbling("minutes", Serdes.String(), Serdes.Long(), Duration.ofMinutes(1), Duration.ZERO);
    private static final WindowSpec<String, Long> HOURS =
            WindowSpec.tumbling("hours", Serdes.String(), Serdes.Long(), Duration.ofHours(1), Duration.ofMinutes(1));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void timerFindsItsEntryAndChainedWindowItsSum(boolean isIdle) {
        TestDriver driver = new TestDriver(Application.builder()
                .addStore(UNPAID)
                .addOutput(OUTPUT)
                .advanceTimeWhenIdle(Duration.ofHours(10))
                .addInput(INPUT, task -> record -> {
                    task.getKeyValueStore(UNPAID).put(record.requireKey(), "unpaid");
                    task.getTimers(DEADLINES).schedule(record.requireKey(), record.getTimestampMs() + 900_000);
                    task.getWindowStore(MINUTES).update("all", record.getTimestampMs(), () -> 0L, count -> count + 1);
                })
                .addTimers(
                        DEADLINES,
                        task -> (key, timeMs) -> task.getOutput(OUTPUT)
                                .emit(key, task.getKeyValueStore(UNPAID).get(key) + " at " + task.getStreamTimeMs()))
                .addWindows(
                        MINUTES,
                        task -> (key, window, count) ->
                                task.getWindowStore(HOURS).update(key, window.startMs(), () -> 0L, sum -> sum + count))
                .addWindows(
                        HOURS,
                        task -> (key, window, sum) -> task.getOutput(OUTPUT).emit(key, sum.toString()))
                .build());
        driver.setWallClock(Instant.ofEpochMilli(3 * HOUR_MS));
        driver.send(INPUT, "a", "", 0);
        driver.send(INPUT, "b", "", 100_000);
        driver.processInput();
        if (isIdle) {
            driver.setWallClock(Instant.ofEpochMilli(13 * HOUR_MS));
        } else {
            driver.send(INPUT, "c", "", 3 * HOUR_MS);
        }
        assertThat(Fixtures.readLines(driver))
                .containsExactly("a=unpaid at 900000@900000", "b=unpaid at 1000000@1000000", "all=2@3599999");
    }
}
