package dev.attest.cli.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.Partitioner;
import dev.attest.cli.ConnectionOptions;
import dev.attest.cli.Main;
import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.execution.HandoverState;
import dev.attest.recovery.ChangelogSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code attest import}. */
@Command(
        name = "import",
        description = "Loads seen payment IDs and opening totals into a running payments application.",
        footer = {
            "",
            "A row is an ID (merchant_id, payment_id, and timestamp_ms or timestamp) or a total (merchant_id, currency,"
                    + " total_minor, payment_count). Either can have a partition. An interrupted import resumes, and"
                    + " importing a row again changes nothing."
        })
public final class ImportCommand implements Callable<Integer> {
    private static final int FINGERPRINT_BYTES = 1 << 20;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(
            names = "--input",
            paramLabel = "TOPIC",
            description = "The payments that --partitioner is checked against. Default: ${DEFAULT-VALUE}.")
    String inputTopic = "payments";

    @Option(
            names = "--partitioner",
            paramLabel = "NAME",
            description =
                    "The one that the payments' producers use: murmur2 (Java, the default), crc32 (librdkafka) or fnv1a (Sarama).")
    Partitioner partitioner = Partitioner.MURMUR2;

    @Option(
            names = "--progress-directory",
            paramLabel = "DIRECTORY",
            description = "Holds the resume points. Default: the working directory.")
    Path progressDirectory = Path.of("");

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "How long the workers may make no progress. Default: 2m.")
    Duration timeout = ImportTopic.DEFAULT_TIMEOUT;

    @Option(names = "--threads", paramLabel = "N", description = "Files that are read at once. Default: one per core.")
    int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--dry-run", description = "Only validates the files. Needs no broker.")
    boolean isDryRun;

    @Option(
            names = "--corrected",
            description =
                    "Each file replaces those at its path whose import has failed, so a cut-over no longer needs their rows.")
    boolean isCorrected;

    @Parameters(
            arity = "1..*",
            paramLabel = "FILE",
            description = "CSV with a header line if the name ends with .csv or .tsv, otherwise JSON Lines.")
    List<Path> files = new ArrayList<>();

    private final Set<Path> filesWithTotals = ConcurrentHashMap.newKeySet();
    private final PrintWriter output = new PrintWriter(System.out, true, UTF_8);

    @Override
    public Integer call() throws IOException, InterruptedException {
        for (Path file : files) {
            if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
                throw new ConfigurationException(file + " is not a readable, regular file");
            }
            ExportDirectory.requireCompleteExport(file);
        }
        Jobs.checkThreadCount(threadCount);
        if (!Partitioner.HASHES.contains(partitioner)) {
            throw new ConfigurationException(
                    "--partitioner is " + partitioner + "; expected one of " + Partitioner.HASHES);
        }
        Backup backup = Backup.inspectFiles(files, threadCount);
        if (backup != null && backup.checksums().isEmpty()) {
            output.println("This backup has export version 1, which lists no files, so its completeness is unchecked.");
        }
        if (isDryRun) {
            if (backup != null) {
                backup.requireAllFiles();
            }
            Jobs.runJobs(
                    files.stream()
                            .<Jobs.Job>map(file -> new FileImport(file, output)::validateRows)
                            .toList(),
                    threadCount);
            return Main.SUCCESS;
        }
        AttestConfig config = connection.createConfig();
        Files.createDirectories(progressDirectory.toAbsolutePath());
        try (Admin admin = connection.connectAdmin()) {
            return importFiles(config, ImportTopic.open(admin, config.getApplicationId()), backup);
        } catch (ExecutionException e) {
            throw new KafkaException(
                    "A request to " + connection.getBootstrapServers() + " failed: " + e.getCause(), e);
        }
    }

    private int importFiles(AttestConfig config, ImportTopic topic, @Nullable Backup backup)
            throws IOException, InterruptedException, ExecutionException {
        int partitionCount = topic.getPartitionCount();
        TopicDescription input = ImportTopic.describeTopic(topic.admin(), inputTopic, "check --input");
        topic.checkInput(input);
        String mismatch = PartitionerCheck.findMismatch(
                partitioner, PartitionerCheck.sampleRecords(config, inputTopic, partitionCount), partitionCount);
        Map<Path, UUID> checksums = computeChecksums(backup);
        try (ImportSession session = topic.openSession(connection, timeout, output);
                ChangelogSource changelog = TaskReports.openChangelog(config)) {
            TaskReports tasks = new TaskReports(session, changelog, topic.applicationId());
            tasks.readMetadata().requireInput(inputTopic);
            if (backup != null && backup.partitionCount() != partitionCount && mismatch != null) {
                throw new ConfigurationException(mismatch);
            }
            try (var recorder = new RunRecorder(connection, tasks, topic, describeFiles(checksums), backup != null)) {
                sendFiles(tasks, topic, input, backup, checksums, mismatch);
                recorder.markSucceeded(describeFiles(checksums));
            }
        }
        output.println("The workers have committed all rows.");
        return Main.SUCCESS;
    }

    private void sendFiles(
            TaskReports tasks,
            ImportTopic topic,
            TopicDescription input,
            @Nullable Backup backup,
            Map<Path, UUID> checksums,
            @Nullable String mismatch)
            throws IOException, InterruptedException {
        ImportSession session = tasks.session();
        List<ResumePoint> resumePoints = new ArrayList<>();
        for (Path file : files) {
            resumePoints.add(
                    new ResumePoint(progressDirectory, file, topic.description().topicId() + "/" + partitioner));
        }
        Restore restore = backup == null ? null : new Restore(backup, tasks, input, partitioner);
        if (restore != null) {
            try (RangeReader reader = new RangeReader(connection)) {
                restore.checkExportedInput(tasks, new InputOffsets(topic.admin(), input), reader);
            }
        }
        int writerCount = Math.min(threadCount, files.size());
        List<HandoverState> handovers = tasks.readLastProgress().stream()
                .map(progress -> HandoverState.fromProgress(progress, inputTopic))
                .toList();
        boolean isHeld = handovers.contains(HandoverState.HELD)
                && Set.of(HandoverState.HELD, HandoverState.NONE).containsAll(handovers);
        if (isHeld) {
            // A cut-over must also see a run that ends while it waits for a task.
            sendUnfinishedReceipts(tasks, checksums, /* isCutoverPending= */ true);
        }
        boolean isRestorePending = isHeld && (restore != null || new RestoreState(tasks.readProperties()).hasBackup());
        List<Jobs.Job> jobs = FileImport.createJobs(
                resumePoints,
                () -> new ImportWriter(session, partitioner, mismatch, writerCount).setRestorePending(isRestorePending),
                filesWithTotals,
                output);
        boolean isResumed = false;
        for (ResumePoint resumePoint : resumePoints) {
            isResumed |= resumePoint.readRowCount() > 0;
        }
        long[] startOffsets = session.runImport(computeImportId(), () -> {
            List<HandoverState> currentHandovers = tasks.readProgress().stream()
                    .map(progress -> HandoverState.fromProgress(progress, inputTopic))
                    .toList();
            requireNoReplay(currentHandovers);
            boolean isCutoverPending = currentHandovers.contains(HandoverState.HELD);
            if (!isHeld) {
                sendUnfinishedReceipts(tasks, checksums, isCutoverPending);
            }
            if (restore != null) {
                restore.sendPreamble();
            }
            Jobs.runJobs(isCutoverPending ? addFailureReceipts(jobs, tasks, checksums) : jobs, writerCount);
        });
        for (ResumePoint resumePoint : resumePoints) {
            resumePoint.checkFileUnchanged();
        }
        // After a refusal, the next run must send every row again.
        for (ResumePoint resumePoint : resumePoints) {
            resumePoint.delete();
        }
        if (isResumed) {
            // A task can have refused a batch of the earlier run.
            Arrays.fill(startOffsets, 0);
        }
        confirmImport(
                tasks,
                startOffsets,
                restore,
                checksums,
                filesWithTotals.stream()
                        .anyMatch(file -> backup == null || !backup.files().contains(file)));
    }

    private void sendUnfinishedReceipts(TaskReports tasks, Map<Path, UUID> checksums, boolean isCutoverPending) {
        if (tasks.readMetadata().hasLevel3()) {
            tasks.session().sendProperties(ImportReceipts.createUnfinished(files, checksums, isCutoverPending));
            tasks.session().flushBatches();
        }
    }

    /** Makes each of {@code jobs}, which are in the order of {@code files}, record the key checksum of an invalid file. */
    private List<Jobs.Job> addFailureReceipts(List<Jobs.Job> jobs, TaskReports tasks, Map<Path, UUID> checksums) {
        if (checksums.isEmpty() || !tasks.readMetadata().hasLevel3()) {
            return jobs;
        }
        return IntStream.range(0, jobs.size())
                .<Jobs.Job>mapToObj(index -> () -> {
                    try {
                        jobs.get(index).run();
                    } catch (ConfigurationException e) {
                        UUID checksum = checksums.get(files.get(index));
                        if (checksum != null) {
                            tasks.session()
                                    .sendProperties(ImportReceipts.createCorrectable(files.get(index), checksum));
                        }
                        throw e;
                    }
                })
                .toList();
    }

    /** Covers the files that are not of {@code backup}. */
    private Map<Path, UUID> computeChecksums(@Nullable Backup backup) throws IOException, InterruptedException {
        Map<Path, UUID> checksums = new ConcurrentHashMap<>();
        Jobs.runJobs(
                files.stream()
                        .filter(file -> backup == null || !backup.files().contains(file))
                        .<Jobs.Job>map(file -> () -> checksums.put(file, ImportRun.File.computeChecksum(file)))
                        .toList(),
                threadCount);
        return checksums;
    }

    private List<ImportRun.File> describeFiles(Map<Path, UUID> checksums) {
        return files.stream()
                .filter(checksums::containsKey)
                .map(file -> new ImportRun.File(
                        ImportRun.File.formatName(file),
                        Objects.requireNonNull(checksums.get(file)),
                        partitioner.toString(),
                        filesWithTotals.contains(file)))
                .toList();
    }

    /** A newer snapshot includes payments that the tasks have replayed. No replay starts once the import is open. */
    private static void requireNoReplay(List<HandoverState> handovers) {
        for (HandoverState handover : handovers) {
            if (!handover.isFinal() && !handover.equals(HandoverState.HELD)) {
                throw new ConfigurationException(
                        "A cut-over has begun to replay payments. Finish it with 'attest cutover'"
                                + " and its first positions, or import these files into a new application");
            }
        }
    }

    private void confirmImport(
            TaskReports tasks,
            long[] startOffsets,
            @Nullable Restore restore,
            Map<Path, UUID> checksums,
            boolean hasPlainTotals)
            throws IOException, InterruptedException {
        if (!tasks.requireAppliedRows(startOffsets)) {
            output.println("Workers of 0.2.0 report a total that would overflow only in their logs.");
        }
        if (restore != null) {
            restore.sendReceipts(output);
        }
        if (tasks.readMetadata().hasLevel3()) {
            Map<String, String> receipts =
                    ImportReceipts.createFinished(files, checksums, tasks.readProperties(), isCorrected);
            tasks.session().sendProperties(Map.of(RestoreState.IMPORTED, RestoreState.TRUE));
            if (hasPlainTotals) {
                tasks.session().sendProperties(Map.of(RestoreState.IMPORTED_ROWS, RestoreState.TRUE));
            }
            tasks.session().sendProperties(receipts);
            tasks.session().waitForAllTasks();
        }
    }

    /** Depends only on the files' content, so that a resumed import closes the one that was killed. */
    private long computeImportId() throws IOException {
        long importId = 0;
        for (Path file : files) {
            try (InputStream input = Files.newInputStream(file)) {
                importId += UUID.nameUUIDFromBytes(input.readNBytes(FINGERPRINT_BYTES))
                                .getLeastSignificantBits()
                        + Files.size(file);
            }
        }
        return importId;
    }
}
