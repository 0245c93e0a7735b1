package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.CommittedState;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Partitioner;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.program.LogicalTime;
import dev.attest.store.io.ByteWriter;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The buffer of a repartition stage neither loses nor reorders a task's records. */
class StageBufferTest {
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final String STAGE_TOPIC = STAGE.resolveName(TestDriver.APPLICATION_ID);
    private static final Topic<String, String> SECOND_INPUT = Fixtures.createTopic("second-input");
    private static final KeyValueSpec<String, Long> COUNTS = KeyValueSpec.of("counts", Serdes.String(), Serdes.Long());

    @Test
    void recordThatReplacesALostTailIsNotTakenForAProcessedOne() {
        Deployment deployment = new Deployment(1, "input", "output", STAGE_TOPIC);
        Application application = createForwarding(InputMode.MERGED).build();
        int receiver = Partitioner.MURMUR2.selectPartition("key".getBytes(UTF_8), Deployment.TASK_COUNT);
        var stage = deployment.cluster.getPartition(new TopicPartition(STAGE_TOPIC, receiver));
        long nowMs = deployment.scheduler.getEpochMs();
        deployment.deploy(application, 0);
        BiConsumer<String, Long> sendToStage = (value, timeMs) -> {
            ByteWriter header = new ByteWriter(32);
            header.writeByte(2);
            LogicalTime.fromTimestamp(timeMs).writeTo(header);
            header.writeVarLong(0);
            header.writeVarLong(0);
            deployment.cluster.append(new ProducerRecord<>(
                    STAGE_TOPIC,
                    receiver,
                    timeMs,
                    "key".getBytes(UTF_8),
                    value.getBytes(UTF_8),
                    List.of(new RecordHeader("attest.source", header.toByteArray()))));
        };
        sendToStage.accept("waiting", nowMs + 600_000);
        sendToStage.accept("processed", 2L);
        deployment.cluster.append(
                new ProducerRecord<>("input", 0, 3L, "other".getBytes(UTF_8), "time".getBytes(UTF_8)));
        deployment.settle();
        assertThat(deployment.readValues("output", receiver)).containsExactly("processed");

        deployment.killWorker(0);
        stage.loseTail(1);
        sendToStage.accept("replacement", 1L);
        deployment.deploy(application, 0);
        deployment.deploy(application, 0);

        assertThat(deployment.readValues("output", receiver)).containsExactly("processed", "replacement");
    }

    @Test
    void versionThatDoesNotOrderTheStageProcessesItsWaitingRecords() {
        Deployment deployment = new Deployment(1, "input", "output", STAGE.resolveName(TestDriver.APPLICATION_ID));
        Application buffered = createForwarding(InputMode.MERGED).build();
        Application unbuffered = createForwarding(InputMode.PRIORITY).build();
        deployment.deploy(buffered, 0);
        deployment.killWorker(0);
        deployment.sendToAll("input", "first", 1);
        var lagging = deployment.cluster.getPartition(new TopicPartition("input", 1));
        lagging.beginOutage();
        deployment.deploy(buffered, 0);
        deployment.killWorker(0);
        lagging.endOutage();

        deployment.deploy(unbuffered, 0);
        assertThat(countResults(deployment)).isEqualTo(Deployment.TASK_COUNT);

        deployment.deploy(buffered, 0);
        assertThat(countResults(deployment)).isEqualTo(Deployment.TASK_COUNT);
        deployment.deploy(unbuffered, 0);
        deployment.sendToAll("input", "second", 2);
        deployment.settle();
        assertThat(countResults(deployment)).isEqualTo(2 * Deployment.TASK_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsOfTwoInputsWithEqualTimestampsKeepTheirOrder(boolean isInputFirst) {
        Topic<String, String> first = isInputFirst ? INPUT : SECOND_INPUT;
        Topic<String, String> second = isInputFirst ? SECOND_INPUT : INPUT;
        TestDriver driver = new TestDriver(createBuilder(InputMode.MERGED)
                .addStore(COUNTS)
                .addInput(first, InputMode.UNTIMED, StageBufferTest::emitCounts)
                .uses(COUNTS, STAGE)
                .addInput(second, InputMode.UNTIMED, StageBufferTest::emitCounts)
                .uses(COUNTS, STAGE)
                .build());
        driver.send(first, "key", "", 5);
        driver.send(second, "key", "", 5);
        assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getValue).containsExactly("1", "2");
    }

    @Test
    void priorityInputDoesNotWaitForASourceThatWaitsForAGatedRecord() {
        Deployment deployment = new Deployment(1, "input", "second-input", "rules", "output", STAGE_TOPIC);
        deployment.deploy(
                createForwarding(InputMode.MERGED)
                        .addInput(SECOND_INPUT, InputMode.UNTIMED, Processors.forward(STAGE))
                        .addInput(Fixtures.createTopic("rules"), InputMode.PRIORITY, Processors.forward(OUTPUT))
                        .build(),
                0);
        int roundCount = 20;
        for (int round = 0; round < roundCount; round++) {
            // Each round has another delay between the record that passes its gate and the other two.
            deployment.sendToAll("input", "second", 10L * round + 2);
            deployment.scheduler.runFor(round);
            deployment.sendToAll("rules", "rule", 10L * round + 3);
            deployment.sendToAll("second-input", "first", 10L * round + 1);
            deployment.scheduler.runFor(1_000);
        }
        deployment.settle();

        assertThat(countResults(deployment)).isEqualTo(3 * roundCount * Deployment.TASK_COUNT);
    }

    @Test
    void inputOffsetOfAStageExcludesItsBufferedRecords() {
        TestDriver driver = new TestDriver(
                createForwarding(InputMode.MERGED)
                        .addInput(SECOND_INPUT, InputMode.UNTIMED, task -> record -> {
                            throw new IllegalStateException("planned failure");
                        })
                        .build(),
                2);
        int receiver = Partitioner.MURMUR2.selectPartition("key".getBytes(UTF_8), 2);
        driver.sendToPartition(SECOND_INPUT, 1 - receiver, "key", "", 1);
        driver.sendToPartition(INPUT, receiver, "key", "", 1);
        assertThatThrownBy(driver::processInput).isInstanceOf(TaskHaltedException.class);

        assertThat(driver.readCommitted(receiver, CommittedState::getInputOffsets))
                .containsEntry(STAGE_TOPIC, 0L);
    }

    private static Processor<String, String> emitCounts(TaskContext task) {
        return record -> {
            long count =
                    Objects.requireNonNullElse(task.getKeyValueStore(COUNTS).get("key"), 0L) + 1;
            task.getKeyValueStore(COUNTS).put("key", count);
            task.getOutput(STAGE).emit("key", Long.toString(count));
        };
    }

    private static int countResults(Deployment deployment) {
        return IntStream.range(0, Deployment.TASK_COUNT)
                .map(partition -> deployment.readValues("output", partition).size())
                .sum();
    }

    private static ApplicationBuilder createForwarding(InputMode stageMode) {
        return createBuilder(stageMode).addInput(INPUT, InputMode.UNTIMED, Processors.forward(STAGE));
    }

    /** The timers make the job depend on time. */
    private static ApplicationBuilder createBuilder(InputMode stageMode) {
        return Application.builder()
                .addOutput(OUTPUT)
                .addOutput(STAGE)
                .addTimers(TimerSpec.of("unused", Serdes.String()), task -> (key, timeMs) -> {})
                .addInput(STAGE, stageMode, Processors.forward(OUTPUT));
    }
}
