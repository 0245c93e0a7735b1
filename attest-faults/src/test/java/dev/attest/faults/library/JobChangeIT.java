package dev.attest.faults.library;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.Attest;
import dev.attest.config.AttestConfig;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.faults.simulation.VersionedJob;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A rolling deployment of {@link VersionedJob} on real processes, each of which is killed under load. */
class JobChangeIT {
    private static final int TASK_COUNT = 2;
    private static final long GRACE_MS = 7_000;
    private static final String UPGRADE_FILE = "version-2";

    @TempDir
    Path directory;

    private final List<List<VersionedJob.Event>> events = List.of(new ArrayList<>(), new ArrayList<>());
    private final List<List<String>> results = List.of(new ArrayList<>(), new ArrayList<>());
    private final SplittableRandom random = new SplittableRandom(1);
    private long eventTimeMs = System.currentTimeMillis() - Duration.ofHours(8).toMillis();

    /** A worker, which has version 2 if a file beside its configuration says so. */
    public static final class WorkerMain {
        private WorkerMain() {}

        public static void main(String[] arguments) throws IOException {
            Properties settings = new Properties();
            try (var reader = Files.newBufferedReader(Path.of(arguments[0]))) {
                settings.load(reader);
            }
            VersionedJob job = new VersionedJob(arguments[1], arguments[2], GRACE_MS);
            Attest.run(
                    Files.exists(Path.of(arguments[0]).resolveSibling(UPGRADE_FILE))
                            ? job.createVersion2()
                            : job.createVersion1(),
                    AttestConfig.of(settings));
        }
    }

    @Test
    void eachTaskSwitchesOnce() throws IOException {
        try (LocalCluster cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
                PaymentsJob job = new PaymentsJob(
                        cluster, directory, "changing", TASK_COUNT, Duration.ofDays(1), Workload.DEFAULT)) {
            cluster.createTopic(VersionedJob.AUDIT_TOPIC, TASK_COUNT);
            Map<String, Object> settings = Map.of(
                    "bootstrap.servers",
                    cluster.getBootstrapServers(),
                    "isolation.level",
                    "read_committed",
                    "auto.offset.reset",
                    "earliest");
            try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
                    var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
                consumer.assign(IntStream.range(0, TASK_COUNT)
                        .mapToObj(task -> new TopicPartition(job.getOutputTopic(), task))
                        .toList());
                List<ChildProcess> workers =
                        List.of(job.startLibraryWorker(WorkerMain.class), job.startLibraryWorker(WorkerMain.class));
                sendEvents(producer, job);
                waitForResults(consumer);
                Files.createFile(directory.resolve(UPGRADE_FILE));
                for (int index = 0; index < 3; index++) {
                    sendEvents(producer, job);
                    workers.get(index % 2).kill();
                    workers.get(index % 2).start();
                    sendEvents(producer, job);
                    waitForResults(consumer);
                }
            }
        }
        for (int task = 0; task < TASK_COUNT; task++) {
            new VersionedJob("input", "output", GRACE_MS).checkResults(events.get(task), results.get(task));
            assertThat(results.get(task)).last().asString().startsWith("2");
        }
    }

    private void sendEvents(KafkaProducer<String, String> producer, PaymentsJob job) {
        for (int index = 0; index < 2_000; index++) {
            eventTimeMs += 50;
            for (int task = 0; task < TASK_COUNT; task++) {
                VersionedJob.Event event = VersionedJob.Event.draw(random, eventTimeMs);
                events.get(task).add(event);
                var unused = producer.send(
                        new ProducerRecord<>(job.getInputTopic(), task, event.timestampMs(), event.key(), ""));
            }
        }
        producer.flush();
    }

    private void waitForResults(KafkaConsumer<String, String> consumer) {
        await().atMost(Duration.ofMinutes(2)).pollInSameThread().until(() -> {
            consumer.poll(Duration.ofMillis(50))
                    .forEach(record -> results.get(record.partition()).add(record.value()));
            return results.stream()
                    .allMatch(task -> task.stream()
                                    .filter(result -> result.contains("record"))
                                    .count()
                            >= events.get(0).size());
        });
    }
}
