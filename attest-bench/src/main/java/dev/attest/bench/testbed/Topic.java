package dev.attest.bench.testbed;

import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** The offsets, record counts and size of one topic. */
public record Topic(LocalCluster cluster, String name, int partitionCount) {
    /**
     * Creates a topic whose segments roll only by size. A broker compares {@code segment.ms} with record timestamps, so
     * its default would add one open file per partition for each window of event time.
     */
    public void createIfAbsent() {
        ClusterAdmin.createTopic(
                cluster.getAdmin(), name, partitionCount, Map.of("segment.ms", String.valueOf(Long.MAX_VALUE)));
    }

    /** Returns the last stable offsets. */
    public Map<TopicPartition, Long> listEndOffsets() {
        Map<TopicPartition, OffsetSpec> request = new HashMap<>();
        IntStream.range(0, partitionCount)
                .forEach(index -> request.put(new TopicPartition(name, index), OffsetSpec.latest()));
        Map<TopicPartition, Long> offsets = new HashMap<>();
        ClusterAdmin.getResult(cluster.getAdmin()
                        .listOffsets(request, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
                        .all())
                .forEach((partition, info) -> offsets.put(partition, info.offset()));
        return offsets;
    }

    /** Returns the number of offsets ever used, which includes transaction markers and aborted records. */
    public long sumEndOffsets() {
        return listEndOffsets().values().stream().mapToLong(Long::longValue).sum();
    }

    /** Counts the committed records between two results of {@link #listEndOffsets} by reading them. */
    public long countRecords(Map<TopicPartition, Long> starts, Map<TopicPartition, Long> ends) {
        Map<String, Object> properties = Map.of(
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "none",
                "max.poll.records",
                50_000,
                "receive.buffer.bytes",
                -1);
        try (var consumer = new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(starts.keySet());
            starts.forEach(consumer::seek);
            long recordCount = 0;
            while (consumer.paused().size() < starts.size()) {
                ConsumerRecords<byte[], byte[]> records = consumer.poll(Duration.ofMillis(100));
                for (Map.Entry<TopicPartition, Long> end : ends.entrySet()) {
                    recordCount += records.records(end.getKey()).stream()
                            .filter(record -> record.offset() < end.getValue())
                            .count();
                    if (consumer.position(end.getKey()) >= end.getValue()) {
                        consumer.pause(List.of(end.getKey()));
                    }
                }
            }
            return recordCount;
        }
    }

    /** Returns the size of the replicas on broker 0, which has one of each partition. */
    public long getSizeBytes() {
        Admin admin = cluster.getAdmin();
        return ClusterAdmin.getResult(
                        admin.describeLogDirs(List.of(0)).descriptions().get(0))
                .values()
                .stream()
                .flatMap(directory -> directory.replicaInfos().entrySet().stream())
                .filter(replica -> replica.getKey().topic().equals(name))
                .mapToLong(replica -> replica.getValue().size())
                .sum();
    }

    /**
     * Keeps the last record before each offset. If all brokers are killed soon after a partition was emptied, its
     * replicas can fall back to an older high watermark and lose a transaction marker.
     */
    void deleteRecordsBefore(Map<TopicPartition, Long> offsets) {
        Map<TopicPartition, RecordsToDelete> request = new HashMap<>();
        offsets.forEach(
                (partition, offset) -> request.put(partition, RecordsToDelete.beforeOffset(Math.max(0, offset - 1))));
        ClusterAdmin.getResult(cluster.getAdmin().deleteRecords(request).all());
    }
}
