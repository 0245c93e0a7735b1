package dev.attest.cli.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.Partitioner;
import dev.attest.cli.ConnectionOptions;
import dev.attest.cli.Main;
import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.execution.HandoverState;
import dev.attest.log.OffsetRange;
import dev.attest.recovery.ChangelogSource;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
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
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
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
            names = ImportReceipts.ABANDON_OPTION,
            description =
                    "Imports nothing, and lets a cut-over pass without the unsent rows of failed imports from these paths.")
    boolean isAbandoning;

    @Parameters(
            arity = "1..*",
            paramLabel = "FILE",
            description = "CSV with a header line if the name ends with .csv or .tsv, otherwise JSON Lines.")
    List<Path> files = new ArrayList<>();

    private final Set<Path> filesWithTotals = ConcurrentHashMap.newKeySet();
    private final PrintWriter output = new PrintWriter(System.out, true, UTF_8);
    private boolean hasEarlyReceipts;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Jobs.checkThreadCount(threadCount);
        if (!Partitioner.HASHES.contains(partitioner)) {
            throw new ConfigurationException(
                    "--partitioner is " + partitioner + "; expected one of " + Partitioner.HASHES);
        }
        if (isDryRun && isAbandoning) {
            throw new ConfigurationException("expected at most one of --dry-run and " + ImportReceipts.ABANDON_OPTION);
        }
        if (isDryRun) {
            Backup backup = inspectFiles();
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
        try (Admin admin = connection.connectAdmin()) {
            ImportTopic topic = ImportTopic.open(admin, config.getApplicationId());
            try (ImportSession session = topic.openSession(connection, timeout, output);
                    ChangelogSource changelog = TaskReports.openChangelog(config)) {
                TaskReports tasks = new TaskReports(session, changelog, topic.applicationId());
                if (isAbandoning) {
                    abandonFiles(tasks, topic);
                } else {
                    importFiles(config, tasks, topic);
                }
            }
            return Main.SUCCESS;
        } catch (ExecutionException e) {
            throw new KafkaException(
                    "A request to " + connection.getBootstrapServers() + " failed: " + e.getCause(), e);
        }
    }

    private @Nullable Backup inspectFiles() throws IOException, InterruptedException {
        for (Path file : files) {
            if (!isReadableFile(file)) {
                throw new ConfigurationException(file + " is not a readable, regular file");
            }
            ExportDirectory.requireCompleteExport(file);
        }
        Backup backup = Backup.inspectFiles(files, threadCount);
        if (backup != null && backup.checksums().isEmpty()) {
            output.println("This backup has export version 1, which lists no files, so its completeness is unchecked.");
        }
        return backup;
    }

    private static boolean isReadableFile(Path file) {
        return Files.isRegularFile(file) && Files.isReadable(file);
    }

    private void importFiles(AttestConfig config, TaskReports tasks, ImportTopic topic)
            throws IOException, InterruptedException, ExecutionException {
        hasEarlyReceipts = mayAwaitCutover(tasks);
        Map<Path, UUID> earlyChecksums = hasEarlyReceipts ? sendEarlyReceipts(tasks, topic) : Map.of();
        Backup backup = inspectFiles();
        Files.createDirectories(progressDirectory.toAbsolutePath());
        int partitionCount = topic.getPartitionCount();
        TopicDescription input = ImportTopic.describeTopic(topic.admin(), inputTopic, "check --input");
        topic.checkInput(input);
        String mismatch = PartitionerCheck.findMismatch(
                partitioner, PartitionerCheck.sampleRecords(config, inputTopic, partitionCount), partitionCount);
        List<Path> plainFiles = files.stream()
                .filter(file -> backup == null || !backup.files().contains(file))
                .toList();
        Map<Path, UUID> checksums =
                earlyChecksums.keySet().equals(Set.copyOf(plainFiles)) ? earlyChecksums : computeChecksums(plainFiles);
        tasks.readMetadata().requireInput(inputTopic);
        // With the same partition count, the rows of a backup keep their partitions, and the partitioner is unused.
        if (backup != null && backup.partitionCount() != partitionCount && mismatch != null) {
            throw new ConfigurationException(mismatch);
        }
        try (var recorder = new RunRecorder(connection, tasks, topic, describeFiles(checksums), backup != null)) {
            sendFiles(tasks, topic, input, backup, checksums, mismatch);
            recorder.markSucceeded(describeFiles(checksums));
        }
        output.println("The workers have committed all rows.");
    }

    /** Is independent of {@code --input}, which can be wrong. A task that has read nothing need not have committed its state. */
    private static boolean mayAwaitCutover(TaskReports tasks) throws IOException, InterruptedException {
        ApplicationMetadata metadata = tasks.readMetadata();
        if (!metadata.hasLevel3()) {
            return false;
        }
        List<InputProgress> commits = tasks.readLastProgress();
        return commits.stream().allMatch(progress -> progress.positions().isEmpty())
                || isHeld(metadata.streamInputTopics()
                        .flatMap(name -> commits.stream().map(progress -> HandoverState.fromProgress(progress, name)))
                        .toList());
    }

    private static boolean isHeld(List<HandoverState> handovers) {
        return handovers.contains(HandoverState.HELD)
                && Set.of(HandoverState.HELD, HandoverState.NONE).containsAll(handovers);
    }

    /**
     * Precedes every check and every pass over a file, so that a cut-over sees a run that is refused or killed there.
     *
     * @return the checksums of the readable files that are not of a backup
     */
    private Map<Path, UUID> sendEarlyReceipts(TaskReports tasks, ImportTopic topic)
            throws IOException, InterruptedException {
        ImportSession session = tasks.session();
        try (var recorder = new RunRecorder(connection, tasks, topic, List.of(), /* hasBackup= */ false)) {
            List<Path> plainFiles = new ArrayList<>();
            Map<String, String> provisionalReceipts = new TreeMap<>();
            for (Path file : files) {
                if (!isReadableFile(file)) {
                    session.sendProperties(ImportReceipts.createUnreadable(file));
                } else if (Backup.isBackupFile(file)) {
                    session.sendProperties(
                            ImportReceipts.createUnfinished(List.of(file), Map.of(), /* isCutoverPending= */ true));
                } else {
                    plainFiles.add(file);
                    provisionalReceipts.putAll(ImportReceipts.createProvisional(file));
                }
            }
            session.sendProperties(provisionalReceipts);
            session.flushBatches();
            Map<Path, UUID> checksums = computeChecksums(plainFiles);
            session.sendProperties(
                    ImportReceipts.createUnfinished(plainFiles, checksums, /* isCutoverPending= */ true));
            session.flushBatches();
            session.sendProperties(ImportReceipts.clearProperties(provisionalReceipts.keySet()));
            session.flushBatches();
            recorder.markSucceeded(List.of());
            return checksums;
        }
    }

    private void abandonFiles(TaskReports tasks, ImportTopic topic) throws IOException, InterruptedException {
        if (!tasks.readMetadata().hasLevel3()) {
            throw new ConfigurationException(
                    ImportReceipts.ABANDON_OPTION + " needs feature level 3; see 'attest upgrade'");
        }
        try (var recorder = new RunRecorder(connection, tasks, topic, List.of(), /* hasBackup= */ false)) {
            Map<String, String> properties = tasks.readProperties();
            Map<String, String> receipts = ImportReceipts.createAbandoned(files, properties);
            tasks.session().sendProperties(receipts);
            tasks.session().waitForAllTasks();
            closeImports(tasks, ImportReceipts.listOpenImports(properties));
            recorder.markSucceeded(List.of());
            output.println(
                    "Abandoned " + receipts.size() + " incomplete file(s). Rows that were sent remain imported.");
        }
    }

    /**
     * Closes the imports of failed or killed runs once no file is incomplete. A run's receipts precede its entry in
     * {@code importIds}, so this later read has them all.
     */
    private static void closeImports(TaskReports tasks, List<Long> importIds) throws IOException, InterruptedException {
        if (importIds.isEmpty() || ImportReceipts.hasUnfinishedFile(tasks.readProperties())) {
            return;
        }
        for (long importId : importIds) {
            tasks.session().closeImport(importId);
            tasks.session().sendProperties(ImportReceipts.createClosed(importId));
        }
        tasks.session().waitForAllTasks();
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
        boolean isHeld = isHeld(handovers);
        long importId = computeImportId();
        if (isHeld || hasEarlyReceipts) {
            // A cut-over must also see a run that ends while it waits for a task.
            sendUnfinishedReceipts(tasks, checksums, importId, /* isCutoverPending= */ true);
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
        long[] startOffsets = session.runImport(importId, () -> {
            List<InputProgress> commits = tasks.readProgress();
            List<HandoverState> currentHandovers = commits.stream()
                    .map(progress -> HandoverState.fromProgress(progress, inputTopic))
                    .toList();
            requireNoReplay(currentHandovers);
            if (currentHandovers.stream().anyMatch(handover -> handover.startOffset() >= 0)) {
                requireFinishedReplay(tasks, new InputOffsets(topic.admin(), input), commits);
            }
            boolean isCutoverPending = currentHandovers.contains(HandoverState.HELD);
            if (!isHeld && !hasEarlyReceipts) {
                sendUnfinishedReceipts(tasks, checksums, importId, isCutoverPending);
            }
            if (isCutoverPending) {
                sendKeyChecksums(tasks, checksums);
            }
            if (restore != null) {
                restore.sendPreamble();
            }
            Jobs.runJobs(jobs, writerCount);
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
                importId,
                startOffsets,
                restore,
                checksums,
                filesWithTotals.stream()
                        .anyMatch(file -> backup == null || !backup.files().contains(file)));
    }

    private void sendUnfinishedReceipts(
            TaskReports tasks, Map<Path, UUID> checksums, long importId, boolean isCutoverPending) {
        if (tasks.readMetadata().hasLevel3()) {
            tasks.session().sendProperties(ImportReceipts.createUnfinished(files, checksums, isCutoverPending));
            tasks.session().flushBatches();
            if (isCutoverPending) {
                tasks.session().sendProperties(ImportReceipts.createOpen(importId));
                tasks.session().flushBatches();
            }
        }
    }

    private void sendKeyChecksums(TaskReports tasks, Map<Path, UUID> checksums)
            throws IOException, InterruptedException {
        if (checksums.isEmpty() || !tasks.readMetadata().hasLevel3()) {
            return;
        }
        Map<String, String> receipts = new ConcurrentHashMap<>();
        Jobs.runJobs(
                checksums.entrySet().stream()
                        .<Jobs.Job>map(entry -> () ->
                                receipts.putAll(ImportReceipts.createCorrectable(entry.getKey(), entry.getValue())))
                        .toList(),
                threadCount);
        tasks.session().sendProperties(receipts);
        tasks.session().flushBatches();
    }

    /** {@code plainFiles} are those that are not of a backup. */
    private Map<Path, UUID> computeChecksums(List<Path> plainFiles) throws IOException, InterruptedException {
        Map<Path, UUID> checksums = new ConcurrentHashMap<>();
        Jobs.runJobs(
                plainFiles.stream()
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

    /** A replay can continue after the takeover. Rows have priority, so they would turn its accepted payments into duplicates. */
    private void requireFinishedReplay(TaskReports tasks, InputOffsets input, List<InputProgress> commits)
            throws IOException, InterruptedException {
        RestoreState state = new RestoreState(tasks.readProperties());
        String topicId = input.description().topicId().toString();
        for (TopicPartition partition : input.listPartitions()) {
            int task = partition.partition();
            long startOffset =
                    HandoverState.fromProgress(commits.get(task), inputTopic).startOffset();
            InputPosition position = commits.get(task).positions().get(inputTopic);
            long offset = position == null ? startOffset : position.offset();
            long endOffset = state.getReplayEnd(topicId, task);
            if (startOffset < 0 || offset >= endOffset) {
                continue;
            }
            // A task need not pass markers and aborted records, and the log can have been truncated at either end.
            OffsetRange unread = new OffsetRange(
                    Math.max(offset, input.fetchOffsets(OffsetSpec.earliest())[task]),
                    Math.min(endOffset, input.fetchOffsets(OffsetSpec.latest())[task]));
            try (RangeReader reader = new RangeReader(connection)) {
                if (reader.hasRecord(partition, unread, record -> true)) {
                    throw new ConfigurationException("Task " + task + " is at offset " + offset
                            + " of a cut-over's replay, which ends at offset " + endOffset
                            + ", so these rows would overtake payments. Repeat 'attest cutover' with its first positions,"
                            + " and import these files once it has exited with 0");
                }
            }
        }
    }

    private void confirmImport(
            TaskReports tasks,
            long importId,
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
            Map<String, String> properties = tasks.readProperties();
            Map<String, String> receipts = ImportReceipts.createFinished(files, checksums, properties);
            List<Long> otherImportIds = new ArrayList<>(ImportReceipts.listOpenImports(properties));
            if (otherImportIds.removeIf(id -> id == importId)) {
                receipts.putAll(ImportReceipts.createClosed(importId));
            }
            tasks.session().sendProperties(Map.of(RestoreState.IMPORTED, RestoreState.TRUE));
            if (hasPlainTotals) {
                tasks.session().sendProperties(Map.of(RestoreState.IMPORTED_ROWS, RestoreState.TRUE));
            }
            tasks.session().sendProperties(receipts);
            tasks.session().waitForAllTasks();
            closeImports(tasks, otherImportIds);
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
