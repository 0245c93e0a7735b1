package dev.attest.migration;

import dev.attest.api.CommittedState;
import dev.attest.execution.ApplicationProgram;
import dev.attest.execution.ErasureTombstones;
import dev.attest.payments.MerchantTotal;
import dev.attest.payments.Payments;
import dev.attest.payments.RestoredTotal;
import dev.attest.payments.Total;
import dev.attest.recovery.ChangelogSource;
import dev.attest.recovery.TaskSnapshot;
import dev.attest.store.CommitPoint;
import dev.attest.store.InputProgress;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreDefinition;
import dev.attest.store.StoreOptions;
import dev.attest.store.engine.StateDirectories;
import dev.attest.store.io.LocalFileSystem;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Rebuilds tasks from the changelog, and writes their rows as a {@link Backup}. It writes nothing to Kafka. */
public final class Exporter {
    /**
     * Selects the tasks whose number modulo {@code shardCount} is {@code shardIndex}.
     *
     * @param inputTopic used only if the application has had several inputs
     */
    public record Request(
            String applicationId,
            String inputTopic,
            Path outputDirectory,
            int shardCount,
            int shardIndex,
            int threadCount) {}

    private static final long BUDGET_BYTES_PER_THREAD = 128 << 20;
    private static final long REPORT_INTERVAL_SECONDS = 3;

    private final Request request;
    private final PrintWriter output;
    private final LongAdder idCount = new LongAdder();
    private final LongAdder totalCount = new LongAdder();
    private final Map<Integer, List<SnapshotPosition>> positions = new ConcurrentSkipListMap<>();

    private Exporter(Request request, PrintWriter output) {
        this.request = request;
        this.output = output;
    }

    public static void exportState(Cluster cluster, Request request, PrintWriter output)
            throws IOException, InterruptedException {
        Exporter exporter = new Exporter(request, output);
        // Only the stores of this definition are used.
        var program = new ApplicationProgram(
                Payments.createApplication("input", "output", Duration.ofDays(7)), request.applicationId());
        try (ChangelogSource source = cluster.openChangelog(request.applicationId());
                ExportDirectory directory = new ExportDirectory(request.outputDirectory())) {
            exporter.exportTasks(
                    source, new ExportSource(source, cluster, request.applicationId()), program, directory);
            directory.publishFiles(
                    exporter.positions.values().stream().flatMap(List::stream).toList());
        }
        output.printf(
                Locale.ROOT,
                "Exported %s of %,d tasks to %s%n",
                exporter.describeCounts(),
                exporter.positions.size(),
                request.outputDirectory());
    }

    private void exportTasks(
            ChangelogSource source, ExportSource evidence, ApplicationProgram program, ExportDirectory directory)
            throws IOException, InterruptedException {
        int threadCount = request.threadCount();
        StoreOptions options = StoreOptions.forMemoryBudget(
                Math.min(Runtime.getRuntime().maxMemory() / 3, threadCount * BUDGET_BYTES_PER_THREAD));
        var background = Executors.newScheduledThreadPool(threadCount + 2);
        try (StateDirectory scratch = StateDirectories.open(
                new LocalFileSystem(), directory.resolveStaged("state"), options, background, new SplittableRandom())) {
            List<Jobs.Job> jobs = IntStream.range(0, evidence.getTaskCount())
                    .filter(partition -> partition % request.shardCount() == request.shardIndex())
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
                    () -> output.printf(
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

    private List<SnapshotPosition> writeRows(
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
        ExportNotes notes;
        try (ids;
                totals) {
            snapshot.visitMembers(idStore, (merchant, paymentId, timestampSeconds) -> {
                Jobs.checkCancelled();
                ids.writeIdRow(merchant, paymentId, 1000 * timestampSeconds);
            });
            CommittedState state = program.openCommittedState(snapshot.getReader(), commit);
            notes = evidence.createNotes(
                    progress, Payments.readImportLedger(state), ErasureTombstones.listTombstones(snapshot.getReader()));
            MerchantTotal.scanTotals(state)
                    .forEach(row -> writeTotal(totals, row, RestoredTotal.fromState(state, partition, row)));
        }
        String idsChecksum = ids.computeChecksum();
        String totalsChecksum = totals.computeChecksum();
        return evidence.createPositions(
                partition,
                progress,
                request.inputTopic(),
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
                        fingerprint,
                        notes));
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
