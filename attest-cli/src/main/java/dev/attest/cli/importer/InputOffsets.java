package dev.attest.cli.importer;

import dev.attest.config.ConfigurationException;
import dev.attest.harness.cluster.ClusterAdmin;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** Looks up offsets of the input topic, as arrays by partition. */
record InputOffsets(Admin admin, TopicDescription description) {
    static InputOffsets open(Admin admin, String topic) throws ExecutionException, InterruptedException {
        return new InputOffsets(admin, ImportTopic.describeTopic(admin, topic, "check --input"));
    }

    List<TopicPartition> listPartitions() {
        return IntStream.range(0, description.partitions().size())
                .mapToObj(index -> new TopicPartition(description.name(), index))
                .toList();
    }

    long[] fetchOffsets(OffsetSpec spec) {
        return fetchOffsets(spec, IsolationLevel.READ_UNCOMMITTED);
    }

    long[] fetchOffsets(OffsetSpec spec, IsolationLevel isolation) {
        var result = admin.listOffsets(
                listPartitions().stream().collect(Collectors.toMap(partition -> partition, partition -> spec)),
                new ListOffsetsOptions(isolation));
        return listPartitions().stream()
                .mapToLong(partition -> ClusterAdmin.getResult(result.partitionResult(partition))
                        .offset())
                .toArray();
    }

    /** Excludes the pending offsets of open transactions. */
    Map<TopicPartition, OffsetAndMetadata> fetchCommitted(String groupId) {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>(
                ClusterAdmin.getResult(admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata()));
        offsets.entrySet()
                .removeIf(entry ->
                        entry.getValue() == null || !entry.getKey().topic().equals(description.name()));
        return offsets;
    }

    /** Takes the offset of a partition that has no committed one from {@code defaults}. */
    long[] toArray(Map<TopicPartition, OffsetAndMetadata> committed, long[] defaults) {
        return listPartitions().stream()
                .mapToLong(partition -> Optional.ofNullable(committed.get(partition))
                        .map(OffsetAndMetadata::offset)
                        .orElse(defaults[partition.partition()]))
                .toArray();
    }

    ConfigurationException createMissingGroupError(String groupId) {
        return new ConfigurationException("Consumer group " + groupId + " has no committed offset in topic "
                + description.name() + "; check --start-from-group and --input");
    }
}
