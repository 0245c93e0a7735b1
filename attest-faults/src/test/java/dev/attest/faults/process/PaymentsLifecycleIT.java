package dev.attest.faults.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.faults.simulation.TotalsOracle;
import dev.attest.faults.simulation.TotalsOracle.Payment;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A payments application starts at a timestamp and erases a merchant, while its workers are killed. */
class PaymentsLifecycleIT {
    private static final int TASK_COUNT = 2;
    private static final Duration WINDOW = Duration.ofHours(1);

    @TempDir
    Path directory;

    private final List<List<Payment>> payments = List.of(new ArrayList<>(), new ArrayList<>());
    private final SplittableRandom random = new SplittableRandom(1);
    private long eventTimeMs = System.currentTimeMillis() - Duration.ofHours(8).toMillis();

    @Test
    void resultsAreExactFromTheStartPositionOn() throws IOException {
        try (LocalCluster cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
                PaymentsJob job =
                        new PaymentsJob(cluster, directory, "lifecycle", TASK_COUNT, WINDOW, Workload.DEFAULT);
                var producer = new KafkaProducer<>(
                        Map.<String, Object>of("bootstrap.servers", cluster.getBootstrapServers()),
                        new StringSerializer(),
                        new StringSerializer())) {
            sendPayments(producer, job, 9_000, 0);
            int startOffset = payments.get(0).size();
            String start = "--start-from=" + Instant.ofEpochMilli(eventTimeMs + 1);
            String store = "--snapshot-store="
                    + Files.createDirectory(directory.resolve("snapshots")).toUri();
            sendPayments(producer, job, 1_000, 0.5);
            List<ChildProcess> workers = List.of(job.startWorker(start, store), job.startWorker(start, store));
            job.waitForRunningTasks(status -> true);
            for (ChildProcess worker : workers) {
                sendPayments(producer, job, 1_000, 0.5);
                worker.kill();
                worker.start();
            }
            String merchant = TotalsOracle.getMerchant(0, TASK_COUNT, 0);
            long erasedOffset = payments.get(0).size();
            assertThat(job.runCommand("erase", "--merchant=" + merchant).requireExitCode(0))
                    .contains("before offset " + erasedOffset + " of " + job.getInputTopic() + "-0");
            workers.get(0).kill();
            sendPayments(producer, job, 1_000, 0.5);
            assertThat(directory.resolve("snapshots/lifecycle/erasures")).isNotEmptyDirectory();

            for (int partition = 0; partition < TASK_COUNT; partition++) {
                List<String> expected = TotalsOracle.computeResults(
                        partition,
                        payments.get(partition),
                        WINDOW,
                        startOffset,
                        Map.of(erasedOffset, Set.of(merchant)));
                assertThat(readResults(cluster, new TopicPartition(job.getOutputTopic(), partition), expected.size()))
                        .isEqualTo(expected);
            }
            job.requireNoWipe();
            assertThat(job.runCommand(
                                    "check",
                                    "--input=" + job.getInputTopic(),
                                    "--output=" + job.getOutputTopic(),
                                    "--window=1h")
                            .requireExitCode(0))
                    .contains("8,000");
        }
    }

    /** Each round takes a second of event time. A repeated ID is up to two windows old. */
    private void sendPayments(
            KafkaProducer<String, String> producer, PaymentsJob job, int roundCount, double repeatProbability) {
        for (int round = 0; round < roundCount; round++) {
            eventTimeMs += 1_000;
            for (int partition = 0; partition < TASK_COUNT; partition++) {
                List<Payment> sent = payments.get(partition);
                Payment model = random.nextDouble() < repeatProbability
                        ? sent.get(sent.size() - random.nextInt(1, 7_200))
                        : new Payment(
                                TotalsOracle.getMerchant(partition, TASK_COUNT, random.nextInt(3)),
                                "p" + sent.size(),
                                0,
                                0);
                Payment payment = new Payment(model.merchant(), model.id(), random.nextInt(1, 1_000), eventTimeMs);
                sent.add(payment);
                var unused = producer.send(new ProducerRecord<>(
                        job.getInputTopic(), null, eventTimeMs, payment.merchant(), payment.formatValue()));
            }
        }
        producer.flush();
    }

    private static List<String> readResults(LocalCluster cluster, TopicPartition partition, int minCount) {
        Map<String, Object> settings =
                Map.of("bootstrap.servers", cluster.getBootstrapServers(), "isolation.level", "read_committed");
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(partition));
            consumer.seekToBeginning(List.of(partition));
            List<String> results = new ArrayList<>();
            await().atMost(Duration.ofMinutes(2)).pollInSameThread().until(() -> {
                consumer.poll(Duration.ofMillis(50)).forEach(record -> results.add(record.value()));
                return results.size() >= minCount;
            });
            return results;
        }
    }
}
