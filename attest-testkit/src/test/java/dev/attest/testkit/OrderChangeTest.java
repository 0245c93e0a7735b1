package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.Partitioner;
import dev.attest.api.Processors;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.TransientException;
import dev.attest.api.WindowSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deployments that start or end the ordering of a job's stages. */
class OrderChangeTest {
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OTHER = Fixtures.createTopic("other");
    private static final String STAGE_TOPIC = STAGE.resolveName(TestDriver.APPLICATION_ID);
    private static final int RECEIVER =
            Partitioner.MURMUR2.selectPartition("key".getBytes(UTF_8), Deployment.TASK_COUNT);

    private final Deployment deployment = new Deployment(1, "input", "other", "output", STAGE_TOPIC);
    private boolean isStageBlocked;

    private ApplicationBuilder defineRelay(Topic<String, String> stage) {
        return Application.builder()
                .addOutput(OUTPUT)
                .addInput(INPUT, Processors.forward(stage))
                .addRepartition(stage, task -> record -> {
                    if (isStageBlocked) {
                        throw new TransientException("the test blocks the stage");
                    }
                    task.getOutput(OUTPUT).emit(record.getKey(), record.getValue());
                });
    }

    private Application createOrderedRelay(Topic<String, String> stage) {
        return defineRelay(stage).setMaxDelay(Duration.ZERO).build();
    }

    private void send(String topic, int partition, long timestampMs, String value) {
        deployment.cluster.append(
                new ProducerRecord<>(topic, partition, timestampMs, "key".getBytes(UTF_8), value.getBytes(UTF_8)));
        deployment.scheduler.runFor(1_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void orderedRecordFollowsTheUnorderedOnesOfItsTask(boolean isManaged) {
        Topic<String, String> stage = isManaged ? STAGE : Fixtures.createTopic(STAGE_TOPIC);
        int slowTask = (RECEIVER + 1) % Deployment.TASK_COUNT;
        deployment.deploy(defineRelay(stage).build(), 0);
        send("input", slowTask, 1_000, "slow 1");
        isStageBlocked = true;
        send("input", (RECEIVER + 2) % Deployment.TASK_COUNT, 900_000, "fast");
        send("input", slowTask, 2_000, "slow 2");
        deployment.killWorker(0);
        isStageBlocked = false;
        send("input", slowTask, 3_000, "slow 3");
        deployment.deploy(createOrderedRelay(stage), 0);
        assertThat(deployment.readValues("output", RECEIVER)).containsExactly("slow 1", "fast", "slow 2", "slow 3");
    }

    @Test
    void unorderedRecordFollowsTheOrderedOnesOfItsTask() {
        int sender = (RECEIVER + 1) % Deployment.TASK_COUNT;
        deployment.deploy(createOrderedRelay(STAGE), 0);
        isStageBlocked = true;
        send("input", sender, 2_000, "first");
        deployment.settle();
        deployment.deploy(defineRelay(STAGE).build(), 0);
        send("input", sender, 1_000, "second");
        isStageBlocked = false;
        deployment.deploy(createOrderedRelay(STAGE), 0);
        assertThat(deployment.readValues("output", RECEIVER)).containsExactly("first", "second");
    }

    @Test
    void canaryThatOrdersTheStageDelaysNoResult() {
        assertEachStepGivesResults(defineRelay(STAGE).build(), createOrderedRelay(STAGE));
    }

    @Test
    void canaryWithTheFirstHandlerDelayDelaysNoResult() {
        assertEachStepGivesResults(createRelayWithTimers(Duration.ZERO), createRelayWithTimers(Duration.ofSeconds(1)));
    }

    private Application createRelayWithTimers(Duration handlerDelay) {
        TimerSpec<String> timers = TimerSpec.of("timers", Serdes.String());
        return defineRelay(STAGE)
                .addTimers(timers, task -> (key, timeMs) -> {})
                .delayHandler(timers, handlerDelay)
                .build();
    }

    private void assertEachStepGivesResults(Application former, Application next) {
        deployment.deploy(former, 0, 1, 2);
        List<String> expected = new ArrayList<>();
        for (int worker = 0; worker < 3; worker++) {
            deployment.deploy(next, worker);
            deployment.scheduler.runFor(60_000);
            deployment.sendToAll("input", "record " + worker, 1_000L * worker);
            deployment.settle();
            for (int task = 0; task < Deployment.TASK_COUNT; task++) {
                expected.add("record " + worker);
            }
            assertThat(readResults()).isEqualTo(expected);
        }
    }

    private List<String> readResults() {
        return IntStream.range(0, Deployment.TASK_COUNT)
                .boxed()
                .flatMap(partition -> deployment.readValues("output", partition).stream())
                .sorted()
                .toList();
    }

    private static ApplicationBuilder defineWindows() {
        WindowSpec<String, Long> counts =
                WindowSpec.tumbling("counts", Serdes.String(), Serdes.Long(), Duration.ofSeconds(10), Duration.ZERO);
        return Application.builder()
                .addOutput(OUTPUT)
                .addWindows(
                        counts,
                        task -> (key, window, count) -> task.getOutput(OUTPUT).emit(key, "count " + count))
                .addInput(INPUT, task -> {
                    var windows = task.getWindowStore(counts);
                    return record -> windows.update("key", record.getTimestampMs(), () -> 0L, count -> count + 1);
                });
    }

    @Test
    void rollbackKeepsNoStreamTimeOfARemovedOperator() {
        long startMs = deployment.scheduler.getEpochMs() / 10_000 * 10_000 - 900_000;
        deployment.deploy(defineWindows().build(), 0);
        send("input", RECEIVER, startMs + 1_000, "");
        deployment.deploy(
                defineWindows()
                        .addInput(OTHER, InputMode.UNMERGED, task -> record -> {})
                        .addRepartition(STAGE, task -> record -> {})
                        .setMaxDelay(Duration.ofHours(1))
                        .build(),
                0);
        send("input", RECEIVER, startMs + 2_000, "");
        send("other", RECEIVER, startMs + 900_000, "");
        deployment.deploy(defineWindows().build(), 0);
        send("input", RECEIVER, startMs + 3_000, "");
        send("input", RECEIVER, startMs + 20_000, "");
        deployment.settle();
        assertThat(deployment.readValues("output", RECEIVER)).containsExactly("count 3");
    }

    private static Application createDirectJob() {
        return Application.builder()
                .addOutput(OUTPUT)
                .addInput(INPUT, Processors.forward(OUTPUT))
                .dropTopic(STAGE)
                .build();
    }

    /** Replaces the last worker that has the stage, and asserts that each record gets its result. */
    private void dropStageUnderLoad(int lastWorker) {
        CompletableFuture<Void> termination = null;
        int roundCount = 0;
        for (; roundCount < 2_000 && (termination == null || !termination.isDone()); roundCount++) {
            deployment.sendToAll("input", "", deployment.scheduler.getEpochMs());
            deployment.scheduler.runFor(50);
            termination = roundCount == 40 ? deployment.getWorker(lastWorker).requestStop() : termination;
        }
        deployment.deploy(createDirectJob(), lastWorker);
        assertThat(readResults()).hasSize(roundCount * Deployment.TASK_COUNT);
    }

    @Test
    void orderedStageOfTheFirstVersionCanBeDropped() {
        deployment.deploy(createOrderedRelay(STAGE), 0);
        dropStageUnderLoad(0);
    }

    @Test
    void stopWaitsForTheMaximumDelayOfAStageThatOtherWorkersLack() {
        deployment.deploy(defineRelay(STAGE).setMaxDelay(Duration.ofSeconds(40)).build(), 0, 1);
        deployment.deploy(createDirectJob(), 0);
        deployment.cluster.append(new ProducerRecord<>(
                "input", 0, deployment.scheduler.getEpochMs(), "key".getBytes(UTF_8), new byte[0]));
        deployment.scheduler.runFor(1_000);
        CompletableFuture<Void> termination = deployment.getWorker(1).requestStop();
        assertThat(deployment.scheduler.runUntil(termination::isDone, 120_000)).isTrue();
        deployment.deploy(createDirectJob(), 1);
        assertThat(readResults()).hasSize(1);
    }
}
