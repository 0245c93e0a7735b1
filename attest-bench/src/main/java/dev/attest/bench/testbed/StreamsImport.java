package dev.attest.bench.testbed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.bench.peer.StateKeys;
import dev.attest.bench.peer.streams.StoreWriter;
import dev.attest.bench.system.Job;
import dev.attest.bench.system.StreamsSystem;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.load.IdStyle;
import dev.attest.harness.load.PaymentSource;
import dev.attest.harness.load.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.common.utils.Utils;
import org.rocksdb.RocksDBException;

/**
 * Gives Kafka Streams the IDs that {@link AttestImport} gives attest. It has no import, and a restore takes 6 µs per ID
 * and copy, so this process writes both its changelog and its RocksDB files.
 */
final class StreamsImport {
    /** As in {@code attest load --import}. */
    private static final Duration TIMESTAMP_SPAN = Duration.ofDays(6);

    private static final int CORES_PER_SENDER = 3;

    private final Job job;
    private final Topic changelog;
    private final PaymentSource source;
    private final int idCount;
    private final int coreCount;
    private final short[] partitions;
    private final long firstTimestampSeconds =
            Instant.now().minus(TIMESTAMP_SPAN).getEpochSecond();

    StreamsImport(Testbed testbed, Job job, Workload workload, long idCount) {
        this.job = job;
        this.idCount = Math.toIntExact(idCount);
        partitions = new short[this.idCount];
        changelog = new Topic(testbed.getCluster(), StreamsSystem.getIdChangelogTopic(job), job.partitionCount());
        source = new PaymentSource(workload.withIdStyle(IdStyle.UUID));
        coreCount = testbed.getAllCores().size();
    }

    /** The assignment is not known yet, so each of {@code stateDirectories} gets every task. Needs 12 bytes of heap per ID. */
    void importIds(List<Path> stateDirectories) {
        // All keys are distinct, so the log cleaners would spend minutes of the measurement without freeing anything.
        ClusterAdmin.createTopic(
                changelog.cluster().getAdmin(),
                changelog.name(),
                job.partitionCount(),
                Map.of("cleanup.policy", "compact", "min.compaction.lag.ms", Long.toString(Job.WINDOW.toMillis())));
        ParallelSteps.runSteps(
                IntStream.range(0, coreCount)
                        .<Runnable>mapToObj(share -> () -> computePartitions(share))
                        .toList(),
                coreCount);
        int senderCount = Math.max(1, coreCount / CORES_PER_SENDER);
        List<Runnable> steps = new ArrayList<>();
        IntStream.range(0, senderCount).forEach(sender -> steps.add(() -> sendChanges(sender, senderCount)));
        IntStream.range(0, job.partitionCount())
                .forEach(partition -> steps.add(() -> writeStore(partition, stateDirectories)));
        ParallelSteps.runSteps(steps, coreCount + senderCount);
        long recordCount = changelog.sumEndOffsets();
        if (recordCount != idCount) {
            throw new IllegalStateException(changelog.name() + " has " + recordCount + " records; expected " + idCount);
        }
        // RocksDB evicts a file from the page cache when it is written for ingestion, but not when a worker writes it.
        Host.loadIntoPageCache(stateDirectories.get(0));
    }

    private void computePartitions(long share) {
        for (int index = (int) (idCount * share / coreCount); index < idCount * (share + 1) / coreCount; index++) {
            partitions[index] = (short) (Utils.toPositive(Utils.murmur2(getMerchant(index))) % job.partitionCount());
        }
    }

    /** Sends every {@code stride}-th ID in the order of arrival, since sorted keys would make a restore faster. */
    @SuppressWarnings("FutureReturnValueIgnored") // importIds counts the records.
    private void sendChanges(int firstIndex, int stride) {
        Map<String, Object> properties = Map.ofEntries(
                Map.entry("bootstrap.servers", job.bootstrapServers()),
                Map.entry("compression.type", "lz4"),
                Map.entry("batch.size", 128 << 10),
                Map.entry("linger.ms", 100),
                Map.entry("send.buffer.bytes", -1));
        try (var producer = new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
            for (long index = firstIndex; index < idCount; index += stride) {
                byte[] merchant = getMerchant(index);
                producer.send(new ProducerRecord<>(
                        changelog.name(),
                        (int) partitions[(int) index],
                        encodeKey(merchant, index),
                        encodeValue(index)));
            }
        }
    }

    private void writeStore(int partition, List<Path> stateDirectories) {
        Path scratchDirectory = stateDirectories.get(0).resolveSibling("import-" + partition);
        try (StoreWriter writer = StoreWriter.forIds(scratchDirectory)) {
            long entryCount = 0;
            for (IntStream.Builder indexes : groupIndexes(partition)) {
                List<Map.Entry<byte[], byte[]>> entries = indexes.build()
                        .mapToObj(index -> Map.entry(encodeKey(getMerchant(index), index), encodeValue(index)))
                        .sorted(Comparator.comparing(Map.Entry::getKey, Arrays::compareUnsigned))
                        .toList();
                for (Map.Entry<byte[], byte[]> entry : entries) {
                    writer.appendEntry(entry.getKey(), entry.getValue());
                }
                entryCount += entries.size();
            }
            writer.installStore(
                    stateDirectories.stream()
                            .map(directory -> directory.resolve(job.applicationId()))
                            .toList(),
                    new TopicPartition(changelog.name(), partition),
                    entryCount - 1);
        } catch (IOException | RocksDBException e) {
            throw new IllegalStateException("cannot write the store of partition " + partition, e);
        }
        Host.deleteDirectory(scratchDirectory);
    }

    /** Groups the IDs of {@code partition} by merchant and first 4 bits, in key order, so that each sort is small. */
    private Collection<IntStream.Builder> groupIndexes(int partition) {
        Map<Bytes, IntStream.Builder> groups = new HashMap<>();
        for (int index = 0; index < idCount; index++) {
            if (partitions[index] == partition) {
                byte[] merchant = getMerchant(index);
                byte[] prefix = Arrays.copyOf(encodeKey(merchant, index), merchant.length + 2);
                prefix[prefix.length - 1] &= (byte) 0xf0;
                groups.computeIfAbsent(Bytes.wrap(prefix), unused -> IntStream.builder())
                        .add(index);
            }
        }
        return new TreeMap<>(groups).values();
    }

    private byte[] getMerchant(long index) {
        return source.getMerchantId(index).getBytes(UTF_8);
    }

    private byte[] encodeKey(byte[] merchant, long index) {
        return StateKeys.encodeSeenKey(merchant, source.getPaymentId(index).getBytes(UTF_8));
    }

    private byte[] encodeValue(long index) {
        return StoreWriter.encodeTimestamp(firstTimestampSeconds + TIMESTAMP_SPAN.toSeconds() * index / idCount);
    }
}
