package dev.attest.testkit;

import static dev.attest.testkit.Deployment.TASK_COUNT;
import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.Partitioner;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.TransientException;
import dev.attest.api.WindowSpec;
import dev.attest.api.WindowedSetSpec;
import dev.attest.control.ControlRecord;
import dev.attest.log.PublishedOffset;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** Windows behind a repartition stage count each record that reached the input on time. */
class StageTimeTest {
    private static final int ROUND_COUNT = 40;
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final WindowSpec<String, Long> WINDOWS =
            WindowSpec.tumbling("counts", Serdes.String(), Serdes.Long(), Duration.ofSeconds(1), Duration.ofSeconds(2));
    private static final WindowedSetSpec<String, String> SEEN =
            WindowedSetSpec.of("seen", Serdes.String(), Serdes.String(), Duration.ofSeconds(10));

    private final Deployment deployment =
            new Deployment(1, "input", "output", STAGE.resolveName(TestDriver.APPLICATION_ID));

    @Test
    void backlogOfAnOutageIsCountedAcrossCrashes() {
        Application application = createBuilder().build();
        deployment.deploy(application, 0);
        deployment.killWorker(0);
        sendRounds();
        deployment.sendToAll("input", "end", deployment.scheduler.getEpochMs() + 10_000);
        var lagging = deployment.cluster.getPartition(new TopicPartition("input", 1));
        lagging.beginOutage();

        deployment.deploy(application, 0);
        deployment.deploy(application, 0);
        lagging.endOutage();
        deployment.settle();

        assertThat(sumCounts()).isEqualTo(ROUND_COUNT * TASK_COUNT);
    }

    @Test
    void idleTimeWaitsForRecordsOnTheirWayToTheStage() {
        Application application =
                createBuilder().advanceTimeWhenIdle(Duration.ofSeconds(5)).build();
        TestDriver driver = new TestDriver(application);
        long startMs = TestDriver.START_TIME.toEpochMilli();
        driver.send(INPUT, "key", "a", startMs);
        driver.processInput();

        driver.crashAndRecover();
        driver.send(INPUT, "key", "b", startMs);
        driver.setWallClock(TestDriver.START_TIME.plusSeconds(60));

        assertThat(Fixtures.readLines(driver)).containsExactly("all=2@" + (startMs + 999));
    }

    @Test
    void idleTimeWaitsForAnotherSourceTask() {
        Application application = createBuilder()
                .addTimers(TimerSpec.of("unused", Serdes.String()), task -> (key, timeMs) -> {})
                .advanceTimeWhenIdle(Duration.ofSeconds(5))
                .build();
        for (int partition = 0; partition < TASK_COUNT; partition++) {
            deployment.killWorker(0);
            deployment.sendToAll("input", "value-" + partition, deployment.scheduler.getEpochMs());
            var lagging = deployment.cluster.getPartition(new TopicPartition("input", partition));
            lagging.beginOutage();
            deployment.deploy(application, 0);
            deployment.settle();
            lagging.endOutage();
            deployment.settle();
        }

        assertThat(sumCounts()).isEqualTo(TASK_COUNT * TASK_COUNT);
    }

    @Test
    void entriesExpireWhileTheWindowsWait() {
        TestDriver driver = new TestDriver(createBuilder().build(), TASK_COUNT);
        IntStream.of(0, 5_000, 20_000, 25_000).forEach(timeMs -> driver.send(INPUT, "key", "a", timeMs));
        assertThat(Fixtures.readLines(driver)).containsExactly("all=1@999", "all=1@20999");

        driver.crashAndRebuild();
        driver.send(INPUT, "key", "late", 1);
        IntStream.of(29_000, 40_000, 45_000).forEach(timeMs -> driver.send(INPUT, "key", "a", timeMs));

        assertThat(Fixtures.readLines(driver)).containsExactly("all=1@40999");
    }

    @Test
    void secondStageOfASingleTaskIsNotLate() {
        Topic<String, String> second = Topic.managed("second", Serdes.String(), Serdes.String());
        TestDriver driver = new TestDriver(Application.builder()
                .addOutput(OUTPUT)
                .addInput(INPUT, InputMode.UNTIMED, Processors.forward(STAGE))
                .addRepartition(STAGE, Processors.forward(second))
                .addRepartition(
                        second,
                        task -> record -> task.getWindowStore(WINDOWS)
                                .update("all", record.getTimestampMs(), () -> 0L, count -> count + 1))
                .uses(WINDOWS)
                .addWindows(
                        WINDOWS,
                        task -> (key, window, count) -> task.getOutput(OUTPUT).emit(key, count.toString()))
                .build());
        driver.send(INPUT, "key", "", 0);
        driver.send(INPUT, "key", "", 60_000);

        assertThat(Fixtures.readLines(driver)).containsExactly("all=1@999");
    }

    @Test
    void handlerFindsThePairsOfItsTimeAfterAGap() {
        TestDriver driver = new TestDriver(
                Application.builder()
                        .addStore(SEEN)
                        .addOutput(OUTPUT)
                        .addInput(INPUT, InputMode.UNTIMED, Processors.forward(STAGE))
                        .addRepartition(STAGE, task -> record -> {
                            task.getWindowedSet(SEEN).add("all", record.requireValue());
                            task.getWindowStore(WINDOWS)
                                    .update("all", record.getTimestampMs(), () -> 0L, count -> count + 1);
                        })
                        .uses(SEEN, WINDOWS)
                        .addWindows(
                                WINDOWS,
                                task -> (key, window, count) -> task.getOutput(OUTPUT)
                                        .emit(
                                                key,
                                                String.valueOf(task.getWindowedSet(SEEN)
                                                        .contains("all", "a"))))
                        .build(),
                2);
        driver.send(INPUT, "key", "a", 0);
        driver.send(INPUT, "key", "b", 600_000);

        assertThat(Fixtures.readLines(driver)).containsExactly("all=true@999");
    }

    @Test
    void sourceKeepsItsOrderAndItsHeadersWhenItsTimestampsDecrease() {
        TestDriver driver =
                new TestDriver(createForwarding(Processors.forward(OUTPUT)).build(), 2);

        driver.sendToPartition(INPUT, 0, "key", "second", 20);
        driver.sendToPartition(INPUT, 0, "key", "third", 5);
        driver.sendToPartition(INPUT, 1, "key", "first", 10);
        driver.sendToPartition(INPUT, 1, "key", "fourth", 30);

        assertThat(driver.readOutput(OUTPUT))
                .allSatisfy(record -> assertThat(record.getHeaders()).isEmpty())
                .map(InputRecord::getValue)
                .containsExactly("first", "second", "third", "fourth");
    }

    @Test
    void bufferedRecordThatFailsIsDeadLettered() {
        TestDriver driver = new TestDriver(
                createForwarding(StageTimeTest::parseNumbers)
                        .setDeadLetterTopic("dead-letters")
                        .build(),
                2);

        Stream.of("1", "bad", "2").forEach(value -> driver.send(INPUT, "key", value, 0));

        assertThat(Fixtures.readLines(driver)).containsExactly("key=1@0", "key=2@0");
        assertThat(driver.readOutput(Fixtures.createTopic("dead-letters")))
                .map(InputRecord::getValue)
                .containsExactly("bad");
    }

    @Test
    void driverReportsTheHaltOfASourceForWhichAStageWaits() {
        TestDriver driver = new TestDriver(
                createForwarding(Processors.forward(OUTPUT))
                        .addInput(Fixtures.createTopic("numbers"), InputMode.UNTIMED, StageTimeTest::parseNumbers)
                        .build(),
                TASK_COUNT);

        driver.send(Fixtures.createTopic("numbers"), "key", "bad", 0);
        IntStream.range(0, 20).forEach(index -> driver.send(INPUT, "key-" + index, "", 1));

        assertThatThrownBy(driver::processInput).isInstanceOf(TaskHaltedException.class);
        assertThat(Fixtures.readLines(driver)).isEmpty();
    }

    @Test
    void resetOfTheConsumerGroupClosesNoWindow() {
        deployment.deploy(createBuilder().build(), 0);
        deployment.killWorker(0);
        sendRounds();
        deployment.sendToAll("input", "end", deployment.scheduler.getEpochMs() + 10_000);
        int lagging = (Partitioner.MURMUR2.selectPartition("all".getBytes(UTF_8), TASK_COUNT) + 1) % TASK_COUNT;
        var changelog =
                deployment.cluster.getPartition(new TopicPartition(Deployment.INTERNAL_TOPICS.getChangelog(), lagging));
        changelog.beginOutage();

        deployment
                .cluster
                .connect()
                .publishOffsets(Map.of(new TopicPartition("input", lagging), new PublishedOffset(ROUND_COUNT + 1, "")));
        deployment.deploy(createBuilder().build(), 0);
        changelog.endOutage();
        deployment.scheduler.runFor(60_000);

        assertThat(sumCounts()).isEqualTo(ROUND_COUNT * TASK_COUNT);
    }

    @Test
    void stageIsOrderedOnceTheFeatureLevelRises() {
        var unusedHold = deployment.operator.append(new ControlRecord.LevelHold());
        deployment.settle();
        deployment.deploy(
                createBuilder()
                        .addTimers(TimerSpec.of("unused", Serdes.String()), task -> (key, timeMs) -> {})
                        .build(),
                0);
        var unusedRelease = deployment.operator.appendTombstone(new ControlRecord.LevelHold());
        deployment.settle();
        var connection = deployment.getWorker(0).getLog().getConnection();

        connection.setRoutesDown(route -> new TopicPartition("input", 1).equals(route.target()));
        sendRounds();
        deployment.sendToAll("input", "end", deployment.scheduler.getEpochMs() + 10_000);
        connection.setRoutesDown(route -> false);
        deployment.settle();

        assertThat(sumCounts()).isEqualTo(ROUND_COUNT * TASK_COUNT);
    }

    @Test
    void oldRecordOfAnAddedSourceFollowsTheRecordsThatWereReleasedBefore() {
        AtomicBoolean isStageBlocked = new AtomicBoolean(true);
        ApplicationBuilder builder = createForwarding(task -> record -> {
            if (isStageBlocked.get()) {
                throw new TransientException("isStageBlocked is true");
            }
            task.getOutput(OUTPUT).emit(record.getKey(), record.getValue());
        });
        deployment.sendToAll("input", "current", 5_000);
        deployment.deploy(builder.build(), 0);
        deployment.cluster.createTopic("added", TASK_COUNT, 1 << 20);
        deployment.sendToAll("added", "old", 1);
        Application extended = builder.addInput(Fixtures.createTopic("added"), Processors.forward(STAGE))
                .build();
        deployment.deploy(extended, 0);
        isStageBlocked.set(false);
        deployment.deploy(extended, 0);
        deployment.scheduler.runFor(60_000);

        List<List<String>> results = IntStream.range(0, TASK_COUNT)
                .mapToObj(partition -> deployment.readValues("output", partition))
                .toList();
        assertThat(results)
                .allSatisfy(values -> assertThat(values).isSorted())
                .flatMap(values -> values)
                .hasSize(2 * TASK_COUNT);
    }

    @Test
    void sourcePausesWhileAnotherTaskHoldsTheWatermark() {
        int recordCount = 400;
        for (long timestampMs = 1; timestampMs <= recordCount; timestampMs++) {
            deployment.cluster.append(
                    new ProducerRecord<>("input", 0, timestampMs, "key".getBytes(UTF_8), new byte[100_000]));
        }
        int receiver = Partitioner.MURMUR2.selectPartition("key".getBytes(UTF_8), TASK_COUNT);
        var transaction = deployment.cluster.beginTransaction();
        transaction.append(new ProducerRecord<>("input", 1, 0L, null, new byte[0]));
        deployment.deploy(
                createForwarding(task -> record -> task.getOutput(OUTPUT).emit("key", ""))
                        .build(),
                0);

        assertThat(deployment
                        .readValues(STAGE.resolveName(TestDriver.APPLICATION_ID), receiver)
                        .size())
                .as("records in the stage, with a budget of 4 MiB")
                .isBetween(30, 50);
        transaction.abort();
        deployment.settle();
        assertThat(deployment.readValues("output", receiver)).hasSize(recordCount);
    }

    private static Processor<String, String> parseNumbers(TaskContext task) {
        return record -> task.getOutput(OUTPUT)
                .emit(record.getKey(), Long.valueOf(record.requireValue()).toString());
    }

    /** The set makes the job depend on time. */
    private static ApplicationBuilder createForwarding(Function<TaskContext, Processor<String, String>> factory) {
        return Application.builder()
                .addStore(SEEN)
                .addOutput(OUTPUT)
                .addInput(INPUT, InputMode.UNTIMED, Processors.forward(STAGE))
                .addRepartition(STAGE, factory);
    }

    private void sendRounds() {
        for (int round = 0; round < ROUND_COUNT; round++) {
            deployment.sendToAll("input", "value-" + round, deployment.scheduler.getEpochMs());
            deployment.scheduler.runFor(1_000);
        }
    }

    private int sumCounts() {
        return IntStream.range(0, TASK_COUNT)
                .flatMap(partition ->
                        deployment.readValues("output", partition).stream().mapToInt(Integer::parseInt))
                .sum();
    }

    /** Counts the distinct records of all source tasks under one key. */
    private static ApplicationBuilder createBuilder() {
        return Application.builder()
                .addStore(SEEN)
                .addOutput(OUTPUT)
                .addInput(
                        INPUT,
                        InputMode.UNTIMED,
                        task -> record -> task.getOutput(STAGE).emit("all", record.getKey() + record.getValue()))
                .addRepartition(STAGE, task -> record -> {
                    if (task.getWindowedSet(SEEN).add("all", record.requireValue())) {
                        task.getWindowStore(WINDOWS)
                                .update("all", record.getTimestampMs(), () -> 0L, count -> count + 1);
                    }
                })
                .uses(SEEN, WINDOWS)
                .addWindows(
                        WINDOWS,
                        task -> (key, window, count) -> task.getOutput(OUTPUT).emit(key, count.toString()));
    }
}
