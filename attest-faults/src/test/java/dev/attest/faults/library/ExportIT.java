package dev.attest.faults.library;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.faults.process.PreviousRelease;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code attest export} against real workers, and imports its files into other applications. */
class ExportIT {
    private static final int PARTITION_COUNT = 4;
    private static final Duration WINDOW = Duration.ofDays(7);

    @TempDir
    static Path directory;

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() {
        // Retention would delete the payments of 1970.
        cluster = LocalCluster.start(
                directory.resolve("cluster"), 1, BrokerOptions.createForTests().withProperty("log.retention.ms", "-1"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void exportUnderLoadEqualsTheResultsBeforeItsPositions() throws IOException {
        try (PaymentsJob job =
                new PaymentsJob(cluster, directory, "loaded", PARTITION_COUNT, WINDOW, Workload.DEFAULT)) {
            job.startWorker();
            job.sendEvents(50_000);
            job.checkResults();
            job.startLoad(settings -> settings.setRate(2_000));
            ExportedState exported = ExportedState.exportJob(job, directory.resolve("loaded-export"));
            job.stopLoad();
            job.checkResults();

            Map<Integer, Long> offsets = exported.readNextOffsets();
            Set<List<String>> ids = new HashSet<>();
            Map<List<String>, List<String>> totals = new HashMap<>();
            List<ConsumerRecord<String, String>> results = readResults(cluster, job, job.getCommittedCount());
            int laterCount = 0;
            ObjectMapper mapper = new ObjectMapper();
            for (ConsumerRecord<String, String> record : results) {
                JsonNode result = mapper.readTree(record.value());
                if (result.get("offset").asLong() >= offsets.get(record.partition())) {
                    laterCount++;
                } else if (result.get("status").asText().equals("accepted")) {
                    String currency = result.get("currency").asText();
                    ids.add(List.of(record.key(), result.get("payment_id").asText()));
                    totals.put(
                            List.of(record.key(), currency),
                            List.of(
                                    record.key(),
                                    currency,
                                    result.get("total_minor").asText(),
                                    result.get("payment_count").asText()));
                }
            }
            assertThat(laterCount).isPositive();
            assertThat(ids.size()).isGreaterThan(40_000);
            assertThat(exported.readRows("ids", "merchant_id", "payment_id")).isEqualTo(ids);
            assertThat(exported.readTotals()).isEqualTo(new HashSet<>(totals.values()));
            assertThat(job.runCommand("export", "--directory=" + exported.directory())
                            .requireExitCode(2))
                    .contains("new or empty");
        }
    }

    @Test
    void stateMovesToAnotherClusterWithMorePartitions() throws IOException {
        List<String> unusualIds = List.of(
                " padded ",
                "1E+5",
                "a,b\"c",
                "x\nm,id,1800000000000,0,4,1",
                "\r",
                "\r\n",
                " ",
                "#",
                "\ufeff",
                "\ufffd",
                "\u0000",
                "\u00e9".repeat(128),
                "7F3C0A52-9D1E-4B6A-8C21-5E0F4D7A9B13");
        try (LocalCluster otherCluster =
                        LocalCluster.start(directory.resolve("other"), 1, BrokerOptions.createForTests());
                PaymentsJob source =
                        new PaymentsJob(cluster, directory, "source", PARTITION_COUNT, WINDOW, Workload.DEFAULT);
                PaymentsJob target = new PaymentsJob(otherCluster, directory, "target", 7, WINDOW, Workload.DEFAULT)) {
            source.startWorker();
            target.startWorker("--await-cutover");
            source.sendEvents(20_000);
            try (var producer = new KafkaProducer<>(
                    Map.<String, Object>of("bootstrap.servers", cluster.getBootstrapServers()),
                    new StringSerializer(),
                    new StringSerializer())) {
                for (String id : unusualIds) {
                    String payment = new ObjectMapper()
                            .writeValueAsString(Map.of("payment_id", id, "amount_minor", -5, "currency", "EUR"));
                    var unused = producer.send(new ProducerRecord<>(source.getInputTopic(), id, payment));
                }
            }
            long acceptedCount = source.checkResults().acceptedCount();
            ExportedState before = ExportedState.exportJob(source, directory.resolve("source-export"));
            assertThat(before.readIds()).hasSize((int) acceptedCount);
            assertThat(before.readRows("ids", "merchant_id", "payment_id"))
                    .containsAll(unusualIds.stream().map(id -> List.of(id, id)).toList());

            target.waitForVerdicts();
            target.sendEvents(20_000);
            before.importInto(otherCluster, target.getApplicationId(), target.getInputTopic());
            target.runCommand("cutover", "--input=" + target.getInputTopic(), "--from-beginning", "--old-input-drained")
                    .requireExitCode(0);

            assertThat(readResults(otherCluster, target, 20_000))
                    .noneMatch(result -> result.value().contains("\"accepted\""));
            ExportedState after = ExportedState.exportJob(target, directory.resolve("target-export"));
            assertThat(after.readIds()).isEqualTo(before.readIds());
            assertThat(after.readTotals()).isEqualTo(before.readTotals());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void exportOmitsExpiredIdsAndRefusesATruncatedChangelog(int formatVersion)
            throws IOException, InterruptedException {
        String name = "format" + formatVersion;
        try (PaymentsJob job =
                new PaymentsJob(cluster, directory, name, 1, Duration.ofSeconds(100), Workload.DEFAULT)) {
            ChildProcess worker = formatVersion == 1
                    ? job.startWorker(PreviousRelease.VERSION_0_1_0.buildLauncher())
                    : job.startWorker();
            for (int round = 0; round < 10; round++) {
                job.sendEvents(2_000, settings -> settings.setEventTime(MigratingApplication.START_MS, 10));
                job.checkResults();
            }
            worker.stop();

            assertThat(ExportedState.exportJob(job, directory.resolve(name + "-export"))
                            .readRows("ids", "timestamp_ms"))
                    .isEqualTo(IntStream.rangeClosed(99, 199)
                            .mapToObj(second -> List.of(Long.toString(MigratingApplication.START_MS + 1000L * second)))
                            .collect(Collectors.toSet()));

            TopicPartition changelog = new TopicPartition(name + "-changelog", 0);
            long end = ClusterAdmin.getResult(cluster.getAdmin()
                            .listOffsets(Map.of(changelog, OffsetSpec.latest()))
                            .partitionResult(changelog))
                    .offset();
            ClusterAdmin.getResult(cluster.getAdmin()
                    .deleteRecords(Map.of(changelog, RecordsToDelete.beforeOffset(end - 3)))
                    .all());
            Path refused = directory.resolve(name + "-refused");
            assertThat(job.runCommand("export", "--directory=" + refused).requireExitCode(1))
                    .contains("records were deleted");
            assertThat(refused).isEmptyDirectory();
        }
    }

    /** Waits for at least {@code resultCount} results, then reads to the output's last stable offsets. */
    static List<ConsumerRecord<String, String>> readResults(LocalCluster source, PaymentsJob job, long resultCount) {
        Map<String, Object> settings = Map.of(
                "bootstrap.servers",
                source.getBootstrapServers(),
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest",
                "max.poll.records",
                100_000);
        List<ConsumerRecord<String, String>> results = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(IntStream.range(0, job.getPartitionCount())
                    .mapToObj(index -> new TopicPartition(job.getOutputTopic(), index))
                    .toList());
            await().atMost(Duration.ofMinutes(2)).pollInSameThread().until(() -> {
                consumer.poll(Duration.ofMillis(50)).forEach(results::add);
                return results.size() >= resultCount;
            });
            Map<TopicPartition, Long> endOffsets = consumer.endOffsets(consumer.assignment());
            await().atMost(Duration.ofMinutes(2)).pollInSameThread().until(() -> {
                consumer.poll(Duration.ofMillis(50)).forEach(results::add);
                return endOffsets.entrySet().stream()
                        .allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
            });
        }
        return results;
    }
}
