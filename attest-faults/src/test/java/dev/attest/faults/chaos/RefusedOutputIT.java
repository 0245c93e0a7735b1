package dev.attest.faults.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.Attest;
import dev.attest.RunningWorker;
import dev.attest.api.Application;
import dev.attest.api.Output;
import dev.attest.api.Topic;
import dev.attest.config.AttestConfig;
import dev.attest.faults.process.Transactions;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.payments.Payments;
import dev.attest.task.Verdict;
import dev.attest.task.WorkerListener;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An output that the broker would refuse must not fail the transaction that other tasks share. */
class RefusedOutputIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @TempDir
    static Path directory;

    @AutoClose
    static LocalCluster cluster;

    private final Map<Integer, Verdict> verdicts = new ConcurrentHashMap<>();

    @BeforeAll
    static void startBroker() {
        cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
    }

    @ParameterizedTest
    @CsvSource({"oversized, the limit is", "keyless, needs a key", "future, message.timestamp.after.max.ms"})
    void refusedOutputHaltsOnlyItsTask(String defect, String expectedCause) {
        Topic<String, String> input = Topic.of(defect + "-input", Serdes.String(), Serdes.String());
        Topic<String, String> output = Topic.of(defect + "-output", Serdes.String(), Serdes.String());
        Application application = Application.builder()
                .addOutput(output)
                .addInput(input, task -> {
                    Output<String, String> results = task.getOutput(output);
                    return record -> results.emit(
                            record.getValue().equals("keyless") ? null : record.getKey(),
                            record.getValue().repeat(record.getValue().equals("oversized") ? 1 << 20 : 1),
                            record.getTimestampMs() + (record.getValue().equals("future") ? 86_400_000 : 1_000),
                            List.of());
                })
                .build();
        try (RunningWorker unused = startWorker(defect, application, "compact")) {
            sendRecord(input.name(), 0, "a", "before");
            sendRecord(input.name(), 0, "a", defect);
            await().atMost(TIMEOUT)
                    .untilAsserted(() ->
                            assertThat(verdicts.values()).anyMatch(verdict -> verdict.kind() == Verdict.Kind.HALT));
            assertThat(verdicts.get(0).reason()).contains("partition 0, offset 1", expectedCause);
            sendRecord(input.name(), 1, "b", "after");
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(readResults(defect)).containsExactlyInAnyOrder("before", "after"));
        }
    }

    @Test
    void paymentWithoutAKeyIsRejected() {
        Application payments = Payments.createApplication("payments-input", "payments-output", Duration.ofDays(7));
        try (RunningWorker unused = startWorker("payments", payments, "delete")) {
            sendRecord("payments-input", 0, null, "{}");
            sendRecord("payments-input", 0, "m", "{\"payment_id\":\"p\",\"amount_minor\":1,\"currency\":\"EUR\"}");
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(readResults("payments"))
                            .satisfiesExactly(
                                    first -> assertThat(first).contains("key is null"),
                                    second -> assertThat(second).contains("accepted")));
        }
    }

    /** Runs two tasks on one thread. */
    private RunningWorker startWorker(String applicationId, Application application, String outputCleanupPolicy) {
        cluster.createTopic(applicationId + "-input", 2);
        ClusterAdmin.createTopic(
                cluster.getAdmin(), applicationId + "-output", 2, Map.of("cleanup.policy", outputCleanupPolicy));
        AttestConfig config = AttestConfig.of(Map.of(
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "application.id",
                applicationId,
                "state.dir",
                directory.resolve("state").toString(),
                "num.stream.threads",
                1));
        return Attest.start(application, config, new WorkerListener() {
            @Override
            public void onVerdict(int partition, Verdict verdict) {
                verdicts.put(partition, verdict);
            }
        });
    }

    private static void sendRecord(String topic, int partition, String key, String value) {
        Map<String, Object> properties = Map.of("bootstrap.servers", cluster.getBootstrapServers());
        try (var producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
            var unused = producer.send(new ProducerRecord<>(topic, partition, key, value));
        }
    }

    private static List<String> readResults(String applicationId) {
        return new Transactions(cluster, applicationId)
                .readTopic(applicationId + "-output", IsolationLevel.READ_COMMITTED).stream()
                        .map(record -> new String(record.value(), UTF_8))
                        .toList();
    }
}
