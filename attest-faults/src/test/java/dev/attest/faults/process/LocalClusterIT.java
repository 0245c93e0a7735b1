package dev.attest.faults.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterIT {
    @Test
    void replicatesTopicsAndRestartsAKilledBroker(@TempDir Path directory) {
        try (LocalCluster cluster = LocalCluster.start(directory, 3, BrokerOptions.createForTests())) {
            cluster.createTopic("events", 4);
            cluster.createTopic("input", 24);
            ClusterAdmin.createAlignedTopic(cluster.getAdmin(), "output", "input");
            cluster.getBrokers().get(1).restart();
            cluster.waitForBrokers();
            var topics = ClusterAdmin.getResult(cluster.getAdmin()
                    .describeTopics(List.of("events", "input", "output"))
                    .allTopicNames());
            assertThat(topics.get("events").partitions())
                    .hasSize(4)
                    .allSatisfy(partition -> assertThat(partition.replicas()).hasSize(3));
            assertThat(topics.get("output").partitions())
                    .zipSatisfy(
                            topics.get("input").partitions(),
                            (output, input) -> assertThat(output.replicas()).isEqualTo(input.replicas()));
        }
    }
}
