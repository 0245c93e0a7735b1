package dev.attest.harness.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.Uuid;

/**
 * Brokers on loopback, one process each, and any other processes that should end with them. Broker IDs start at 0;
 * the first three brokers are also the controllers. A directory that held a cluster before keeps its data.
 */
public final class LocalCluster implements AutoCloseable {
    /** The transactional ID that the start of a cluster initializes. It never writes. */
    public static final String TRANSACTIONAL_ID = "local-cluster";

    private static final String HOST = "127.0.0.1";
    private static final int MAX_CONTROLLER_COUNT = 3;

    private final Path directory;
    private final ChildProcess.Lifetime lifetime;
    private final List<BrokerNode> nodes = new ArrayList<>();
    private final List<ChildProcess> brokers;
    private final List<ChildProcess> otherProcesses = new ArrayList<>();
    private final Admin admin;

    private LocalCluster(
            Path directory,
            List<Integer> ports,
            List<Integer> controllerPorts,
            BrokerOptions options,
            ChildProcess.Lifetime lifetime) {
        this.directory = directory;
        this.lifetime = lifetime;
        String clusterId = readOrCreateClusterId(directory);
        String voters = IntStream.range(0, controllerPorts.size())
                .mapToObj(id -> id + "@" + HOST + ":" + controllerPorts.get(id))
                .collect(Collectors.joining(","));
        for (int id = 0; id < ports.size(); id++) {
            int port = ports.get(id);
            nodes.add(new BrokerNode(
                    directory.resolve("broker-" + id),
                    clusterId,
                    id,
                    HOST,
                    HOST,
                    port,
                    voters,
                    ports.size(),
                    expandPlaceholders(options, id, port)));
        }
        brokers = nodes.parallelStream()
                .map(node -> node.prepareProcess(lifetime))
                .toList();
        admin = Admin.create(Map.of(
                "bootstrap.servers", getBootstrapServers(),
                "reconnect.backoff.max.ms", 100,
                "retry.backoff.max.ms", 100));
    }

    /** Starts brokers on free ports and returns when they accept transactions. They end when this JVM ends. */
    public static LocalCluster start(Path directory, int brokerCount, BrokerOptions options) {
        List<Integer> ports =
                Stream.generate(FreePorts::choosePort).limit(brokerCount).toList();
        return start(directory, ports, options, ChildProcess.Lifetime.ATTACHED);
    }

    /** Starts one broker for each of {@code ports} and returns when they accept transactions. */
    public static LocalCluster start(
            Path directory, List<Integer> ports, BrokerOptions options, ChildProcess.Lifetime lifetime) {
        List<Integer> controllerPorts = Stream.generate(FreePorts::choosePort)
                .limit(countControllers(ports.size()))
                .toList();
        return start(directory, ports, controllerPorts, options, lifetime);
    }

    /** Like the method above, with a port for each of the {@linkplain #countControllers controllers}. */
    public static LocalCluster start(
            Path directory,
            List<Integer> ports,
            List<Integer> controllerPorts,
            BrokerOptions options,
            ChildProcess.Lifetime lifetime) {
        LocalCluster cluster = new LocalCluster(directory, ports, controllerPorts, options, lifetime);
        try {
            cluster.brokers.forEach(ChildProcess::start);
            cluster.waitForBrokers();
            // The first lookup of a transaction coordinator creates __transaction_state.
            ClusterAdmin.getResult(
                    cluster.admin.fenceProducers(List.of(TRANSACTIONAL_ID)).all());
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /** Returns how many of {@code brokerCount} brokers are also controllers. */
    public static int countControllers(int brokerCount) {
        return Math.min(MAX_CONTROLLER_COUNT, brokerCount);
    }

    /** Waits until every broker is registered and unfenced, for example after a restart. */
    public void waitForBrokers() {
        DescribeClusterOptions options = new DescribeClusterOptions().timeoutMs(1000);
        ClusterAdmin.waitUntil("the brokers in " + directory, () -> {
            brokers.forEach(ChildProcess::requireAlive);
            return nodes.stream().allMatch(node -> isListening(node.port()))
                    && ClusterAdmin.getResult(admin.describeCluster(options).nodes())
                                    .size()
                            == brokers.size();
        });
    }

    public String getBootstrapServers() {
        return nodes.stream().map(node -> HOST + ":" + node.port()).collect(Collectors.joining(","));
    }

    /** Returns a client that this cluster closes. */
    public Admin getAdmin() {
        return admin;
    }

    /** Returns the broker processes, indexed by broker ID. */
    public List<ChildProcess> getBrokers() {
        return brokers;
    }

    /** Returns each broker's port and directories, indexed by broker ID. */
    public List<BrokerNode> getNodes() {
        return Collections.unmodifiableList(nodes);
    }

    /** Creates a topic with replication factor min(3, broker count) and waits for its leaders. */
    public void createTopic(String topic, int partitionCount) {
        ClusterAdmin.createTopic(admin, topic, partitionCount, Map.of());
    }

    /** Starts a process, such as a worker, that logs to {@code <name>.log} and is killed by {@link #close}. */
    public synchronized ChildProcess startProcess(String name, List<String> command, Map<String, String> environment) {
        ChildProcess process = new ChildProcess(command, environment, directory.resolve(name + ".log"), lifetime);
        otherProcesses.add(process);
        return process.start();
    }

    /** Kills every process. The directory stays. */
    @Override
    public synchronized void close() {
        admin.close(Duration.ZERO);
        otherProcesses.forEach(ChildProcess::kill);
        brokers.forEach(ChildProcess::kill);
    }

    /** Connects, because a probe that binds {@code port} can take it from a broker that is starting. */
    private static boolean isListening(int port) {
        try (Socket unused = new Socket(InetAddress.getAllByName(HOST)[0], port)) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static BrokerOptions expandPlaceholders(BrokerOptions options, int id, int port) {
        BrokerOptions expanded = options;
        for (Map.Entry<String, String> property : options.properties().entrySet()) {
            String value =
                    property.getValue().replace("{id}", Integer.toString(id)).replace("{port}", Integer.toString(port));
            expanded = expanded.withProperty(property.getKey(), value);
        }
        return expanded;
    }

    private static String readOrCreateClusterId(Path directory) {
        Path file = directory.resolve("cluster-id");
        try {
            if (!Files.exists(file)) {
                Files.createDirectories(directory);
                Files.writeString(file, Uuid.randomUuid().toString());
            }
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
