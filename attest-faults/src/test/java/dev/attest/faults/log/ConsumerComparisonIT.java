package dev.attest.faults.log;

import static dev.attest.harness.cluster.ClusterAdmin.getResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.config.AttestConfig;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.Cursor;
import dev.attest.log.Log;
import dev.attest.log.LogReader;
import dev.attest.log.PositionLostException;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.store.InputPosition;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cursor returns what {@code KafkaConsumer} returns. The system property {@code seed} selects another workload. */
class ConsumerComparisonIT {
    private static final long SEED = Long.getLong("seed", 1);
    private static final List<String> CODECS = List.of("none", "gzip", "snappy", "lz4", "zstd");
    private static final String REPLICA_SELECTOR = "org.apache.kafka.common.replica.RackAwareReplicaSelector";

    @AutoClose
    private static LocalCluster cluster;

    @AutoClose
    private final KafkaFixture fixture = new KafkaFixture(cluster.getBootstrapServers());

    @AutoClose
    private final KafkaConsumer<byte[], byte[]> consumer = new KafkaConsumer<>(
            Map.of(
                    "bootstrap.servers",
                    cluster.getBootstrapServers(),
                    "isolation.level",
                    "read_committed",
                    "auto.offset.reset",
                    "none",
                    "fetch.max.wait.ms",
                    10),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());

    private final Random random = new Random(SEED);

    private record Entry(long offset, Optional<Integer> leaderEpoch, SimpleRecord record) {
        Entry(ConsumerRecord<byte[], byte[]> source) {
            this(
                    source.offset(),
                    source.leaderEpoch(),
                    new SimpleRecord(
                            source.timestamp(),
                            source.key(),
                            source.value(),
                            source.headers().toArray()));
        }
    }

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(
                directory,
                2,
                BrokerOptions.createForTests()
                        .withProperty("log.cleaner.backoff.ms", "100")
                        .withProperty("broker.rack", "rack{id}")
                        .withProperty("replica.selector.class", REPLICA_SELECTOR));
    }

    @Test
    void cursorsReturnTheSameRecordsAndPositions() {
        // Enough partitions on each broker for fetch sessions.
        List<TopicPartition> retained = Stream.of(
                        createTopic("plain", 22, Map.of()),
                        createTopic("stamped", 2, Map.of("message.timestamp.type", "LogAppendTime")))
                .flatMap(List::stream)
                .toList();
        List<TopicPartition> compacted = createTopic(
                "compacted",
                2,
                Map.of(
                        "cleanup.policy", "compact",
                        "segment.ms", "100",
                        "delete.retention.ms", "100",
                        "min.cleanable.dirty.ratio", "0"));
        List<TopicPartition> all =
                Stream.concat(retained.stream(), compacted.stream()).toList();
        Map<TopicPartition, Long> zeros = mapPartitions(retained, partition -> 0L);
        try (Log log = connect(Map.of());
                Log rackLog = connect(Map.of("client.rack", "rack1", "consumer.max.partition.fetch.bytes", 700))) {
            List<Reading> live = List.of(new Reading(log, zeros), new Reading(rackLog, zeros));
            writeTransactions(all, compacted, () -> live.forEach(Reading::pollCursors));
            Map<TopicPartition, Long> ends = waitForMarkers(log, all);
            Map<TopicPartition, List<Entry>> expected = consume(zeros, ends);
            assertThat(expected.values().stream().flatMap(List::stream).map(Entry::leaderEpoch))
                    .contains(Optional.of(0), Optional.of(1));
            live.forEach(reading -> assertThat(reading.readUntil(ends)).isEqualTo(expected));
            fixture.waitUntil(() -> consume(mapPartitions(compacted, partition -> 0L), ends).entrySet().stream()
                    .allMatch(entry -> entry.getValue().size() < ends.get(entry.getKey()) / 8));
            for (int round = 0; round < 12; round++) {
                compareFrom(mapPartitions(all, partition -> random.nextLong(ends.get(partition))), ends);
            }
        }
    }

    @Test
    void positionBeyondTheEndOfItsLeaderEpochIsLost() {
        TopicPartition partition = createTopic("diverged", 1, Map.of()).get(0);
        try (Log log = connect(Map.of())) {
            fixture.append(log, partition, "a");
            changeLeader(partition);
            fixture.append(log, partition, "b");
            long lastOffset = fixture.append(log, partition, "c");
            CursorProbe valid =
                    new CursorProbe(log.openReader(LogReader.Purpose.INPUT), partition, new InputPosition(1, 0));
            fixture.waitUntil(() -> valid.drain().offset() > lastOffset);
            CursorProbe lost = new CursorProbe(
                    log.openReader(LogReader.Purpose.INPUT), partition, new InputPosition(lastOffset, 0));
            assertThatThrownBy(() -> fixture.waitUntil(() -> lost.drain().offset() > lastOffset))
                    .isInstanceOf(PositionLostException.class)
                    .hasMessageContaining("diverged");
        }
    }

    @Test
    void missingLeaderEpochIsALossEvenIfCompactionCouldExplainIt() {
        TopicPartition plain = createTopic("lost-epoch", 1, Map.of()).get(0);
        TopicPartition compacted = createTopic(
                        "compacted-epoch",
                        1,
                        Map.of("cleanup.policy", "compact", "segment.ms", "100", "min.cleanable.dirty.ratio", "0"))
                .get(0);
        InputPosition position = new InputPosition(1, 1);
        try (Log log = connect(Map.of())) {
            for (TopicPartition partition : List.of(plain, compacted)) {
                fixture.append(log, partition, "a");
                fixture.append(log, partition, "b");
                // The leader's log then has epochs 0 and 2.
                changeLeader(partition);
                changeLeader(partition);
            }
            fixture.waitUntil(() -> !fixture.readThroughBarrier(log, compacted).contains("b"));
            LogReader reader = log.openReader(LogReader.Purpose.INPUT);
            for (TopicPartition partition : List.of(plain, compacted)) {
                CursorProbe lost = new CursorProbe(reader, partition, position);
                assertThatThrownBy(() -> fixture.waitUntil(() -> lost.drain().offset() > 1))
                        .isInstanceOf(PositionLostException.class)
                        .hasMessageContaining("lacks leader epoch 1");
            }
        }
    }

    @Test
    void cursorDoesNotContinueInARecreatedTopic() {
        TopicPartition partition = createTopic("recreated", 1, Map.of()).get(0);
        try (Log log = connect(Map.of())) {
            CursorProbe probe = new CursorProbe(log.openReader(LogReader.Purpose.INPUT), partition, 0);
            fixture.waitUntil(() -> probe.cursor.getEndOffset() == 0);
            getResult(cluster.getAdmin().deleteTopics(Set.of(partition.topic())).all());
            createTopic(partition.topic(), 1, Map.of());
            fixture.append(log, partition, "other");
            assertThatThrownBy(() -> fixture.waitUntil(() -> probe.drain().offset() > 0))
                    .isInstanceOf(PositionLostException.class)
                    .hasMessageContaining("created again");
        }
    }

    /** Repeats the comparison if the cleaner changed a log during it. */
    private void compareFrom(Map<TopicPartition, Long> starts, Map<TopicPartition, Long> ends) {
        try (Log log = connect(Map.of(
                "consumer.fetch.max.bytes", 1 << random.nextInt(8, 20),
                "consumer.max.partition.fetch.bytes", 1 << random.nextInt(6, 20)))) {
            Map<TopicPartition, List<Entry>> expected = consume(starts, ends);
            Map<TopicPartition, List<Entry>> actual = new Reading(log, starts).readUntil(ends);
            if (actual.equals(expected) || consume(starts, ends).equals(expected)) {
                assertThat(actual).as("seed %d, from %s", SEED, starts).isEqualTo(expected);
            } else {
                compareFrom(starts, ends);
            }
        }
    }

    /** Interleaves one transactional producer per codec and a plain one, and moves leaders meanwhile. */
    private void writeTransactions(List<TopicPartition> all, List<TopicPartition> compacted, Runnable afterStep) {
        List<KafkaProducer<byte[], byte[]>> producers = CODECS.stream()
                .map(codec -> createProducer(Map.of("compression.type", codec, "transactional.id", codec)))
                .toList();
        producers.forEach(KafkaProducer::initTransactions);
        producers.forEach(KafkaProducer::beginTransaction);
        try (KafkaProducer<byte[], byte[]> plain = createProducer(Map.of())) {
            sendRecords(plain, all);
            for (int step = 0; step < 200; step++) {
                KafkaProducer<byte[], byte[]> producer = producers.get(random.nextInt(producers.size()));
                switch (random.nextInt(10)) {
                    case 0 -> sendRecords(plain, all);
                    case 1 -> changeLeader(all.get(random.nextInt(all.size())));
                    case 2, 3, 4 -> {
                        endTransaction(producer);
                        producer.beginTransaction();
                    }
                    default -> sendRecords(producer, all);
                }
                afterStep.run();
            }
            producers.forEach(this::endTransaction);
            producers.forEach(KafkaProducer::close);
            // Rolls the segments, and ends each log with a record that compaction keeps.
            long timestampMs = System.currentTimeMillis() + 1_000;
            for (TopicPartition partition : compacted) {
                var unused = plain.send(new ProducerRecord<>(
                        partition.topic(), partition.partition(), timestampMs, new byte[2], new byte[1]));
            }
        }
    }

    private void endTransaction(KafkaProducer<byte[], byte[]> producer) {
        if (random.nextBoolean()) {
            producer.commitTransaction();
        } else {
            producer.abortTransaction();
        }
    }

    private void sendRecords(KafkaProducer<byte[], byte[]> producer, List<TopicPartition> partitions) {
        for (TopicPartition partition : partitions) {
            for (int count = random.nextInt(1, 8); count > 0; count--) {
                byte[] key = partition.topic().equals("compacted") || random.nextBoolean()
                        ? new byte[] {(byte) random.nextInt(30)}
                        : null;
                ProducerRecord<byte[], byte[]> record =
                        new ProducerRecord<>(partition.topic(), partition.partition(), key, createValue());
                IntStream.range(0, random.nextInt(3))
                        .forEach(index -> record.headers().add("h" + index, createValue()));
                var unused = producer.send(record);
            }
        }
        producer.flush();
    }

    private byte[] createValue() {
        return random.nextInt(10) == 0
                ? null
                : LogFixture.encode(Long.toString(random.nextLong()).repeat(random.nextInt(10)));
    }

    private void changeLeader(TopicPartition partition) {
        int leaderId = describeLeader(partition);
        var replicas = new NewPartitionReassignment(List.of(1 - leaderId, leaderId));
        getResult(cluster.getAdmin()
                .alterPartitionReassignments(Map.of(partition, Optional.of(replicas)))
                .all());
        fixture.waitUntil(() -> {
            getResult(cluster.getAdmin()
                    .electLeaders(ElectionType.PREFERRED, Set.of(partition))
                    .partitions());
            return describeLeader(partition) != leaderId;
        });
    }

    private static int describeLeader(TopicPartition partition) {
        return getResult(cluster.getAdmin()
                        .describeTopics(Set.of(partition.topic()))
                        .allTopicNames())
                .get(partition.topic())
                .partitions()
                .get(partition.partition())
                .leader()
                .id();
    }

    /** Returns the end offsets, once they are stable offsets. */
    private Map<TopicPartition, Long> waitForMarkers(Log log, List<TopicPartition> partitions) {
        Map<TopicPartition, Long> ends = new HashMap<>();
        fixture.waitUntil(() -> {
            ends.putAll(consumer.endOffsets(partitions));
            return ends.equals(mapPartitions(
                    partitions,
                    partition -> fixture.waitFor(log.getOffsets(partition)).end()));
        });
        return ends;
    }

    private Map<TopicPartition, List<Entry>> consume(Map<TopicPartition, Long> starts, Map<TopicPartition, Long> ends) {
        Map<TopicPartition, List<Entry>> entries = mapPartitions(starts.keySet(), partition -> new ArrayList<>());
        consumer.unsubscribe();
        consumer.assign(starts.keySet());
        starts.forEach(consumer::seek);
        fixture.waitUntil(() -> {
            consumer.poll(Duration.ofMillis(20))
                    .forEach(record -> entries.get(new TopicPartition(record.topic(), record.partition()))
                            .add(new Entry(record)));
            return starts.keySet().stream().allMatch(partition -> consumer.position(partition) == ends.get(partition));
        });
        return entries;
    }

    private List<TopicPartition> createTopic(String name, int partitionCount, Map<String, String> settings) {
        NewTopic topic = new NewTopic(name, partitionCount, (short) 2).configs(settings);
        getResult(cluster.getAdmin().createTopics(List.of(topic)).all());
        return IntStream.range(0, partitionCount)
                .mapToObj(index -> new TopicPartition(name, index))
                .toList();
    }

    private Log connect(Map<String, Object> overrides) {
        Map<String, Object> settings = new HashMap<>(fixture.settings);
        settings.putAll(overrides);
        return KafkaLog.connect(AttestConfig.of(settings), fixture.topics.applicationId());
    }

    private static KafkaProducer<byte[], byte[]> createProducer(Map<String, Object> overrides) {
        Map<String, Object> settings = new HashMap<>(overrides);
        settings.putAll(Map.of("bootstrap.servers", cluster.getBootstrapServers(), "retry.backoff.ms", 5));
        return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }

    private static <T> Map<TopicPartition, T> mapPartitions(
            Collection<TopicPartition> partitions, Function<TopicPartition, T> function) {
        return partitions.stream().collect(Collectors.toMap(Function.identity(), function));
    }

    /** Reads partitions through one reader, and now and then replaces a cursor by one at its position. */
    private final class Reading {
        private final Random reopenings = new Random(SEED);
        private final LogReader reader;
        private final Map<TopicPartition, InputPosition> positions;
        private final Map<TopicPartition, Cursor> cursors;
        private final Map<TopicPartition, List<Entry>> entries;

        Reading(Log log, Map<TopicPartition, Long> starts) {
            reader = log.openReader(LogReader.Purpose.INPUT);
            positions = mapPartitions(starts.keySet(), partition -> new InputPosition(starts.get(partition), -1));
            cursors = mapPartitions(starts.keySet(), this::openCursor);
            entries = mapPartitions(starts.keySet(), partition -> new ArrayList<>());
        }

        Map<TopicPartition, List<Entry>> readUntil(Map<TopicPartition, Long> ends) {
            fixture.waitUntil(() -> {
                pollCursors();
                return positions.entrySet().stream()
                        .allMatch(entry -> entry.getValue().offset() == ends.get(entry.getKey()));
            });
            return entries;
        }

        void pollCursors() {
            cursors.replaceAll((partition, cursor) -> {
                for (Cursor.Batch batch = cursor.poll(); batch != null; batch = cursor.poll()) {
                    batch.records().forEach(record -> entries.get(partition).add(new Entry(record)));
                    positions.put(partition, batch.next());
                    if (reopenings.nextInt(20) == 0) {
                        cursor.close();
                        return openCursor(partition);
                    }
                }
                return cursor;
            });
        }

        private Cursor openCursor(TopicPartition partition) {
            return reader.openCursor(partition, positions.get(partition), () -> {});
        }
    }
}
