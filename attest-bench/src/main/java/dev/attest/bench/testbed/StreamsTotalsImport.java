package dev.attest.bench.testbed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.bench.peer.PaymentRules;
import dev.attest.bench.peer.StateKeys;
import dev.attest.bench.peer.streams.StoreWriter;
import dev.attest.bench.system.Job;
import dev.attest.bench.system.StreamsSystem;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.load.OpeningTotal;
import dev.attest.harness.load.PaymentSource;
import dev.attest.harness.load.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.rocksdb.RocksDBException;

/**
 * Gives one Kafka Streams worker the totals that {@link AttestTotalsImport} gives attest, by writing its RocksDB files.
 * The changelog gets only one total per partition, to which the store's offset refers, so a restore fails the check.
 */
record StreamsTotalsImport(Testbed testbed, Job job, Workload workload, Path stateDirectory) {
    /** Each needs about 130 bytes of heap per total of its partition. */
    private static final int MAX_WRITER_COUNT = 4;

    void importTotals() {
        Topic changelog =
                new Topic(testbed.getCluster(), StreamsSystem.getTotalsChangelogTopic(job), job.partitionCount());
        ClusterAdmin.createTopic(
                changelog.cluster().getAdmin(),
                changelog.name(),
                job.partitionCount(),
                Map.of("cleanup.policy", "compact"));
        PaymentSource source = new PaymentSource(workload);
        List<IntStream.Builder> merchants =
                Stream.generate(IntStream::builder).limit(job.partitionCount()).toList();
        for (int merchant = 0; merchant < workload.merchantCount(); merchant++) {
            byte[] key = source.getOpeningTotal(merchant).merchantId().getBytes(UTF_8);
            merchants
                    .get(Utils.toPositive(Utils.murmur2(key)) % job.partitionCount())
                    .add(merchant);
        }
        ParallelSteps.runSteps(
                IntStream.range(0, job.partitionCount())
                        .<Runnable>mapToObj(partition -> () -> writeStore(
                                new TopicPartition(changelog.name(), partition),
                                merchants.get(partition).build().mapToObj(source::getOpeningTotal)))
                        .toList(),
                MAX_WRITER_COUNT);
        Host.loadIntoPageCache(stateDirectory);
    }

    @SuppressWarnings(
            "FutureReturnValueIgnored") // Without the record, Kafka Streams wipes the store and fails the check.
    private void writeStore(TopicPartition changelog, Stream<OpeningTotal> totals) {
        List<Map.Entry<byte[], byte[]>> entries = totals.map(total -> Map.entry(
                        StateKeys.encodeTotalKey(
                                total.merchantId().getBytes(UTF_8),
                                total.currency().getBytes(UTF_8)),
                        PaymentRules.encodeTotal(total.totalMinor(), total.paymentCount())))
                .sorted(Comparator.comparing(Map.Entry::getKey, Arrays::compareUnsigned))
                .toList();
        Path scratchDirectory = stateDirectory.resolveSibling("import-" + changelog.partition());
        try (StoreWriter writer = StoreWriter.forTotals(scratchDirectory);
                var producer = new KafkaProducer<>(
                        Map.<String, Object>of("bootstrap.servers", job.bootstrapServers()),
                        new ByteArraySerializer(),
                        new ByteArraySerializer())) {
            for (Map.Entry<byte[], byte[]> entry : entries) {
                writer.appendEntry(entry.getKey(), entry.getValue());
            }
            writer.installStore(List.of(stateDirectory.resolve(job.applicationId())), changelog, 0);
            Map.Entry<byte[], byte[]> first = entries.get(0);
            producer.send(
                    new ProducerRecord<>(changelog.topic(), changelog.partition(), first.getKey(), first.getValue()));
        } catch (IOException | RocksDBException e) {
            throw new IllegalStateException("cannot write the store of " + changelog, e);
        }
        Host.deleteDirectory(scratchDirectory);
    }
}
