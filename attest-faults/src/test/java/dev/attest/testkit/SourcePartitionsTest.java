package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.InputRecord;
import dev.attest.api.Partitioner;
import dev.attest.api.Topic;
import dev.attest.control.ControlRecord;
import dev.attest.dsl.KStream;
import dev.attest.dsl.SlidingWindows;
import dev.attest.dsl.StreamsBuilder;
import dev.attest.dsl.TimeWindows;
import dev.attest.faults.KnownBug;
import dev.attest.store.FeatureLevel;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** How an input's records are spread over its partitions changes no result. */
class SourcePartitionsTest {
    private static final Topic<String, String> INPUT = SimulatedJob.createTopic("input");
    private static final Topic<String, String> OUTPUT = SimulatedJob.createTopic("output");
    private static final Topic<String, String> LATE = SimulatedJob.createTopic("late");

    private static final int KEY_COUNT = 200;

    private final StreamsBuilder builder = new StreamsBuilder();

    @Test
    @KnownBug("late records")
    void partitionsOfTheOnlyTaskAreMergedByTheirExtractedTimes() {
        addWindows(builder.stream(INPUT, record -> Long.parseLong(record.requireValue())));
        TestDriver driver = new TestDriver(builder.build(), 1, Map.of(INPUT.name(), 2));

        driver.sendToPartition(INPUT, 0, "a", "2000", 1);
        driver.sendToPartition(INPUT, 1, "b", "1000", 2);

        assertThat(driver.readOutput(LATE)).as("late records").isEmpty();
    }

    @Test
    void taskDoesNotLeadAPartitionThatWasJustAdded() {
        addWindows(builder.stream(INPUT));
        SimulatedJob job = new SimulatedJob(builder.build(), 1);
        job.restartWorker();
        job.sendRecord(INPUT, 0, "a", "", 1_000);
        job.settle();

        job.cluster.addPartition(INPUT.name());
        job.sendRecord(INPUT, 1, "b", "", 2_000);
        job.sendRecord(INPUT, 0, "a", "", 3_000);

        assertThat(job.readValues(LATE)).as("late records").isEmpty();
    }

    @Test
    @KnownBug("counts of the key")
    void keyThatProducersPutInTwoPartitionsGetsNoSecondState() {
        builder.stream(INPUT)
                .count("counts")
                .toStream()
                .mapValues(String::valueOf)
                .to(OUTPUT);
        TestDriver driver = new TestDriver(builder.build(), 2);

        IntStream.range(0, 2).forEach(partition -> driver.sendToPartition(INPUT, partition, "key", "", 1));

        assertThat(driver.readOutput(OUTPUT))
                .extracting(InputRecord::getValue)
                .as("counts of the key")
                .doesNotHaveDuplicates();
    }

    @Test
    void determinismAllowsNoDelayedRecordOfAnotherProducerOfAStage() {
        Topic<String, String> shared = SimulatedJob.createTopic("shared");
        builder.stream(INPUT).to(shared);
        addWindows(builder.stream(shared));
        SimulatedJob job = new SimulatedJob(
                builder.toApplicationBuilder().requireDeterminism(ofMillis(100)).build(), 1);
        job.sendRecord(INPUT, 0, "a", "", 2_000);
        job.restartWorker();
        job.sendRecord(shared, 0, "b", "", 1_000);

        assertThat(job.readValues(LATE)).as("late records").isEmpty();
        assertThatThrownBy(job.restartWorker()::throwNextHalt)
                .hasMessageContainingAll("shared", "requireDeterminism()");
    }

    @Test
    void recordsThatAnotherProducerHasWrittenBeforeTheStartAreNotDelayed() {
        Topic<String, String> shared = SimulatedJob.createTopic("shared");
        builder.stream(INPUT).to(shared);
        addWindows(builder.stream(shared));
        SimulatedJob job = new SimulatedJob(
                builder.toApplicationBuilder().requireDeterminism(ofMillis(100)).build(), 1);
        job.sendRecord(INPUT, 0, "a", "own", 2_000);
        job.sendRecord(shared, 0, "b", "other", 1_000);
        job.restartWorker();
        job.sendRecord(INPUT, 0, "a", "", 3_000);

        assertThat(job.readValues(OUTPUT)).containsExactly("other", "own");
    }

    @ParameterizedTest
    @EnumSource(names = {"MURMUR2", "CRC32"})
    void keyThatContradictsTheEstablishedPartitionerHaltsBeforeItsSecondState(Partitioner partitioner) {
        builder.stream(INPUT)
                .count("counts")
                .toStream()
                .mapValues(String::valueOf)
                .to(OUTPUT);
        TestDriver driver = sendStrayKey(builder.build(), partitioner);

        assertThatThrownBy(driver::processInput)
                .hasMessageContainingAll("second state in store counts", "withCustomPartitioner()");
        assertThat(driver.readOutput(OUTPUT)).hasSize(KEY_COUNT);
    }

    @Test
    void jobContinuesTheStateOfAStrayKeyOnceItsInputHasAnyPartitionCount() {
        builder.stream(INPUT)
                .count("counts")
                .toStream()
                .mapValues(String::valueOf)
                .to(OUTPUT);
        TestDriver driver = sendStrayKey(builder.build(), Partitioner.MURMUR2);
        assertThatThrownBy(driver::processInput).hasMessageContaining("second state");
        assertThat(driver.readOutput(OUTPUT)).hasSize(KEY_COUNT);

        StreamsBuilder next = new StreamsBuilder();
        next.stream(INPUT.withAnyPartitionCount())
                .count("counts")
                .toStream()
                .mapValues(String::valueOf)
                .to(OUTPUT);
        driver.crashAndUpgrade(next.build());

        assertThat(driver.readOutput(OUTPUT)).extracting(InputRecord::getValue).containsExactly("2");
    }

    @Test
    void strayKeyHaltsAtAStepOfTheDslBeforeAStage() {
        builder.stream(INPUT)
                .count("counts")
                .toStream()
                .repartition("stage")
                .mapValues(String::valueOf)
                .to(OUTPUT);

        assertThatThrownBy(sendStrayKey(builder.build(), Partitioner.MURMUR2)::processInput)
                .hasMessageContaining("second state");
    }

    @Test
    void strayKeyMayReadAGlobalTableAndHaveAPartialAggregate() {
        KStream<String, String> stream = builder.stream(INPUT);
        stream.leftJoin(
                        "lookup",
                        builder.globalTable(SimulatedJob.createTopic("rows")),
                        (key, value) -> key,
                        (value, row) -> value)
                .to(OUTPUT);
        stream.selectKey((key, value) -> key)
                .withKeySerde(Serdes.String())
                .windowedBy(TimeWindows.ofSizeAndGrace(ofMillis(10), ZERO))
                .count("combined")
                .toStream()
                .foreach((key, count) -> {});

        assertThat(sendStrayKey(builder.build(), Partitioner.MURMUR2).readOutput(OUTPUT))
                .hasSize(KEY_COUNT + 1);
    }

    @Test
    void applicationOfLevel4MeetsNoHaltAtAKeyThatItsPartitionerPins() {
        builder.stream(INPUT)
                .count("counts")
                .toStream()
                .mapValues(String::valueOf)
                .to(OUTPUT);
        SimulatedJob job = new SimulatedJob(builder.build(), 2);
        var unusedLevel = job.operator.append(new ControlRecord.Level(FeatureLevel.LEVEL_4));
        var unusedHold = job.operator.append(new ControlRecord.LevelHold());
        job.settle();
        for (int index = 0; index < KEY_COUNT; index++) {
            String key = "key-" + index;
            job.sendRecord(INPUT, Partitioner.MURMUR2.selectPartition(key.getBytes(UTF_8), 2), key, "", 1);
        }
        job.restartWorker();
        var unusedRelease = job.operator.appendTombstone(new ControlRecord.LevelHold());
        job.settle();

        job.sendRecord(INPUT, 1 - Partitioner.MURMUR2.selectPartition("pinned".getBytes(UTF_8), 2), "pinned", "", 1);

        assertThat(job.readValues(OUTPUT)).hasSize(KEY_COUNT + 1);
    }

    @Test
    @KnownBug("Expecting code to raise a throwable")
    void strayKeyHaltsAtSlidingWindowsBeforeAStage() {
        builder.stream(INPUT)
                .windowedBy(SlidingWindows.ofTimeDifferenceAndGrace(ofMillis(10), ZERO))
                .count("counts")
                .toStream()
                .repartition("stage")
                .foreach((key, count) -> {});

        assertThatThrownBy(sendStrayKey(builder.build(), Partitioner.MURMUR2)::processInput)
                .hasMessageContaining("second state");
    }

    @Test
    @KnownBug("Expecting code to raise a throwable")
    void strayKeyHaltsAfterAFilteredOne() {
        var unused = builder.stream(INPUT)
                .filter((key, value) -> !key.equals("key-0"))
                .count("counts");
        TestDriver driver = sendStrayKey(builder.build(), Partitioner.MURMUR2);
        int task = 1 - Partitioner.MURMUR2.selectPartition("key-0".getBytes(UTF_8), 2);
        IntStream.range(1, 20).forEach(index -> driver.sendToPartition(INPUT, task, "key-" + index, "", 1));

        assertThatThrownBy(driver::processInput).hasMessageContaining("second state");
    }

    @Test
    @KnownBug("second state")
    void newApplicationMeetsNoHaltAtAKeyThatItsPartitionerPins() {
        var unused = builder.stream(INPUT).count("counts");
        TestDriver driver = new TestDriver(builder.build(), 2);
        sendKeysWithOnePinned(driver, Partitioner.MURMUR2);

        assertThatCode(driver::processInput).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @EnumSource(names = {"MURMUR2", "CRC32", "FNV1A"})
    void declarationOfACustomPartitionerEndsTheHaltAndKeepsAllState(Partitioner partitioner) {
        TestDriver driver = new TestDriver(createCountJob(INPUT), 2);
        sendKeysWithOnePinned(driver, partitioner);
        assertThatThrownBy(driver::processInput).hasMessageContaining("withCustomPartitioner()");

        driver.crashAndUpgrade(createCountJob(INPUT.withCustomPartitioner()));
        assertThat(driver.readOutput(OUTPUT)).hasSize(KEY_COUNT + 1).allMatch(record -> "1".equals(record.getValue()));
        sendKeysWithOnePinned(driver, partitioner);

        assertThat(driver.readOutput(OUTPUT)).hasSize(KEY_COUNT + 1).allMatch(record -> "2".equals(record.getValue()));
    }

    @Test
    void declaredCustomPartitionerMeetsNoHaltAtAKeyThatItPins() {
        TestDriver driver = new TestDriver(createCountJob(INPUT.withCustomPartitioner()), 2);

        sendKeysWithOnePinned(driver, Partitioner.MURMUR2);

        assertThat(driver.readOutput(OUTPUT)).hasSize(KEY_COUNT + 1);
    }

    @Test
    @KnownBug("the record is misrouted")
    void declaredCustomPartitionerMeetsNoHaltWithSeveralPartitionsInATask() {
        SimulatedJob job = new SimulatedJob(createCountJob(INPUT.withCustomPartitioner()), 2);
        job.restartWorker();
        job.cluster.addPartition(INPUT.name());
        job.cluster.addPartition(INPUT.name());
        DriverWorker worker = job.restartWorker();
        for (int index = 0; index <= KEY_COUNT; index++) {
            String key = "key-" + index;
            int partition = Partitioner.MURMUR2.selectPartition(key.getBytes(UTF_8), 4);
            job.sendRecord(INPUT, index == KEY_COUNT ? (partition + 1) % 4 : partition, key, "", index);
        }
        job.settle();

        assertThatCode(worker::throwNextHalt).doesNotThrowAnyException();
    }

    /** The default partitioner of librdkafka chooses a random partition for an empty key. */
    @Test
    void emptyKeyInAnyPartitionNeitherHaltsNorEndsTheCheck() {
        TestDriver driver = new TestDriver(createCountJob(INPUT), 2);
        for (int index = 0; index < KEY_COUNT; index++) {
            String key = "key-" + index;
            driver.sendToPartition(INPUT, Partitioner.CRC32.selectPartition(key.getBytes(UTF_8), 2), key, "", 1);
        }
        IntStream.range(0, 2).forEach(partition -> driver.sendToPartition(INPUT, partition, "", "", 1));
        assertThat(driver.readOutput(OUTPUT)).hasSize(KEY_COUNT + 2);

        driver.sendToPartition(INPUT, 1, findKeyOfPartition0(), "", 1);
        assertThatThrownBy(driver::processInput).hasMessageContaining("second state");
    }

    private static String findKeyOfPartition0() {
        return IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> "key-" + index)
                .filter(key -> Partitioner.CRC32.selectPartition(key.getBytes(UTF_8), 2) == 0)
                .findFirst()
                .orElseThrow();
    }

    private static Application createCountJob(Topic<String, String> input) {
        StreamsBuilder job = new StreamsBuilder();
        job.stream(input).count("counts").toStream().mapValues(String::valueOf).to(OUTPUT);
        return job.build();
    }

    /** Sends one record for each key, of which only the last contradicts {@code partitioner}. */
    private static void sendKeysWithOnePinned(TestDriver driver, Partitioner partitioner) {
        for (int index = 0; index <= KEY_COUNT; index++) {
            String key = "key-" + index;
            int partition = partitioner.selectPartition(key.getBytes(UTF_8), 2);
            driver.sendToPartition(INPUT, index == KEY_COUNT ? 1 - partition : partition, key, "", 1);
        }
    }

    @Test
    void strayKeyIsHarmlessIfTheStateHasOtherKeys() {
        builder.stream(INPUT)
                .keyBy("by-value", value -> value, Serdes.String())
                .count("counts")
                .toStream()
                .mapValues(String::valueOf)
                .to(OUTPUT);

        assertThat(sendStrayKey(builder.build(), Partitioner.MURMUR2).readOutput(OUTPUT))
                .hasSize(KEY_COUNT + 1);
    }

    private static TestDriver sendStrayKey(Application application, Partitioner partitioner) {
        TestDriver driver = new TestDriver(application, 2);
        for (int index = 0; index < KEY_COUNT; index++) {
            String key = "key-" + index;
            driver.sendToPartition(INPUT, partitioner.selectPartition(key.getBytes(UTF_8), 2), key, "", 1);
        }
        driver.processInput();
        driver.sendToPartition(INPUT, 1 - partitioner.selectPartition("key-0".getBytes(UTF_8), 2), "key-0", "", 1);
        return driver;
    }

    @Test
    void mergeOfASourceAndAWrittenTopicGivesAKeyOneState() {
        Topic<String, String> middle = SimulatedJob.createTopic("middle");
        Topic<String, String> other = SimulatedJob.createTopic("other");
        builder.stream(INPUT).to(middle);
        builder.stream(other)
                .merge(builder.stream(middle))
                .count("counts")
                .toStream()
                .mapValues(String::valueOf)
                .to(OUTPUT);
        TestDriver driver = new TestDriver(builder.build(), 2);

        int otherTask = 1 - Partitioner.MURMUR2.selectPartition("key".getBytes(UTF_8), 2);
        driver.sendToPartition(INPUT, otherTask, "key", "", 1);
        driver.sendToPartition(other, otherTask, "key", "", 1);

        assertThat(driver.readOutput(OUTPUT))
                .extracting(InputRecord::getValue)
                .as("counts of the key")
                .doesNotHaveDuplicates();
    }

    @Test
    void mergeWithATopicThatALaterStepWritesIsRefused() {
        Topic<String, String> middle = SimulatedJob.createTopic("middle");
        builder.stream(SimulatedJob.createTopic("other"))
                .merge(builder.stream(middle))
                .count("counts");
        builder.stream(INPUT).to(middle);

        assertThatThrownBy(builder::build).hasMessageContainingAll("count(counts)", "repartition()");
    }

    private static void addWindows(KStream<String, String> stream) {
        stream.windowedBy(TimeWindows.ofSizeAndGrace(ofMillis(10), ZERO))
                .sideOutputLateData(LATE)
                .reduce("windows", String::concat)
                .toStream()
                .to(OUTPUT);
    }
}
