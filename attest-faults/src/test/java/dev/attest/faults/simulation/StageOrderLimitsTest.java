package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.Processors;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.testkit.TestDriver;
import java.time.Duration;
import java.util.stream.IntStream;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** Ordered repartition stages with several sources, a held source, or tasks that get no records. */
class StageOrderLimitsTest {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> SECOND_INPUT = Topic.of("second", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());

    @Test
    void recordsOfTwoInputsWithDecreasingTimestampsKeepTheirOrder() {
        TestDriver driver = new TestDriver(createForwarding()
                .addInput(SECOND_INPUT, InputMode.UNTIMED, Processors.forward(STAGE))
                .build());
        driver.send(INPUT, "key", "1", 20);
        driver.send(SECOND_INPUT, "key", "2", 10);

        assertThat(driver.readOutput(OUTPUT))
                .map(InputRecord::getValue)
                .as("order of emission")
                .containsExactly("1", "2");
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

    /** The timers make the job depend on time. */
    private static ApplicationBuilder createForwarding() {
        return Application.builder()
                .addOutput(OUTPUT)
                .addTimers(TimerSpec.of("unused", Serdes.String()), task -> (key, timeMs) -> {})
                .addInput(INPUT, InputMode.UNTIMED, Processors.forward(STAGE))
                .addRepartition(STAGE, Processors.forward(OUTPUT));
    }
}
