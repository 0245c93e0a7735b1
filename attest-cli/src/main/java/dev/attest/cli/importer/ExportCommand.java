package dev.attest.cli.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.CommittedState;
import dev.attest.cli.ConnectionOptions;
import dev.attest.cli.JobOptions;
import dev.attest.cli.Main;
import dev.attest.config.AttestConfig;
import dev.attest.execution.ApplicationProgram;
import dev.attest.payments.MerchantTotal;
import dev.attest.payments.RestoredTotal;
import dev.attest.payments.Total;
import dev.attest.recovery.ChangelogSource;
import dev.attest.recovery.TaskSnapshot;
import dev.attest.store.CommitPoint;
import dev.attest.store.InputProgress;
import dev.attest.store.StateDirectories;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreDefinition;
import dev.attest.store.StoreOptions;
import dev.attest.store.io.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code attest export}. */
@Command(
        name = "export",
        description =
                "Writes the payment IDs and totals as files for 'attest import', and the input positions that they reflect.",
        footer = {
            "",
            "It reads only Kafka, so the workers can be running or stopped. Each task is exported at one commit, and compared with that commit's digests."
        })
public final class ExportCommand implements Callable<Integer> {
    private static final long BUDGET_BYTES_PER_THREAD = 128 << 20;
    private static final long MIN_HEAP_BYTES_PER_THREAD = 96 << 20;
    private static final long REPORT_INTERVAL_SECONDS = 3;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--directory", required = true, paramLabel = "DIRECTORY", description = "A new or empty directory.")
    Path outputDirectory = Path.of("");

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Tasks that are exported at once. Default: one per core, as far as the heap allows.")
    int threadCount = (int) Math.max(
            1,
            Math.min(
                    Runtime.getRuntime().availableProcessors(),
                    Runtime.getRuntime().maxMemory() / MIN_HEAP_BYTES_PER_THREAD));

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "Exports only the tasks whose number modulo N is --shard.")
    int shardCount = 1;

    @Option(names = "--shard", paramLabel = "INDEX", description = "Default: 0.")
    int shardIndex;

    @Option(
            names = "--input",
            paramLabel = "TOPIC",
            description = "Needed only if the application has had several inputs.")
    String inputTopic = "";

    private final LongAdder idCount = new LongAdder();
    private final LongAdder totalCount = new LongAdder();
    private final Map<Integer, SnapshotPosition> positions = new ConcurrentSkipListMap<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Jobs.checkThreadCount(threadCount);
        if (shardIndex < 0 || shardIndex >= shardCount) {
            throw new IllegalArgumentException(
                    "--shard (" + shardIndex + ") must be from 0 to below --shards (" + shardCount + ")");
        }
        AttestConfig config = connection.createReachableConfig();
        String applicationId = config.getApplicationId();
        ApplicationProgram program = new ApplicationProgram(new JobOptions().createApplication(), applicationId);
        try (ChangelogSource source = TaskReports.openChangelog(config);
                Admin admin = connection.connectAdmin();
                RangeReader reader = new RangeReader(connection);
                ExportDirectory directory = new ExportDirectory(outputDirectory)) {
            exportTasks(source, new ExportSource(source, admin, reader, applicationId), program, directory);
            directory.publishFiles(List.copyOf(positions.values()));
        }
        System.out.printf(
                Locale.ROOT, "Exported %s of %,d tasks to %s%n", describeCounts(), positions.size(), outputDirectory);
        return Main.SUCCESS;
    }

    private void exportTasks(
            ChangelogSource source, ExportSource evidence, ApplicationProgram program, ExportDirectory directory)
            throws IOException, InterruptedException {
        StoreOptions options = StoreOptions.forMemoryBudget(
                Math.min(Runtime.getRuntime().maxMemory() / 3, threadCount * BUDGET_BYTES_PER_THREAD));
        var background = Executors.newScheduledThreadPool(threadCount + 2);
        try (StateDirectory scratch = StateDirectories.open(
                new LocalFileSystem(), directory.resolveStaged("state"), options, background, new SplittableRandom())) {
            List<Jobs.Job> jobs = IntStream.range(0, evidence.getTaskCount())
                    .filter(partition -> partition % shardCount == shardIndex)
                    .<Jobs.Job>mapToObj(partition -> () -> {
                        try (TaskSnapshot snapshot =
                                TaskSnapshot.rebuildTask(source, partition, scratch, program.getStores())) {
                            positions.put(
                                    partition,
                                    writeRows(
                                            snapshot,
                                            evidence,
                                            program,
                                            directory,
                                            partition,
                                            evidence.getTaskCount()));
                        }
                    })
                    .toList();
            var unused = background.scheduleWithFixedDelay(
                    () -> System.out.printf(
                            Locale.ROOT,
                            "%,d of %,d tasks done; %s written%n",
                            positions.size(),
                            jobs.size(),
                            describeCounts()),
                    0,
                    REPORT_INTERVAL_SECONDS,
                    TimeUnit.SECONDS);
            Jobs.runJobs(jobs, threadCount);
        } finally {
            background.shutdown();
            background.awaitTermination(1, TimeUnit.MINUTES);
        }
    }

    private SnapshotPosition writeRows(
            TaskSnapshot snapshot,
            ExportSource evidence,
            ApplicationProgram program,
            ExportDirectory directory,
            int partition,
            int partitionCount)
            throws IOException {
        String idStore = program.getStores().stream()
                .filter(store -> store.kind() == StoreDefinition.Kind.WINDOWED_SET)
                .findFirst()
                .orElseThrow()
                .name();
        CommitPoint commit = snapshot.getCommit();
        InputProgress progress =
                commit == null ? InputProgress.INITIAL : commit.header().progress();
        evidence.checkTask(partition, progress);
        ExportFile ids = new ExportFile(
                directory.resolveStaged(ExportFile.formatName("ids", partition)),
                ExportFile.ID_FIELDS,
                partition,
                partitionCount,
                idCount);
        ExportFile totals = new ExportFile(
                directory.resolveStaged(ExportFile.formatName("totals", partition)),
                ExportFile.TOTAL_FIELDS,
                partition,
                partitionCount,
                totalCount);
        try (ids;
                totals) {
            snapshot.visitMembers(idStore, (merchant, paymentId, timestampSeconds) -> {
                Jobs.checkCancelled();
                ids.writeRow(
                        new String(merchant, UTF_8),
                        new String(paymentId, UTF_8),
                        Long.toString(1000 * timestampSeconds));
            });
            CommittedState state = program.openCommittedState(snapshot.getReader(), commit);
            MerchantTotal.scanTotals(state)
                    .forEach(row -> writeTotal(totals, row, RestoredTotal.fromState(state, partition, row)));
        }
        String idsChecksum = ids.computeChecksum();
        String totalsChecksum = totals.computeChecksum();
        return evidence.createPosition(
                partition,
                progress,
                inputTopic,
                fingerprint -> new TaskContent(
                        program.getTopics().applicationId(),
                        partitionCount,
                        evidence.getWindowSeconds(),
                        evidence.describeOutput(),
                        ids.getRowCount(),
                        idsChecksum,
                        totals.getRowCount(),
                        totalsChecksum,
                        evidence.getImportOffset(progress),
                        fingerprint));
    }

    private static void writeTotal(ExportFile file, MerchantTotal row, RestoredTotal restored) {
        Total opening = restored.opening();
        String absent = restored.isOpeningKnown() ? "" : RowDecoder.UNKNOWN_OPENING;
        file.writeRow(
                row.merchant(),
                row.currency(),
                Long.toString(row.total().totalMinor()),
                Long.toString(row.total().paymentCount()),
                opening == null ? absent : Long.toString(opening.totalMinor()),
                opening == null ? absent : Long.toString(opening.paymentCount()));
    }

    private String describeCounts() {
        return String.format(Locale.ROOT, "%,d payment IDs and %,d totals", idCount.sum(), totalCount.sum());
    }
}
