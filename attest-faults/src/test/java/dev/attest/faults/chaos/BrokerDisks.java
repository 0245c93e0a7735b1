package dev.attest.faults.chaos;

import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;

/** Restarts a broker on an empty or an old disk, within what Kafka promises to survive. */
final class BrokerDisks {
    /** A controller must not forget its votes, so these stay. */
    private static final Set<String> CONTROLLER_FILES =
            Set.of("meta.properties", "bootstrap.checkpoint", "__cluster_metadata-0");

    private BrokerDisks() {}

    /** Swaps the broker's partitions with those that the last call removed, and waits until it has caught up. */
    static void replacePartitions(LocalCluster cluster, int brokerId) throws IOException {
        ChildProcess broker = cluster.getBrokers().get(brokerId);
        Path current = cluster.getNodes().get(brokerId).getDataDirectory();
        Path replacement = Files.createDirectories(current.resolveSibling("old-data"));
        Path removed = current.resolveSibling("removed-data");
        waitForReplicas(cluster.getAdmin());
        broker.kill();
        for (String name : CONTROLLER_FILES) {
            if (Files.exists(current.resolve(name))) {
                Files.move(current.resolve(name), replacement.resolve(name));
            }
        }
        Files.move(current, removed);
        Files.move(replacement, current);
        Files.move(removed, replacement);
        ClusterAdmin.waitUntil(
                "broker " + brokerId + " to fall out of sync", () -> !isEveryReplicaInSync(cluster.getAdmin()));
        broker.start();
        cluster.waitForBrokers();
        waitForReplicas(cluster.getAdmin());
    }

    private static void waitForReplicas(Admin admin) {
        ClusterAdmin.waitUntil("in-sync replicas", () -> isEveryReplicaInSync(admin));
    }

    private static boolean isEveryReplicaInSync(Admin admin) {
        Set<String> topics = ClusterAdmin.getResult(
                admin.listTopics(new ListTopicsOptions().listInternal(true)).names());
        return ClusterAdmin.getResult(admin.describeTopics(topics).allTopicNames()).values().stream()
                .flatMap(topic -> topic.partitions().stream())
                .allMatch(partition ->
                        partition.isr().size() == partition.replicas().size());
    }
}
