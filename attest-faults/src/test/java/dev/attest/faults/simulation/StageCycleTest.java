package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.testkit.TestDriver;
import java.time.Duration;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backlogs of records that pass a stage more than once. A record's value is the number of its remaining passes. */
class StageCycleTest {
    private static final int RECORD_COUNT = 100;
    private static final Topic<String, Integer> INPUT = Topic.of("input", Serdes.String(), Serdes.Integer());
    private static final Topic<String, Integer> OTHER_INPUT = Topic.of("other", Serdes.String(), Serdes.Integer());
    private static final Topic<String, Integer> OUTPUT = Topic.of("output", Serdes.String(), Serdes.Integer());
    private static final WindowSpec<String, Integer> COUNTS =
            WindowSpec.tumbling("counts", Serdes.String(), Serdes.Integer(), Duration.ofMillis(10), Duration.ZERO);

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void lastPassIsCounted(int passCount) {
        TestDriver driver = new TestDriver(createCounting().build(), 4);

        assertThat(countBacklog(driver, passCount)).as("counted records").isEqualTo(RECORD_COUNT);
    }

    @Test
    void secondPassJoinsTheRowOfItsTime() {
        var table = KeyValueSpec.of("table", Serdes.String(), Serdes.Integer());
        var rows = Topic.of("rows", Serdes.String(), Serdes.Integer());
        TestDriver driver = new TestDriver(createCycle(task -> {
                    var store = task.getKeyValueStore(table);
                    var output = task.getOutput(OUTPUT);
                    return record -> output.emit("key", store.get("key"));
                })
                .addStore(table)
                .addInput(rows, InputMode.MERGED, Processors.materialize(table))
                .build());
        for (int index = 0; index < 5; index++) {
            driver.send(rows, "key", index, 10L * index);
            driver.send(INPUT, "key", 2, 10L * index + 5);
        }

        assertThat(driver.readOutput(OUTPUT))
                .map(InputRecord::getValue)
                .hasSize(5)
                .as("joined rows")
                .containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void cycleWithoutAFeedbackStageIsRefusedBeforeAnyRecord() {
        TestDriver driver = new TestDriver(createCounting()
                .addRepartition(createStage(1), Processors.forward(createStage(1)))
                .build());

        assertThatThrownBy(driver::processInput).hasMessageContainingAll("stage1", "addFeedback");
    }

    @Test
    void cycleWithoutDelayBehindADelayedStageBecomesIdle() {
        var store = KeyValueSpec.of("store", Serdes.String(), Serdes.Integer());
        TestDriver driver = new TestDriver(createCounting()
                .addStore(store)
                .addFeedback(createStage(1), Duration.ofSeconds(1), Processors.forward(createStage(2)))
                .uses(store)
                .addFeedback(createStage(2), Duration.ZERO, Processors.forward(createStage(2)))
                .uses(store)
                .addInput(OTHER_INPUT, InputMode.MERGED, Processors.forward(createStage(1)))
                .build());

        // The driver throws if commits do not end.
        assertThat(countBacklog(driver, 1)).as("counted records").isEqualTo(RECORD_COUNT);
    }

    /** Sends {@link #RECORD_COUNT} records and one that closes their windows, and returns the sum of the counts. */
    private static int countBacklog(TestDriver driver, int passCount) {
        IntStream.rangeClosed(0, RECORD_COUNT)
                .forEach(index -> driver.send(INPUT, "key" + index % 7, passCount, index));
        return driver.readOutput(OUTPUT).stream()
                .mapToInt(InputRecord::requireValue)
                .sum();
    }

    private static ApplicationBuilder createCounting() {
        return createCycle(StageCycleTest::createCounter).addWindows(COUNTS, task -> {
            var output = task.getOutput(OUTPUT);
            return (key, window, count) -> output.emit(key, count);
        });
    }

    private static Processor<String, Integer> createCounter(TaskContext task) {
        var counts = task.getWindowStore(COUNTS);
        return record -> counts.update(record.requireKey(), record.getTimestampMs(), () -> 0, count -> count + 1);
    }

    private static ApplicationBuilder createCycle(Function<TaskContext, Processor<String, Integer>> lastPassFactory) {
        return Application.builder()
                .addOutput(OUTPUT)
                .addInput(INPUT, InputMode.UNTIMED, Processors.forward(createStage(0)))
                .addFeedback(createStage(0), Duration.ZERO, task -> {
                    var output = task.getOutput(createStage(0));
                    Processor<String, Integer> lastPass = lastPassFactory.apply(task);
                    return record -> {
                        if (record.requireValue() == 1) {
                            lastPass.process(record);
                        } else {
                            output.emit("key", record.requireValue() - 1);
                        }
                    };
                });
    }

    private static Topic<String, Integer> createStage(int index) {
        return Topic.managed("stage" + index, Serdes.String(), Serdes.Integer());
    }
}
