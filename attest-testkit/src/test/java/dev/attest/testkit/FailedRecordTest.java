package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static dev.attest.testkit.Fixtures.TABLE;
import static dev.attest.testkit.Fixtures.readLines;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueStore;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import java.net.ConnectException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures that pass, and records that would exhaust a worker's stack or heap. */
class FailedRecordTest {
    private static final Topic<String, String> DEAD_LETTERS = Fixtures.createTopic("dead-letters");

    private final AtomicInteger attemptCount = new AtomicInteger();

    @ParameterizedTest
    @ValueSource(strings = {"deserializer", "factory", "processor", "timer", "window"})
    void briefFailureIsRetriedAndDivertsNothing(String failingPart) {
        Consumer<String> check = part -> {
            if (part.equals(failingPart) && attemptCount.incrementAndGet() <= 8) {
                throw new IllegalStateException("unavailable");
            }
        };
        var timers = TimerSpec.of("timers", Serdes.String());
        var windows =
                WindowSpec.tumbling("windows", Serdes.String(), Serdes.Long(), Duration.ofMillis(10), Duration.ZERO);
        var input = Topic.of(
                INPUT.name(), Serdes.String(), Serdes.serdeFrom(Serdes.String().serializer(), (topic, bytes) -> {
                    check.accept("deserializer");
                    return new String(bytes, UTF_8);
                }));
        TestDriver driver = new TestDriver(createBuilder()
                .addInput(input, task -> {
                    check.accept("factory");
                    return record -> {
                        task.getOutput(OUTPUT).emit(record.getKey(), record.getValue());
                        task.getTimers(timers).schedule(record.requireKey(), record.getTimestampMs() + 1);
                        task.getWindowStore(windows)
                                .update(record.requireKey(), record.getTimestampMs(), () -> 0L, count -> count + 1);
                        check.accept("processor");
                    };
                })
                .addTimers(timers, task -> (key, timeMs) -> {
                    task.getOutput(OUTPUT).emit(key, "timer");
                    check.accept("timer");
                })
                .addWindows(windows, task -> (key, window, count) -> {
                    task.getOutput(OUTPUT).emit(key, "count" + count);
                    check.accept("window");
                })
                .build());
        driver.send(INPUT, "a", "first", 1);
        driver.send(INPUT, "b", "second", 20);

        assertThat(readLines(driver)).containsExactly("a=first@1", "a=timer@2", "a=count1@9", "b=second@20");
        assertThat(driver.readOutput(DEAD_LETTERS)).isEmpty();
    }

    @Test
    void retriableFailureHaltsInsteadOfDivertingAndEndsWithoutARestart() {
        AtomicBoolean isServiceDown = new AtomicBoolean(true);
        TestDriver driver = sendBadRecords(task -> {
            if (isServiceDown.get()) {
                throw new IllegalStateException(new ConnectException("refused"));
            }
        });
        assertThatThrownBy(driver::processInput).hasMessageContainingAll("offset 1", "refused");

        isServiceDown.set(false);
        // Each call lets at least 300 ms of simulated time pass.
        IntStream.range(0, 200).forEach(unused -> driver.processInput());

        assertThat(readLines(driver)).containsExactly("a=good@0", "b=bad@0", "c=bad@0", "d=good@0");
        assertThat(driver.readOutput(DEAD_LETTERS)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"outputs", "entries", "recursion"})
    void recordThatNeverStopsWritingOrRecursingIsDeadLettered(String resource) {
        String value = "x".repeat(10_000);
        TestDriver driver = sendBadRecords(task -> {
            // The bound is far above the limit, and lets a worker without one fail this test instead of its JVM.
            for (int index = 0; index < 10_000; index++) {
                switch (resource) {
                    case "outputs" -> task.getOutput(OUTPUT).emit("key", value);
                    case "entries" -> task.getKeyValueStore(TABLE).put("key" + index, value);
                    default -> readRecursively(task.getKeyValueStore(TABLE), Long.MAX_VALUE);
                }
            }
        });

        assertThat(driver.readOutput(DEAD_LETTERS)).map(InputRecord::getKey).containsExactly("b", "c");
        assertThat(readLines(driver)).containsExactly("a=good@0", "d=good@0");
        assertThat(Fixtures.readEntries(driver, TABLE)).hasToString("[a=good, d=good]");
    }

    @Test
    void recordThatFailsOnceAfterADeadLetterWithTheSameCallStackIsRetried() {
        TestDriver driver = new TestDriver(createBuilder()
                .addInput(INPUT, task -> record -> {
                    task.getOutput(OUTPUT).emit(record.getKey(), record.getValue());
                    if (record.requireKey().equals("invalid") || attemptCount.incrementAndGet() == 1) {
                        throw new IllegalStateException("injected");
                    }
                })
                .build());
        driver.send(INPUT, "invalid", "1", 0);
        driver.send(INPUT, "valid", "2", 0);

        assertThat(driver.readOutput(DEAD_LETTERS)).map(InputRecord::getKey).containsExactly("invalid");
        assertThat(readLines(driver)).containsExactly("valid=2@0");
    }

    @Test
    void nextOwnerRetriesAFailureThatWasJustDeadLetteredOnlyOnce() {
        TestDriver driver = sendBadRecords(task -> {
            attemptCount.incrementAndGet();
            throw new IllegalArgumentException("injected");
        });
        assertThat(driver.readOutput(DEAD_LETTERS)).hasSize(2);
        driver.crashAndRebuild();
        attemptCount.set(0);
        driver.send(INPUT, "e", "bad", 0);
        assertThat(driver.readOutput(DEAD_LETTERS)).map(InputRecord::getKey).containsExactly("e");
        assertThat(attemptCount).hasValue(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void failureIsRetriedIfItsStatementDiffersOrLastFailedOverAMinuteAgo(boolean isSameStatement) {
        TestDriver driver = new TestDriver(createBuilder()
                .addInput(INPUT, task -> record -> {
                    boolean isFailing = record.requireKey().equals("valid") && attemptCount.incrementAndGet() <= 3;
                    long amount = Long.parseLong(isFailing && isSameStatement ? "busy" : record.requireValue());
                    long rate = Long.parseLong(isFailing ? "busy" : "2");
                    task.getOutput(OUTPUT).emit(record.getKey(), Long.toString(amount * rate));
                })
                .build());
        driver.send(INPUT, "invalid", "text", 0);
        assertThat(driver.readOutput(DEAD_LETTERS)).hasSize(1);
        if (isSameStatement) {
            driver.setWallClock(TestDriver.START_TIME.plusSeconds(75));
            driver.crashAndRecover();
        }
        driver.send(INPUT, "valid", "4", 0);
        assertThat(readLines(driver)).containsExactly("valid=8@0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void failureWithoutAStackTraceIsRetriedAfterAnotherOne(boolean hasMessage) {
        TestDriver driver = new TestDriver(createBuilder()
                .addInput(INPUT, task -> record -> {
                    if (record.requireKey().equals("invalid") || attemptCount.incrementAndGet() <= 3) {
                        var failure = new IllegalStateException(hasMessage ? record.getValue() : null);
                        failure.setStackTrace(new StackTraceElement[0]);
                        throw failure;
                    }
                    task.getOutput(OUTPUT).emit(record.getKey(), "");
                })
                .build());

        driver.send(INPUT, "invalid", "malformed", 0);
        driver.send(INPUT, "valid", "unavailable", 0);

        assertThat(driver.readOutput(DEAD_LETTERS)).map(InputRecord::getKey).containsExactly("invalid");
        assertThat(readLines(driver)).containsExactly("valid=@0");
    }

    @Test
    void impossibleAllocationHaltsOnlyItsTask() {
        TestDriver driver = sendBadRecords(task -> attemptCount.addAndGet(new long[Integer.MAX_VALUE].length));

        assertThatThrownBy(driver::processInput)
                .isInstanceOf(TaskHaltedException.class)
                .hasMessageContainingAll("offset 1", "OutOfMemoryError");
        assertThat(readLines(driver)).containsExactly("a=good@0");
    }

    private static TestDriver sendBadRecords(Consumer<TaskContext> onBadRecord) {
        TestDriver driver = new TestDriver(createBuilder()
                .addStore(TABLE)
                .addInput(INPUT, task -> record -> {
                    task.getKeyValueStore(TABLE).put(record.requireKey(), record.getValue());
                    task.getOutput(OUTPUT).emit(record.getKey(), record.getValue());
                    if (record.requireValue().equals("bad")) {
                        onBadRecord.accept(task);
                    }
                })
                .build());
        driver.send(INPUT, "a", "good", 0);
        driver.send(INPUT, "b", "bad", 0);
        driver.send(INPUT, "c", "bad", 0);
        driver.send(INPUT, "d", "good", 0);
        return driver;
    }

    private static void readRecursively(KeyValueStore<String, String> table, long depth) {
        if (table.get("a") != null && depth > 0) {
            readRecursively(table, depth - 1);
        }
    }

    private static ApplicationBuilder createBuilder() {
        return Application.builder().addOutput(OUTPUT).setDeadLetterTopic(DEAD_LETTERS.name());
    }
}
