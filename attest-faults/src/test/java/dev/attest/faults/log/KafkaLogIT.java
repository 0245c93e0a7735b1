package dev.attest.faults.log;

import static dev.attest.harness.cluster.ClusterAdmin.getResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.Cursor;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.LogReader;
import dev.attest.log.TransactionId;
import dev.attest.log.TransactionWriter;
import dev.attest.store.InputPosition;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaLogIT extends LogContract {
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(directory, 3, BrokerOptions.createForTests());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void highlyCompressedRecordsAreDecodedInBoundedBatches() {
        int recordCount = 300;
        try (KafkaFixture fixture = KafkaFixture.createWithTopics(cluster)) {
            fixture.settings.put("producer.compression.type", "zstd");
            Log log = fixture.openLog();
            ProducerRecord<byte[], byte[]> record =
                    LogFixture.createRecord(fixture.getChangelog(0), " ".repeat(1_000_000));
            fixture.waitFor(fixture.waitFor(log.openWriter(UUID.randomUUID()))
                    .commit(List.of(), Collections.nCopies(recordCount, record)));
            Cursor cursor = log.openReader(LogReader.Purpose.INPUT)
                    .openCursor(fixture.getChangelog(0), new InputPosition(0, -1), () -> {});
            List<Long> offsets = new ArrayList<>();
            fixture.waitUntil(() -> {
                Cursor.Batch batch = cursor.poll();
                if (batch != null) {
                    assertThat(batch.records().size()).isLessThan(50);
                    batch.records().forEach(read -> offsets.add(read.offset()));
                    assertThat(batch.next().offset())
                            .isBetween(
                                    (long) offsets.size(),
                                    offsets.size() == recordCount ? recordCount + 1L : offsets.size());
                }
                return offsets.size() >= recordCount;
            });
            assertThat(offsets)
                    .isEqualTo(LongStream.range(0, recordCount).boxed().toList());
        }
    }

    @Test
    void commitMarkerEndsOnlyTheNamedTransaction() {
        try (KafkaFixture fixture = KafkaFixture.createWithTopics(cluster)) {
            Log log = fixture.openLog();
            TopicPartition output = fixture.getOutput(0);
            fixture.waitFor(fixture.waitFor(log.openWriter(UUID.randomUUID()))
                    .appendRecords(List.of(LogFixture.createRecord(output, "result"))));
            TransactionId open =
                    fixture.waitFor(log.readBatches(output, 0)).batches().get(0).getTransactionId();
            var other = new TransactionId(open.producerId(), open.producerEpoch() + 1);

            assertThatThrownBy(() -> fixture.waitFor(log.writeCommitMarker(output, other)))
                    .hasStackTraceContaining("expected producer epoch");
            assertThat(fixture.waitFor(log.getStableOffset(output))).isZero();
            fixture.waitFor(log.writeCommitMarker(output, open));
            fixture.waitFor(log.writeCommitMarker(output, open));

            assertThat(fixture.readThroughBarrier(log, output)).containsExactly("result");
        }
    }

    /** The broker checks {@code max.message.bytes} again after it has decompressed a batch. */
    @Test
    void compressibleRecordsFitATopicThatStoresThemUncompressed() {
        try (KafkaFixture fixture = KafkaFixture.createWithTopics(cluster)) {
            fixture.settings.put("topic.compression.type", "uncompressed");
            fixture.settings.put("topic.max.message.bytes", "1048588");
            Log log = fixture.openLog();
            ProducerRecord<byte[], byte[]> record = LogFixture.createRecord(fixture.getChangelog(0), " ".repeat(1_000));

            fixture.waitFor(fixture.waitFor(log.openWriter(UUID.randomUUID()))
                    .commit(List.of(), Collections.nCopies(2_000, record)));

            assertThat(fixture.readThroughBarrier(log, fixture.getChangelog(0))).hasSize(2_000);
        }
    }

    @Test
    void incompressibleRecordsFitATopicThatCompressesThem() {
        try (KafkaFixture fixture = KafkaFixture.createWithTopics(cluster)) {
            fixture.settings.put("topic.compression.type", "snappy");
            fixture.settings.put("topic.max.message.bytes", "262144");
            Log log = fixture.openLog();
            Random random = new Random(1);
            List<ProducerRecord<byte[], byte[]>> records = Stream.generate(() -> {
                        byte[] value = new byte[random.nextInt(500, 1_500)];
                        random.nextBytes(value);
                        return new ProducerRecord<byte[], byte[]>(fixture.topics.getChangelog(), 0, null, value);
                    })
                    .limit(20_000)
                    .toList();

            long[] offsets = fixture.waitFor(
                    fixture.waitFor(log.openWriter(UUID.randomUUID())).commit(List.of(), records));

            assertThat(offsets).hasSameSizeAs(records);
        }
    }

    @Test
    void cursorWithPollIntervalSendsNoFetchUntilItIsLowered() {
        try (KafkaFixture fixture = KafkaFixture.createWithTopics(cluster)) {
            Log log = fixture.openLog();
            Cursor cursor = log.openReader(LogReader.Purpose.CONTROL)
                    .openCursor(fixture.getInput(0), new InputPosition(0, -1), () -> {});
            fixture.waitUntil(() -> cursor.getEndOffset() == 0);
            cursor.setPollIntervalMs(3_600_000);
            for (int count = 0; count < 50; count++) {
                fixture.waitFor(log.append(fixture.getInput(0), null, new byte[1_000]));
            }
            assertThat(cursor.getEndOffset()).isLessThan(50);

            cursor.setPollIntervalMs(0);
            fixture.waitUntil(() -> cursor.getEndOffset() == 50);
            assertThat(log.getTraffic().get("append").requestCount()).isGreaterThanOrEqualTo(50);
            assertThat(log.getTraffic().get("append").sentBytes()).isBetween(50_000L, 100_000L);
            assertThat(log.getTraffic().get("control").receivedBytes()).isBetween(50_000L, 100_000L);
        }
    }

    @Test
    void refreshOfLargeTopicIsSmallAndFindsEveryChange() throws Exception {
        String name = "large-" + UUID.randomUUID();
        try (KafkaFixture fixture = KafkaFixture.createWithTopics(cluster);
                Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()))) {
            Log log = fixture.openLog();
            admin.createTopics(List.of(new NewTopic(name, 260, (short) 1)))
                    .all()
                    .get();
            LogDescription first = fixture.waitFor(log.describeTopics(List.of(name)));
            LogDescription.Topic topic = first.topics().get(name);
            fixture.waitUntil(() -> {
                long byteCount = log.getTraffic().get("request").receivedBytes();
                return fixture.waitFor(log.refreshDescription(first)).equals(first)
                        && log.getTraffic().get("request").receivedBytes() - byteCount < 4_000;
            });
            Function<LogDescription, LogDescription.Topic> refresh = previous ->
                    fixture.waitFor(log.refreshDescription(previous)).topics().get(name);

            LogDescription.Topic predecessor = new LogDescription.Topic(UUID.randomUUID(), topic.leaders(), 1);
            assertThat(refresh.apply(new LogDescription("other", new TreeMap<>(Map.of(name, predecessor))))
                            .id())
                    .isEqualTo(topic.id());
            admin.incrementalAlterConfigs(Map.of(
                            new ConfigResource(ConfigResource.Type.TOPIC, name),
                            List.of(new AlterConfigOp(
                                    new ConfigEntry("max.message.bytes", "5000"), AlterConfigOp.OpType.SET))))
                    .all()
                    .get();
            fixture.waitUntil(() -> refresh.apply(first).maxRecordBytes() < 5_000);
            admin.createPartitions(Map.of(name, NewPartitions.increaseTo(263)))
                    .all()
                    .get();
            fixture.waitUntil(() -> refresh.apply(first).getPartitionCount() == 263);
            admin.deleteTopics(List.of(name)).all().get();
            fixture.waitUntil(() -> refresh.apply(first) == null);
        }
    }

    @Test
    void deferredFetchCompletesWithAllRecordsAlsoWhenAPartitionHasNone() {
        try (KafkaFixture fixture = KafkaFixture.createWithTopics(cluster)) {
            Log log = fixture.openLog();
            LogReader reader = log.openReader(LogReader.Purpose.INPUT);
            Cursor active = reader.openCursor(fixture.getInput(0), new InputPosition(0, -1), () -> {});
            Cursor idle = reader.openCursor(fixture.getInput(1), new InputPosition(0, -1), () -> {});
            Runnable appendRecord = () -> fixture.waitFor(log.append(fixture.getInput(0), null, new byte[1]));
            fixture.waitUntil(() -> active.getEndOffset() == 0 && idle.getEndOffset() == 0);

            // A fetch that is in flight still returns its records.
            CompletableFuture<?> replaced = reader.deferFetches(3_600_000);
            for (int count = 0; count < 50; count++) {
                appendRecord.run();
            }
            assertThat(active.getEndOffset()).isLessThan(50);
            assertThat(replaced).isNotDone();

            fixture.waitFor(reader.deferFetches(0));
            assertThat(active.getEndOffset()).isEqualTo(50);
            assertThat(replaced).isDone();

            appendRecord.run();
            fixture.waitUntil(() -> active.getEndOffset() == 51);
        }
    }

    @Test
    void transactionThatBeganEarlyEndsWhenIdleAndCanBeFenced() {
        try (KafkaFixture fixture = KafkaFixture.createWithTopics(cluster)) {
            Log log = fixture.openLog();
            UUID sessionId = UUID.randomUUID();
            TransactionWriter writer = fixture.waitFor(log.openWriter(sessionId));
            Supplier<TransactionState> state = () -> {
                String transactionalId = fixture.topics.getTransactionalId(sessionId);
                return getResult(cluster.getAdmin()
                                .describeTransactions(List.of(transactionalId))
                                .description(transactionalId))
                        .state();
            };
            List<String> expected = new ArrayList<>();
            BooleanSupplier commitAndBegin = () -> {
                expected.add("value-" + expected.size());
                fixture.waitFor(fixture.commit(writer, expected.get(expected.size() - 1)));
                fixture.waitFor(writer.prepareCommit());
                return state.get() == TransactionState.ONGOING;
            };
            fixture.waitUntil(commitAndBegin);
            fixture.waitUntil(() -> state.get() == TransactionState.COMPLETE_COMMIT);

            fixture.waitUntil(commitAndBegin);
            fixture.waitFor(log.fence(sessionId));
            assertThatThrownBy(() -> fixture.waitFor(fixture.commit(writer, "fenced")))
                    .hasMessageContaining("Cannot commit");
            assertThat(fixture.readThroughBarrier(log, fixture.getChangelog(0))).isEqualTo(expected);
            assertThat(fixture.readThroughBarrier(log, fixture.getOutput(0))).isEqualTo(expected);
        }
    }

    @Override
    LogFixture createFixture() {
        return KafkaFixture.createWithTopics(cluster);
    }
}
