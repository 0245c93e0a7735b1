package dev.attest.faults.library;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.Attest;
import dev.attest.RunningWorker;
import dev.attest.api.Application;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.config.AttestConfig;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.task.PhaseName;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Joins a table that a real log cleaner compacts while the worker is stopped. */
class CompactedTableIT {
    private static final Topic<String, String> RATES = Topic.of("rates", Serdes.String(), Serdes.String());
    private static final Topic<String, String> PAYMENTS = Topic.of("payments", Serdes.String(), Serdes.String());
    private static final Topic<String, String> JOINED = Topic.of("joined", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, String> TABLE =
            KeyValueSpec.of("table", Serdes.String(), Serdes.String());
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    Path directory;

    private Map<String, Object> settings;
    private long timestampMs = System.currentTimeMillis() - 60_000;

    @Test
    @SuppressWarnings("try") // A worker only has to run.
    void onlyARecordWhoseRowWasRemovedHalts() {
        BrokerOptions options = BrokerOptions.createForTests().withProperty("log.cleaner.backoff.ms", "100");
        try (LocalCluster cluster = LocalCluster.start(directory, 1, options)) {
            // The timestamps are further apart than segment.ms, so each record begins a segment.
            ClusterAdmin.createTopic(
                    cluster.getAdmin(),
                    RATES.name(),
                    1,
                    Map.of("cleanup.policy", "compact", "segment.ms", "100", "min.cleanable.dirty.ratio", "0.001"));
            cluster.createTopic(PAYMENTS.name(), 1);
            cluster.createTopic(JOINED.name(), 1);
            settings = Map.of("bootstrap.servers", cluster.getBootstrapServers(), "isolation.level", "read_committed");

            send("rates EUR 0", "payments EUR", "rates EUR 1", "rates USD dollar", "payments EUR");
            waitForValues(RATES, rates -> !rates.contains("0"));
            try (RunningWorker worker = startWorker(cluster)) {
                waitForValues(JOINED, List.of("null", "1")::equals);
            }

            send("rates EUR 2", "payments USD", "rates EUR 3", "payments EUR", "rates EUR 4");
            waitForValues(RATES, rates -> !rates.contains("2"));
            try (RunningWorker worker = startWorker(cluster)) {
                waitForValues(JOINED, List.of("null", "1", "dollar", "3")::equals);
            }

            send("rates EUR 5", "payments EUR", "rates EUR 6", "rates EUR 7");
            waitForValues(RATES, rates -> !rates.contains("5"));
            try (RunningWorker worker = startWorker(cluster)) {
                await().atMost(TIMEOUT)
                        .until(() -> worker.getStatus().report().copies().stream()
                                .anyMatch(copy -> copy.phase() == PhaseName.HALTED));
            }
            assertThat(readValues(JOINED)).containsExactly("null", "1", "dollar", "3");
        }
    }

    private RunningWorker startWorker(LocalCluster cluster) {
        return Attest.start(
                Application.builder()
                        .addStore(TABLE)
                        .addOutput(JOINED)
                        .addInput(RATES, Processors.materialize(TABLE))
                        .addInput(
                                PAYMENTS,
                                task -> payment -> task.getOutput(JOINED)
                                        .emit(
                                                payment.getKey(),
                                                String.valueOf(task.getKeyValueStore(TABLE)
                                                        .get(payment.requireKey()))))
                        .build(),
                AttestConfig.of(Map.of(
                        AttestConfig.BOOTSTRAP_SERVERS,
                        cluster.getBootstrapServers(),
                        AttestConfig.STATE_DIR,
                        directory.resolve("state").toString(),
                        AttestConfig.APPLICATION_ID,
                        "join")));
    }

    /** Each line has a topic, a key and an optional value. */
    private void send(String... lines) {
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            for (String line : lines) {
                String[] fields = (line + " ").split(" ", -1);
                timestampMs += 1_000;
                assertThat(producer.send(new ProducerRecord<>(fields[0], 0, timestampMs, fields[1], fields[2])))
                        .succeedsWithin(TIMEOUT);
            }
        }
    }

    private void waitForValues(Topic<String, String> topic, Predicate<List<String>> condition) {
        await().atMost(TIMEOUT).until(() -> readValues(topic), condition);
    }

    private List<String> readValues(Topic<String, String> topic) {
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            TopicPartition partition = new TopicPartition(topic.name(), 0);
            consumer.assign(List.of(partition));
            consumer.seekToBeginning(List.of(partition));
            long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
            List<String> values = new ArrayList<>();
            while (consumer.position(partition) < endOffset) {
                consumer.poll(Duration.ofMillis(50)).forEach(record -> values.add(record.value()));
            }
            return values;
        }
    }
}
