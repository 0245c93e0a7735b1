package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Deploys a new version of a job whose stage {@code x} counts the records of several writers. A topology is a
 * list of {@code MODE:topic:target}, where the mode can also be {@code stage}.
 */
class StageWritersTest {
    private static final int RECORD_COUNT = 1_000;
    private static final int WORKER_COUNT = 3;
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());
    private static final WindowSpec<String, Long> COUNTS =
            WindowSpec.tumbling("counts", Serdes.String(), Serdes.Long(), Duration.ofMillis(10), Duration.ZERO);

    private final Deployment deployment = new Deployment(
            1,
            Stream.concat(
                            Stream.of("a", "b", "output"),
                            Stream.of("x", "y", "z")
                                    .map(name -> createStage(name).resolveName(TestDriver.APPLICATION_ID)))
                    .toArray(String[]::new));

    @ParameterizedTest
    @CsvSource({
        "UNTIMED:a:x MERGED:b:x, UNTIMED:a:x MERGED:b:x stage:z:output",
        "UNTIMED:a:x UNTIMED:b:y stage:y:x, UNTIMED:a:x UNTIMED:b:y stage:y:x stage:z:output",
        "UNTIMED:a:x MERGED:b:x, UNTIMED:a:z MERGED:b:x stage:z:x",
        "UNTIMED:a:x MERGED:b:x, UNTIMED:a:x MERGED:b:z stage:z:x",
        "UNTIMED:a:x UNTIMED:b:x, UNTIMED:a:x UNTIMED:b:z stage:z:x"
    })
    void rollingDeploymentOfAnAddedStageCountsEveryRecord(String formerTopology, String topology) {
        deployment.deploy(
                createApplication(formerTopology),
                IntStream.range(0, WORKER_COUNT).toArray());
        for (int index = 0; index < RECORD_COUNT; index++) {
            if (index % 200 == 100 && index / 200 < WORKER_COUNT) {
                deployment.restartWorker(index / 200, createApplication(topology));
            }
            sendRecord(index % 2 == 0 ? "a" : "b", index, index);
            deployment.scheduler.runFor(50);
        }
        IntStream.range(0, 7).forEach(index -> sendRecord("a", index, 2 * RECORD_COUNT));
        deployment.scheduler.runFor(60_000);

        assertThat(IntStream.range(0, Deployment.TASK_COUNT)
                        .boxed()
                        .flatMap(partition -> deployment.readValues("output", partition).stream())
                        .mapToInt(Integer::parseInt)
                        .sum())
                .isEqualTo(RECORD_COUNT);
    }

    private void sendRecord(String topic, int index, long timestampMs) {
        byte[] key = ("key-" + index % 7).getBytes(UTF_8);
        deployment.cluster.append(
                new ProducerRecord<>(topic, index / 2 % Deployment.TASK_COUNT, timestampMs, key, key));
    }

    private static Application createApplication(String topology) {
        ApplicationBuilder builder = Application.builder().addOutput(OUTPUT);
        for (String input : topology.split(" ", -1)) {
            String[] fields = input.split(":", -1);
            Topic<String, String> target = fields[2].equals("output") ? OUTPUT : createStage(fields[2]);
            if (fields[0].equals("stage")) {
                builder.addRepartition(createStage(fields[1]), Processors.forward(target));
            } else {
                builder.addInput(
                        Topic.of(fields[1], Serdes.String(), Serdes.String()),
                        InputMode.valueOf(fields[0]),
                        Processors.forward(target));
            }
        }
        return builder.addRepartition(createStage("x"), task -> {
                    var counts = task.getWindowStore(COUNTS);
                    return record ->
                            counts.update(record.requireKey(), record.getTimestampMs(), () -> 0L, count -> count + 1);
                })
                .uses(COUNTS)
                .addWindows(COUNTS, task -> {
                    var output = task.getOutput(OUTPUT);
                    return (key, window, count) -> output.emit(key, count.toString());
                })
                .build();
    }

    private static Topic<String, String> createStage(String name) {
        return Topic.managed(name, Serdes.String(), Serdes.String());
    }
}
