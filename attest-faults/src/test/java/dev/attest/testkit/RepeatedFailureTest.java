package dev.attest.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.Processor;
import dev.attest.api.Topic;
import dev.attest.dsl.KStream;
import dev.attest.dsl.StreamsBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A series of bad records is dead-lettered quickly, and a short outage dead-letters nothing. */
class RepeatedFailureTest {
    private static final Topic<String, String> INPUT = SimulatedJob.createTopic("input");
    private static final Topic<String, String> OUTPUT = SimulatedJob.createTopic("output");
    private static final Topic<String, String> DEAD_LETTERS = SimulatedJob.createTopic("dead-letters");

    @Test
    void outageWithTheCallStackOfARecentBadRecordIsRetried() {
        AtomicBoolean isDown = new AtomicBoolean();
        SimulatedJob job = startJob(record -> {
            if (isDown.get() || record.requireValue().equals("bad")) {
                throw new IllegalStateException("the lookup failed");
            }
        });
        job.sendRecord(INPUT, 0, "key", "bad", 1);
        job.settle();

        isDown.set(true);
        job.sendRecord(INPUT, 0, "key", "valid", 2);
        job.scheduler.runFor(1_000);
        isDown.set(false);

        assertThat(job.readValues(DEAD_LETTERS)).as("dead letters").containsExactly("bad");
    }

    @Test
    void failuresWithoutAStackTraceDoNotBlockTheirTask() {
        NullPointerException failure = new NullPointerException();
        failure.setStackTrace(new StackTraceElement[0]);
        SimulatedJob job = startJob(record -> {
            throw failure;
        });

        IntStream.range(0, 20).forEach(index -> job.sendRecord(INPUT, 0, "key", "bad", index));

        assertThat(job.readValues(DEAD_LETTERS)).as("dead letters").hasSize(20);
    }

    /** A record that fails only in the trial, as in an outage, is processed afterwards, and the trial leaves no effect. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void seriesOfBadRecordsSharesItsRetryTimeoutAndHidesNoOutage(boolean hasOrderedStage) {
        Set<Integer> calledIndexes = new HashSet<>();
        StreamsBuilder builder = new StreamsBuilder();
        KStream<String, String> input = builder.stream(INPUT);
        (hasOrderedStage ? input.repartition("stage") : input)
                .deduplicate("seen", value -> value, Serdes.String(), Duration.ofHours(1))
                .peek((key, value) -> {
                    int index = Integer.parseInt(value);
                    if (index % 10 == 0 || (index > 500 && calledIndexes.add(index))) {
                        throw new IllegalStateException("the lookup failed");
                    }
                })
                .count("counts")
                .toStream()
                .mapValues(String::valueOf)
                .to(OUTPUT);
        SimulatedJob job = new SimulatedJob(
                builder.toApplicationBuilder()
                        .setDeadLetterTopic(DEAD_LETTERS.name())
                        .build(),
                1);
        IntStream.range(0, 1_000).forEach(index -> job.sendRecord(INPUT, 0, "key", Integer.toString(index), index));
        job.restartWorker();

        assertThat(job.readValues(DEAD_LETTERS))
                .isEqualTo(IntStream.range(0, 100)
                        .mapToObj(index -> Integer.toString(10 * index))
                        .toList());
        assertThat(job.readValues(OUTPUT))
                .isEqualTo(IntStream.rangeClosed(1, 900)
                        .mapToObj(Integer::toString)
                        .toList());
    }

    @Test
    void recordThatBeginsATrialAndSucceedsInItIsCommitted() {
        AtomicBoolean isDown = new AtomicBoolean(true);
        SimulatedJob job = startJob(record -> {
            if (record.requireValue().equals("bad")
                    || (record.requireValue().equals("valid") && isDown.getAndSet(false))) {
                throw new IllegalStateException("the lookup failed");
            }
        });
        Stream.of("bad", "bad", "valid", "next", "bad").forEach(value -> job.sendRecord(INPUT, 0, "key", value, 1));

        assertThat(job.readValues(DEAD_LETTERS)).containsExactly("bad", "bad", "bad");
    }

    @Test
    void singleBadRecordsRepeatNoCallOfAValidOne() {
        List<String> calls = new ArrayList<>();
        SimulatedJob job = startJob(record -> calls.add(Long.toString(Long.parseLong(record.requireValue()))));
        for (int round = 0; round < 4; round++) {
            Stream.of("bad", "1", "2").forEach(value -> job.sendRecord(INPUT, 0, "key", value, 1));
            job.settle();
        }

        assertThat(job.readValues(DEAD_LETTERS)).hasSize(4);
        assertThat(calls).hasSize(8);
    }

    private static SimulatedJob startJob(Processor<String, String> processor) {
        SimulatedJob job = new SimulatedJob(
                Application.builder()
                        .addInput(INPUT, task -> processor)
                        .setDeadLetterTopic(DEAD_LETTERS.name())
                        .build(),
                1);
        job.restartWorker();
        return job;
    }
}
