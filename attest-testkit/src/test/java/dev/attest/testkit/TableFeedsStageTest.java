package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static dev.attest.testkit.Fixtures.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.TransientException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A declared table forwards its rows to the stage of an untimed source that reads the table's store. */
class TableFeedsStageTest {
    private static final Topic<String, String> ROWS = Fixtures.createTopic("rows");
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());

    private final Deployment deployment =
            new Deployment(1, "input", "rows", "output", STAGE.resolveName(TestDriver.APPLICATION_ID));
    private boolean isTableBlocked;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void stageWaitsForTheRowsOfAnotherTask(boolean isLookupInFactory) {
        deployment.deploy(createApplication(isLookupInFactory), 0);
        processFirstRecords(0, 1);
        isTableBlocked = true;
        sendRowAndLaterEvent();
        deployment.settle();
        isTableBlocked = false;
        deployment.scheduler.runFor(90_000);

        assertThat(listResults()).endsWith("row", "event");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rowPrecedesALaterEventAfterARestart(boolean isLookupInFactory) {
        deployment.deploy(createApplication(isLookupInFactory), 0);
        processFirstRecords(0, 1);
        deployment.killWorker(0);
        sendRowAndLaterEvent();
        deployment.deploy(createApplication(isLookupInFactory), 0);

        assertThat(listResults()).endsWith("row", "event");
    }

    @Test
    void rowOfATaskWithoutASourceRecordPrecedesALaterEvent() {
        deployment.deploy(createApplication(false), 0);
        processFirstRecords(0);
        sendRowAndLaterEvent();
        deployment.settle();

        assertThat(listResults()).endsWith("row", "event");
    }

    @Test
    void lookupOfAFactoryCountsBeforeTheFirstRecord() {
        sendRowAndLaterEvent();
        deployment.deploy(createApplication(true), 0);

        assertThat(listResults()).containsExactly("row", "event");
    }

    private void processFirstRecords(int... partitions) {
        for (int partition : partitions) {
            sendRecord("input", partition, "first", 1);
            sendRecord("rows", partition, "first", 2);
        }
        deployment.settle();
    }

    private void sendRowAndLaterEvent() {
        sendRecord("rows", 1, "row", 1_000);
        sendRecord("input", 0, "event", 300_000);
    }

    private Application createApplication(boolean isLookupInFactory) {
        Function<TaskContext, Processor<String, String>> sourceFactory = task -> {
            var table = isLookupInFactory ? task.getKeyValueStore(TABLE) : null;
            return record -> {
                var unused = (table == null ? task.getKeyValueStore(TABLE) : table).get("key");
                task.getOutput(STAGE).emit("key", record.getValue());
            };
        };
        ApplicationBuilder builder = Application.builder()
                .addOutput(OUTPUT)
                .addStore(TABLE)
                .addTimers(TimerSpec.of("timers", Serdes.String()), task -> (key, timeMs) -> {})
                .addInput(ROWS, InputMode.MERGED, Processors.declareTable(task -> record -> {
                    if (isTableBlocked) {
                        throw new TransientException("isTableBlocked is true");
                    }
                    task.getKeyValueStore(TABLE).put("key", record.getValue());
                    task.getOutput(STAGE).emit("key", record.getValue());
                }))
                .uses(TABLE, STAGE)
                .addInput(INPUT, InputMode.UNTIMED, sourceFactory);
        if (!isLookupInFactory) {
            builder.uses(TABLE, STAGE);
        }
        return builder.addRepartition(STAGE, Processors.forward(OUTPUT)).build();
    }

    private void sendRecord(String topic, int partition, String value, long timestampMs) {
        deployment.cluster.append(
                new ProducerRecord<>(topic, partition, timestampMs, "key".getBytes(UTF_8), value.getBytes(UTF_8)));
    }

    private List<String> listResults() {
        return IntStream.range(0, Deployment.TASK_COUNT)
                .boxed()
                .flatMap(partition -> deployment.readValues("output", partition).stream())
                .toList();
    }
}
