package dev.attest.bench.testbed;

import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The brokers and the division of the machine. Measured workers get the first of the cores that this process may use.
 * The brokers, the load generator and the checker share the others.
 */
public final class Testbed implements AutoCloseable {
    /** With fewer IDs per window, event time would overtake the clock in a long run. */
    private static final long MIN_LIVE_ID_COUNT = 100_000;

    private static final int SEGMENT_BYTES = 64 << 20;

    /**
     * A full segment's time index, at 12 bytes per 4 KiB. A broker maps two sparse files of this size per partition, and
     * read-ahead loads their zeros: with the default of 10 MiB, up to 100 GB of page cache at 2,048 partitions.
     */
    private static final int INDEX_BYTES = 12 * (SEGMENT_BYTES / 4096 + 1);

    private final Path directory;
    private final boolean isTemporary;
    private final Cores allCores = Cores.readAllowed();
    private final Cores workerCores;
    private final Cores otherCores;
    private final LocalCluster cluster;
    private final @Nullable ProxiedListener workerNetwork;
    private final @Nullable ProxiedListener brokerNetwork;

    public Testbed(TestbedOptions options, int brokerCount, int workerCoreCount) throws IOException {
        this(options, brokerCount, workerCoreCount, false, 0);
    }

    /** {@code hasProxy} enables {@link #getWorkerNetwork}. Each fetch of a follower takes {@code replicationDelayMs} longer. */
    public Testbed(
            TestbedOptions options, int brokerCount, int workerCoreCount, boolean hasProxy, long replicationDelayMs)
            throws IOException {
        if (options.liveIdCount < MIN_LIVE_ID_COUNT) {
            throw new IllegalArgumentException(
                    "--live-ids is " + options.liveIdCount + "; expected at least " + MIN_LIVE_ID_COUNT);
        }
        if (options.importedIdCount < 0) {
            throw new IllegalArgumentException("--imported-ids is " + options.importedIdCount + "; expected 0 or more");
        }
        isTemporary = options.directory == null;
        directory = Files.createDirectories(
                        options.directory == null ? Files.createTempDirectory("attest-bench") : options.directory)
                .toAbsolutePath();
        workerCores = allCores.select(0, Math.min(workerCoreCount, Math.max(1, allCores.size() * 2 / 3)));
        otherCores = allCores.select(workerCores.size(), Math.max(1, allCores.size() - workerCores.size()));
        otherCores.confineProcess(ProcessHandle.current());
        System.err.println("workers on cores " + workerCores + "; brokers and clients on " + otherCores + "; logs in "
                + directory);
        BrokerOptions brokers = BrokerOptions.createDefault()
                .withFsync(false)
                .withJvmOptions(List.of("-Xms1g", "-Xmx2g", "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20"))
                // Event time is years behind the clock.
                .withProperty("log.retention.ms", "-1")
                .withProperty("log.segment.bytes", String.valueOf(SEGMENT_BYTES))
                .withProperty("log.index.size.max.bytes", String.valueOf(INDEX_BYTES))
                .withProperty("log.retention.check.interval.ms", "5000")
                .withProperty("log.initial.task.delay.ms", "5000")
                .withProperty("log.segment.delete.delay.ms", "1000")
                // The next three serve Kafka Streams: compaction, its dead members' transactions, shorter sessions.
                .withProperty("log.cleaner.dedupe.buffer.size", String.valueOf(512 << 20))
                .withProperty("transaction.abort.timed.out.transaction.cleanup.interval.ms", "250")
                .withProperty("group.min.session.timeout.ms", "1000");
        Path brokerDirectory = Objects.requireNonNullElse(options.brokerDirectory, directory);
        workerNetwork = hasProxy ? new ProxiedListener(brokerCount, 0) : null;
        if (workerNetwork != null) {
            brokers = workerNetwork.addListener("WORKERS", brokers);
        }
        brokerNetwork = replicationDelayMs > 0 ? new ProxiedListener(brokerCount, replicationDelayMs) : null;
        if (brokerNetwork != null) {
            brokers =
                    brokerNetwork.addListener("BROKERS", brokers).withProperty("inter.broker.listener.name", "BROKERS");
        }
        cluster = LocalCluster.start(brokerDirectory.resolve("brokers-" + brokerCount), brokerCount, brokers);
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    public ProxiedListener getWorkerNetwork() {
        return Objects.requireNonNull(workerNetwork, "the testbed was created without hasProxy");
    }

    String getWorkerBootstrapServers() {
        return workerNetwork == null ? cluster.getBootstrapServers() : workerNetwork.getBootstrapServers();
    }

    public Cores getWorkerCores() {
        return workerCores;
    }

    /** Returns the cores for work that is not measured, such as filling the state. */
    public Cores getAllCores() {
        return allCores;
    }

    /** Runs work that is not measured, while this process and the brokers may also use the workers' cores. */
    public void runOnAllCores(Runnable work) {
        confineBrokersAndClients(allCores);
        try {
            work.run();
        } finally {
            confineBrokersAndClients(otherCores);
        }
    }

    private void confineBrokersAndClients(Cores cores) {
        cores.confineProcess(ProcessHandle.current());
        cluster.getBrokers().forEach(broker -> cores.confineProcess(broker.getHandle()));
    }

    /** Returns the directory for files that belong to this cluster's topics. */
    Path getDirectory() {
        return directory.resolve("jobs-" + cluster.getBrokers().size());
    }

    @Override
    public void close() {
        if (!isTemporary) {
            // The brokers remove the segments of deleted records within their retention check interval.
            Host.sleep(Duration.ofSeconds(7));
        }
        cluster.close();
        Stream.of(workerNetwork, brokerNetwork).filter(Objects::nonNull).forEach(ProxiedListener::close);
        allCores.confineProcess(ProcessHandle.current());
        if (isTemporary) {
            Host.deleteDirectory(directory);
        }
    }
}
