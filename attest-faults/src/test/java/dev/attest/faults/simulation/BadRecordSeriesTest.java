package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.Topic;
import dev.attest.dsl.KStream;
import dev.attest.dsl.StreamsBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every tenth record is bad, under live load and faults. The task's trials must end, and leave no effect. */
class BadRecordSeriesTest {
    private static final Serde<String> STRINGS = Serdes.String();

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("attest.seeds", 2));
    }

    /** Even seeds fail behind an ordered stage. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void eachRecordIsCountedOrDeadLetteredOnce(long seed) {
        ChangingJobRun run = new ChangingJobRun(seed, createJob(/* hasStage= */ seed % 2 == 0));
        run.startWorkers();
        run.startFaults();
        List<String> counts = new ArrayList<>();
        List<String> badValues = new ArrayList<>();
        int[] validCounts = new int[run.taskCount];
        for (int index = 0; index < 600; index++) {
            for (int partition = 0; partition < run.taskCount; partition++) {
                String value = (index % 10 == 0 ? "bad " : "valid ") + partition + " " + index;
                run.sendRecord("input", partition, index, "key-" + partition, value);
                if (index % 10 == 0) {
                    badValues.add(value);
                } else {
                    counts.add("key-" + partition + " " + ++validCounts[partition]);
                }
            }
            run.runFor(80);
        }
        run.stopFaults();
        run.waitUntil("all results", () -> readValues(run, "output").size() >= counts.size());
        run.runFor(6_000);

        assertThat(readValues(run, "output")).containsExactlyInAnyOrderElementsOf(counts);
        assertThat(readValues(run, "dead-letters")).containsExactlyInAnyOrderElementsOf(badValues);
    }

    private static List<String> readValues(ChangingJobRun run, String topic) {
        return IntStream.range(0, run.taskCount)
                .boxed()
                .flatMap(partition -> run.readValues(topic, partition).stream())
                .toList();
    }

    private static Application createJob(boolean hasStage) {
        StreamsBuilder builder = new StreamsBuilder();
        KStream<String, String> input = builder.stream(Topic.of("input", STRINGS, STRINGS));
        (hasStage ? input.repartition("stage") : input)
                .deduplicate("seen", value -> value, STRINGS, Duration.ofHours(1))
                .peek((key, value) -> {
                    if (value.startsWith("bad")) {
                        throw new IllegalArgumentException("the value is " + value);
                    }
                })
                .count("counts")
                .toStream()
                .mapValues((key, count) -> key + " " + count)
                .to(Topic.of("output", STRINGS, STRINGS));
        return builder.toApplicationBuilder().setDeadLetterTopic("dead-letters").build();
    }
}
