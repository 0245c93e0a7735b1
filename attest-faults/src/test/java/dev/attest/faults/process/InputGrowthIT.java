package dev.attest.faults.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.harness.check.CheckReport;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.LoadGenerator;
import dev.attest.harness.load.LoadSettings;
import dev.attest.harness.load.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewPartitions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The payments input gains partitions twice under load: while the workers run, and while they are all killed. */
class InputGrowthIT {
    private static final int TASK_COUNT = 4;
    private static final int EVENTS_PER_SECOND = 2_000;

    /** A producer retries for ever if its second batch overtakes its first one in a partition that was just added. */
    private static final Map<String, ?> PRODUCER_SETTINGS = Map.of("max.in.flight.requests.per.connection", 1);

    @TempDir
    Path directory;

    @Test
    void resultsStayExactWhileProducersUseEveryCount() throws InterruptedException {
        try (LocalCluster cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
                PaymentsJob job = new PaymentsJob(
                        cluster, directory, "grown", TASK_COUNT, Duration.ofDays(7), Workload.DEFAULT)) {
            List<ChildProcess> workers = List.of(job.startWorker(), job.startWorker());
            job.waitForRunningTasks(status -> true);
            // This producer keeps its first partition count. Each later one has the current count, and repeats its
            // payments.
            job.startLoad(load -> load.setRate(EVENTS_PER_SECOND).addClientProperties(PRODUCER_SETTINGS));
            Thread.sleep(2_000);

            growInput(cluster, job, 2 * TASK_COUNT);
            sendPayments(cluster, job, 2);
            workers.get(0).restart();
            sendPayments(cluster, job, 2);
            job.checkResults();
            workers.forEach(ChildProcess::kill);
            growInput(cluster, job, 6 * TASK_COUNT);
            sendPayments(cluster, job, 2);
            workers.forEach(ChildProcess::start);
            sendPayments(cluster, job, 2);
            job.stopLoad();

            CheckReport report = job.checkResults();
            assertThat(report.getCorrectCount()).isEqualTo(job.getCommittedCount() + 8 * EVENTS_PER_SECOND);
            job.requireNoWipe();
            job.runCommand("check", "--input=" + job.getInputTopic(), "--output=" + job.getOutputTopic())
                    .requireExitCode(0);
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(ClusterAdmin.getResult(cluster.getAdmin()
                                            .listConsumerGroupOffsets(job.getApplicationId())
                                            .partitionsToOffsetAndMetadata())
                                    .entrySet()
                                    .stream()
                                    .filter(offset -> offset.getKey().topic().equals(job.getInputTopic()))
                                    .mapToLong(offset -> offset.getValue().offset())
                                    .sum())
                            .isEqualTo(report.getCorrectCount()));
        }
    }

    private static void growInput(LocalCluster cluster, PaymentsJob job, int partitionCount) {
        ClusterAdmin.getResult(cluster.getAdmin()
                .createPartitions(Map.of(job.getInputTopic(), NewPartitions.increaseTo(partitionCount)))
                .all());
        ClusterAdmin.waitForLeaders(cluster.getAdmin(), job.getInputTopic(), partitionCount);
    }

    private static void sendPayments(LocalCluster cluster, PaymentsJob job, int durationSeconds) {
        var unused =
                LoadGenerator.run(new LoadSettings(cluster.getBootstrapServers(), job.getInputTopic(), Workload.DEFAULT)
                        .setRange(0, (long) durationSeconds * EVENTS_PER_SECOND)
                        .setRate(EVENTS_PER_SECOND)
                        .addClientProperties(PRODUCER_SETTINGS));
    }
}
