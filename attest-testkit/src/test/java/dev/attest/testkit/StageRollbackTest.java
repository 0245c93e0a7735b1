package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.Processors;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.control.UpgradeStatus;
import dev.attest.log.PublishedOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rollback of a repartition stage loses no record that is in its topic. */
class StageRollbackTest {
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final String STAGE_TOPIC = STAGE.resolveName(TestDriver.APPLICATION_ID);
    private static final TimerSpec<String> UNUSED_TIMERS = TimerSpec.of("unused", Serdes.String());
    private static final Application DIRECT = Application.builder()
            .addOutput(OUTPUT)
            .addInput(INPUT, Processors.forward(OUTPUT))
            .build();
    private static final Application STAGED = Application.builder()
            .addOutput(OUTPUT)
            .addInput(INPUT, Processors.forward(STAGE))
            .addRepartition(STAGE, Processors.forward(OUTPUT))
            .build();

    private static final Application BUFFERED = Application.builder()
            .addOutput(OUTPUT)
            .addTimers(UNUSED_TIMERS, task -> (key, timeMs) -> {})
            .addInput(INPUT, InputMode.MERGED, Processors.forward(STAGE))
            .addRepartition(STAGE, Processors.forward(OUTPUT))
            .build();

    private Application staged = STAGED;
    private Deployment deployment = new Deployment(1, "input", "output", STAGE_TOPIC);
    private final List<String> expected = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
    void lastWorkerEmptiesTheTopicBeforeItStops(long seed, boolean isBuffered) {
        staged = isBuffered ? BUFFERED : STAGED;
        deployment = new Deployment(seed, "input", "output", STAGE_TOPIC);
        beginRollback();
        stopUnderLoad();
        assertEveryResult();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rollbackAfterACrashWaitsUntilTheTopicIsEmptied(boolean isBuffered) {
        staged = isBuffered ? BUFFERED : STAGED;
        beginRollback();
        deployment.deploy(DIRECT, 1);
        deployment.scheduler.runFor(120_000);
        assertThat(countRunningTasks()).isZero();
        assertThat(UpgradeStatus.create(deployment.readControl()).pendingChanges())
                .anyMatch(change -> change.contains(STAGE_TOPIC + " also waits until it has no unread record"));
        deployment.deploy(staged, 1);
        stopUnderLoad();
        assertEveryResult();
    }

    @Test
    void lastWorkerEmptiesATopicThatIsNotManaged() {
        Topic<String, String> stage = Fixtures.createTopic(STAGE_TOPIC);
        staged = Application.builder()
                .addOutput(OUTPUT)
                .addInput(INPUT, Processors.forward(stage))
                .addRepartition(stage, Processors.forward(OUTPUT))
                .build();
        beginRollback();

        stopUnderLoad();

        assertEveryResult();
    }

    /** Kafka refuses the offset of a deleted topic, and the retries would delay all others. */
    @Test
    void offsetOfARemovedTopicIsNotPublished() {
        beginRollback();
        stopUnderLoad();
        var log = deployment.cluster.connect();
        var expectedOffsets = Map.of(new TopicPartition(STAGE_TOPIC, 0), new PublishedOffset(0, ""));
        log.publishOffsets(expectedOffsets);

        sendRecords();
        deployment.settle();

        var offsets = log.fetchPublishedOffsets(List.copyOf(expectedOffsets.keySet()));
        deployment.settle();
        assertThat(offsets).isCompletedWithValue(expectedOffsets);
    }

    @Test
    void deletionOfTheTopicEndsTheWait() {
        beginRollback();
        deployment.deploy(DIRECT, 1);
        deployment.cluster.deleteTopic(STAGE_TOPIC);
        deployment.scheduler.runFor(120_000);
        assertThat(countRunningTasks()).isEqualTo(Deployment.TASK_COUNT);
    }

    @Test
    void bufferedRecordsOfADeletedTopicDoNotReturnWithTheStage() {
        staged = BUFFERED;
        beginRollback();
        deployment.deploy(DIRECT, 1);
        deployment.cluster.deleteTopic(STAGE_TOPIC);
        deployment.scheduler.runFor(120_000);
        List<String> results = listResults();
        assertThat(results).hasSizeLessThan(expected.size());
        expected.clear();
        expected.addAll(results);

        deployment.cluster.createTopic(STAGE_TOPIC, Deployment.TASK_COUNT, 1 << 20);
        deployment.deploy(BUFFERED, 0, 1);
        sendRecords();
        deployment.settle();

        assertEveryResult();
    }

    @Test
    void bufferedRecordsOfADeletedTopicDoNotReturnAfterAnIdleRollback() {
        Application failing = Application.builder()
                .addOutput(OUTPUT)
                .addTimers(UNUSED_TIMERS, task -> (key, timeMs) -> {})
                .addInput(INPUT, InputMode.MERGED, Processors.forward(STAGE))
                .addRepartition(STAGE, task -> record -> {
                    throw new IllegalStateException("planned failure");
                })
                .build();
        deployment.deploy(DIRECT, 0);
        deployment.deploy(failing, 0);
        deployment.sendToAll("input", "abandoned", 0);
        deployment.settle();
        deployment.deploy(DIRECT, 0);
        deployment.cluster.deleteTopic(STAGE_TOPIC);
        deployment.scheduler.runFor(120_000);
        assertThat(deployment.countRunningTasks(0)).isEqualTo(Deployment.TASK_COUNT);

        deployment.cluster.createTopic(STAGE_TOPIC, Deployment.TASK_COUNT, 1 << 20);
        deployment.deploy(BUFFERED, 0);
        sendRecords();
        deployment.settle();

        assertEveryResult();
    }

    private void beginRollback() {
        deployment.deploy(DIRECT, 0, 1);
        deployment.deploy(staged, 0, 1);
        deployment.deploy(DIRECT, 0);
        IntStream.range(0, 50).forEach(index -> sendRecords());
    }

    private void stopUnderLoad() {
        CompletableFuture<Void> termination = deployment.getWorker(1).requestStop();
        for (int count = 0; count < 5_000 && !termination.isDone(); count++) {
            sendRecords();
        }
        assertThat(termination).isCompleted();
        deployment.deploy(DIRECT, 1);
    }

    private void sendRecords() {
        String value = "record-" + expected.size();
        deployment.sendToAll("input", value, expected.size());
        IntStream.range(0, Deployment.TASK_COUNT).forEach(partition -> expected.add(value));
        deployment.scheduler.runFor(20);
    }

    private long countRunningTasks() {
        return deployment.countRunningTasks(0) + deployment.countRunningTasks(1);
    }

    private List<String> listResults() {
        return IntStream.range(0, Deployment.TASK_COUNT)
                .boxed()
                .flatMap(partition -> deployment.readValues("output", partition).stream())
                .sorted()
                .toList();
    }

    private void assertEveryResult() {
        assertThat(listResults())
                .hasSameSizeAs(expected)
                .isEqualTo(expected.stream().sorted().toList());
    }
}
