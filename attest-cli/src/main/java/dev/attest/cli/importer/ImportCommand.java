package dev.attest.cli.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.cli.ConnectionOptions;
import dev.attest.cli.Main;
import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.config.KafkaScope;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code attest import}. */
@Command(
        name = "import",
        description = "Loads seen payment IDs and opening totals into a running payments application.",
        footer = {
            "",
            "A row is an ID (merchant_id, payment_id, and timestamp_ms or timestamp) or a total (merchant_id, currency,"
                    + " total_minor, payment_count). Either can have a partition. An interrupted import resumes, and"
                    + " importing a row again changes nothing."
        })
public final class ImportCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(
            names = "--input",
            paramLabel = "TOPIC",
            description = "The payments that --partitioner is checked against. Default: ${DEFAULT-VALUE}.")
    String inputTopic = "payments";

    @Option(
            names = "--partitioner",
            paramLabel = "NAME",
            description =
                    "The one that the payments' producers use: murmur2 (Java, the default), crc32 (librdkafka) or fnv1a (Sarama).")
    Partitioner partitioner = Partitioner.MURMUR2;

    @Option(
            names = "--progress-directory",
            paramLabel = "DIRECTORY",
            description = "Holds the resume points. Default: the working directory.")
    Path progressDirectory = Path.of("");

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "How long the workers may make no progress. Default: 2m.")
    Duration timeout = Duration.ofMinutes(2);

    @Option(names = "--dry-run", description = "Only validates the files. Needs no broker.")
    boolean isDryRun;

    @Parameters(
            arity = "1..*",
            paramLabel = "FILE",
            description = "CSV with a header line if the name ends with .csv or .tsv, otherwise JSON Lines.")
    List<Path> files = new ArrayList<>();

    private final PrintWriter output = new PrintWriter(System.out, true, UTF_8);

    @Override
    public Integer call() throws IOException, InterruptedException {
        for (Path file : files) {
            if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
                throw new ConfigurationException(file + " is not a readable, regular file");
            }
        }
        if (isDryRun) {
            for (Path file : files) {
                new FileImport(file, output).validateRows();
            }
            return Main.SUCCESS;
        }
        AttestConfig config = connection.createConfig();
        try (Admin admin = Admin.create(connection.getClientProperties(KafkaScope.ADMIN))) {
            return importFiles(config, ImportTopic.open(admin, config.getApplicationId()));
        } catch (ExecutionException e) {
            throw new KafkaException(
                    "A request to " + connection.getBootstrapServers() + " failed: " + e.getCause(), e);
        }
    }

    private int importFiles(AttestConfig config, ImportTopic topic)
            throws IOException, InterruptedException, ExecutionException {
        int partitionCount = topic.getPartitionCount();
        int inputPartitionCount = ImportTopic.describeTopic(topic.admin(), inputTopic, "check --input")
                .partitions()
                .size();
        if (inputPartitionCount != partitionCount) {
            throw new ConfigurationException("Topic " + inputTopic + " has " + inputPartitionCount
                    + " partitions, but the application has " + partitionCount + " tasks; check --input");
        }
        String mismatch = PartitionerCheck.findMismatch(
                partitioner, PartitionerCheck.sampleRecords(config, inputTopic, partitionCount), partitionCount);
        List<ResumePoint> resumePoints = new ArrayList<>();
        try (Producer<byte[], byte[]> producer = createProducer(connection)) {
            ImportWriter sender =
                    new ImportWriter(producer, topic.description().name(), partitionCount, partitioner, mismatch);
            for (Path file : files) {
                ResumePoint resumePoint = new ResumePoint(
                        progressDirectory, file, topic.description().topicId() + "/" + partitioner);
                resumePoints.add(resumePoint);
                new FileImport(file, output).sendRows(sender, resumePoint);
            }
        }
        if (!topic.waitUntilApplied(timeout, output)) {
            throw new IllegalStateException("All rows are in topic "
                    + topic.description().name() + ", but the workers applied none of the rest for "
                    + timeout.toSeconds() + " s. Check 'attest status', then run this command again to wait for them");
        }
        for (ResumePoint resumePoint : resumePoints) {
            resumePoint.delete();
        }
        output.println("The workers have committed all rows.");
        return Main.SUCCESS;
    }

    static Producer<byte[], byte[]> createProducer(ConnectionOptions connection) {
        Map<String, Object> settings = connection.getClientProperties(KafkaScope.PRODUCER);
        settings.putIfAbsent("compression.type", "lz4");
        return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }
}
