package dev.attest.cli.importer;

import dev.attest.cli.ConnectionOptions;
import dev.attest.harness.cluster.LocalCluster;
import java.util.Optional;
import java.util.Set;

/** Gives tests access to {@link Successors} after its listing of topics, so that a reset can run in between. */
public final class SuccessorSearch {
    private SuccessorSearch() {}

    public static Optional<String> describeReplacement(
            LocalCluster cluster, String applicationId, Set<String> topicNames) {
        ConnectionOptions connection = new ConnectionOptions();
        connection.setOption("--bootstrap-server", cluster.getBootstrapServers());
        return Successors.describeReplacement(connection, applicationId, cluster.getAdmin(), topicNames);
    }
}
