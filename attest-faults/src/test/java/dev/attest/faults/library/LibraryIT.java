package dev.attest.faults.library;

import static dev.attest.faults.library.AllFeatures.WINDOW_ADVANCE_MS;
import static dev.attest.faults.library.AllFeatures.WINDOW_SIZE_MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.attest.Attest;
import dev.attest.RunningWorker;
import dev.attest.api.KeyValueSpec;
import dev.attest.config.ConfigurationException;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@link AllFeatures} on real processes, kills workers under load, and compares all output with a model. */
class LibraryIT {
    private static final int PARTITION_COUNT = 4;
    private static final int USER_COUNT = 200;
    private static final int EVENTS_PER_ROUND = 6_000;
    private static final long START_MS = 1_700_000_000_000L;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    Path directory;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<String, List<String>> expectedJoined = new TreeMap<>();
    private final List<String> expectedReports = new ArrayList<>();
    private final List<String> expectedDeadLetters = new ArrayList<>();
    private final Map<String, Long> regionCounts = new TreeMap<>();
    private final Map<String, Long> windowCounts = new TreeMap<>();
    private final List<ConsumerRecord<String, String>> results = new ArrayList<>();
    private long eventCount;

    @Test
    void everyFeatureIsExactlyOnceAcrossKills() {
        try (LocalCluster cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests())) {
            List<String> outputs = List.of("joined", "reports", AllFeatures.DEAD_LETTERS);
            // START_MS is beyond the default retention, so the broker would delete the records 30 s after its start.
            Stream.concat(Stream.of("regions", "events"), outputs.stream())
                    .forEach(topic -> ClusterAdmin.createTopic(
                            cluster.getAdmin(), topic, PARTITION_COUNT, Map.of("retention.ms", "-1")));
            Map<String, Object> settings =
                    Map.of("bootstrap.servers", cluster.getBootstrapServers(), "isolation.level", "read_committed");
            try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer());
                    var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
                consumer.assign(outputs.stream()
                        .flatMap(topic ->
                                IntStream.range(0, PARTITION_COUNT).mapToObj(index -> new TopicPartition(topic, index)))
                        .toList());
                consumer.seekToBeginning(consumer.assignment());
                for (int user = 0; user < USER_COUNT; user++) {
                    send(
                            producer,
                            new ProducerRecord<>(
                                    "regions",
                                    null,
                                    START_MS,
                                    "u" + user,
                                    getRegion(user).getBytes(UTF_8)));
                }
                producer.flush();
                runRounds(cluster, producer, consumer);
                try (RunningWorker worker = Attest.start(
                        AllFeatures.createApplication(),
                        AllFeatures.createConfig(
                                cluster.getBootstrapServers(),
                                directory.resolve("rebuilt").toString()))) {
                    finishInput(worker, producer, consumer);
                }
            }
        }
        assertThat(listResults("reports")
                        .map(record -> record.key() + " " + record.value())
                        .sorted())
                .isEqualTo(expectedReports.stream().sorted().toList());
        assertThat(listResults("joined")
                        .collect(Collectors.groupingBy(
                                ConsumerRecord::key,
                                Collectors.mapping(
                                        record -> record.value() + " " + record.timestamp() + " " + getTrace(record),
                                        Collectors.toList()))))
                .isEqualTo(expectedJoined);
        assertThat(listResults(AllFeatures.DEAD_LETTERS)
                        .map(LibraryIT::getTrace)
                        .sorted())
                .isEqualTo(expectedDeadLetters.stream().sorted().toList());
    }

    /** Each round kills a worker directly after a burst of input. Both workers are dead at the end. */
    private void runRounds(
            LocalCluster cluster, KafkaProducer<String, byte[]> producer, KafkaConsumer<String, String> consumer) {
        List<ChildProcess> workers = Stream.of("a", "b")
                .map(name -> AllFeatures.startWorker(cluster, AllFeatures.class, directory.resolve(name)))
                .toList();
        for (int round = 0; round < 3; round++) {
            sendEvents(producer);
            waitForReports(
                    consumer,
                    "count",
                    regionCounts.values().stream().mapToLong(count -> count).sum());
            sendEvents(producer);
            workers.get(round % 2).kill();
            if (round < 2) {
                workers.get(round).start();
            }
        }
        assertThatThrownBy(() -> Attest.start(
                        AllFeatures.createApplication(),
                        AllFeatures.createConfig(
                                cluster.getBootstrapServers(),
                                directory.resolve("b").toString())))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("state.dir");
        workers.get(1).kill();
    }

    /** Reads the rebuilt state, then advances stream time past every timer, window and time to live. */
    private void finishInput(
            RunningWorker worker, KafkaProducer<String, byte[]> producer, KafkaConsumer<String, String> consumer) {
        long acceptedCount =
                regionCounts.values().stream().mapToLong(count -> count).sum();
        waitForReports(consumer, "count", acceptedCount);
        await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> {
            assertThat(readEntries(worker, AllFeatures.COUNTS)).isEqualTo(regionCounts);
            assertThat(readEntries(worker, AllFeatures.RECENT)).hasSize((int) acceptedCount);
        });
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            send(producer, new ProducerRecord<>("regions", partition, START_MS + 86_400_000, "end", (byte[]) null));
        }
        windowCounts.forEach((window, count) -> expectedReports.add("window " + window + " " + count));
        waitForReports(consumer, "timer", acceptedCount);
        waitForReports(consumer, "window", windowCounts.size());
        await().atMost(TIMEOUT)
                .untilAsserted(() ->
                        assertThat(readEntries(worker, AllFeatures.RECENT)).isEmpty());
        Map<TopicPartition, Long> ends = consumer.endOffsets(consumer.assignment());
        pollUntil(
                consumer,
                () -> ends.keySet().stream()
                        .allMatch(partition -> consumer.position(partition) >= ends.get(partition)));
    }

    private void sendEvents(KafkaProducer<String, byte[]> producer) {
        for (int index = 0; index < EVENTS_PER_ROUND; index++) {
            long id = ++eventCount;
            long timeMs = START_MS + id;
            int user = random.nextInt(USER_COUNT + 5);
            boolean isUndecodable = random.nextInt(100) == 0;
            byte[] value = isUndecodable
                    ? new byte[3]
                    : ByteBuffer.allocate(Long.BYTES).putLong(id).array();
            boolean isBad = isUndecodable || user >= USER_COUNT;
            for (int copy = random.nextInt(10) == 0 ? 2 : 1; copy > 0; copy--) {
                send(
                        producer,
                        new ProducerRecord<>(
                                "events",
                                null,
                                timeMs,
                                "u" + user,
                                value,
                                List.<Header>of(new RecordHeader("traceparent", ("t" + id).getBytes(UTF_8)))));
                if (isBad) {
                    expectedDeadLetters.add("t" + id);
                }
            }
            if (!isBad) {
                expectEvent(id, user, timeMs);
            }
        }
        producer.flush();
    }

    private void expectEvent(long id, int user, long timeMs) {
        String region = getRegion(user);
        expectedJoined
                .computeIfAbsent("u" + user, key -> new ArrayList<>())
                .add(id + " " + region + " " + timeMs + " t" + id);
        expectedReports.add("count " + region + " " + regionCounts.merge(region, 1L, Long::sum));
        expectedReports.add("timer " + id);
        for (long startMs = timeMs / WINDOW_ADVANCE_MS * WINDOW_ADVANCE_MS;
                startMs + WINDOW_SIZE_MS > timeMs;
                startMs -= WINDOW_ADVANCE_MS) {
            windowCounts.merge(region + " " + startMs, 1L, Long::sum);
        }
    }

    private void waitForReports(KafkaConsumer<String, String> consumer, String kind, long expectedCount) {
        pollUntil(
                consumer,
                () -> listResults("reports")
                                .filter(record -> record.key().equals(kind))
                                .count()
                        >= expectedCount);
    }

    private void pollUntil(KafkaConsumer<String, String> consumer, BooleanSupplier condition) {
        await().atMost(TIMEOUT)
                .pollInSameThread()
                .pollInterval(Duration.ofMillis(1))
                .until(() -> {
                    consumer.poll(Duration.ofMillis(50)).forEach(results::add);
                    return condition.getAsBoolean();
                });
    }

    private Stream<ConsumerRecord<String, String>> listResults(String topic) {
        return results.stream().filter(record -> record.topic().equals(topic));
    }

    private static <K, V> Map<K, V> readEntries(RunningWorker worker, KeyValueSpec<K, V> spec) {
        return IntStream.range(0, PARTITION_COUNT)
                .mapToObj(partition -> worker.readCommitted(
                        partition,
                        state -> state.getKeyValueStore(spec).scan(null, null).toList()))
                .flatMap(entries -> entries.join().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private static void send(KafkaProducer<String, byte[]> producer, ProducerRecord<String, byte[]> record) {
        var unused = producer.send(record);
    }

    private static String getRegion(int user) {
        return "r" + user % 13;
    }

    private static String getTrace(ConsumerRecord<String, String> record) {
        return new String(record.headers().lastHeader("traceparent").value(), UTF_8);
    }
}
