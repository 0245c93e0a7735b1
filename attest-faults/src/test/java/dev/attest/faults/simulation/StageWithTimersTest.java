package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.Processors;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.api.WindowedSetSpec;
import dev.attest.faults.KnownBug;
import dev.attest.testkit.TestDriver;
import java.time.Duration;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StageWithTimersTest {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final TimerSpec<String> TIMERS = TimerSpec.of("timers", Serdes.String());

    @Test
    void timerWaitsForTheBacklogOfEachSourceTask() {
        TestDriver driver = new TestDriver(
                Application.builder()
                        .addOutput(OUTPUT)
                        .addInput(INPUT, InputMode.UNTIMED, Processors.forward(STAGE))
                        .addRepartition(STAGE, task -> record -> {
                            if (record.getTimestampMs() == 0) {
                                task.getTimers(TIMERS).schedule("key", 30_000);
                                task.getOutput(OUTPUT).emit("key", "record");
                            }
                        })
                        .addTimers(
                                TIMERS,
                                task -> (key, timeMs) -> task.getOutput(OUTPUT).emit(key, "timer"))
                        .build(),
                2);
        for (int partition = 0; partition < 2; partition++) {
            driver.sendToPartition(INPUT, partition, "key", "", 0);
            driver.sendToPartition(INPUT, partition, "key", "", 60_000);
        }

        assertThat(driver.readOutput(OUTPUT))
                .extracting(InputRecord::getValue)
                .as("the timer follows the earlier records of both source tasks")
                .containsExactly("record", "record", "timer");
    }

    @Test
    @KnownBug("the timer that a repartitioned record cancels")
    void stageCancelsATimerOfItsOwnSource() {
        TestDriver driver = new TestDriver(Application.builder()
                .addOutput(OUTPUT)
                .addInput(INPUT, InputMode.MERGED, task -> record -> {
                    task.getTimers(TIMERS).schedule("key", record.getTimestampMs() + 30_000);
                    task.getOutput(STAGE).emit("key", "");
                })
                .addRepartition(
                        STAGE, task -> record -> task.getTimers(TIMERS).cancel("key", record.getTimestampMs() + 30_000))
                .addTimers(
                        TIMERS, task -> (key, timeMs) -> task.getOutput(OUTPUT).emit(key, "timer"))
                .build());

        driver.send(INPUT, "key", "", 0);
        driver.send(INPUT, "key", "", 60_000);

        assertThat(driver.readOutput(OUTPUT))
                .as("the timer that a repartitioned record cancels")
                .isEmpty();
    }

    @Test
    void stageCancelsATimerOfAnotherStageOfItsDepth() {
        Topic<String, String> local = Topic.managed("local", Serdes.String(), Serdes.String());
        TestDriver driver = new TestDriver(
                Application.builder()
                        .addOutput(OUTPUT)
                        .addInput(INPUT, InputMode.UNTIMED, task -> record -> {
                            task.getOutput(local).emit("key", "");
                            if (record.requireValue().equals("cancel")) {
                                task.getOutput(STAGE).emit("key", "");
                            }
                        })
                        .addRepartition(
                                local,
                                task -> record ->
                                        task.getTimers(TIMERS).schedule("key", record.getTimestampMs() + 30_000))
                        .addRepartition(
                                STAGE,
                                task -> record ->
                                        task.getTimers(TIMERS).cancel("key", record.getTimestampMs() + 30_000))
                        .addTimers(
                                TIMERS,
                                task -> (key, timeMs) -> task.getOutput(OUTPUT).emit(key, "timer"))
                        .build(),
                2);

        driver.send(INPUT, "key", "cancel", 0);
        driver.send(INPUT, "key", "keep", 1);
        driver.send(INPUT, "key", "cancel", 60_000);

        assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getTimestampMs).containsExactly(30_001L);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 2_048})
    void setWaitsForTheBacklogOfEachSourceTask(int taskCount) {
        var seen = WindowedSetSpec.of("seen", Serdes.String(), Serdes.String(), Duration.ofSeconds(20));
        TestDriver driver = new TestDriver(
                Application.builder()
                        .addStore(seen)
                        .addOutput(OUTPUT)
                        .addInput(INPUT, InputMode.UNTIMED, Processors.forward(STAGE))
                        .addRepartition(
                                STAGE,
                                Processors.deduplicate(seen, InputRecord::requireValue, Processors.forward(OUTPUT)))
                        .build(),
                taskCount);

        for (int partition = 0; partition < taskCount; partition++) {
            driver.sendToPartition(INPUT, partition, "key", "first", 0);
            driver.sendToPartition(INPUT, partition, "key", "second", 60_000);
        }

        assertThat(driver.readOutput(OUTPUT))
                .extracting(InputRecord::getValue)
                .as("results of one ID with equal timestamps")
                .containsExactly("first", "second");
    }

    @Test
    void windowWaitsForWhatAnEarlierWindowRepartitions() {
        Topic<String, String> second = Topic.managed("second", Serdes.String(), Serdes.String());
        var inner =
                WindowSpec.tumbling("inner", Serdes.String(), Serdes.String(), Duration.ofSeconds(2), Duration.ZERO);
        var outer = WindowSpec.tumbling(
                "outer", Serdes.String(), Serdes.String(), Duration.ofSeconds(2), Duration.ofSeconds(20));
        TestDriver driver = new TestDriver(
                Application.builder()
                        .addOutput(OUTPUT)
                        .addInput(INPUT, InputMode.UNTIMED, Processors.forward(STAGE))
                        .addRepartition(
                                STAGE,
                                task -> record -> task.getWindowStore(inner)
                                        .update("key", record.getTimestampMs(), () -> "", text -> "counted"))
                        .addWindows(
                                inner,
                                task -> (key, window, text) ->
                                        task.getOutput(second).emit(key, text))
                        .addRepartition(
                                second,
                                task -> record -> task.getWindowStore(outer)
                                        .update(
                                                "key",
                                                record.getTimestampMs(),
                                                () -> "",
                                                text -> record.requireValue()))
                        .addWindows(
                                outer,
                                task -> (key, window, text) ->
                                        task.getOutput(OUTPUT).emit(key, text))
                        .build(),
                2);
        driver.send(INPUT, "key", "", 0);
        driver.send(INPUT, "key", "", 60_000);

        assertThat(driver.readOutput(OUTPUT))
                .extracting(InputRecord::getValue)
                .as("results of the second level of windows")
                .containsExactly("counted");
    }
}
