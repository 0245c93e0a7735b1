package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Partitioner;
import dev.attest.api.Partitioning;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.Topic;
import dev.attest.config.ConfigurationException;
import dev.attest.dsl.KStream;
import dev.attest.dsl.StreamsBuilder;
import dev.attest.faults.KnownBug;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.testkit.TestDriver;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** New versions of a job that neither work nor are refused. */
class JobChangeLimitsTest {
    private static final Serde<String> STRINGS = Serdes.String();
    private static final Topic<String, String> INPUT = Topic.of("input", STRINGS, STRINGS);
    private static final Topic<String, String> OUTPUT = Topic.of("output", STRINGS, STRINGS);
    private static final Topic<String, String> STAGE = Topic.managed("stage", STRINGS, STRINGS);
    private static final KeyValueSpec<String, String> NAMES = KeyValueSpec.of("names", STRINGS, STRINGS);

    private static Function<TaskContext, Processor<String, String>> store(KeyValueSpec<String, String> spec) {
        return task -> record -> task.getKeyValueStore(spec).put(record.requireKey(), record.getValue());
    }

    private static Application createEncodingJob(Charset charset) {
        KeyValueSpec<String, String> spec = KeyValueSpec.of(
                "names",
                STRINGS,
                Serdes.serdeFrom(
                        (topic, text) -> text.getBytes(charset), (topic, bytes) -> new String(bytes, charset)));
        return Application.builder().addStore(spec).addInput(INPUT, store(spec)).build();
    }

    private static void assertRefused(TestDriver driver, Application next) {
        driver.processInput();
        driver.crashAndUpgrade(next);
        assertThatThrownBy(driver::processInput).isInstanceOf(ConfigurationException.class);
    }

    @Test
    @KnownBug("Expecting code to raise a throwable")
    void serdeOfTheSameClassThatWritesOtherBytesIsRefused() {
        TestDriver driver = new TestDriver(createEncodingJob(UTF_8));
        driver.send(INPUT, "key", "name", 0);
        assertRefused(driver, createEncodingJob(StandardCharsets.UTF_16));
    }

    @Test
    void stageThatMovesTheKeysOfAnUndeclaredStoreIsRefused() {
        TestDriver driver = new TestDriver(
                Application.builder()
                        .addStore(NAMES)
                        .addInput(INPUT, store(NAMES))
                        .build(),
                2);
        sendKeysByCrc32(driver, INPUT);
        assertRefused(
                driver,
                Application.builder()
                        .addStore(NAMES)
                        .addInput(INPUT, Processors.forward(STAGE))
                        .addRepartition(STAGE, store(NAMES))
                        .build());
    }

    @Test
    void removedStageBeforeAnUndeclaredStoreIsRefused() {
        TestDriver driver = new TestDriver(
                Application.builder()
                        .addStore(NAMES)
                        .addInput(INPUT, Processors.forward(STAGE))
                        .addRepartition(STAGE, store(NAMES))
                        .build(),
                2);
        sendKeysByCrc32(driver, INPUT);

        assertRefused(
                driver,
                Application.builder()
                        .addStore(NAMES)
                        .addInput(INPUT, store(NAMES))
                        .dropTopic(STAGE)
                        .build());
    }

    @Test
    void stageBesideAFormerlyUndeclaredStoreIsAcceptedWithUses() {
        TestDriver driver = new TestDriver(
                Application.builder()
                        .addStore(NAMES)
                        .addInput(INPUT, store(NAMES))
                        .build(),
                2);
        sendKeysByCrc32(driver, INPUT);
        driver.processInput();

        driver.crashAndUpgrade(Application.builder()
                .addStore(NAMES)
                .addOutput(OUTPUT)
                .addInput(INPUT, store(NAMES))
                .uses(NAMES, STAGE)
                .addRepartition(STAGE, Processors.forward(OUTPUT))
                .uses(OUTPUT)
                .build());

        assertThatCode(driver::processInput).doesNotThrowAnyException();
    }

    @Test
    void removedStageOfAnInputWithAnyPartitionCountThatMovesKeysIsRefused() {
        TestDriver driver = new TestDriver(createJobWithAnyPartitionCount(), 2);
        sendKeysByCrc32(driver, INPUT.withAnyPartitionCount());
        assertRefused(driver, createJobWithoutStage());
    }

    @Test
    void stageOfAnInputWithAnyPartitionCountCanBeRemovedOnceItsProducersUseMurmur2() {
        Topic<String, String> input = INPUT.withAnyPartitionCount();
        TestDriver driver = new TestDriver(createJobWithAnyPartitionCount(), 2);
        sendKeysByCrc32(driver, input);
        for (int index = 0; index < 200; index++) {
            String key = "key-" + index;
            driver.sendToPartition(input, Partitioner.MURMUR2.selectPartition(key.getBytes(UTF_8), 2), key, "name", 0);
        }
        driver.processInput();

        driver.crashAndUpgrade(createJobWithoutStage());

        assertThatCode(driver::processInput).doesNotThrowAnyException();
    }

    private static Application createJobWithAnyPartitionCount() {
        return Application.builder()
                .addStore(NAMES)
                .addInput(INPUT.withAnyPartitionCount(), Processors.forward(STAGE))
                .addRepartition(STAGE, store(NAMES))
                .uses(NAMES)
                .build();
    }

    private static Application createJobWithoutStage() {
        return Application.builder()
                .addStore(NAMES)
                .addInput(INPUT, store(NAMES))
                .uses(NAMES)
                .dropTopic(STAGE)
                .build();
    }

    private static void sendKeysByCrc32(TestDriver driver, Topic<String, String> input) {
        for (int index = 0; index < 20; index++) {
            String key = "key-" + index;
            driver.sendToPartition(input, Partitioner.CRC32.selectPartition(key.getBytes(UTF_8), 2), key, "name", 0);
        }
    }

    private static Application createCountBehindTopic(boolean hasStage) {
        Topic<String, String> middle = Topic.of("middle", STRINGS, STRINGS);
        StreamsBuilder job = new StreamsBuilder();
        job.stream(INPUT).to(middle, Partitioning.SAME_AS_INPUT);
        KStream<String, String> stream = job.stream(middle);
        var unused = (hasStage ? stream.repartition("by-key") : stream).count("counts");
        return job.build();
    }

    @Test
    @KnownBug("keys would lose their state")
    void stageThatMovesNoKeyBehindAWrittenTopicIsAccepted() {
        TestDriver driver = new TestDriver(createCountBehindTopic(false), 2);
        for (int index = 0; index < 200; index++) {
            driver.send(INPUT, "key-" + index, "name", 0);
        }
        driver.processInput();

        driver.crashAndUpgrade(createCountBehindTopic(true));

        assertThatCode(driver::processInput).doesNotThrowAnyException();
    }

    private static ApplicationBuilder defineCopy() {
        return Application.builder().addOutput(OUTPUT).addInput(INPUT, Processors.forward(OUTPUT));
    }

    private static ChangingJobRun startRun(Application application) {
        ChangingJobRun run = new ChangingJobRun(
                1, application, scenario -> scenario.workerCount() == 1 && scenario.taskCount() == 2);
        run.startWorkers();
        run.sendRecord("input", 0, run.scheduler.getEpochMs(), "key", "before");
        run.runFor(30_000);
        return run;
    }

    private static void assertJobRuns(ChangingJobRun run) {
        run.sendRecord("input", 0, run.scheduler.getEpochMs(), "key", "after");
        run.runFor(600_000);
        assertThat(IntStream.range(0, run.taskCount).boxed().flatMap(task -> run.readValues("output", task).stream()))
                .as("the job runs again")
                .contains("after");
    }

    @Test
    @KnownBug("the job runs again")
    void jobRunsAfterTheLastWorkerWithADroppedStageIsKilled() {
        ChangingJobRun run = startRun(Application.builder()
                .addOutput(OUTPUT)
                .addInput(INPUT, Processors.forward(STAGE))
                .addRepartition(STAGE, Processors.forward(OUTPUT))
                .setMaxDelay(Duration.ofHours(1))
                .build());
        run.deploy(defineCopy().dropTopic(STAGE).build(), () -> {});
        assertJobRuns(run);
    }

    @Test
    @KnownBug("the job runs again")
    void dropCompletesOnANewDisk() {
        ChangingJobRun run = startRun(Application.builder()
                .addOutput(OUTPUT)
                .addStore(NAMES)
                .addInput(INPUT, store(NAMES))
                .build());
        run.setApplication(defineCopy().dropStore("names").build());
        run.getFleet().machines().get(0).replaceDisk(StateDisk.createEmpty(1));
        assertJobRuns(run);
    }
}
