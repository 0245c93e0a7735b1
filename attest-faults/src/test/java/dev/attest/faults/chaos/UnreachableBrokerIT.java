package dev.attest.faults.chaos;

import static dev.attest.harness.cluster.ClusterAdmin.getResult;
import static dev.attest.harness.cluster.ClusterAdmin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.cli.status.TaskRow;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.load.Workload;
import dev.attest.harness.proxy.ProxyRule;
import dev.attest.harness.proxy.ProxyRule.Action;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An owner gets no answer from one broker, which its standby still reaches. */
class UnreachableBrokerIT {
    private static final int CHANGELOG_BROKER = 1;
    private static final int INPUT_BROKER = 2;

    @Test
    void cutMovesTaskToStandbyButRestartOfBrokerDoesNot(@TempDir Path directory) {
        var options = BrokerOptions.createForTests().withProperty("transaction.state.log.num.partitions", "1");
        try (ProxiedCluster brokers = ProxiedCluster.start(directory, 3, options);
                PaymentsJob job =
                        new PaymentsJob(brokers.cluster(), directory, "cut", 1, Duration.ofDays(7), Workload.DEFAULT)) {
            job.setProperty("failure.timeout.ms", 10_000);
            ChildProcess first = job.startWorker();
            job.waitForRunningTasks(status -> true);
            assignLeaders(
                    brokers.cluster().getAdmin(),
                    Map.of(job.getInputTopic(), INPUT_BROKER, "cut-changelog", CHANGELOG_BROKER));
            ChildProcess second = job.startWorker();
            // A new leader accepts any first sequence number, and Kafka's producer then repeats an overtaken batch for
            // ever.
            job.startLoad(
                    load -> load.setRate(500).addClientProperties(Map.of("max.in.flight.requests.per.connection", 1)));

            for (int brokerId : List.of(INPUT_BROKER, CHANGELOG_BROKER)) {
                waitForFirstPlacement(job);
                try (ProxyRule cut = brokers.proxy()
                        .addRule(
                                Action.HOLD_REQUEST,
                                request -> request.brokerId() == brokerId
                                        && request.isFrom(PaymentsJob.getWorkerName(0)))) {
                    long startNanos = System.nanoTime();
                    job.waitForRunningTasks(status -> isOwner(status.tasks().get(0), 1));
                    System.out.printf(
                            "cut from broker %d: status shows the new owner after %d ms%n",
                            brokerId, (System.nanoTime() - startNanos) / 1_000_000);
                    job.checkResults();
                    assertThat(cut.getMatchCount()).isPositive();
                }
            }

            waitForFirstPlacement(job);
            long expectedCount = countPlacements(first) + countPlacements(second);
            for (int brokerId : List.of(INPUT_BROKER, CHANGELOG_BROKER)) {
                ChildProcess broker = brokers.cluster().getBrokers().get(brokerId);
                broker.kill();
                broker.start();
                brokers.cluster().waitForBrokers();
                job.checkResults();
            }
            assertThat(countPlacements(first) + countPlacements(second)).isEqualTo(expectedCount);

            job.stopLoad();
            job.resendAndCheck();
            job.requireNoWipe();
        }
    }

    /** Without the controller's answer, a new merchant waits until every broker has confirmed the partition count. */
    @Test
    void cutFromABrokerThatLeadsNothingMovesATaskThatWaitsForIt(@TempDir Path directory) {
        var options = BrokerOptions.createForTests().withProperty("transaction.state.log.num.partitions", "1");
        try (ProxiedCluster brokers = ProxiedCluster.start(directory, 3, options);
                PaymentsJob job = new PaymentsJob(
                        brokers.cluster(), directory, "idle", 2, Duration.ofDays(7), Workload.DEFAULT)) {
            job.setProperty("failure.timeout.ms", 10_000);
            job.startWorker("--partitioner=any");
            job.waitForRunningTasks(status -> true);
            assignLeaders(brokers.cluster().getAdmin(), Map.of());
            job.startWorker("--partitioner=any");
            job.waitForRunningTasks(status -> status.tasks().stream().anyMatch(task -> isOwner(task, 1)));
            try (ProxyRule unused = brokers.proxy()
                    .addRule(
                            Action.DROP_REQUEST,
                            request -> request.isFrom(PaymentsJob.getWorkerName(0))
                                    && (request.brokerId() == 2 || request.apiKey() == ApiKeys.CREATE_PARTITIONS))) {
                job.sendEvents(1_000);
                job.checkResults();
                job.waitForRunningTasks(status -> status.tasks().stream().allMatch(task -> isOwner(task, 1)));
            }
        }
    }

    private static void waitForFirstPlacement(PaymentsJob job) {
        job.waitForRunningTasks(status -> isOwner(status.tasks().get(0), 0)
                && status.tasks().get(0).standbys().stream().anyMatch(TaskRow.Standby::isCaughtUp));
    }

    private static long countPlacements(ChildProcess worker) {
        return worker.readLog()
                .lines()
                .filter(line -> line.contains("Placing task"))
                .count();
    }

    private static boolean isOwner(TaskRow task, int workerIndex) {
        return PaymentsJob.getWorkerName(workerIndex).equals(task.worker());
    }

    /** Broker 0 leads every topic that is not in {@code leaders}. */
    private static void assignLeaders(Admin admin, Map<String, Integer> leaders) {
        var topics = getResult(
                admin.listTopics(new ListTopicsOptions().listInternal(true)).names());
        Map<TopicPartition, Optional<NewPartitionReassignment>> assignments = new HashMap<>();
        for (String name : topics) {
            int leader = leaders.getOrDefault(name, 0);
            IntStream.range(0, ClusterAdmin.getPartitionCount(admin, name))
                    .forEach(partition -> assignments.put(
                            new TopicPartition(name, partition),
                            Optional.of(new NewPartitionReassignment(
                                    List.of(leader, (leader + 1) % 3, (leader + 2) % 3)))));
        }
        getResult(admin.alterPartitionReassignments(assignments).all());
        waitUntil("the preferred leaders", () -> {
            getResult(admin.electLeaders(ElectionType.PREFERRED, assignments.keySet())
                    .partitions());
            return getResult(admin.describeTopics(topics).allTopicNames()).values().stream()
                    .allMatch(topic -> topic.partitions().stream()
                            .allMatch(partition -> partition.leader().id() == leaders.getOrDefault(topic.name(), 0)));
        });
    }
}
