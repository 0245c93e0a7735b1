package dev.attest.cli.cluster;

import dev.attest.harness.cluster.BrokerNode;
import dev.attest.harness.cluster.ChildProcess;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "broker",
        description =
                "Runs one broker of a test cluster that spans machines, in the foreground, without authentication.")
final class BrokerCommand implements Runnable {
    @Option(
            names = "--directory",
            paramLabel = "DIRECTORY",
            required = true,
            description = "Holds the data and broker.log.")
    Path directory = Path.of("");

    @Option(names = "--node-id", paramLabel = "ID", required = true)
    int nodeId;

    @Option(
            names = "--voters",
            paramLabel = "ID@HOST:PORT,...",
            required = true,
            description = "The brokers that are also controllers, with their controller ports.")
    String voters = "";

    @Option(names = "--bind", paramLabel = "HOST", description = "Default: ${DEFAULT-VALUE}.")
    String bindHost = "127.0.0.1";

    @Option(
            names = "--advertise",
            paramLabel = "HOST",
            description = "The name that clients connect to. Default: --bind.")
    @Nullable
    String advertisedHost;

    @Mixin
    BrokerFlags flags = new BrokerFlags();

    @Override
    public void run() {
        // Every broker derives the same cluster ID from the voters.
        UUID digest = UUID.nameUUIDFromBytes(voters.getBytes(StandardCharsets.UTF_8));
        String clusterId = new Uuid(digest.getMostSignificantBits() >>> 1, digest.getLeastSignificantBits()).toString();
        BrokerNode node = new BrokerNode(
                directory,
                clusterId,
                nodeId,
                bindHost,
                Objects.requireNonNullElse(advertisedHost, bindHost),
                flags.port,
                voters,
                flags.brokerCount,
                flags.createOptions());
        ChildProcess broker =
                node.prepareProcess(ChildProcess.Lifetime.ATTACHED).start();
        Runtime.getRuntime().addShutdownHook(new Thread(broker::stop));
        System.out.println("Broker " + nodeId + " has process ID "
                + broker.getHandle().pid() + " and logs to " + broker.getLogFile());
        if (broker.waitForExit(Duration.ofMillis(Long.MAX_VALUE)) != 0) {
            broker.requireAlive();
        }
    }
}
