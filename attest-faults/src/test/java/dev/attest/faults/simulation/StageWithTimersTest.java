package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.Processors;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.faults.KnownBug;
import dev.attest.testkit.TestDriver;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

class StageWithTimersTest {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final TimerSpec<String> TIMERS = TimerSpec.of("timers", Serdes.String());

    @Test
    @KnownBug("the timer follows the earlier records of both source tasks")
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
}
