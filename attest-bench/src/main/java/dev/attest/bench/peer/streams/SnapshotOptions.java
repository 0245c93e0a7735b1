package dev.attest.bench.peer.streams;

import java.nio.file.Path;
import java.util.Locale;
import picocli.CommandLine.Option;

/** Names a Kafka Streams application and the directory of a snapshot. */
final class SnapshotOptions {
    @Option(names = "--bootstrap-server", required = true, paramLabel = "HOST:PORT")
    String bootstrapServers = "";

    @Option(names = "--application-id", required = true, paramLabel = "ID", description = "That of Kafka Streams.")
    String applicationId = "";

    @Option(names = "--input", paramLabel = "TOPIC", description = "Default: ${DEFAULT-VALUE}.")
    String inputTopic = "payments";

    @Option(names = "--directory", required = true, paramLabel = "DIRECTORY")
    Path directory = Path.of("");

    String getChangelogTopic(String storeName) {
        return applicationId + "-" + storeName + "-changelog";
    }

    Path getRowFile(String kind, int partition) {
        return directory.resolve(String.format(Locale.ROOT, "%s-%05d.csv.gz", kind, partition));
    }

    Path getPositionsFile() {
        return directory.resolve("positions.csv");
    }
}
