package dev.attest.cli.cluster;

import dev.attest.harness.cluster.BrokerOptions;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code cluster start} and {@code cluster broker} share. */
final class BrokerFlags {
    @Option(names = "--brokers", paramLabel = "N", description = "Brokers in the cluster. Default: ${DEFAULT-VALUE}.")
    int brokerCount = 3;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "The port of the first broker on this machine. Default: ${DEFAULT-VALUE}.")
    int port = 9092;

    // It shortens each commit by the brokers' syncs. It is off because local replicas lose power together.
    // Turn it on for throwaway data, or for brokers on separate machines (journal/kafka-checks.md).
    @Option(
            names = "--no-fsync",
            description = "Faster, but a power loss on all replicas of a partition loses commits.")
    boolean isFsyncDisabled;

    @Option(names = "--broker-heap", paramLabel = "SIZE", description = "Such as 4g. Default: 1g.")
    @Nullable
    String heapSize;

    @Option(
            names = "--broker-property",
            paramLabel = "NAME=VALUE",
            description = "Overrides a broker property. Repeatable.")
    Map<String, String> properties = new LinkedHashMap<>();

    BrokerOptions createOptions() {
        if (brokerCount < 1 || port < 1 || port > 0xffff) {
            throw new IllegalArgumentException(
                    "--brokers (" + brokerCount + ") must be at least 1, and --port (" + port + ") from 1 to 65535");
        }
        BrokerOptions options = BrokerOptions.createDefault().withFsync(!isFsyncDisabled);
        for (Map.Entry<String, String> property : properties.entrySet()) {
            options = options.withProperty(property.getKey(), property.getValue());
        }
        return heapSize == null
                ? options
                : options.withJvmOptions(
                        Stream.concat(options.jvmOptions().stream(), Stream.of("-Xms" + heapSize, "-Xmx" + heapSize))
                                .toList());
    }
}
