package dev.attest.cli.recover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.common.ControlSnapshot;
import dev.attest.control.ControlRecord.RecordDecision;
import dev.attest.control.ControlWriter;
import dev.attest.execution.DeadLetters;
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
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** This package gives access to {@link PendingDeadLetters}, so a second command can run between two steps of the first. */
class ConcurrentDeadLetterIT {
    @TempDir
    Path directory;

    @Test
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
                var lateCommand =
                        new PendingDeadLetters(connection, inputs, new ControlSnapshot(log, topics).getView(), writer);
                RecordDecision decision =
                        inputs.createDecision(new RecordId(job.getInputTopic(), 0, offset), RecordDecision.Action.SKIP);
                firstCommand.addRequest(decision, "letters");
                writer.append(decision).join();
                job.startWorker();
                await().atMost(Duration.ofMinutes(2))
                        .pollInSameThread()
                        .until(() -> InputRecords.hasPassed(inputs.readProgress(0), decision));

                abortCopy(connection, inputs.findRecord(decision).get(0));
                job.runCommand("recover", "dead-letter", "--partition=0", "--dead-letter-topic=letters")
                        .requireExitCode(0);
                assertThatThrownBy(() -> lateCommand.addRequest(decision, "letters"))
                        .hasMessageContaining("already processed");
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

    /** Leaves what a command leaves that is killed before its commit. */
    private static void abortCopy(ConnectionOptions connection, ConsumerRecord<byte[], byte[]> source) {
        Map<String, Object> settings =
                Map.of("bootstrap.servers", connection.getBootstrapServers(), "transactional.id", "killed");
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            producer.initTransactions();
            producer.beginTransaction();
            DeadLetters.writeCopy(source, null, "aborted", (key, value, headers) -> {
                var unused = producer.send(new ProducerRecord<>("letters", 0, key, value, headers));
            });
            producer.flush();
            producer.abortTransaction();
        }
    }
}
