package dev.attest.faults.library;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.config.AttestConfig;
import dev.attest.control.FirstStartOptions;
import dev.attest.faults.process.CommandResult;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.Installation;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/** A payments application with one worker and its own output. Several can share an input. */
final class MigratingApplication implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(2);
    static final long START_MS = 1_700_000_000_000L;

    private final LocalCluster cluster;
    private final Path directory;
    private final PaymentsJob job;
    private final String inputTopic;
    private ChildProcess worker;
    private int startCount;
    private String javaOptions = "";

    /** The input is that of the application {@code inputOwner}, which can be {@code name}. */
    MigratingApplication(LocalCluster cluster, Path directory, String name, String inputOwner, int partitionCount) {
        this.cluster = cluster;
        this.directory = directory;
        inputTopic = inputOwner + "-input";
        job = new PaymentsJob(cluster, directory, name, partitionCount, Duration.ofDays(7), Workload.DEFAULT);
    }

    static LocalCluster startCluster(Path directory) {
        return LocalCluster.start(
                directory.resolve("cluster"), 1, BrokerOptions.createForTests().withProperty("log.retention.ms", "-1"));
    }

    PaymentsJob getJob() {
        return job;
    }

    /** Adds {@code options} to the JVM options of each later worker. */
    void setJavaOptions(String options) {
        javaOptions = options;
    }

    void startWorker(String... options) {
        List<String> command = createCommand("payments", options);
        if (command.stream().noneMatch(option -> option.startsWith("--output="))) {
            command.add("--output=" + job.getOutputTopic());
        }
        command.add("--state-directory=" + job.getStateDirectory(0));
        if (isOriginalStart(command)) {
            command.add("--config=" + writeSharingConfig());
        }
        worker = cluster.startProcess(
                job.getApplicationId() + "-" + startCount++,
                command,
                Map.of("JAVA_OPTS", "-XX:TieredStopAtLevel=1 " + javaOptions));
    }

    /** To save time, tests start a successor together with the original application, whose first start could refuse it. */
    private boolean isOriginalStart(List<String> command) {
        return startCount == 0
                && inputTopic.equals(job.getInputTopic())
                && command.stream().noneMatch(option -> option.matches("--(config|await-cutover|start-from-group).*"));
    }

    private Path writeSharingConfig() {
        try {
            return Files.writeString(
                    directory.resolve(job.getApplicationId() + "-sharing.properties"),
                    AttestConfig.TOPICS_SHARED_WITH + "=" + FirstStartOptions.ANY_APPLICATION);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Waits until the application's consumer group has {@code offset} in partition 0 of the input. */
    void waitForPublishedOffset(long offset) {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(ClusterAdmin.getResult(cluster.getAdmin()
                                .listConsumerGroupOffsets(job.getApplicationId())
                                .partitionsToOffsetAndMetadata()))
                        .hasEntrySatisfying(
                                new TopicPartition(inputTopic, 0),
                                published -> assertThat(published.offset()).isEqualTo(offset)));
    }

    ChildProcess getWorker() {
        return worker;
    }

    String readWorkerLog() {
        return worker.readLog();
    }

    void stopWorker() {
        worker.stop();
    }

    List<String> createCommand(String name, String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                Installation.getLauncher().toString(),
                name,
                "--input=" + inputTopic,
                "--application-id=" + job.getApplicationId(),
                "--bootstrap-server=" + cluster.getBootstrapServers()));
        Collections.addAll(command, arguments);
        return command;
    }

    CommandResult runCommand(String name, String... arguments) {
        return CommandResult.runCommand("", createCommand(name, arguments));
    }

    void runRecover(String... arguments) {
        Stream<String> connection = Stream.of(
                "--application-id=" + job.getApplicationId(), "--bootstrap-server=" + cluster.getBootstrapServers());
        CommandResult.runAttest(Stream.of(Stream.of("recover"), Stream.of(arguments), connection)
                        .flatMap(part -> part)
                        .toArray(String[]::new))
                .requireExitCode(0);
    }

    CommandResult importFiles(List<Path> files, String... options) {
        job.waitForVerdicts();
        List<String> command = createCommand("import", options);
        command.add("--progress-directory=" + directory);
        files.forEach(file -> command.add(file.toString()));
        return CommandResult.runCommand("", command);
    }

    CommandResult importTotals(String rows) throws IOException {
        return importFiles(List.of(Files.writeString(
                Files.createTempFile(directory, "totals", ".csv"),
                "merchant_id,currency,total_minor,payment_count\n" + rows)));
    }

    ExportedState exportState() throws IOException {
        return ExportedState.exportJob(job, Files.createTempDirectory(directory, "backup"));
    }

    CommandResult cutOver(ExportedState backup, String... options) {
        List<String> command = createCommand("cutover", options);
        Collections.addAll(command, "--old-system-stopped", "--positions=" + backup.getPositionsFile());
        return CommandResult.runCommand("", command);
    }

    /** A null {@code partition} selects the merchant's. */
    ProducerRecord<String, String> createPayment(
            Integer partition, String merchant, String id, long amount, long timestampMs) {
        String value = "{\"payment_id\":\"" + id + "\",\"amount_minor\":" + amount + ",\"currency\":\"EUR\"}";
        return new ProducerRecord<>(inputTopic, partition, timestampMs, merchant, value);
    }

    void sendPayment(Integer partition, String merchant, String id, long amount) {
        sendRecords(List.of(createPayment(partition, merchant, id, amount, START_MS)));
    }

    void sendRecords(List<ProducerRecord<String, String>> records) {
        try (var producer = createProducer(Map.of())) {
            for (var record : records) {
                var unused = producer.send(record);
            }
        }
    }

    KafkaProducer<String, String> beginTransaction(String transactionalId) {
        var producer = createProducer(Map.of("transactional.id", transactionalId, "transaction.timeout.ms", 600_000));
        producer.initTransactions();
        producer.beginTransaction();
        return producer;
    }

    /** Returns all results, once there are {@code resultCount}. */
    List<String> readResults(int resultCount) {
        return ExportIT.readResults(cluster, job, resultCount).stream()
                .map(ConsumerRecord::value)
                .toList();
    }

    @Override
    public void close() {
        if (worker != null) {
            worker.kill();
        }
        job.close();
    }

    private KafkaProducer<String, String> createProducer(Map<String, Object> extraSettings) {
        Map<String, Object> settings = new HashMap<>(extraSettings);
        settings.put("bootstrap.servers", cluster.getBootstrapServers());
        return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }
}
