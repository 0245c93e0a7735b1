package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static dev.attest.testkit.Fixtures.readLines;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.TimerHandler;
import dev.attest.api.TimerSpec;
import dev.attest.api.WindowSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

class EventTimeTest {
    private static final TimerSpec<String> TIMERS = TimerSpec.of("timers", Serdes.String());
    private static final WindowSpec<String, String> WINDOWS = WindowSpec.tumbling(
            "windows", Serdes.String(), Serdes.String(), Duration.ofMillis(10), Duration.ofMillis(3));

    /** Has more pending timers than the queue caches, and jumps that fire more of them than one slice holds. */
    @Test
    void timersFireOnceAndInOrderAcrossCrashes() {
        TestDriver driver = new TestDriver(createTimerApplication((key, timeMs) -> {}));
        SplittableRandom random = new SplittableRandom(1);
        TreeSet<Map.Entry<Long, String>> pending =
                new TreeSet<>(Map.Entry.<Long, String>comparingByKey().thenComparing(Map.Entry::getValue));
        List<String> expected = new ArrayList<>();
        long nowMs = 0;
        for (int index = 1; index <= 9_000; index++) {
            nowMs += index % 4_000 == 0 ? 5_000 : random.nextInt(2);
            drainDueTimers(pending, nowMs, expected);
            var timer = Map.entry(Math.max(0, nowMs + random.nextInt(-100, 6_000)), "k" + random.nextInt(3));
            var cancelled = random.nextInt(5) == 0 ? pending.ceiling(timer) : null;
            if (cancelled == null) {
                pending.add(timer);
                driver.send(INPUT, timer.getValue(), timer.getKey().toString(), nowMs);
            } else {
                pending.remove(cancelled);
                driver.send(INPUT, cancelled.getValue(), "cancel " + cancelled.getKey(), nowMs);
            }
            expected.add("record=null@" + nowMs);
            drainDueTimers(pending, nowMs, expected);
            Fixtures.crashAtRandom(driver, random, 600);
        }
        assertThat(readLines(driver)).isEqualTo(expected);
    }

    @Test
    void failingHandlerHaltsAndKeepsItsTimer() {
        TestDriver driver = new TestDriver(createTimerApplication((key, timeMs) -> {
            throw new IOException("handler bug");
        }));
        driver.send(INPUT, "a", "5", 0);
        driver.send(INPUT, "b", "100", 9);
        assertThatThrownBy(driver::processInput).hasMessageContainingAll("timers", "5 ms", "handler bug");
        assertThat(readLines(driver)).containsExactly("record=null@0");

        driver.crashAndUpgrade(createTimerApplication((key, timeMs) -> {}));
        assertThat(readLines(driver)).containsExactly("a=fired@5", "record=null@9");
    }

    @Test
    void tumblingWindowAcceptsRecordsUntilItsGracePeriodEnds() {
        TestDriver driver = new TestDriver(createWindowApplication(WINDOWS));
        driver.send(INPUT, "k", "a", 0);
        driver.send(INPUT, "k", "b", 12);
        driver.send(INPUT, "k", "c", 9);
        assertThat(readLines(driver)).isEmpty();
        assertThat(driver.<String>readCommitted(0, state -> state.getWindowValue(WINDOWS, "k", 0)))
                .isEqualTo("ac");
        driver.crashAndRebuild();
        driver.send(INPUT, "k", "d", 13);
        driver.send(INPUT, "k", "e", 9);
        driver.send(INPUT, "other", "f", 23);
        assertThat(readLines(driver)).containsExactly("k=0-10:ac@9", "k=late:e@9", "k=10-20:bd@19");
    }

    @Test
    void hoppingWindowsOverlapAndCloseSeparately() {
        TestDriver driver = new TestDriver(createWindowApplication(WINDOWS.withAdvance(Duration.ofMillis(4))));
        driver.send(INPUT, "k", "a", 9);
        driver.send(INPUT, "k", "b", 13);
        driver.send(INPUT, "k", "c", 5);
        driver.send(INPUT, "other", "", 100);
        assertThat(readLines(driver)).containsExactly("k=0-10:a@9", "k=4-14:abc@13", "k=8-18:ab@17", "k=12-22:b@21");
    }

    @Test
    void advanceThatLeavesGapsOrTooManyOverlapsIsRefused() {
        var days = WindowSpec.tumbling("days", Serdes.String(), Serdes.String(), Duration.ofDays(1), Duration.ZERO);
        assertThatThrownBy(() -> days.withAdvance(Duration.ofDays(2))).hasMessageContaining("advance is PT48H");
        assertThatThrownBy(() -> days.withAdvance(Duration.ofSeconds(1))).hasMessageContaining("1/1000 of the size");
    }

    @Test
    void changedWindowSizeIsRefused() {
        TestDriver driver = new TestDriver(createWindowApplication(WINDOWS));
        driver.send(INPUT, "k", "a", 0);
        driver.processInput();
        var changed = WindowSpec.tumbling(
                "windows", Serdes.String(), Serdes.String(), Duration.ofMillis(20), WINDOWS.grace());
        driver.crashAndUpgrade(createWindowApplication(changed));
        assertThatThrownBy(driver::processInput).hasMessageContaining("size=10ms");
    }

    private static void drainDueTimers(NavigableSet<Map.Entry<Long, String>> pending, long nowMs, List<String> fired) {
        while (!pending.isEmpty() && pending.first().getKey() <= nowMs) {
            var timer = pending.pollFirst();
            fired.add(timer.getValue() + "=fired@" + timer.getKey());
        }
    }

    private static Application createTimerApplication(TimerHandler<String> afterEmit) {
        return Application.builder()
                .addOutput(OUTPUT)
                .addInput(INPUT, task -> record -> {
                    long timeMs = Long.parseLong(record.requireValue().replace("cancel ", ""));
                    if (record.requireValue().startsWith("cancel")) {
                        task.getTimers(TIMERS).cancel(record.requireKey(), timeMs);
                    } else {
                        task.getTimers(TIMERS).schedule(record.requireKey(), timeMs);
                    }
                    task.getOutput(OUTPUT).emit("record", null);
                })
                .addTimers(TIMERS, task -> (key, timeMs) -> {
                    task.getOutput(OUTPUT).emit(key, "fired");
                    afterEmit.onTimer(key, timeMs);
                })
                .build();
    }

    private static Application createWindowApplication(WindowSpec<String, String> spec) {
        return Application.builder()
                .addOutput(OUTPUT)
                .addInput(INPUT, task -> record -> {
                    if (!task.getWindowStore(spec)
                            .update(
                                    record.requireKey(),
                                    record.getTimestampMs(),
                                    () -> "",
                                    text -> text + record.getValue())) {
                        task.getOutput(OUTPUT).emit(record.getKey(), "late:" + record.getValue());
                    }
                })
                .addWindows(
                        spec,
                        task -> (key, window, text) ->
                                task.getOutput(OUTPUT).emit(key, window.startMs() + "-" + window.endMs() + ":" + text))
                .build();
    }
}
