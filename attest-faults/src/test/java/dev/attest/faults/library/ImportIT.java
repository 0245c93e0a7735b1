package dev.attest.faults.library;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.faults.process.CommandResult;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import dev.attest.payments.Payments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.regex.Pattern;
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
            assertThat(runImport.apply("--timeout=1s").requireExitCode(1))
                    .contains("sent no rows", "run this command again");
            worker.start();
            String validTotals = Files.readString(totals);
            Files.writeString(totals, validTotals + "{");
            assertThat(runImport.apply("--timeout=2m").requireExitCode(2)).contains("totals.jsonl, line 501");
            Files.writeString(totals, validTotals);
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

    @Test
    void paymentsDoNotOvertakeEarlierRowsAfterAnOutage() throws IOException {
        int idCount = 200_000;
        try (LocalCluster cluster =
                        LocalCluster.start(directory.resolve("cluster"), 1, BrokerOptions.createForTests());
                PaymentsJob job = new PaymentsJob(
                        cluster, directory, "outage", PARTITION_COUNT, Duration.ofDays(7), Workload.DEFAULT)) {
            ChildProcess worker = job.startWorker();
            job.waitForVerdicts();
            CompletableFuture<CommandResult> importResult = CompletableFuture.supplyAsync(() -> job.runCommand(
                    "load", "--import", "--seed=5", "--threads=2", "--rate=50000", "--count=" + idCount));
            waitForSentIds(cluster, job, 1);
            worker.kill();
            waitForSentIds(cluster, job, idCount);
            String input = "--input=" + job.getInputTopic();
            job.runCommand("load", input, "--seed=5", "--first-index=" + (idCount - 1_000), "--count=1000")
                    .requireExitCode(0);
            boolean hasExitedEarly = importResult.isDone();

            job.startWorker();

            assertThat(job.runCommand(
                                    "check",
                                    input,
                                    "--output=" + job.getOutputTopic(),
                                    "--imported-seed=5",
                                    "--imported-count=" + idCount)
                            .requireExitCode(0))
                    .contains("(0 accepted, 1,000 duplicate");
            assertThat(hasExitedEarly).isFalse();
            importResult.join().requireExitCode(0);
        }
    }

    /** Waits until the import topic has {@code idCount} generated IDs. */
    private static void waitForSentIds(LocalCluster cluster, PaymentsJob job, long idCount) {
        Map<String, Object> settings =
                Map.of("bootstrap.servers", cluster.getBootstrapServers(), "auto.offset.reset", "earliest");
        Pattern merchant = Pattern.compile("merchant-");
        AtomicLong sentCount = new AtomicLong();
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(IntStream.range(0, PARTITION_COUNT)
                    .mapToObj(index -> new TopicPartition(Payments.IMPORTS.resolveName(job.getApplicationId()), index))
                    .toList());
            await().atMost(Duration.ofMinutes(2)).pollInSameThread().until(() -> {
                consumer.poll(Duration.ofMillis(50))
                        .forEach(batch -> sentCount.addAndGet(
                                merchant.matcher(batch.value()).results().count()));
                return sentCount.get() >= idCount;
            });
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
