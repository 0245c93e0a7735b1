package dev.attest.faults.chaos;

import static dev.attest.faults.chaos.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.FreePorts;
import dev.attest.harness.load.Workload;
import dev.attest.harness.proxy.ProxyRule;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A task that has input and does not advance shows its cause and its lag, and moves if that helps. */
class StallReportIT {
    @TempDir
    static Path directory;

    @AutoClose
    static ProxiedCluster brokers;

    private final HttpClient http =
            HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
    private final int httpPort = FreePorts.choosePort();

    @BeforeAll
    static void startBrokers() {
        brokers = ProxiedCluster.start(directory, 3, BrokerOptions.createForTests());
    }

    @Test
    void ownerThatCannotReachItsInputLeaderReportsItAndLosesTheTask() {
        try (PaymentsJob job = createJob("unreachable")) {
            ChildProcess owner = job.startWorker("--http-port=" + httpPort);
            job.waitForRunningTasks(status -> true);
            moveLeader(job.getInputTopic(), List.of(2, 0, 1));
            for (String suffix : List.of("output", "changelog", "control", "heartbeat", "import")) {
                moveLeader(job.getApplicationId() + "-" + suffix, List.of(0, 1, 2));
            }
            job.sendEvents(100);
            job.checkResults();

            try (ProxyRule unused = cutOwnerFromInputLeader()) {
                job.sendEvents(1_000);
                waitForReport(job, owner, "INPUT_UNREACHABLE", "unreachable-input-0");
            }
            job.checkResults();
            waitUntil(() -> assertThat(readEndpoint("/ready")).startsWith("200"));

            job.startWorker();
            job.waitForRunningTasks(status -> status.countTasksWithoutStandby() == 0);
            try (ProxyRule unused = cutOwnerFromInputLeader()) {
                job.sendEvents(1_000);
                job.resendAndCheck();
                job.waitForRunningTasks(
                        status -> "worker-1".equals(status.tasks().get(0).worker()));
            }
        }
    }

    @Test
    void lagCountsInputBehindAnOpenTransactionAndWhileEveryWorkerIsDown() {
        Map<String, Object> settings = Map.of(
                "bootstrap.servers",
                brokers.cluster().getBootstrapServers(),
                "transactional.id",
                "upstream",
                "transaction.timeout.ms",
                600_000);
        try (PaymentsJob job = createJob("blocked");
                var upstream = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            ChildProcess owner = job.startWorker("--http-port=" + httpPort);
            job.sendEvents(100);
            job.checkResults();
            upstream.initTransactions();
            upstream.beginTransaction();
            var unused = upstream.send(new ProducerRecord<>(job.getInputTopic(), "merchant", "{}"));
            upstream.flush();
            job.sendEvents(500);

            waitUntil(() -> assertThat(readStatus(job)).contains("\"input_lag\":501,"));
            waitForReport(job, owner, "OPEN_INPUT_TRANSACTION", "offset 100 of blocked-input-0");
            waitUntil(() -> assertThat(readEndpoint("/metrics")).contains("attest_task_input_lag{task=\"0\"} 501.0"));

            upstream.abortTransaction();
            job.checkResults();
            waitUntil(() -> assertThat(readStatus(job)).contains("\"input_lag\":0,\"stall_cause\":null"));
            job.sendEvents(1);
            job.checkResults();
            owner.kill();
            job.sendEvents(300);

            assertThat(readStatus(job))
                    .contains("\"input_lag\":300,\"stall_cause\":\"NO_LIVE_OWNER\"", "\"tasks_without_standby\":1");
        }
    }

    private void waitForReport(PaymentsJob job, ChildProcess owner, String cause, String detail) {
        waitUntil(() -> assertThat(readEndpoint("/ready")).startsWith("503").contains(cause, detail));
        waitUntil(() -> assertThat(readEndpoint("/metrics"))
                .contains("attest_tasks_stalled{cause=\"" + cause + "\"} 1.0")
                .containsPattern("attest_stalled_seconds \\d\\d"));
        waitUntil(() -> assertThat(readStatus(job)).contains("\"stall_cause\":\"" + cause + "\"", detail));
        waitUntil(() -> assertThat(owner.readLog()).contains(cause, detail));
    }

    private static ProxyRule cutOwnerFromInputLeader() {
        return brokers.proxy()
                .addRule(
                        ProxyRule.Action.HOLD_REQUEST,
                        request -> request.isFrom("worker-0") && request.brokerId() == 2);
    }

    private static void moveLeader(String topic, List<Integer> replicas) {
        var admin = brokers.cluster().getAdmin();
        TopicPartition partition = new TopicPartition(topic, 0);
        ClusterAdmin.getResult(admin.alterPartitionReassignments(
                        Map.of(partition, Optional.of(new NewPartitionReassignment(replicas))))
                .all());
        ClusterAdmin.waitUntil("the leader of " + topic, () -> {
            ClusterAdmin.getResult(admin.electLeaders(ElectionType.PREFERRED, Set.of(partition))
                    .partitions());
            var description = ClusterAdmin.getResult(
                            admin.describeTopics(List.of(topic)).allTopicNames())
                    .get(topic);
            return description.partitions().get(0).leader().id() == replicas.get(0);
        });
    }

    private static PaymentsJob createJob(String applicationId) {
        return new PaymentsJob(brokers.cluster(), directory, applicationId, 1, Duration.ofDays(7), Workload.DEFAULT);
    }

    private static String readStatus(PaymentsJob job) {
        return job.runCommand("status", "--json").requireExitCode(0);
    }

    private String readEndpoint(String path) throws IOException, InterruptedException {
        HttpResponse<String> response = http.send(
                HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + httpPort + path))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        return response.statusCode() + " " + response.body();
    }
}
