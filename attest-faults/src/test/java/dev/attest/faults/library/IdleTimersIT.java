package dev.attest.faults.library;

import static org.awaitility.Awaitility.await;

import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@link IdleTimers} on real processes. */
class IdleTimersIT {
    private static final int RECORDS_PER_ROUND = 200;

    @TempDir
    Path directory;

    private final IdleTimers checker = new IdleTimers();

    @Test
    void timersFireOnceAndInOrderWithoutInputAcrossKills() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests())) {
            ClusterAdmin.createTopic(
                    cluster.getAdmin(), IdleTimers.INPUT.name(), 1, Map.of("message.timestamp.type", "LogAppendTime"));
            ClusterAdmin.createTopic(cluster.getAdmin(), IdleTimers.TRACE.name(), 1, Map.of());
            Map<String, Object> settings =
                    Map.of("bootstrap.servers", cluster.getBootstrapServers(), "isolation.level", "read_committed");
            try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
                    var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
                consumer.assign(List.of(new TopicPartition(IdleTimers.TRACE.name(), 0)));
                consumer.seekToBeginning(consumer.assignment());
                ChildProcess worker = AllFeatures.startWorker(cluster, IdleTimers.class, directory.resolve("a"));
                sendRecords(producer, 1);
                checkUntil(consumer, () -> checker.getRecordCount() == 1 && checker.getPendingCount() == 0);

                sendRecords(producer, RECORDS_PER_ROUND);
                checkUntil(
                        consumer,
                        () -> checker.getRecordCount() > RECORDS_PER_ROUND
                                && checker.getPendingCount() < RECORDS_PER_ROUND * 3 / 4);
                worker.kill();

                // The next worker finds overdue timers, but must first process these records.
                sendRecords(producer, RECORDS_PER_ROUND);
                AllFeatures.startWorker(cluster, IdleTimers.class, directory.resolve("b"));
                checkUntil(
                        consumer,
                        () -> checker.getRecordCount() == 2 * RECORDS_PER_ROUND + 1 && checker.getPendingCount() == 0);
            }
        }
    }

    private static void sendRecords(KafkaProducer<String, String> producer, int recordCount) throws Exception {
        for (int index = 0; index < recordCount; index++) {
            producer.send(new ProducerRecord<>(IdleTimers.INPUT.name(), "key", "value"))
                    .get();
            Thread.sleep(10);
        }
    }

    private void checkUntil(KafkaConsumer<String, String> consumer, BooleanSupplier condition) {
        await().atMost(Duration.ofMinutes(2)).pollInSameThread().until(() -> {
            consumer.poll(Duration.ofMillis(50))
                    .forEach(line -> checker.checkLine(line.value(), System.currentTimeMillis()));
            return condition.getAsBoolean();
        });
    }
}
