package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Partitioner;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.testkit.TestDriver;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Ordered repartition stages with several sources, a held source, or tasks that get no records. */
class StageOrderLimitsTest {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> SECOND_INPUT = Topic.of("second", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());

    @Test
    void recordsOfTwoInputsWithDecreasingTimestampsKeepTheirOrder() {
        var counts = KeyValueSpec.of("counts", Serdes.String(), Serdes.Long());
        Function<TaskContext, Processor<String, String>> emitCount = task -> record -> {
            long count =
                    Objects.requireNonNullElse(task.getKeyValueStore(counts).get("key"), 0L) + 1;
            task.getKeyValueStore(counts).put("key", count);
            task.getOutput(STAGE).emit("key", Long.toString(count), 30 - 10 * count, List.of());
        };
        TestDriver driver = new TestDriver(createBuilder()
                .addStore(counts)
                .addInput(INPUT, InputMode.UNTIMED, emitCount)
                .uses(counts, STAGE)
                .addInput(SECOND_INPUT, InputMode.UNTIMED, emitCount)
                .uses(counts, STAGE)
                .build());
        driver.send(INPUT, "key", "", 20);
        driver.send(SECOND_INPUT, "key", "", 10);

        assertThat(driver.readOutput(OUTPUT))
                .map(InputRecord::getValue)
                .as("order of emission")
                .containsExactly("1", "2");
    }

    @Test
    void recordsOfAnInputAndAHandlerKeepTheirOrder() {
        var timers = TimerSpec.of("timers", Serdes.String());
        TestDriver driver = new TestDriver(createBuilder()
                .addInput(INPUT, InputMode.UNMERGED, task -> record -> {
                    task.getOutput(STAGE).emit("key", "input");
                    task.getTimers(timers).schedule("key", 20);
                })
                .uses(timers, STAGE)
                .addTimers(
                        timers, task -> (key, timeMs) -> task.getOutput(STAGE).emit(key, "handler", 10, List.of()))
                .build());
        driver.send(INPUT, "key", "", 20);

        assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getValue).containsExactly("input", "handler");
    }

    @ParameterizedTest
    @EnumSource(names = {"UNTIMED", "UNMERGED"})
    void backlogsOfIndependentInputsReachAStageInTimestampOrder(InputMode mode) {
        TestDriver driver = new TestDriver(createForwarding()
                .addInput(SECOND_INPUT, mode, Processors.forward(STAGE))
                .build());
        IntStream.range(0, 2_000)
                .forEach(timeMs -> driver.send(timeMs % 2 == 0 ? INPUT : SECOND_INPUT, "key", "", timeMs));

        assertThat(driver.readOutput(OUTPUT))
                .map(InputRecord::getTimestampMs)
                .hasSize(2_000)
                .isSorted();
    }

    @Test
    void priorityInputDoesNotWaitForAnEarlierRecordThatItBlocks() {
        Function<TaskContext, Processor<String, String>> factory = task -> {
            var stage = task.getOutput(STAGE);
            return record -> {
                task.getOutput(OUTPUT).emit("key", record.getValue());
                stage.emit("key", "repartitioned " + record.getValue());
            };
        };
        TestDriver driver = new TestDriver(createBuilder()
                .addInput(INPUT, InputMode.UNTIMED, factory)
                .addInput(SECOND_INPUT, InputMode.PRIORITY, factory)
                .build());
        driver.send(SECOND_INPUT, "key", "priority", 20);
        driver.send(INPUT, "key", "other", 10);

        assertThat(driver.readOutput(OUTPUT))
                .map(InputRecord::getValue)
                .containsExactly("priority", "other", "repartitioned other", "repartitioned priority");
    }

    @Test
    void stageWaitsForAllTasksOnceOneHasBegunTheHandover() {
        TestDriver driver = new TestDriver(
                createBuilder()
                        .addInput(INPUT, InputMode.HELD, Processors.forward(STAGE))
                        .addInput(
                                SECOND_INPUT,
                                InputMode.UNTIMED,
                                task -> record -> task.getHandover(INPUT).takeOver(0, 0))
                        .build(),
                3);
        // The receiver of the stage's records takes over last.
        int receiver = Partitioner.MURMUR2.selectPartition("key".getBytes(UTF_8), 3);
        for (int index = 1; index <= 3; index++) {
            driver.sendToPartition(INPUT, (receiver + index) % 3, "key", "", 10 - index);
        }
        driver.sendToPartition(SECOND_INPUT, (receiver + 1) % 3, "key", "", 0);
        assertThat(driver.readOutput(OUTPUT)).isEmpty();
        driver.sendToPartition(SECOND_INPUT, (receiver + 2) % 3, "key", "", 0);
        driver.sendToPartition(SECOND_INPUT, receiver, "key", "", 0);

        assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getTimestampMs).containsExactly(7L, 8L, 9L);
    }

    @Test
    void timerOfAnIdleSourceTaskPrecedesLaterRecordsOfTheStage() {
        var timers = TimerSpec.of("timers", Serdes.String());
        TestDriver driver = new TestDriver(
                createBuilder()
                        .addInput(
                                INPUT,
                                InputMode.MERGED,
                                task -> record ->
                                        task.getTimers(timers).schedule("key", Long.parseLong(record.requireValue())))
                        .uses(timers)
                        .addTimers(
                                timers,
                                task -> (key, timeMs) -> task.getOutput(STAGE).emit(key, ""))
                        .build(),
                2);
        int receiver = Partitioner.MURMUR2.selectPartition("key".getBytes(UTF_8), 2);
        driver.sendToPartition(INPUT, 1 - receiver, "key", "1000", 0);
        driver.processInput();
        driver.crashAndRebuild();
        driver.sendToPartition(INPUT, receiver, "key", "60000", 60_000);

        assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getTimestampMs).containsExactly(1_000L, 60_000L);
    }

    @Test
    void unrelatedHeldInputDoesNotBlockAStage() {
        TestDriver driver = new TestDriver(createForwarding()
                .addInput(SECOND_INPUT, InputMode.HELD, task -> record -> {})
                .build());
        driver.send(SECOND_INPUT, "key", "held", 10);
        driver.send(INPUT, "key", "1", 10);

        assertThat(driver.readOutput(OUTPUT)).as("results before the handover").hasSize(1);
    }

    @Test
    void chainedWindowsCountKeysThatPause() {
        Topic<String, String> secondStage = Topic.managed("second-stage", Serdes.String(), Serdes.String());
        var inner = WindowSpec.tumbling("inner", Serdes.String(), Serdes.Long(), Duration.ofSeconds(2), Duration.ZERO);
        var outer = WindowSpec.tumbling(
                "outer", Serdes.String(), Serdes.Long(), Duration.ofSeconds(10), Duration.ofSeconds(5));
        TestDriver driver = new TestDriver(
                Application.builder()
                        .addOutput(OUTPUT)
                        .addInput(INPUT, InputMode.UNTIMED, Processors.forward(STAGE))
                        .addRepartition(
                                STAGE,
                                task -> record -> task.getWindowStore(inner)
                                        .update("all", record.getTimestampMs(), () -> 0L, count -> count + 1))
                        .uses(inner)
                        .addWindows(
                                inner,
                                task -> (key, window, count) ->
                                        task.getOutput(secondStage).emit("key-0", count.toString()))
                        .addRepartition(
                                secondStage,
                                task -> record -> task.getWindowStore(outer)
                                        .update(
                                                "all",
                                                record.getTimestampMs(),
                                                () -> 0L,
                                                sum -> sum + Long.parseLong(record.requireValue())))
                        .uses(outer)
                        .addWindows(
                                outer,
                                task -> (key, window, sum) ->
                                        task.getOutput(OUTPUT).emit(key, sum.toString()))
                        .build(),
                4);
        IntStream.range(0, 10).forEach(index -> driver.send(INPUT, "key-" + index, "", 1));
        driver.send(INPUT, "key-0", "", 60_000);

        assertThat(driver.readOutput(OUTPUT))
                .map(InputRecord::getValue)
                .hasSize(1)
                .as("sum of the outer window")
                .containsExactly("10");
    }

    private static ApplicationBuilder createForwarding() {
        return createBuilder().addInput(INPUT, InputMode.UNTIMED, Processors.forward(STAGE));
    }

    /** The timers make the job depend on time. */
    private static ApplicationBuilder createBuilder() {
        return Application.builder()
                .addOutput(OUTPUT)
                .addTimers(TimerSpec.of("unused", Serdes.String()), task -> (key, timeMs) -> {})
                .addRepartition(STAGE, Processors.forward(OUTPUT));
    }
}
