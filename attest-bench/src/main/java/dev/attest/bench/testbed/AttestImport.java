package dev.attest.bench.testbed;

import dev.attest.bench.system.Job;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;

/** Fills a running attest application through {@code attest load --import}, which needs no input and gives no results. */
record AttestImport(Testbed testbed, Job job, Path launcher) {
    /** Senders pause above this many unapplied batches of 256 KiB, which bounds the size of the import topic. */
    private static final long MAX_PENDING_BATCH_COUNT = 1_000;

    private static final int CORES_PER_SENDER = 4;

    /** Returns once the workers have committed the IDs of the first {@code idCount} events of {@code workload}. */
    void importIds(Workload workload, long idCount, Runnable requireWorkers) {
        LocalCluster cluster = testbed.getCluster();
        Topic topic = new Topic(cluster, job.applicationId() + "-import", job.partitionCount());
        ClusterAdmin.waitUntil("topic " + topic.name(), () -> {
            requireWorkers.run();
            return ClusterAdmin.getResult(cluster.getAdmin().listTopics().names())
                    .contains(topic.name());
        });
        ClusterAdmin.waitForLeaders(cluster.getAdmin(), topic.name(), topic.partitionCount());
        int senderCount = Math.max(1, testbed.getAllCores().size() / CORES_PER_SENDER);
        List<ChildProcess> senders = new ArrayList<>();
        for (int index = 0; index < senderCount; index++) {
            senders.add(startSender(workload, idCount * index / senderCount, idCount * (index + 1) / senderCount));
        }
        boolean isSending;
        long pendingCount;
        do {
            requireWorkers.run();
            Host.sleep(Duration.ofMillis(500));
            isSending = senders.stream().anyMatch(ChildProcess::isAlive);
            Map<TopicPartition, Long> applied = listAppliedOffsets(topic);
            topic.deleteRecordsBefore(applied);
            pendingCount = topic.sumEndOffsets()
                    - applied.values().stream().mapToLong(Long::longValue).sum();
            String signal = pendingCount > MAX_PENDING_BATCH_COUNT ? "STOP" : "CONT";
            senders.stream().filter(ChildProcess::isAlive).forEach(sender -> Host.sendSignal(sender, signal));
        } while (isSending || pendingCount > 0);
        senders.stream()
                .filter(sender -> sender.waitForExit(Duration.ofSeconds(1)) != 0)
                .forEach(ChildProcess::requireAlive);
    }

    private ChildProcess startSender(Workload workload, long firstIndex, long endIndex) {
        List<String> command = List.of(
                launcher.toString(),
                "load",
                "--import",
                "--bootstrap-server=" + job.bootstrapServers(),
                "--application-id=" + job.applicationId(),
                "--seed=" + workload.seed(),
                "--merchants=" + workload.merchantCount(),
                "--skew=" + workload.skew(),
                "--first-index=" + firstIndex,
                "--count=" + (endIndex - firstIndex));
        return testbed.getCluster()
                .startProcess(
                        "import",
                        testbed.getAllCores().confineCommand(command),
                        Map.of("JAVA_OPTS", "-Xmx512m -XX:+UseSerialGC"));
    }

    private Map<TopicPartition, Long> listAppliedOffsets(Topic topic) {
        Admin admin = testbed.getCluster().getAdmin();
        return ClusterAdmin.getResult(
                        admin.listConsumerGroupOffsets(job.applicationId()).partitionsToOffsetAndMetadata())
                .entrySet()
                .stream()
                .filter(entry -> entry.getKey().topic().equals(topic.name()))
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().offset()));
    }
}
