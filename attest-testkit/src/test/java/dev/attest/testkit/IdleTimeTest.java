package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static dev.attest.testkit.Fixtures.readLines;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.Processors;
import dev.attest.api.TimerSpec;
import dev.attest.api.WindowSpec;
import java.time.Duration;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

class IdleTimeTest {
    private static final long START_MS = TestDriver.START_TIME.toEpochMilli();
    private static final Duration MAX_DELAY = Duration.ofSeconds(5);
    private static final TimerSpec<String> TIMERS = TimerSpec.of("timers", Serdes.String());
    private static final WindowSpec<String, String> WINDOWS = WindowSpec.tumbling(
            "windows", Serdes.String(), Serdes.String(), Duration.ofMinutes(1), Duration.ofSeconds(3));

    @Test
    void timeStandsStillByDefault() {
        TestDriver driver = startDriver(createBuilder());
        driver.setWallClock(TestDriver.START_TIME.plusSeconds(3_600));
        assertThat(readLines(driver)).isEmpty();
    }

    @Test
    void timersFireAndWindowsCloseOnceAfterTheDelay() {
        TestDriver driver = startDriver(createBuilder().advanceTimeWhenIdle(MAX_DELAY));
        driver.setWallClock(TestDriver.START_TIME.plusMillis(14_999));
        assertThat(readLines(driver)).isEmpty();
        driver.setWallClock(TestDriver.START_TIME.plusMillis(15_000));
        assertThat(readLines(driver)).containsExactly("key=timer@" + (START_MS + 10_000));
        driver.crashAndRebuild();
        driver.setWallClock(TestDriver.START_TIME.plusMillis(67_999));
        assertThat(readLines(driver)).isEmpty();
        driver.setWallClock(TestDriver.START_TIME.plusMillis(68_000));
        driver.crashAndRecover();
        assertThat(readLines(driver)).containsExactly("key=a@" + (START_MS + 59_999));

        driver.crashAndUpgrade(createBuilder().build());
        driver.send(INPUT, "key", "b", START_MS + 1);
        assertThat(readLines(driver)).containsExactly("key=late@" + (START_MS + 1));
    }

    @Test
    void heldInputKeepsTimeFromAdvancing() {
        TestDriver driver = new TestDriver(createBuilder()
                .addInput(Fixtures.createTopic("held"), InputMode.HELD, Processors.forward(OUTPUT))
                .addInput(Fixtures.createTopic("release"), task -> record -> {
                    task.getOutput(OUTPUT).emit("held", "released");
                    task.getHandover(Fixtures.createTopic("held")).takeOver(0, 0);
                })
                .advanceTimeWhenIdle(MAX_DELAY)
                .build());
        driver.setWallClock(TestDriver.START_TIME.plusSeconds(20));
        driver.send(INPUT, "key", "a", START_MS);
        assertThat(readLines(driver)).isEmpty();
        driver.send(Fixtures.createTopic("release"), "key", "", START_MS);
        assertThat(readLines(driver)).containsExactly("held=released@" + START_MS, "key=timer@" + (START_MS + 10_000));
    }

    @Test
    void optionNeedsAValidDelayAndSomethingToFire() {
        assertThatThrownBy(() -> createBuilder().advanceTimeWhenIdle(Duration.ofMillis(-1)))
                .hasMessageContaining("maxDelay");
        assertThatThrownBy(Application.builder()
                        .addInput(INPUT, task -> record -> {})
                        .advanceTimeWhenIdle(MAX_DELAY)::build)
                .hasMessageContaining("timers or windows");
    }

    private static TestDriver startDriver(ApplicationBuilder builder) {
        TestDriver driver = new TestDriver(builder.build());
        driver.send(INPUT, "key", "a", START_MS);
        driver.processInput();
        return driver;
    }

    private static ApplicationBuilder createBuilder() {
        return Application.builder()
                .addOutput(OUTPUT)
                .addInput(INPUT, task -> record -> {
                    String key = record.requireKey();
                    if (task.getWindowStore(WINDOWS)
                            .update(key, record.getTimestampMs(), () -> "", text -> text + record.getValue())) {
                        task.getTimers(TIMERS).schedule(key, record.getTimestampMs() + 10_000);
                    } else {
                        task.getOutput(OUTPUT).emit(key, "late");
                    }
                })
                .addTimers(
                        TIMERS, task -> (key, timeMs) -> task.getOutput(OUTPUT).emit(key, "timer"))
                .addWindows(
                        WINDOWS,
                        task -> (key, window, text) -> task.getOutput(OUTPUT).emit(key, text));
    }
}
