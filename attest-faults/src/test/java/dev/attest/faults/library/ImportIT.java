package dev.attest.faults.library;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.faults.process.CommandResult;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code attest import} against real workers, and sends every imported ID again as a payment. */
class ImportIT {
    private static final int PARTITION_COUNT = 4;
    private static final int ID_COUNT = 50_000;
    private static final int MERCHANT_COUNT = 500;

    @TempDir
    Path directory;

    @Test
    void importedIdsAreDuplicatesAfterAnInterruptionAndARebuild() throws IOException {
        long nowMs = System.currentTimeMillis();
        Path ids = Files.write(
                directory.resolve("ids.csv"),
                Stream.concat(
                                Stream.of("merchant_id,payment_id,timestamp_ms"),
                                IntStream.range(0, ID_COUNT)
                                        .mapToObj(index -> "m" + index % MERCHANT_COUNT + "," + getId(index) + ","
                                                + (nowMs - 10_000L * index)))
                        .toList());
        Path totals = Files.write(
                directory.resolve("totals.jsonl"),
                IntStream.range(0, MERCHANT_COUNT)
                        .mapToObj(index -> "{\"merchant_id\":\"m" + index + "\",\"currency\":\"EUR\",\"total_minor\":"
                                + index + ",\"payment_count\":7}")
                        .toList());
        try (LocalCluster cluster =
                        LocalCluster.start(directory.resolve("cluster"), 1, BrokerOptions.createForTests());
                PaymentsJob job = new PaymentsJob(
                        cluster, directory, "imports", PARTITION_COUNT, Duration.ofDays(7), Workload.DEFAULT)) {
            Function<String, CommandResult> runImport = option -> job.runCommand(
                    "import",
                    option,
                    "--input=" + job.getInputTopic(),
                    "--progress-directory=" + directory,
                    ids.toString(),
                    totals.toString());
            assertThat(runImport.apply("--timeout=2m").requireExitCode(2)).contains("start a worker");

            ChildProcess worker = job.startWorker();
            job.waitForVerdicts();
            worker.kill();
            assertThat(runImport.apply("--timeout=1s").requireExitCode(1)).contains("run this command again");
            worker.start();
            assertThat(runImport.apply("--timeout=2m").requireExitCode(0))
                    .contains("resuming after row 50,000", "committed all rows");
            assertThat(runImport.apply("--timeout=2m").requireExitCode(0)).contains("sent 50,000 payment IDs");
            worker.kill();
            job.startWorker();

            Map<String, String> results = sendPayments(cluster, job);
            for (int index = 0; index < ID_COUNT; index++) {
                assertThat(results.get(getId(index)))
                        .contains("duplicate", "\"total_minor\":" + index % MERCHANT_COUNT + ",\"payment_count\":7,");
            }
            assertThat(results.get(getId(ID_COUNT))).contains("accepted", "\"total_minor\":1,\"payment_count\":8,");
            assertThat(runImport.apply("--partitioner=crc32").requireExitCode(2))
                    .contains("use --partitioner murmur2");
        }
    }

    /** Sends every imported ID and one new ID, and returns the results by ID. */
    private static Map<String, String> sendPayments(LocalCluster cluster, PaymentsJob job) {
        Map<String, Object> settings =
                Map.of("bootstrap.servers", cluster.getBootstrapServers(), "isolation.level", "read_committed");
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            for (int index = 0; index <= ID_COUNT; index++) {
                String payment = "{\"payment_id\":\"" + getId(index) + "\",\"amount_minor\":1,\"currency\":\"EUR\"}";
                var unused =
                        producer.send(new ProducerRecord<>(job.getInputTopic(), "m" + index % MERCHANT_COUNT, payment));
            }
        }
        Map<String, String> results = new HashMap<>();
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(IntStream.range(0, PARTITION_COUNT)
                    .mapToObj(index -> new TopicPartition(job.getOutputTopic(), index))
                    .toList());
            consumer.seekToBeginning(consumer.assignment());
            await().atMost(Duration.ofMinutes(2))
                    .pollInSameThread()
                    .pollInterval(Duration.ofMillis(1))
                    .until(() -> {
                        consumer.poll(Duration.ofMillis(50))
                                .forEach(record -> results.put(record.value().split("\"", -1)[7], record.value()));
                        return results.size() > ID_COUNT;
                    });
        }
        return results;
    }

    private static String getId(int index) {
        return index % 2 == 0 ? new UUID(index, ~index).toString() : "order-" + index;
    }
}
