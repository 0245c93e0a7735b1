package dev.attest.cli.cluster;

import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.common.ExitCodes;
import dev.attest.cli.common.JobOptions;
import dev.attest.cli.common.TextTable;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "cluster",
        description = "Runs Kafka brokers and payments workers on this machine.",
        subcommands = BrokerCommand.class)
public final class ClusterCommand {
    @Command(
            name = "start",
            description =
                    "Starts brokers and workers on loopback, and returns when they are ready. A directory keeps its data.")
    void startCluster(
            @Option(
                            names = "--directory",
                            paramLabel = "DIRECTORY",
                            required = true,
                            description = "Holds all data and logs.")
                    Path givenDirectory,
            @Mixin BrokerFlags brokers,
            @Option(names = "--workers", paramLabel = "N", defaultValue = "3", description = "Default: 3.")
                    int workerCount,
            @Option(names = "--partitions", paramLabel = "N", defaultValue = "16", description = "Default: 16.")
                    int partitionCount)
            throws IOException {
        BrokerOptions options = brokers.createOptions();
        if (workerCount < 0 || partitionCount < 1) {
            throw new IllegalArgumentException("--workers (" + workerCount + ") must be at least 0, and --partitions ("
                    + partitionCount + ") at least 1");
        }
        Path directory = createDirectory(givenDirectory);
        ClusterProcesses recorded = new ClusterProcesses(directory);
        if (recorded.listNames().stream()
                .anyMatch(name -> recorded.findProcess(name).isPresent())) {
            throw new IllegalArgumentException(
                    "a cluster is running in " + directory + ": run attest cluster stop first");
        }
        ClusterPorts ports = ClusterPorts.allocate(brokers.port, brokers.brokerCount, workerCount);
        // Until the process IDs are saved, nothing else could stop the children after an error or an interrupt.
        Thread cleanup =
                new Thread(() -> ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly));
        Runtime.getRuntime().addShutdownHook(cleanup);
        LocalCluster cluster = LocalCluster.start(
                directory, ports.brokers(), ports.controllers(), options, ChildProcess.Lifetime.DETACHED);
        Map<String, ChildProcess> processes =
                PaymentsCluster.startJob(cluster, directory, partitionCount, ports.workers());
        cluster.getNodes()
                .forEach(node -> processes.put(
                        "broker-" + node.nodeId(), cluster.getBrokers().get(node.nodeId())));
        recorded.saveProcesses(processes);
        Runtime.getRuntime().removeShutdownHook(cleanup);
        System.out.println("Ready: " + brokers.brokerCount + " brokers and " + workerCount
                + " workers. Bootstrap servers: " + cluster.getBootstrapServers());
    }

    @Command(name = "stop", description = "Stops the workers, then the brokers. The data stays.")
    void stopCluster(@Option(names = "--directory", paramLabel = "DIRECTORY", required = true) Path directory)
            throws IOException {
        ClusterProcesses processes = openCluster(directory);
        processes.stopProcesses("worker");
        processes.stopProcesses("broker");
        System.out.println("Stopped.");
    }

    @Command(name = "status", description = "Lists the processes. Exits with 1 unless all are running.")
    int printStatus(@Option(names = "--directory", paramLabel = "DIRECTORY", required = true) Path directory)
            throws IOException {
        ClusterProcesses processes = openCluster(directory);
        TextTable table = new TextTable("PROCESS", "STATE", "PID");
        boolean isEveryProcessRunning = true;
        for (String name : processes.listNames()) {
            Optional<Long> pid = processes.findProcess(name).map(ProcessHandle::pid);
            table.addRow(name, pid.isPresent() ? "running" : "stopped", pid.orElse(null));
            isEveryProcessRunning &= pid.isPresent();
        }
        System.out.print(table);
        return isEveryProcessRunning ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
    }

    @Command(
            name = "create-topics",
            description = "Creates the job's input and output topics on any cluster, with its default replication.")
    void createTopics(
            @Mixin ConnectionOptions connection,
            @Mixin JobOptions job,
            @Option(names = "--partitions", paramLabel = "N", required = true) int partitionCount) {
        try (Admin admin = connection.connectAdmin()) {
            PaymentsCluster.createTopics(admin, job, partitionCount);
        }
    }

    private static Path createDirectory(Path directory) {
        try {
            return Files.createDirectories(directory).toRealPath();
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot create --directory " + directory + ": " + e, e);
        }
    }

    private static ClusterProcesses openCluster(Path directory) throws IOException {
        if (!Files.isDirectory(directory)
                || new ClusterProcesses(directory).listNames().isEmpty()) {
            throw new IllegalArgumentException("no cluster was started in " + directory);
        }
        return new ClusterProcesses(directory.toRealPath());
    }
}
