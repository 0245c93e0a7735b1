package dev.attest.cli.cluster;

import dev.attest.cli.common.JobOptions;
import dev.attest.cli.status.StatusSource;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.Installation;
import dev.attest.harness.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;

/** Runs the payments job, with its default names, on a {@link LocalCluster}. */
final class PaymentsCluster {
    static final String APPLICATION_ID = "payments";

    private PaymentsCluster() {}

    /** Creates the topics, starts a worker for each of {@code peerPorts} and waits until they all have joined and every task is running. */
    static Map<String, ChildProcess> startJob(
            LocalCluster cluster, Path directory, int partitionCount, List<Integer> peerPorts) {
        int workerCount = peerPorts.size();
        createTopics(cluster.getAdmin(), new JobOptions(), partitionCount);
        Map<String, ChildProcess> workers = new LinkedHashMap<>();
        for (int index = 0; index < workerCount; index++) {
            String name = "worker-" + index;
            List<String> command = List.of(
                    Installation.getLauncher().toString(),
                    "payments",
                    "--bootstrap-server=" + cluster.getBootstrapServers(),
                    "--state-directory=" + directory.resolve(name),
                    "--peer-port=" + peerPorts.get(index),
                    "--name=" + name);
            workers.put(name, cluster.startProcess(name, command, Map.of()));
        }
        if (workerCount > 0) {
            try (StatusSource source = new StatusSource(cluster.getBootstrapServers(), APPLICATION_ID)) {
                ClusterAdmin.waitUntil("the workers in " + directory, () -> {
                    workers.values().forEach(ChildProcess::requireAlive);
                    return source.findStatus()
                            .filter(status -> status.workers().size() >= workerCount && status.isEveryTaskRunning())
                            .isPresent();
                });
            }
        }
        return workers;
    }

    static void createTopics(Admin admin, JobOptions job, int partitionCount) {
        ClusterAdmin.createTopic(admin, job.inputTopic, partitionCount, Map.of());
        ClusterAdmin.createAlignedTopic(admin, job.outputTopic, job.inputTopic);
    }
}
