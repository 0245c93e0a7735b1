package dev.attest.harness.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;

/**
 * One KRaft broker, which is also a controller if {@code voters} lists its {@code nodeId}.
 *
 * @param directory holds server.properties, broker.log and the data
 * @param voters the value of {@code controller.quorum.voters}, such as {@code 0@host:9093,1@other:9093}
 * @param brokerCount the size of the whole cluster, which determines the replication factor
 */
public record BrokerNode(
        Path directory,
        String clusterId,
        int nodeId,
        String bindHost,
        String advertisedHost,
        int port,
        String voters,
        int brokerCount,
        BrokerOptions options) {
    private static final Duration FORMAT_TIMEOUT = Duration.ofMinutes(3);

    /** Writes server.properties, formats the data directory if it is new, and returns the unstarted broker. */
    public ChildProcess prepareProcess(ChildProcess.Lifetime lifetime) {
        String configFile = writeConfigFile().toString();
        if (!Files.exists(getDataDirectory().resolve("meta.properties"))) {
            List<String> arguments = List.of(
                    "-XX:TieredStopAtLevel=1",
                    "kafka.tools.StorageTool",
                    "format",
                    "--cluster-id=" + clusterId,
                    "--config=" + configFile);
            ChildProcess formatter = createProcess(arguments, ChildProcess.Lifetime.ATTACHED);
            if (formatter.start().waitForExit(FORMAT_TIMEOUT) != 0) {
                formatter.requireAlive();
            }
        }
        return createProcess(List.of("kafka.Kafka", configFile), lifetime);
    }

    public Path getDataDirectory() {
        return directory.resolve("data");
    }

    private ChildProcess createProcess(List<String> arguments, ChildProcess.Lifetime lifetime) {
        List<String> command = new ArrayList<>(List.of(
                ChildProcess.getJavaExecutable(),
                "--enable-native-access=ALL-UNNAMED",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-Dorg.slf4j.simpleLogger.showDateTime=true",
                "-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS"));
        command.addAll(options.jvmOptions());
        command.addAll(List.of("-cp", options.classPath()));
        command.addAll(arguments);
        return new ChildProcess(command, Map.of(), directory.resolve("broker.log"), lifetime);
    }

    private Path writeConfigFile() {
        Properties properties = new Properties();
        addIdentity(properties);
        addReplication(properties);
        addTuning(properties);
        options.properties()
                .forEach((name, value) ->
                        properties.put(name, value.replace("{default}", properties.getProperty(name, ""))));
        Path file = directory.resolve("server.properties");
        try {
            Files.createDirectories(directory);
            try (var output = Files.newOutputStream(file)) {
                properties.store(output, null);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return file;
    }

    private void addIdentity(Properties properties) {
        Optional<String> controllerListener = Arrays.stream(voters.split(","))
                .filter(voter -> voter.startsWith(nodeId + "@"))
                .findFirst()
                .map(voter -> ",CONTROLLER://" + bindHost + voter.substring(voter.lastIndexOf(':')));
        properties.put("node.id", Integer.toString(nodeId));
        properties.put("process.roles", controllerListener.isPresent() ? "broker,controller" : "broker");
        properties.put("controller.quorum.voters", voters);
        properties.put("controller.listener.names", "CONTROLLER");
        properties.put("listeners", "PLAINTEXT://" + bindHost + ":" + port + controllerListener.orElse(""));
        properties.put("advertised.listeners", "PLAINTEXT://" + advertisedHost + ":" + port);
        properties.put("log.dirs", getDataDirectory().toAbsolutePath().toString());
    }

    private void addReplication(Properties properties) {
        String replicationFactor = Integer.toString(Math.min(3, brokerCount));
        String minInSyncReplicas = Integer.toString(Math.min(2, brokerCount));
        properties.put("default.replication.factor", replicationFactor);
        properties.put("offsets.topic.replication.factor", replicationFactor);
        properties.put("transaction.state.log.replication.factor", replicationFactor);
        properties.put("min.insync.replicas", minInSyncReplicas);
        properties.put("transaction.state.log.min.isr", minInSyncReplicas);
        properties.put("auto.create.topics.enable", "false");
        if (options.fsync()) {
            properties.put("log.flush.interval.messages", "1");
        }
    }

    private void addTuning(Properties properties) {
        properties.put("add.partitions.to.txn.retry.backoff.ms", "2");
        properties.put("add.partitions.to.txn.retry.backoff.max.ms", "2000");
        properties.put("num.replica.fetchers", "4");
        properties.put("num.io.threads", "16");
        properties.put("broker.session.timeout.ms", "3000");
        properties.put("broker.heartbeat.interval.ms", "500");
        // A transaction coordinator waits this long for a silent broker before it sends a marker to the new leader.
        properties.put("request.timeout.ms", "3000");
        properties.put("socket.connection.setup.timeout.ms", "1000");
        // A follower that reaches the controller but not its leader blocks writes until it leaves the in-sync replicas.
        properties.put("replica.lag.time.max.ms", "6000");
        properties.put("controller.socket.timeout.ms", "3000");
        // A follower that asks a new leader before it has learnt of its election blocks writes for this time.
        properties.put("replica.fetch.backoff.ms", "50");
        // With large packets, the default buffers drop some, and each retransmission timeout takes 200 ms. -1 lets the
        // kernel size them.
        properties.put("socket.receive.buffer.bytes", "-1");
        properties.put("socket.send.buffer.bytes", "-1");
        properties.put("replica.socket.receive.buffer.bytes", "-1");
        // The next four shorten start-up and fit a small heap.
        properties.put("offsets.topic.num.partitions", Integer.toString(brokerCount));
        properties.put("transaction.state.log.num.partitions", Integer.toString(4 * brokerCount));
        properties.put("group.initial.rebalance.delay.ms", "0");
        properties.put("log.cleaner.dedupe.buffer.size", Integer.toString(16 << 20));
    }
}
