package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.Topic;
import dev.attest.api.WindowedSetSpec;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A job with a repartition stage gives the same results for a backlog as for input that it processes at once. */
class StageBacklogTest {
    private static final int RECORD_COUNT = 20;
    private static final Topic<String, String> ROWS = Fixtures.createTopic("rows");
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, String> TABLE =
            KeyValueSpec.of("table", Serdes.String(), Serdes.String());
    private static final WindowedSetSpec<String, String> SEEN =
            WindowedSetSpec.of("seen", Serdes.String(), Serdes.String(), Duration.ofSeconds(10));

    @ParameterizedTest
    @EnumSource(names = {"UNTIMED", "MERGED"})
    void stageJoinsTheRowOfItsTimeInAJobWithoutExpiry(InputMode mode) {
        TestDriver driver = new TestDriver(createBuilder()
                .addInput(ROWS, InputMode.MERGED, Processors.materialize(TABLE))
                .addInput(INPUT, mode, Processors.forward(STAGE))
                .addRepartition(STAGE, joinTable(OUTPUT))
                .build());

        sendRowsAndEvents(driver, 500);

        assertThat(readValues(driver)).isEqualTo(listJoinedValues());
    }

    @ParameterizedTest
    @CsvSource({"UNTIMED,true", "UNTIMED,false", "UNMERGED,true", "UNMERGED,false"})
    void independentSourceJoinsTheRowWithItsOwnTimestamp(InputMode mode, boolean isTableFirst) {
        ApplicationBuilder builder = createBuilder().addStore(SEEN);
        if (isTableFirst) {
            builder.addInput(ROWS, InputMode.MERGED, Processors.materialize(TABLE));
        }
        builder.addInput(INPUT, mode, joinTable(STAGE)).addRepartition(STAGE, Processors.forward(OUTPUT));
        if (!isTableFirst) {
            builder.addInput(ROWS, InputMode.MERGED, Processors.materialize(TABLE));
        }
        TestDriver driver = new TestDriver(builder.build());

        sendRowsAndEvents(driver, 0);

        assertThat(readValues(driver)).isEqualTo(listJoinedValues());
    }

    private static ApplicationBuilder createBuilder() {
        return Application.builder().addStore(TABLE).addOutput(OUTPUT);
    }

    private static Function<TaskContext, Processor<String, String>> joinTable(Topic<String, String> output) {
        return task -> record -> task.getOutput(output)
                .emit(
                        record.getKey(),
                        record.getValue() + " " + task.getKeyValueStore(TABLE).get(record.requireKey()));
    }

    private static void sendRowsAndEvents(TestDriver driver, long eventDelayMs) {
        for (int index = 0; index < RECORD_COUNT; index++) {
            driver.send(ROWS, "key", "row" + index, index * 1_000L);
            driver.send(INPUT, "key", "event" + index, index * 1_000L + eventDelayMs);
        }
    }

    private static List<String> listJoinedValues() {
        return IntStream.range(0, RECORD_COUNT)
                .mapToObj(index -> "event" + index + " row" + index)
                .toList();
    }

    private static List<String> readValues(TestDriver driver) {
        return driver.readOutput(OUTPUT).stream().map(InputRecord::requireValue).toList();
    }
}
