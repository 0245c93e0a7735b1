package dev.attest.cli.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.Partitioner;
import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.common.ExitCodes;
import dev.attest.config.ConfigurationException;
import dev.attest.migration.ImportSession;
import dev.attest.migration.Importer;
import dev.attest.migration.Jobs;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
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
            description = "How long the workers or Kafka may make no progress. Default: 2m.")
    Duration timeout = ImportSession.DEFAULT_TIMEOUT;

    @Option(names = "--threads", paramLabel = "N", description = "Files that are read at once. Default: one per core.")
    int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--dry-run", description = "Only validates the files. Needs no broker.")
    boolean isDryRun;

    @Option(
            names = Importer.ABANDON_OPTION,
            description =
                    "Imports nothing. Closes the killed or failed imports from these paths, and lets a cut-over pass without their unsent rows.")
    boolean isAbandoning;

    @Parameters(
            arity = "1..*",
            paramLabel = "FILE",
            description = "CSV with a header line if the name ends with .csv or .tsv, otherwise JSON Lines.")
    List<Path> files = new ArrayList<>();

    private final PrintWriter output = new PrintWriter(System.out, true, UTF_8);

    @Override
    public Integer call() throws IOException, InterruptedException {
        Jobs.checkThreadCount(threadCount);
        if (!Partitioner.HASHES.contains(partitioner)) {
            throw new ConfigurationException(
                    "--partitioner is " + partitioner + "; expected one of " + Partitioner.HASHES);
        }
        if (isDryRun && isAbandoning) {
            throw new ConfigurationException("expected at most one of --dry-run and " + Importer.ABANDON_OPTION);
        }
        if (isDryRun) {
            Importer.validateFiles(files, threadCount, output);
            return ExitCodes.SUCCESS;
        }
        try (KafkaCluster cluster = KafkaCluster.connectForImport(connection, timeout)) {
            var request = new Importer.Request(
                    cluster.getApplicationId(),
                    inputTopic,
                    files,
                    partitioner,
                    progressDirectory,
                    timeout,
                    threadCount);
            if (isAbandoning) {
                Importer.abandonFiles(cluster, request, output);
            } else {
                Importer.importFiles(cluster, request, output);
            }
        }
        return ExitCodes.SUCCESS;
    }
}
