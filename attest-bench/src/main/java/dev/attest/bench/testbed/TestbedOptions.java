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
            names = "--directory",
            description =
                    "Keeps the filled state and the logs, for reuse by a later run (default: a temporary directory).")
    @Nullable
    Path directory;

    @Option(names = "--broker-directory", description = "Holds the brokers' data (default: in --directory).")
    @Nullable
    Path brokerDirectory;
}
