package dev.attest.faults.log;

import static org.awaitility.Awaitility.await;

import dev.attest.config.AttestConfig;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.Installation;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.Log;
import dev.attest.log.kafka.KafkaLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** A new application on a running cluster. */
public final class KafkaFixture extends LogFixture {
    private static final AtomicInteger APPLICATION_COUNT = new AtomicInteger();

    final Map<String, Object> settings = new HashMap<>();
    private final List<Runnable> closeActions = new ArrayList<>();

    /** Creates no topics. */
    KafkaFixture(String bootstrapServers) {
        super("app" + APPLICATION_COUNT.incrementAndGet());
        settings.put(AttestConfig.BOOTSTRAP_SERVERS, bootstrapServers);
        settings.put(AttestConfig.APPLICATION_ID, topics.applicationId());
    }

    static KafkaFixture createWithTopics(LocalCluster cluster) {
        KafkaFixture fixture = new KafkaFixture(cluster.getBootstrapServers());
        cluster.createTopic(fixture.getInput(0).topic(), PARTITION_COUNT);
        cluster.createTopic(fixture.getOutput(0).topic(), PARTITION_COUNT);
        return fixture;
    }

    /** Returns options for Kafka 4.4 brokers, which skip the transaction marker of a leaderless partition. */
    public static BrokerOptions createLatestBrokerOptions() {
        Path libraries = Installation.getBrokerLibraryDirectory()
                .resolve("../../latest/target/lib")
                .normalize();
        return BrokerOptions.createForTests().withClassPath(libraries + "/*");
    }

    @Override
    Log openLog() {
        Log log = KafkaLog.open(AttestConfig.of(settings), topics);
        synchronized (closeActions) {
            closeActions.add(log::close);
        }
        return log;
    }

    @Override
    void waitUntil(BooleanSupplier condition) {
        await().pollInSameThread()
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(2))
                .atMost(Duration.ofMillis(TIMEOUT_MS))
                .until(condition::getAsBoolean);
    }

    @Override
    Runnable beginForeignTransaction(ProducerRecord<byte[], byte[]> record) {
        KafkaProducer<byte[], byte[]> producer = createProducer("foreign-" + UUID.randomUUID());
        producer.beginTransaction();
        var unused = producer.send(record);
        producer.flush();
        return producer::abortTransaction;
    }

    /** Returns an initialized transactional producer, which the fixture closes. */
    KafkaProducer<byte[], byte[]> createProducer(String transactionalId) {
        KafkaProducer<byte[], byte[]> producer = new KafkaProducer<>(
                Map.of(
                        "bootstrap.servers",
                        settings.get(AttestConfig.BOOTSTRAP_SERVERS),
                        "transactional.id",
                        transactionalId),
                new ByteArraySerializer(),
                new ByteArraySerializer());
        closeActions.add(() -> producer.close(Duration.ZERO));
        producer.initTransactions();
        return producer;
    }

    @Override
    public void close() {
        closeActions.forEach(Runnable::run);
    }
}
