package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.Processor;
import dev.attest.api.TaskContext;
import dev.attest.api.Topic;
import dev.attest.api.TransientException;
import dev.attest.api.WindowSpec;
import java.time.Duration;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The windows behind two stages count every record while the tasks publish the offsets of different layouts. */
class MixedLayoutTest {
    private static final Topic<String, String> IDLE_INPUT = Fixtures.createTopic("idle");
    private static final Topic<String, String> FIRST = Topic.managed("first", Serdes.String(), Serdes.String());
    private static final Topic<String, String> SECOND = Topic.managed("second", Serdes.String(), Serdes.String());
    private static final Topic<String, String> ADDED = Topic.managed("added", Serdes.String(), Serdes.String());
    private static final WindowSpec<String, Long> COUNTS =
            WindowSpec.tumbling("counts", Serdes.String(), Serdes.Long(), Duration.ofMillis(200), Duration.ZERO);
    private static final long RECORD_INTERVAL_MS = 100;
    private static final int KEY_COUNT = 7;

    enum Version {
        BASE,
        MERGED_IDLE_INPUT,
        UNMERGED_IDLE_INPUT,
        /** The modes of {@link #UNMERGED_IDLE_INPUT}, exchanged between the two sources. */
        EXCHANGED_MODES,
        ADDED_STAGE
    }

    private final Deployment deployment = new Deployment(
            1,
            "input",
            "idle",
            "output",
            FIRST.resolveName(TestDriver.APPLICATION_ID),
            SECOND.resolveName(TestDriver.APPLICATION_ID),
            ADDED.resolveName(TestDriver.APPLICATION_ID));
    private int sentCount;
    private int blockedStagePartition = -1;
    private int blockedFactoryPartition = -1;

    @ParameterizedTest
    @CsvSource({"UNMERGED_IDLE_INPUT, MERGED_IDLE_INPUT", "MERGED_IDLE_INPUT, UNMERGED_IDLE_INPUT"})
    void windowsCloseWithEveryRecordDuringAModeChange(Version before, Version after) {
        deployment.deploy(createApplication(before), 0, 1);
        sendRecords(50);
        deployment.restartWorker(0, createApplication(after));
        sendRecords(2_000);
        long countInMixedLayouts = sumCounts();
        assertThat(deployment.countRunningTasks(0)).isPositive();
        assertThat(deployment.countRunningTasks(1)).isPositive();
        deployment.restartWorker(1, createApplication(after));
        sendRecords(50);

        assertEveryRecordIsCounted();
        assertThat(countInMixedLayouts).isGreaterThan(250);
    }

    @ParameterizedTest
    @CsvSource({
        "UNMERGED_IDLE_INPUT, EXCHANGED_MODES",
        "EXCHANGED_MODES, UNMERGED_IDLE_INPUT",
        "BASE, UNMERGED_IDLE_INPUT",
        "BASE, ADDED_STAGE"
    })
    void rollingDeploymentKeepsEveryRecord(Version before, Version after) {
        deployment.deploy(createApplication(before), 0, 1);
        sendRecords(50);
        for (int workerIndex = 0; workerIndex < 2; workerIndex++) {
            deployment.restartWorker(workerIndex, createApplication(after));
            sendRecords(200);
        }

        assertEveryRecordIsCounted();
    }

    /** One task has buffered records of the first stage, and is the last to start in the new layout. */
    @ParameterizedTest
    @CsvSource({
        "UNMERGED_IDLE_INPUT, MERGED_IDLE_INPUT",
        "UNMERGED_IDLE_INPUT, EXCHANGED_MODES",
        "UNMERGED_IDLE_INPUT, BASE",
        "BASE, UNMERGED_IDLE_INPUT",
        "BASE, ADDED_STAGE"
    })
    void taskThatStartsLateKeepsItsRecords(Version before, Version after) {
        // Only a rollback can remove an input.
        deployment.deploy(createApplication(Version.BASE), 0);
        deployment.deploy(createApplication(before), 0);
        sendRecords(50);
        deployment.settle();
        blockedStagePartition = 0;
        for (int index = 0; index < 50; index++) {
            appendRecord(sentCount++);
        }
        deployment.settle();
        deployment.killWorker(0);
        blockedStagePartition = -1;
        blockedFactoryPartition = 0;
        deployment.deploy(createApplication(after), 0);
        deployment.settle();
        blockedFactoryPartition = -1;
        deployment.deploy(createApplication(after), 0);

        assertEveryRecordIsCounted();
    }

    private Application createApplication(Version version) {
        ApplicationBuilder builder = Application.builder()
                .addOutput(Fixtures.OUTPUT)
                .addInput(
                        Fixtures.INPUT,
                        version == Version.EXCHANGED_MODES ? InputMode.UNMERGED : InputMode.MERGED,
                        task -> createRekeyingProcessor(task, version == Version.ADDED_STAGE ? ADDED : FIRST))
                .addRepartition(FIRST, task -> {
                    throwIfBlocked(task, blockedFactoryPartition);
                    Processor<String, String> processor = createRekeyingProcessor(task, SECOND);
                    return record -> {
                        throwIfBlocked(task, blockedStagePartition);
                        processor.process(record);
                    };
                })
                .addRepartition(SECOND, task -> {
                    var counts = task.getWindowStore(COUNTS);
                    return record -> {
                        var unused = counts.update(
                                record.requireKey(), record.getTimestampMs(), () -> 0L, count -> count + 1);
                    };
                })
                .uses(COUNTS)
                .addWindows(COUNTS, task -> {
                    var output = task.getOutput(Fixtures.OUTPUT);
                    return (key, window, count) -> output.emit(key, count.toString());
                });
        return switch (version) {
            case BASE -> builder.build();
            case MERGED_IDLE_INPUT, EXCHANGED_MODES ->
                builder.addInput(IDLE_INPUT, InputMode.MERGED, task -> record -> {})
                        .build();
            case UNMERGED_IDLE_INPUT ->
                builder.addInput(IDLE_INPUT, InputMode.UNMERGED, task -> record -> {})
                        .build();
            case ADDED_STAGE ->
                builder.addRepartition(ADDED, task -> createRekeyingProcessor(task, FIRST))
                        .build();
        };
    }

    private static void throwIfBlocked(TaskContext task, int blockedPartition) {
        if (task.getPartition() == blockedPartition) {
            throw new TransientException("the test blocks task " + blockedPartition);
        }
    }

    private static Processor<String, String> createRekeyingProcessor(TaskContext task, Topic<String, String> stage) {
        var output = task.getOutput(stage);
        return record -> output.emit(record.getValue(), record.getKey());
    }

    private void sendRecords(int recordCount) {
        for (int index = 0; index < recordCount; index++) {
            appendRecord(sentCount++);
            deployment.scheduler.runFor(RECORD_INTERVAL_MS);
        }
    }

    private void appendRecord(int index) {
        appendRecord(index, index * RECORD_INTERVAL_MS);
    }

    private void appendRecord(int index, long timestampMs) {
        deployment.cluster.append(new ProducerRecord<>(
                "input",
                index % Deployment.TASK_COUNT,
                timestampMs,
                ("page-" + index % KEY_COUNT).getBytes(UTF_8),
                ("user-" + index % KEY_COUNT).getBytes(UTF_8)));
    }

    private void assertEveryRecordIsCounted() {
        for (int index = 0; index < KEY_COUNT; index++) {
            appendRecord(index, (sentCount + 100) * RECORD_INTERVAL_MS);
        }
        deployment.scheduler.runFor(40_000);
        assertThat(sumCounts()).isEqualTo(sentCount);
    }

    private long sumCounts() {
        return IntStream.range(0, Deployment.TASK_COUNT)
                .boxed()
                .flatMap(partition -> deployment.readValues("output", partition).stream())
                .mapToLong(Long::parseLong)
                .sum();
    }
}
