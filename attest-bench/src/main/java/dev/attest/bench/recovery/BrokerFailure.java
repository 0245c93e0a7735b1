package dev.attest.bench.recovery;

import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartitionInfo;

/** Observes and repairs a failure of the brokers of {@code cluster}. */
record BrokerFailure(LocalCluster cluster) {
    /** Waits until every partition of {@code topic} has a leader other than {@code brokerId}. */
    void waitForNewLeaders(int brokerId, String topic) {
        ClusterAdmin.waitUntil(
                "new leaders",
                () -> matchPartitions(
                        List.of(topic),
                        partition ->
                                partition.leader() != null && partition.leader().id() != brokerId));
    }

    /** Starts the dead brokers, and gives them back their partitions. */
    void restoreBrokers() {
        cluster.getBrokers().stream().filter(broker -> !broker.isAlive()).forEach(ChildProcess::start);
        cluster.waitForBrokers();
        ClusterAdmin.waitUntil(
                "complete replicas",
                () -> matchPartitions(
                        ClusterAdmin.getResult(cluster.getAdmin()
                                .listTopics(new ListTopicsOptions().listInternal(true))
                                .names()),
                        partition ->
                                partition.isr().size() == partition.replicas().size()));
        ClusterAdmin.getResult(
                cluster.getAdmin().electLeaders(ElectionType.PREFERRED, null).partitions());
    }

    /** Returns the partition numbers of which {@code brokerId} has a replica in any of {@code topics}. */
    Set<Integer> listReplicatedPartitions(int brokerId, List<String> topics) {
        return streamPartitions(topics)
                .filter(partition -> partition.replicas().stream().anyMatch(replica -> replica.id() == brokerId))
                .map(TopicPartitionInfo::partition)
                .collect(Collectors.toSet());
    }

    private boolean matchPartitions(Collection<String> topics, Predicate<TopicPartitionInfo> condition) {
        return streamPartitions(topics).allMatch(condition);
    }

    private Stream<TopicPartitionInfo> streamPartitions(Collection<String> topics) {
        return ClusterAdmin.getResult(cluster.getAdmin()
                        .describeTopics(topics, new DescribeTopicsOptions().timeoutMs(500))
                        .allTopicNames())
                .values()
                .stream()
                .flatMap(topic -> topic.partitions().stream());
    }
}
