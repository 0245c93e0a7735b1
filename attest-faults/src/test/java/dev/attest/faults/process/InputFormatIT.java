package dev.attest.faults.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.FreePorts;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An application that rejects a producer's format is given that format, and its workers are killed. */
class InputFormatIT {
    private static final int BATCH_SIZE = 2_000;

    @TempDir
    Path directory;

    @Test
    void formatAppliesFromItsStartTime() {
        try (LocalCluster cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
                PaymentsJob job =
                        new PaymentsJob(cluster, directory, "formats", 2, Duration.ofDays(7), Workload.DEFAULT);
                var producer = new KafkaProducer<>(
                        Map.of("bootstrap.servers", cluster.getBootstrapServers()),
                        new StringSerializer(),
                        new StringSerializer())) {
            int port = FreePorts.choosePort();
            ChildProcess plain = job.startWorker("--http-port=" + port);
            sendPayments(producer, job, 0, Instant.now());
            await().atMost(Duration.ofMinutes(1)).ignoreExceptions().untilAsserted(() -> {
                try (InputStream page = URI.create("http://127.0.0.1:" + port + "/metrics")
                        .toURL()
                        .openStream()) {
                    assertThat(new String(page.readAllBytes(), StandardCharsets.UTF_8))
                            .contains(
                                    "attest_job_results_total{status=\"rejected\"} 2000.0",
                                    "attest_job_results_total{status=\"accepted\"} 0.0",
                                    "attest_job_rejections_total{cause=\"schema-registry\"} 2000.0");
                }
            });
            assertThat(plain.readLog()).contains("The most frequent cause is schema-registry");

            ChildProcess refused = job.startWorker("--input-format=schema-registry");
            assertThat(refused.waitForExit(Duration.ofMinutes(1))).isEqualTo(2);
            assertThat(refused.readLog()).contains("changes the setting input-format.schema-registry");

            Instant start = Instant.now().plus(Duration.ofMinutes(30));
            String option = "--input-format=schema-registry@" + start;
            List<ChildProcess> workers = List.of(job.startWorker(option), job.startWorker(option));
            sendPayments(producer, job, BATCH_SIZE, start.minusMillis(1));
            job.checkResults();
            plain.kill();
            job.waitForRunningTasks(status -> true);
            await().atMost(Duration.ofMinutes(1))
                    .until(() ->
                            workers.stream().anyMatch(worker -> worker.readLog().contains("have a new definition"))
                                    || plain.readLog().contains("have a new definition"));
            for (int index = 0; index < workers.size(); index++) {
                sendPayments(producer, job, index * BATCH_SIZE / 2, start);
                workers.get(index).restart();
            }

            assertThat(job.runCommand("check", "--input=" + job.getInputTopic(), "--output=" + job.getOutputTopic())
                            .requireExitCode(0))
                    .contains("3,000 accepted", "1,000 duplicate", "4,000 rejected");
        }
    }

    private static void sendPayments(
            KafkaProducer<String, String> producer, PaymentsJob job, int firstId, Instant time) {
        for (int id = firstId; id < firstId + BATCH_SIZE; id++) {
            String value = "\0\0\0\0\7{\"payment_id\":\"p-" + id + "\",\"amount_minor\":1,\"currency\":\"EUR\"}";
            var unused = producer.send(
                    new ProducerRecord<>(job.getInputTopic(), null, time.toEpochMilli(), "m-" + id % 50, value));
        }
        producer.flush();
    }
}
