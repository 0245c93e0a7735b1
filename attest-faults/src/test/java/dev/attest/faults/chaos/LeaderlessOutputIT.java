package dev.attest.faults.chaos;

import static dev.attest.harness.cluster.ClusterAdmin.getResult;
import static dev.attest.harness.cluster.ClusterAdmin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.log.KafkaFixture;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.load.Workload;
import dev.attest.harness.proxy.ProxyRule;
import dev.attest.harness.proxy.ProxyRule.Action;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker commits on Kafka 4.4 while its output has no leader, so that the coordinator skips those markers. */
class LeaderlessOutputIT {
    private static final List<Integer> OUTPUT_BROKERS = List.of(2, 3);
    private static final List<Integer> OTHER_BROKERS = List.of(0, 1);

    @Test
    void successorRepairsTheMarkersOfADeadWorkersCommit(@TempDir Path directory) {
        var options =
                KafkaFixture.createLatestBrokerOptions().withProperty("transaction.state.log.num.partitions", "1");
        try (ProxiedCluster brokers = ProxiedCluster.start(directory, 4, options);
                PaymentsJob job = new PaymentsJob(
                        brokers.cluster(), directory, "leaderless", 2, Duration.ofDays(7), Workload.DEFAULT)) {
            Admin admin = brokers.cluster().getAdmin();
            ChildProcess worker = job.startWorker();
            job.waitForRunningTasks(status -> true);
            separateOutput(admin, job.getOutputTopic());
            // A new leader can refuse a new producer's first batch and accept its second. The first then stays out of
            // sequence until it expires.
            job.startLoad(
                    load -> load.setRate(500).addClientProperties(Map.of("max.in.flight.requests.per.connection", 1)));
            waitUntil("a result", () -> job.checkResults().getCorrectCount() > 0);

            List<ChildProcess> outputBrokers = OUTPUT_BROKERS.stream()
                    .map(brokers.cluster().getBrokers()::get)
                    .toList();
            try (ProxyRule commits =
                    brokers.proxy().addRule(Action.HOLD_REQUEST, request -> request.isTransactional(ApiKeys.END_TXN))) {
                waitUntil("a commit request", () -> commits.getMatchCount() > 0);
                worker.kill();
                outputBrokers.forEach(ChildProcess::kill);
                waitUntil("a leaderless output", () -> isLeaderless(admin, job.getOutputTopic()));
            }
            // The successor finds the commit in the changelog, and fences its session with an abort.
            ChildProcess successor = job.startWorker();
            // It waits for the output only after its barrier.
            waitUntil(
                    "the successor's wait for the output",
                    () -> successor
                            .readLog()
                            .lines()
                            .anyMatch(line -> line.matches(".*claiming it again, after waiting.*output.*")));
            outputBrokers.forEach(ChildProcess::start);
            brokers.cluster().waitForBrokers();

            job.stopLoad();
            job.resendAndCheck();
            assertThat(successor.readLog())
                    .contains("REBUILD")
                    .containsPattern("Wrote the marker .*leaderless-output.* is COMMITTED");
        }
    }

    private static void separateOutput(Admin admin, String outputTopic) {
        var topics = getResult(
                admin.listTopics(new ListTopicsOptions().listInternal(true)).names());
        Map<TopicPartition, Optional<NewPartitionReassignment>> assignments = new HashMap<>();
        getResult(admin.describeTopics(topics).allTopicNames())
                .forEach((name, topic) -> topic.partitions()
                        .forEach(partition -> assignments.put(
                                new TopicPartition(name, partition.partition()),
                                Optional.of(new NewPartitionReassignment(
                                        name.equals(outputTopic) ? OUTPUT_BROKERS : OTHER_BROKERS)))));
        getResult(admin.alterPartitionReassignments(assignments).all());
        waitUntil(
                "the reassignment",
                () -> getResult(admin.listPartitionReassignments().reassignments())
                        .isEmpty());
    }

    private static boolean isLeaderless(Admin admin, String topic) {
        return getResult(admin.describeTopics(List.of(topic)).allTopicNames()).get(topic).partitions().stream()
                .allMatch(partition ->
                        partition.leader() == null || partition.leader().isEmpty());
    }
}
