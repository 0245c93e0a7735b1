package dev.attest.bench.peer.streams;

import dev.attest.bench.peer.PeerArguments;
import dev.attest.check.PartitioningModel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.CloseOptions;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.StoreBuilder;
import org.apache.kafka.streams.state.Stores;

/**
 * Runs the payments job on Kafka Streams with exactly-once processing. Each argument is {@code name=value}: a Kafka
 * Streams property, {@code payments.input}, {@code payments.output}, {@code payments.partitions} (for the check of misrouted merchants), {@code payments.partitioner}, {@code payments.window.seconds} or {@code payments.totals.write.buffer.bytes}.
 */
public final class StreamsPayments {
    private StreamsPayments() {}

    public static void main(String[] arguments) throws InterruptedException, IOException {
        Properties properties = createTunedProperties();
        properties.putAll(PeerArguments.parse(arguments));
        KafkaStreams streams = new KafkaStreams(buildTopology(properties), properties);
        CountDownLatch failed = new CountDownLatch(1);
        streams.setUncaughtExceptionHandler(e -> StreamThreadExceptionResponse.REPLACE_THREAD);
        streams.setStateListener((newState, oldState) -> {
            System.out.println(System.currentTimeMillis() + " state " + newState);
            if (newState == KafkaStreams.State.ERROR) {
                failed.countDown();
            }
        });
        // Without LEAVE_GROUP, the tasks of a stopped instance would wait for its session to expire.
        CloseOptions closeOptions = CloseOptions.timeout(Duration.ofSeconds(50))
                .withGroupMembershipOperation(CloseOptions.GroupMembershipOperation.LEAVE_GROUP);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> streams.close(closeOptions)));
        streams.start();
        LagFile lagFile = new LagFile(Path.of(properties.getProperty("state.dir", "state")));
        boolean hasStandbys =
                !properties.getProperty("num.standby.replicas", "0").equals("0");
        do {
            if (hasStandbys) {
                lagFile.writeLag(streams);
            }
        } while (!failed.await(1, TimeUnit.SECONDS));
        System.exit(1);
    }

    public static Properties createTunedProperties() {
        Properties properties = new Properties();
        properties.setProperty("processing.guarantee", StreamsConfig.EXACTLY_ONCE_V2);
        properties.setProperty("commit.interval.ms", "100");
        properties.setProperty("enable.transactional.statestores", "true");
        properties.setProperty("rocksdb.config.setter", RocksDbTuning.class.getName());
        properties.setProperty("statestore.cache.max.bytes", String.valueOf(128 << 20));
        properties.setProperty("enable.metrics.push", "false");
        properties.setProperty("producer.batch.size", String.valueOf(128 << 10));
        properties.setProperty("producer.compression.type", "lz4");
        properties.setProperty("producer.retry.backoff.ms", "5");
        properties.setProperty("producer.send.buffer.bytes", "-1");
        properties.setProperty("consumer.receive.buffer.bytes", "-1");
        properties.setProperty("restore.consumer.max.poll.records", "10000");
        properties.setProperty("restore.consumer.fetch.max.wait.ms", "50");
        return properties;
    }

    static Topology buildTopology(Properties properties) {
        long windowSeconds = Long.parseLong(properties.getProperty("payments.window.seconds", "604800"));
        Serde<byte[]> bytes = Serdes.ByteArray();
        String input = properties.getProperty("payments.input", "payments");
        String output = properties.getProperty("payments.output", "merchant-totals");
        String partitioner = properties.getProperty("payments.partitioner", PartitioningModel.LEARNED);
        int partitionCount = Integer.parseInt(properties.getProperty("payments.partitions", "1"));
        return new Topology()
                .addSource("input", bytes.deserializer(), bytes.deserializer(), input)
                .addProcessor(
                        "payments", () -> new PaymentProcessor(windowSeconds, partitioner, partitionCount), "input")
                .addStateStore(createStore(StreamsState.TOTALS_STORE, 16 << 20).withCachingEnabled(), "payments")
                .addStateStore(createStore(StreamsState.SEEN_STORE, 32 << 20), "payments")
                .addSink("output", output, bytes.serializer(), bytes.serializer(), new InputPartitioner(), "payments");
    }

    private static StoreBuilder<KeyValueStore<byte[], byte[]>> createStore(String name, int segmentBytes) {
        return Stores.keyValueStoreBuilder(Stores.persistentKeyValueStore(name), Serdes.ByteArray(), Serdes.ByteArray())
                .withLoggingEnabled(Map.of("segment.bytes", String.valueOf(segmentBytes)));
    }
}
