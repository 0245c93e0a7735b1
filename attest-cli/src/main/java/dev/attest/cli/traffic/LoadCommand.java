package dev.attest.cli.traffic;

import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.common.ExitCodes;
import dev.attest.cli.common.JobOptions;
import dev.attest.cli.importer.GeneratedImport;
import dev.attest.config.KafkaScope;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.load.IdStyle;
import dev.attest.harness.load.LoadGenerator;
import dev.attest.harness.load.LoadSettings;
import dev.attest.harness.load.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "load", sortOptions = false, description = "Sends generated payments.")
public final class LoadCommand implements Callable<Integer> {
    private static final long DEFAULT_EVENT_COUNT = 100_000;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--input", paramLabel = "TOPIC", description = "Default: ${DEFAULT-VALUE}.")
    String topic = new JobOptions().inputTopic;

    @Option(
            names = "--count",
            paramLabel = "N",
            description = "Events to send. Default: 100000, or no limit with --duration.")
    @Nullable
    Long eventCount;

    @Option(names = "--duration", paramLabel = "DURATION", description = "Stops after this time.")
    @Nullable
    Duration duration;

    @Option(names = "--rate", paramLabel = "N", description = "Events per second. Default: as fast as possible.")
    double eventsPerSecond = Double.POSITIVE_INFINITY;

    @Option(names = "--threads", paramLabel = "N", description = "Producers. Default: ${DEFAULT-VALUE}.")
    int threadCount = 1;

    @Option(names = "--seed", paramLabel = "N", description = "Equal seeds give equal payments. Default: random.")
    long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

    @Option(names = "--first-index", paramLabel = "N", description = "Continues an earlier run of the same seed.")
    long firstIndex;

    @Mixin
    WorkloadOptions workload = new WorkloadOptions();

    @Option(
            names = "--duplicates",
            paramLabel = "SHARE",
            description = "Repeats of recent and old payments. Default: ${DEFAULT-VALUE}.")
    double duplicateShare = Workload.DEFAULT.duplicateShare();

    @Option(names = "--storms", paramLabel = "SHARE", description = "Bursts that repeat 100 payments. Default: 0.")
    double stormShare;

    @Option(names = "--malformed", paramLabel = "SHARE", description = "Invalid records. Default: 0.")
    double malformedShare;

    @Option(names = "--ids", paramLabel = "STYLE", description = "${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    IdStyle idStyle = IdStyle.UUID;

    @Option(
            names = "--transaction-size",
            paramLabel = "N",
            description = "Events per transaction. Default: no transactions.")
    int transactionSize;

    @Option(names = "--aborts", paramLabel = "SHARE", description = "Transactions to abort. Default: 0.")
    double abortShare;

    @Option(names = "--import", description = "Sends only the IDs, as an import into the running application.")
    boolean isImport;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (isImport) {
            long count = Objects.requireNonNullElse(eventCount, DEFAULT_EVENT_COUNT);
            new GeneratedImport(
                            workload.createWorkload(seed).withIdStyle(idStyle),
                            firstIndex,
                            count,
                            eventsPerSecond,
                            threadCount)
                    .importIds(connection);
            System.out.printf(
                    Locale.ROOT, "Imported %,d IDs. Seed %d, next index %d.%n", count, seed, firstIndex + count);
        } else {
            sendPayments();
        }
        return ExitCodes.SUCCESS;
    }

    private void sendPayments() {
        LoadSettings settings = createSettings();
        try (Admin admin = connection.connectAdmin()) {
            ClusterAdmin.getPartitionCount(admin, topic);
        }
        LoadGenerator generator = LoadGenerator.start(settings);
        if (duration != null) {
            CompletableFuture.delayedExecutor(duration.toMillis(), TimeUnit.MILLISECONDS)
                    .execute(generator::close);
        }
        LoadGenerator.Report report = generator.waitForCompletion();
        double seconds = report.elapsed().toNanos() / 1e9;
        System.out.printf(
                Locale.ROOT,
                "Committed %,d events and aborted %,d in %.1f s (%,.0f/s). Seed %d, next index %d.%n",
                report.committedCount(),
                report.abortedCount(),
                seconds,
                (report.committedCount() + report.abortedCount()) / seconds,
                seed,
                report.nextIndex());
    }

    private LoadSettings createSettings() {
        Workload content = workload.createWorkload(seed)
                .withDuplicateShare(duplicateShare)
                .withStormShare(stormShare)
                .withMalformedShare(malformedShare)
                .withIdStyle(idStyle);
        long defaultCount = duration == null ? DEFAULT_EVENT_COUNT : Long.MAX_VALUE;
        return new LoadSettings(connection.getBootstrapServers(), topic, content)
                .addClientProperties(connection.getClientProperties(KafkaScope.PRODUCER))
                .setRange(firstIndex, Objects.requireNonNullElse(eventCount, defaultCount))
                .setRate(eventsPerSecond)
                .setThreadCount(threadCount)
                .setTransactions(transactionSize, abortShare);
    }
}
