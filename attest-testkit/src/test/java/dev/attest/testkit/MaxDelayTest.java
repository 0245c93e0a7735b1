package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputRecord;
import dev.attest.api.Output;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record that arrives within the maximum delay runs at its own timestamp, whichever partition it is in. */
class MaxDelayTest {
    private static final long START_MS = 1_800_000_000_000L;
    private static final Duration MAX_DELAY = Duration.ofSeconds(20);
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordWaitsForAnEmptyPartitionOfItsTask(boolean crashes) {
        TestDriver driver =
                new TestDriver(defineRelay(STAGE).setMaxDelay(MAX_DELAY).build(), 1, Map.of(INPUT.name(), 3));
        setClock(driver, 10_000);
        driver.sendToPartition(INPUT, 0, "key", "second", START_MS + 10_000);
        driver.processInput();
        if (crashes) {
            driver.crashAndRecover();
        }
        driver.sendToPartition(INPUT, 2, "key", "first", START_MS + 1_000);

        setClock(driver, 22_000);
        assertThat(readResults(driver)).containsExactly("first@1000");
        setClock(driver, 31_000);
        assertThat(readResults(driver)).containsExactly("second@10000");
    }

    @Test
    void stageWaitsForAnotherProducerOfItsTopic() {
        Topic<String, String> shared = Fixtures.createTopic("shared");
        TestDriver driver =
                new TestDriver(defineRelay(shared).setMaxDelay(MAX_DELAY).build());
        setClock(driver, 10_000);
        driver.send(INPUT, "key", "second", START_MS + 9_000);
        driver.send(INPUT, "key", "third", START_MS + 10_000);
        driver.processInput();
        driver.send(shared, "key", "first", START_MS + 1_000);

        setClock(driver, 31_000);
        assertThat(readResults(driver)).containsExactly("first@1000", "second@9000", "third@10000");
    }

    @Test
    void defaultCoversALiveProducer() {
        TestDriver driver = new TestDriver(defineRelay(STAGE).build(), 2);
        setClock(driver, 10_000);
        driver.sendToPartition(INPUT, 0, "key", "second", START_MS + 9_900);
        driver.processInput();
        driver.sendToPartition(INPUT, 1, "key", "first", START_MS + 8_000);

        setClock(driver, 16_000);
        assertThat(readResults(driver)).containsExactly("first@8000", "second@9900");
    }

    /** Writes each value with the stream time behind {@code stage}, which the timers make ordered. */
    private static ApplicationBuilder defineRelay(Topic<String, String> stage) {
        return Application.builder()
                .addInput(INPUT, task -> {
                    Output<String, String> output = task.getOutput(stage);
                    return record -> output.emit(record.getKey(), record.getValue());
                })
                .addRepartition(stage, task -> {
                    Output<String, String> output = task.getOutput(OUTPUT);
                    return record ->
                            output.emit(record.getKey(), record.getValue() + "@" + (task.getStreamTimeMs() - START_MS));
                })
                .addTimers(TimerSpec.of("timers", Serdes.String()), task -> (key, timeMs) -> {})
                .addOutput(OUTPUT);
    }

    private static void setClock(TestDriver driver, long elapsedMs) {
        driver.setWallClock(Instant.ofEpochMilli(START_MS + elapsedMs));
    }

    private static List<String> readResults(TestDriver driver) {
        return driver.readOutput(OUTPUT).stream().map(InputRecord::getValue).toList();
    }
}
