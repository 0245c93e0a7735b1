package dev.attest.cli.recover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.cli.ConnectionOptions;
import dev.attest.cli.state.ControlSnapshot;
import dev.attest.control.ControlRecord.RecordDecision;
import dev.attest.control.ControlWriter;
import dev.attest.faults.KnownBug;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.faults.process.Transactions;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.program.RecordId;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** This package gives access to {@link PendingDeadLetters}, so a second command can run between two steps of the first. */
class ConcurrentDeadLetterIT {
    @TempDir
    Path directory;

    @Test
    @KnownBug("copies of the skipped record")
    void concurrentCommandsCopyARecordOnce() {
        try (LocalCluster cluster =
                        LocalCluster.start(directory.resolve("cluster"), 1, BrokerOptions.createForTests());
                var job = new PaymentsJob(cluster, directory, "payments", 1, Duration.ofDays(7), Workload.DEFAULT)) {
            cluster.createTopic("letters", 1);
            ChildProcess worker = job.startWorker();
            job.waitForRunningTasks(status -> status.upgrade().featureLevel() >= 3);
            worker.stop();
            ConnectionOptions connection = new ConnectionOptions();
            connection.setOption("--bootstrap-server", cluster.getBootstrapServers());
            Topics topics = Topics.createInternal(job.getApplicationId());
            try (Log log = KafkaLog.connect(connection.createConfig(), job.getApplicationId())) {
                long offset = log.append(new TopicPartition(job.getInputTopic(), 0), new byte[1], new byte[1])
                        .join();
                var inputs = new InputRecords(log, job.getApplicationId());
                var writer = new ControlWriter(log, topics.getControl());
                var firstCommand =
                        new PendingDeadLetters(connection, inputs, new ControlSnapshot(log, topics).getView(), writer);
                RecordDecision decision =
                        inputs.createDecision(new RecordId(job.getInputTopic(), 0, offset), RecordDecision.Action.SKIP);
                firstCommand.addRequest(decision, "letters");
                writer.append(decision).join();
                job.startWorker();
                await().atMost(Duration.ofMinutes(2))
                        .pollInSameThread()
                        .until(() -> InputRecords.hasPassed(inputs.readProgress(0), decision));

                job.runCommand("recover", "dead-letter", "--partition=0", "--dead-letter-topic=letters")
                        .requireExitCode(0);
                assertThat(firstCommand.completeRequest(firstCommand.findRequest(0)))
                        .isEqualTo(PendingDeadLetters.Outcome.COPIED);
            }

            assertThat(new Transactions(cluster, job.getApplicationId())
                            .readTopic("letters", IsolationLevel.READ_COMMITTED))
                    .isNotEmpty()
                    .as("copies of the skipped record")
                    .hasSize(1);
        }
    }
}
