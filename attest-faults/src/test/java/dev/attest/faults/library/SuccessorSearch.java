package dev.attest.faults.library;

import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.importer.KafkaCluster;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.migration.Successors;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;

/** Runs {@link Successors} with an earlier listing of topics, so that a reset can run in between. */
final class SuccessorSearch {
    private SuccessorSearch() {}

    static Optional<String> describeReplacement(LocalCluster cluster, String applicationId, Set<String> topicNames) {
        ConnectionOptions connection = new ConnectionOptions();
        connection.setOption("--bootstrap-server", cluster.getBootstrapServers());
        AtomicBoolean isFirstListing = new AtomicBoolean(true);
        try (KafkaCluster stale = new KafkaCluster(connection) {
            @Override
            public Map<String, Uuid> listTopics() {
                return isFirstListing.getAndSet(false)
                        ? topicNames.stream().collect(Collectors.toMap(name -> name, name -> Uuid.ZERO_UUID))
                        : super.listTopics();
            }
        }) {
            return Successors.describeReplacement(stale, applicationId);
        }
    }
}
