package dev.attest.faults.chaos;

import static dev.attest.harness.cluster.ClusterAdmin.getResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.faults.log.KafkaFixture;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each commit uses one of 32,767 epochs of one of two producers, which run out within two hours under load. */
@EnabledIfSystemProperty(named = "chaos.epochs", matches = "true", disabledReason = "takes several minutes")
class EpochExhaustionIT {
    private static final int COMMIT_COUNT = 66_000;

    @ParameterizedTest(name = "latest brokers: {0}")
    @ValueSource(booleans = {false, true})
    void resultsStayExactPastTheLastEpoch(boolean usesLatestBrokers, @TempDir Path directory) {
        BrokerOptions options =
                usesLatestBrokers ? KafkaFixture.createLatestBrokerOptions() : BrokerOptions.createForTests();
        try (LocalCluster cluster = LocalCluster.start(directory, 1, options);
                PaymentsJob job =
                        new PaymentsJob(cluster, directory, "epochs", 1, Duration.ofDays(7), Workload.DEFAULT)) {
            job.setProperty("commit.interval.ms", 1);
            job.setProperty("consumer.fetch.min.bytes", 1);
            var worker = job.startWorker();
            job.waitForRunningTasks(status -> true);
            job.startLoad(load -> load.setRate(1_000).addClientProperties(Map.of("linger.ms", 0)));
            TopicPartition changelog = new TopicPartition("epochs-changelog", 0);
            // A commit appends one commit record, one output index and one marker.
            await().atMost(Duration.ofMinutes(25))
                    .until(() -> getResult(cluster.getAdmin()
                                            .listOffsets(Map.of(changelog, OffsetSpec.latest()))
                                            .partitionResult(changelog))
                                    .offset()
                            > 3 * COMMIT_COUNT);
            job.stopLoad();
            System.out.println(job.resendAndCheck() + "\n" + worker.readLog());
            job.requireNoWipe();
            assertThat(worker.readLog()).contains(" continues as ").doesNotContain("its tasks are verified again");
        }
    }
}
