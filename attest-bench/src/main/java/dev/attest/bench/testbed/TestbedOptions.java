package dev.attest.bench.testbed;

import dev.attest.bench.system.SystemOptions;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that both benchmarks share. */
public final class TestbedOptions {
    @Mixin
    public SystemOptions systems = new SystemOptions();

    @Option(
            names = "--live-ids",
            defaultValue = "2000000",
            description = "Payment IDs in the state, all workers together (default: ${DEFAULT-VALUE}).")
    public long liveIdCount;

    @Option(
            names = "--imported-ids",
            paramLabel = "N",
            description =
                    "IDs that are bulk-loaded before --live-ids, which is much faster. Event time is then the clock, so no ID expires. Flink has no import and keeps the smaller state (default: 0).")
    public long importedIdCount;

    @Option(names = "--table", paramLabel = "FILE", description = "Receives the table, again after each measurement.")
    public @Nullable Path tableFile;

    @Option(
            names = "--directory",
            description =
                    "Keeps the filled state and the logs, for reuse by a later run (default: a temporary directory).")
    @Nullable
    Path directory;

    @Option(names = "--broker-directory", description = "Holds the brokers' data (default: in --directory).")
    @Nullable
    Path brokerDirectory;
}
