package dev.attest.cli.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.common.ExitCodes;
import dev.attest.migration.Exporter;
import dev.attest.migration.Jobs;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code attest export}. */
@Command(
        name = "export",
        description =
                "Writes the payment IDs and totals as files for 'attest import', and the input positions that they reflect.",
        footer = {
            "",
            "It reads only Kafka and the snapshot store, so the workers can be running or stopped. Each task is exported at one commit, and compared with that commit's digests."
        })
public final class ExportCommand implements Callable<Integer> {

    private static final long MIN_HEAP_BYTES_PER_THREAD = 96 << 20;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--directory", required = true, paramLabel = "DIRECTORY", description = "A new or empty directory.")
    Path outputDirectory = Path.of("");

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Tasks that are exported at once. Default: one per core, as far as the heap allows.")
    int threadCount = (int) Math.max(
            1,
            Math.min(
                    Runtime.getRuntime().availableProcessors(),
                    Runtime.getRuntime().maxMemory() / MIN_HEAP_BYTES_PER_THREAD));

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "Exports only the tasks whose number modulo N is --shard.")
    int shardCount = 1;

    @Option(names = "--shard", paramLabel = "INDEX", description = "Default: 0.")
    int shardIndex;

    @Option(
            names = "--input",
            paramLabel = "TOPIC",
            description = "Needed only if the application has had several inputs.")
    String inputTopic = "";

    @Override
    public Integer call() throws IOException, InterruptedException {
        Jobs.checkThreadCount(threadCount);
        if (shardIndex < 0 || shardIndex >= shardCount) {
            throw new IllegalArgumentException(
                    "--shard (" + shardIndex + ") must be from 0 to below --shards (" + shardCount + ")");
        }
        try (KafkaCluster cluster = new KafkaCluster(connection)) {
            var request = new Exporter.Request(
                    cluster.getApplicationId(), inputTopic, outputDirectory, shardCount, shardIndex, threadCount);
            Exporter.exportState(cluster, request, new PrintWriter(System.out, true, UTF_8));
        }
        return ExitCodes.SUCCESS;
    }
}
