package dev.attest.faults.dsl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.Attest;
import dev.attest.api.Application;
import dev.attest.api.Topic;
import dev.attest.config.AttestConfig;
import dev.attest.examples.CaptureMatching;
import dev.attest.examples.CardVelocity;
import dev.attest.examples.ExchangeRates;
import dev.attest.examples.UserSessions;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the DSL's examples on a real broker, kills their workers under load, and compares all output with a model of each. */
class DslExamplesIT {
    private static final int PARTITION_COUNT = 4;
    private static final int ROUND_COUNT = 4;
    private static final int BURSTS_PER_ROUND = 10;
    private static final int STEPS_PER_BURST = 300;
    private static final long MINUTE_MS = 60_000;
    private static final long WEEK_MS = Duration.ofDays(7).toMillis();
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    private static final List<Topic<String, ?>> INPUTS = List.of(
            CardVelocity.CARD_USES,
            CaptureMatching.AUTHORIZATIONS,
            CaptureMatching.CAPTURES,
            UserSessions.CLICKS,
            ExchangeRates.SALES,
            ExchangeRates.RATES);
    private static final List<Topic<String, ?>> OUTPUTS = List.of(
            CardVelocity.ALERTS,
            CardVelocity.LATE_USES,
            CaptureMatching.OUTCOMES,
            UserSessions.SESSIONS,
            ExchangeRates.EURO_SALES);

    @TempDir
    Path directory;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<String, NavigableSet<Long>> usesByCard = new HashMap<>();
    private final Map<String, NavigableSet<Long>> clicksByUser = new HashMap<>();

    /** By the time of its authorization, which is also its ID and amount, whether a payment has a capture. */
    private final TreeMap<Long, Boolean> authorizations = new TreeMap<>();

    private final Map<String, Integer> rates = new HashMap<>();
    private final List<String> expected = new ArrayList<>();
    private final List<String> actual = new ArrayList<>();
    private long timeMs = 1_700_000_000_000L;

    static final class Worker {
        /** The arguments are the brokers and the state directory. */
        public static void main(String[] arguments) {
            Map<String, Application> applications = Map.of(
                    "velocity",
                    CardVelocity.createApplication(),
                    "matching",
                    CaptureMatching.createApplication(),
                    "visits",
                    UserSessions.createApplication(),
                    "conversion",
                    ExchangeRates.createApplication());
            applications.forEach((id, application) -> new Thread(() -> Attest.run(
                            application,
                            AttestConfig.of(Map.of(
                                    AttestConfig.BOOTSTRAP_SERVERS,
                                    arguments[0],
                                    AttestConfig.STATE_DIR,
                                    Path.of(arguments[1], id).toString(),
                                    AttestConfig.APPLICATION_ID,
                                    id,
                                    AttestConfig.MEMORY_BUDGET_BYTES,
                                    "67108864"))))
                    .start());
        }
    }

    @Test
    void resultsAreExactAcrossKills() {
        try (LocalCluster cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests())) {
            Stream.concat(INPUTS.stream(), OUTPUTS.stream())
                    .forEach(topic -> ClusterAdmin.createTopic(
                            cluster.getAdmin(),
                            topic.name(),
                            topic.equals(ExchangeRates.RATES) ? 1 : PARTITION_COUNT,
                            Map.of("retention.ms", "-1")));
            String servers = cluster.getBootstrapServers();
            // A burst is a transaction, so that no partition is ahead of the others by hours of event time.
            try (var producer = new KafkaProducer<>(
                            Map.of("bootstrap.servers", servers, "transactional.id", "input"),
                            new StringSerializer(),
                            new ByteArraySerializer());
                    var consumer = new KafkaConsumer<>(
                            Map.of("bootstrap.servers", servers, "isolation.level", "read_committed"),
                            new StringDeserializer(),
                            new ByteArrayDeserializer())) {
                producer.initTransactions();
                consumer.assign(OUTPUTS.stream()
                        .flatMap(topic -> IntStream.range(0, PARTITION_COUNT)
                                .mapToObj(partition -> new TopicPartition(topic.name(), partition)))
                        .toList());
                consumer.seekToBeginning(consumer.assignment());
                runRounds(List.of(startWorker(cluster, "a"), startWorker(cluster, "b")), producer, consumer);

                closeWindows(producer);
                computeWindowResults();
                await().atMost(TIMEOUT).pollInSameThread().until(() -> readOutputs(consumer) >= expected.size());
                await().during(Duration.ofSeconds(2)).pollInSameThread().until(() -> readOutputs(consumer) > 0);
            }
        }
        assertThat(actual.stream().sorted())
                .isEqualTo(expected.stream().sorted().toList());
        assertThat(expected)
                .anyMatch(line -> line.startsWith(CardVelocity.ALERTS.name()))
                .anyMatch(line -> line.contains("expired"))
                .anyMatch(line -> line.contains("3 clicks"));
    }

    /** Each round waits until the jobs run, and kills a worker while it has input. */
    private void runRounds(
            List<ChildProcess> workers,
            KafkaProducer<String, byte[]> producer,
            KafkaConsumer<String, byte[]> consumer) {
        for (int round = 0; round < ROUND_COUNT; round++) {
            int formerCount = actual.size();
            for (int burst = 0; burst < BURSTS_PER_ROUND; burst++) {
                sendBurst(producer);
                if (burst == BURSTS_PER_ROUND / 2) {
                    await().atMost(TIMEOUT).pollInSameThread().until(() -> {
                        List<String> lines = actual.subList(formerCount, readOutputs(consumer));
                        return Stream.of(
                                        CardVelocity.ALERTS,
                                        CaptureMatching.OUTCOMES,
                                        UserSessions.SESSIONS,
                                        ExchangeRates.EURO_SALES)
                                .allMatch(topic -> lines.stream().anyMatch(line -> line.startsWith(topic.name())));
                    });
                }
            }
            workers.get(round % 2).kill();
            workers.get(round % 2).start();
        }
    }

    private void sendBurst(KafkaProducer<String, byte[]> producer) {
        producer.beginTransaction();
        for (int step = 0; step < STEPS_PER_BURST; step++) {
            timeMs += random.nextInt(500) == 0 ? WEEK_MS / 3 : random.nextLong(1, 20_000);
            String card = "card-" + random.nextInt(1 + random.nextInt(40));
            usesByCard.computeIfAbsent(card, absent -> new TreeSet<>()).add(timeMs);
            send(producer, CardVelocity.CARD_USES, "shop-" + random.nextInt(50), card);

            String user = "user-" + random.nextInt(200);
            clicksByUser.computeIfAbsent(user, absent -> new TreeSet<>()).add(timeMs);
            send(producer, UserSessions.CLICKS, user, "/home");

            sendRateOrSale(producer, step);

            Long authorizedMs = authorizations.ceilingKey(timeMs - random.nextLong(2 * WEEK_MS));
            if (authorizedMs == null || random.nextBoolean()) {
                authorizations.put(timeMs, false);
                send(producer, CaptureMatching.AUTHORIZATIONS, Long.toString(timeMs), timeMs);
            } else {
                send(producer, CaptureMatching.CAPTURES, authorizedMs.toString(), (long) step);
                if (timeMs - authorizedMs <= WEEK_MS) {
                    authorizations.put(authorizedMs, true);
                    expect(CaptureMatching.OUTCOMES, authorizedMs, "captured " + step + " of " + authorizedMs, timeMs);
                }
            }
        }
        producer.commitTransaction();
    }

    private void sendRateOrSale(KafkaProducer<String, byte[]> producer, int amount) {
        String currency = "C" + random.nextInt(30);
        if (random.nextInt(4) == 0) {
            Integer rate = rates.compute(currency, (same, old) -> random.nextInt(9) == 0 ? null : random.nextInt(500));
            send(producer, ExchangeRates.RATES, currency, rate == null ? null : rate.toString());
        } else {
            String merchant = "shop-" + random.nextInt(50);
            send(producer, ExchangeRates.SALES, merchant, amount + " " + currency);
            Integer rate = rates.get(currency);
            String result = rate == null ? "no rate for " + amount + " " + currency : amount * rate + " EUR";
            expect(ExchangeRates.EURO_SALES, merchant, result, timeMs);
        }
    }

    /** These records have no result of their own, because nothing follows them. */
    private void closeWindows(KafkaProducer<String, byte[]> producer) {
        timeMs += 2 * WEEK_MS;
        producer.beginTransaction();
        for (int index = 0; index < 16 * PARTITION_COUNT; index++) {
            send(producer, CardVelocity.CARD_USES, "end-" + index, "end-" + index);
            send(producer, UserSessions.CLICKS, "end-" + index, "");
            send(producer, CaptureMatching.CAPTURES, "end-" + index, 0L);
        }
        producer.commitTransaction();
    }

    private void computeWindowResults() {
        authorizations.forEach((authorizedMs, isCaptured) -> {
            if (!isCaptured) {
                expect(CaptureMatching.OUTCOMES, authorizedMs, "expired " + authorizedMs, authorizedMs);
            }
        });
        usesByCard.forEach((card, uses) -> uses.stream()
                .flatMap(useMs -> Stream.of(useMs, useMs + 1 + 10 * MINUTE_MS))
                .distinct()
                .forEach(lastMs -> {
                    int count = uses.subSet(lastMs - 10 * MINUTE_MS, lastMs + 1).size();
                    if (count > 5) {
                        expect(CardVelocity.ALERTS, card, count, lastMs);
                    }
                }));
        clicksByUser.forEach((user, clicks) -> {
            Long firstMs = clicks.first();
            for (long clickMs : clicks) {
                Long nextMs = clicks.higher(clickMs);
                if (nextMs == null || nextMs - clickMs > 30 * MINUTE_MS) {
                    int count = clicks.subSet(firstMs, clickMs + 1).size();
                    expect(UserSessions.SESSIONS, user, count + " clicks since " + firstMs, clickMs);
                    firstMs = nextMs;
                }
            }
        });
    }

    private void expect(Topic<?, ?> topic, Object key, Object value, long timestampMs) {
        expected.add(describeRecord(topic, key, value, timestampMs));
    }

    private static String describeRecord(Topic<?, ?> topic, Object key, Object value, long timestampMs) {
        return topic.name() + ": " + key + "=" + value + "@" + timestampMs;
    }

    private <V> void send(KafkaProducer<String, byte[]> producer, Topic<String, V> topic, String key, V value) {
        byte[] bytes = topic.valueSerde().serializer().serialize(topic.name(), value);
        var unused = producer.send(new ProducerRecord<>(topic.name(), null, timeMs, key, bytes));
    }

    /** Returns the number of outputs so far. */
    private int readOutputs(KafkaConsumer<String, byte[]> consumer) {
        for (var records = consumer.poll(Duration.ofMillis(50));
                !records.isEmpty();
                records = consumer.poll(Duration.ofMillis(50))) {
            for (Topic<String, ?> topic : OUTPUTS) {
                records.records(topic.name())
                        .forEach(record -> actual.add(describeRecord(
                                topic,
                                record.key(),
                                topic.valueSerde().deserializer().deserialize(topic.name(), record.value()),
                                record.timestamp())));
            }
        }
        return actual.size();
    }

    private ChildProcess startWorker(LocalCluster cluster, String name) {
        return cluster.startProcess(
                name,
                List.of(
                        ChildProcess.getJavaExecutable(),
                        "-Xmx512m",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Worker.class.getName(),
                        cluster.getBootstrapServers(),
                        directory.resolve(name).toString()),
                Map.of());
    }
}
