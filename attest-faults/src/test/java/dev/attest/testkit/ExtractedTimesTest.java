package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Partitioner;
import dev.attest.api.Topic;
import dev.attest.dsl.KStream;
import dev.attest.dsl.StreamsBuilder;
import dev.attest.dsl.TimeWindows;
import dev.attest.program.EventTimeState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of two tasks reads several partitions of a stream with an extractor. A value is {@code <time> <key> <sequence>}. */
class ExtractedTimesTest {
    private static final Topic<String, String> INPUT = SimulatedJob.createTopic("input");
    private static final Topic<String, String> OUTPUT = SimulatedJob.createTopic("output");
    private static final Topic<String, String> LATE = SimulatedJob.createTopic("late");
    private static final int TASK_COUNT = 2;
    private static final int KEY_COUNT = 40;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<String> values = new ArrayList<>();
    private SimulatedJob job;

    /** The small buffer fills the send window, and the stops drain the stage, while the partitions are far apart. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void partitionsThatLagEachOtherHaveNoLateRecords(boolean isUnkeyed, boolean hasRestarts) {
        createJob(isUnkeyed ? INPUT.withAnyPartitionCount() : INPUT);
        addPartitions(4);
        // The first keys show the partitioner.
        IntStream.range(0, 200).forEach(index -> sendRecord(1, 6));
        for (int index = 0; index < 6_000; index++) {
            String key = "key-" + random.nextInt(KEY_COUNT);
            int partition = selectPartition(key, 6);
            // Each partition is in order, and has 500 ms less than the one before it.
            sendRecord(key, partition, 5_000 + index - 500L * partition);
        }
        for (int count = 0; hasRestarts && count < 6; count++) {
            int outputCount = job.listValues(OUTPUT).size();
            DriverWorker worker = job.startWorker();
            for (int step = 0; step < 100 && job.listValues(OUTPUT).size() == outputCount; step++) {
                job.scheduler.runFor(100);
            }
            if (count % 2 == 0) {
                var termination = worker.requestStop();
                assertThat(job.scheduler.runUntil(termination::isDone, 10_000))
                        .as("the drain")
                        .isTrue();
            }
        }
        job.restartWorker();

        assertOrderOfEachKey();
        assertThat(job.readValues(LATE)).isEmpty();
    }

    /** The times fall, so a key's record in its new partition would otherwise overtake that in its former one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void growthKeepsTheOrderOfEachKey(boolean isRunning) {
        createJob(INPUT);
        if (isRunning) {
            job.restartWorker();
        }
        for (int count : List.of(2, 4, 8)) {
            addPartitions(count - job.getPartitionCount(INPUT));
            for (int index = 0; index < 300; index++) {
                // Some producers still use the former count.
                sendRecord(
                        random.nextLong(1, 100_000 / count),
                        count > TASK_COUNT && index < 100 && random.nextBoolean() ? count / 2 : count);
            }
        }
        job.restartWorker();

        assertOrderOfEachKey();
    }

    @Test
    void emptyPartitionHoldsNoRecordBack() {
        createJob(INPUT.withAnyPartitionCount());
        addPartitions(2);
        IntStream.range(0, 3_000).forEach(index -> sendRecord("key-" + index % KEY_COUNT, 0, 1 + index));
        job.restartWorker();

        assertOrderOfEachKey();
    }

    /** Release 0.4.0 reads only the source's entry, and runs the backlog of every partition at its floor. */
    @Test
    void floorOfAnEmptyPartitionIsNotThatOfItsSource() {
        createJob(INPUT.withAnyPartitionCount());
        addPartitions(2);
        sendRecord("backlog", 0, 1_000);
        sendRecord("current", 1, 1_000_000);
        job.cluster.getPartition(new TopicPartition(INPUT.name(), 0)).beginOutage();

        var committed = job.restartWorker()
                .readCommitted(
                        0,
                        (state, commit) ->
                                EventTimeState.findInProgress(commit.header().progress()));
        job.settle();

        Map<String, EventTimeState.Source> sources = committed.join().sources();
        assertThat(sources.get(EventTimeState.namePartition(new TopicPartition(INPUT.name(), 2)))
                        .floor()
                        .ms())
                .isEqualTo(1_000_000);
        assertThat(sources.get(INPUT.name()).floor().ms()).isLessThan(1_000);
    }

    private void createJob(Topic<String, String> topic) {
        StreamsBuilder builder = new StreamsBuilder();
        KStream<String, String> stream = builder.stream(
                        topic, record -> Long.parseLong(getField(record.requireValue(), 0)))
                .repartition("stage");
        stream.to(OUTPUT);
        stream.windowedBy(TimeWindows.ofSizeAndGrace(ofMillis(10), ZERO))
                .sideOutputLateData(LATE)
                .reduce("windows", (first, second) -> first)
                .toStream()
                .foreach((key, value) -> {});
        job = new SimulatedJob(builder.build(), TASK_COUNT);
        job.writeBufferBytes = 16 << 10;
    }

    private void addPartitions(int count) {
        IntStream.range(0, count).forEach(index -> job.cluster.addPartition(INPUT.name()));
    }

    private static int selectPartition(String key, int partitionCount) {
        return Partitioner.MURMUR2.selectPartition(key.getBytes(UTF_8), partitionCount);
    }

    private void sendRecord(long timeMs, int partitionCount) {
        String key = "key-" + random.nextInt(KEY_COUNT);
        sendRecord(key, selectPartition(key, partitionCount), timeMs);
    }

    private void sendRecord(String key, int partition, long timeMs) {
        values.add(timeMs + " " + key + " " + values.size());
        job.sendRecord(INPUT, partition, key, values.get(values.size() - 1), values.size());
    }

    private static String getField(String value, int index) {
        return value.split(" ", -1)[index];
    }

    private void assertOrderOfEachKey() {
        assertThat(job.readValues(OUTPUT).stream().collect(Collectors.groupingBy(value -> getField(value, 1))))
                .isEqualTo(values.stream().collect(Collectors.groupingBy(value -> getField(value, 1))));
    }
}
