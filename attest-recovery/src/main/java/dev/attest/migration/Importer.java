package dev.attest.migration;

import dev.attest.api.Partitioner;
import dev.attest.config.ConfigurationException;
import dev.attest.execution.HandoverState;
import dev.attest.payments.ImportLedger;
import dev.attest.payments.RefusalText;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputProgress;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Loads files into the running tasks of a payments application. It can be repeated after a failure at any step. */
public final class Importer {
    /** The option of {@link #abandonFiles}. */
    public static final String ABANDON_OPTION = "--abandon";

    /**
     * @param inputTopic the payments that {@code partitioner} is checked against
     * @param progressDirectory holds the resume points
     * @param timeout how long the workers may make no progress
     * @param threadCount the number of files that are read at once
     */
    public record Request(
            String applicationId,
            String inputTopic,
            List<Path> files,
            Partitioner partitioner,
            Path progressDirectory,
            Duration timeout,
            int threadCount) {}

    private static final int FINGERPRINT_BYTES = 1 << 20;

    private final Request request;
    private final List<Path> files;
    private final ApplicationTasks tasks;
    private final ImportSession session;
    private final PrintWriter output;
    private final Set<Path> filesWithTotals = ConcurrentHashMap.newKeySet();

    /** The checksums of the files that are not of a backup. */
    private final Map<Path, UUID> checksums = new ConcurrentHashMap<>();

    private Importer(Request request, ApplicationTasks tasks, PrintWriter output) {
        this.request = request;
        this.tasks = tasks;
        this.output = output;
        files = request.files();
        session = tasks.getSession();
        tasks.requireFeatureLevel(FeatureLevel.LEVEL_3, request.timeout());
    }

    /** Checks every row, and the completeness of a backup, without Kafka. */
    public static void validateFiles(List<Path> files, int threadCount, PrintWriter output) {
        Backup backup = inspectFiles(files, threadCount, output);
        if (backup != null) {
            backup.requireAllFiles();
        }
        Jobs.runJobs(
                files.stream()
                        .<Jobs.Job>map(file -> new FileImport(file, output)::validateRows)
                        .toList(),
                threadCount);
    }

    /** Returns once the workers have committed every row. */
    public static void importFiles(Cluster cluster, Request request, PrintWriter output)
            throws IOException, InterruptedException {
        try (var tasks = new ApplicationTasks(cluster, request.applicationId(), request.timeout(), output)) {
            new Importer(request, tasks, output).runImport();
        }
        output.println("The workers have committed all rows.");
    }

    /** Closes the failed imports from the paths of {@code request}, and lets a cut-over pass without their unsent rows. */
    public static void abandonFiles(Cluster cluster, Request request, PrintWriter output) {
        try (var tasks = new ApplicationTasks(cluster, request.applicationId(), request.timeout(), output)) {
            new Importer(request, tasks, output).clearReceipts();
        }
    }

    private static @Nullable Backup inspectFiles(List<Path> files, int threadCount, PrintWriter output) {
        for (Path file : files) {
            if (!ImportReceipts.isReadableFile(file)) {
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

    private void runImport() throws IOException, InterruptedException {
        List<InputProgress> commits = tasks.readLastProgress();
        boolean mayAwaitCutover = mayAwaitCutover(commits);
        if (mayAwaitCutover) {
            sendEarlyReceipts();
        }
        Backup backup = inspectFiles(files, request.threadCount(), output);
        Files.createDirectories(request.progressDirectory().toAbsolutePath());
        TopicView input = tasks.requireInput(request.inputTopic());
        if (backup != null) {
            backup.requireTaskCount(input, session.getPartitionCount());
        }
        new TaskPhases(input, commits).describeDeferringTask().ifPresent(Importer::refuseDuringReplay);
        String mismatch = PartitionerCheck.findMismatch(
                request.partitioner(), PartitionerCheck.sampleRecords(input), session.getPartitionCount());
        computeChecksums(files.stream()
                .filter(file -> !checksums.containsKey(file)
                        && (backup == null || !backup.files().contains(file)))
                .toList());
        // With the same partition count, the rows of a backup keep their partitions, and the partitioner is unused.
        if (backup != null && backup.partitionCount() != session.getPartitionCount() && mismatch != null) {
            throw new ConfigurationException(mismatch);
        }
        try (var recorder = new RunRecorder(tasks, describeFiles(), backup != null)) {
            sendFiles(
                    input,
                    backup == null ? null : new Restore(backup, tasks, input, request.partitioner()),
                    mismatch,
                    mayAwaitCutover);
            recorder.markSucceeded(describeFiles());
        }
    }

    /** Is independent of the stated input, which can be wrong. A task that has read nothing need not have committed its state. */
    private boolean mayAwaitCutover(List<InputProgress> commits) {
        List<HandoverState> handovers = tasks.readMetadata()
                .streamInputTopics()
                .flatMap(name -> commits.stream().map(progress -> HandoverState.fromProgress(progress, name)))
                .toList();
        return commits.stream().allMatch(progress -> progress.positions().isEmpty())
                || (handovers.contains(HandoverState.HELD)
                        && Set.of(HandoverState.HELD, HandoverState.NONE).containsAll(handovers));
    }

    /** Precedes every check and every pass over a file, so that a cut-over sees a run that is refused or killed there. */
    private void sendEarlyReceipts() throws IOException {
        try (var recorder = new RunRecorder(tasks, List.of(), /* hasBackup= */ false)) {
            List<Path> plainFiles = new ArrayList<>();
            Map<String, String> receipts = new TreeMap<>();
            Map<String, String> provisionalReceipts = new TreeMap<>();
            for (Path file : files) {
                if (!ImportReceipts.isReadableFile(file)) {
                    receipts.putAll(ImportReceipts.createUnreadable(file));
                } else if (Backup.isBackupFile(file)) {
                    receipts.putAll(
                            ImportReceipts.createUnfinished(List.of(file), Map.of(), /* isCutoverPending= */ true));
                } else {
                    plainFiles.add(file);
                    provisionalReceipts.putAll(ImportReceipts.createProvisional(file));
                }
            }
            receipts.putAll(provisionalReceipts);
            session.sendProperties(receipts);
            computeChecksums(plainFiles);
            session.sendProperties(
                    ImportReceipts.createUnfinished(plainFiles, checksums, /* isCutoverPending= */ true));
            session.sendProperties(ImportReceipts.clearProperties(provisionalReceipts.keySet()));
            recorder.markSucceeded(List.of());
        }
    }

    private void sendFiles(
            TopicView input, @Nullable Restore restore, @Nullable String mismatch, boolean mayAwaitCutover)
            throws IOException, InterruptedException {
        List<ResumePoint> resumePoints = new ArrayList<>();
        for (Path file : files) {
            resumePoints.add(new ResumePoint(
                    request.progressDirectory(), file, tasks.getImportTopic().id() + "/" + request.partitioner()));
        }
        int writerCount = Math.min(request.threadCount(), files.size());
        long importId = computeImportId();
        if (mayAwaitCutover) {
            // A cut-over must also see a run that ends while it waits for a task.
            sendUnfinishedReceipts(importId, /* isCutoverPending= */ true);
        }
        Map<String, String> owners = mayAwaitCutover ? Map.of() : ImportOwners.createProperties(importId, files);
        session.runImport(importId, owners, () -> {
            long[] endOffsets = session.getEndOffsets();
            for (ResumePoint resumePoint : resumePoints) {
                resumePoint.beginRun(endOffsets);
            }
            TaskPhases phases = new TaskPhases(input, tasks.readProgress());
            requireNoReplay(phases);
            if (!mayAwaitCutover) {
                sendUnfinishedReceipts(importId, phases.isAnyHeld());
            }
            if (phases.isAnyHeld()) {
                sendKeyChecksums();
            }
            if (restore != null) {
                restore.sendPreamble();
            }
            SortedMap<String, String> properties = tasks.readProperties();
            boolean isRestorePending =
                    phases.isAnyHeld() && !phases.hasAnyStarted() && new RestoreState(properties).hasBackup();
            ErasedMerchants erasedMerchants = new ErasedMerchants(properties);
            Supplier<ImportWriter> writers =
                    () -> new ImportWriter(session, request.partitioner(), mismatch, writerCount)
                            .setRestorePending(isRestorePending)
                            .setErasedMerchants(erasedMerchants);
            Jobs.runJobs(FileImport.createJobs(resumePoints, writers, filesWithTotals, output), writerCount);
        });
        for (ResumePoint resumePoint : resumePoints) {
            resumePoint.checkFileUnchanged();
        }
        // After a refusal, the next run must send every row again.
        for (ResumePoint resumePoint : resumePoints) {
            resumePoint.delete();
        }
        List<ImportLedger> ledgers = tasks.readLedgers();
        requireAppliedRows(ledgers, resumePoints);
        if (restore != null) {
            restore.sendReceipts(output);
        }
        if (mayAwaitCutover) {
            session.sendProperties(ImportReceipts.createImported(describeFiles()));
        }
        confirmImport(importId, ApplicationTasks.mergeProperties(ledgers));
    }

    private void sendUnfinishedReceipts(long importId, boolean isCutoverPending) {
        session.sendProperties(ImportReceipts.createUnfinished(files, checksums, isCutoverPending));
        if (isCutoverPending) {
            session.sendProperties(ImportReceipts.createOpen(importId));
        }
    }

    private void sendKeyChecksums() {
        Map<String, String> receipts = new ConcurrentSkipListMap<>();
        Jobs.runJobs(
                checksums.entrySet().stream()
                        .<Jobs.Job>map(entry -> () ->
                                receipts.putAll(ImportReceipts.createCorrectable(entry.getKey(), entry.getValue())))
                        .toList(),
                request.threadCount());
        session.sendProperties(receipts);
    }

    /** A newer snapshot includes payments that the tasks have replayed. No replay starts once the import is open. */
    private void requireNoReplay(TaskPhases phases) {
        if (phases.streamHandovers()
                .anyMatch(handover -> !handover.isFinal() && !handover.equals(HandoverState.HELD))) {
            throw new ConfigurationException(
                    "A cut-over has begun to replay payments. Finish it with 'attest cutover' and its first positions, or import these files into a new application");
        }
        if (phases.hasAnyStarted()
                && phases.streamPartitions()
                        .anyMatch(task -> phases.getPhase(task).planId().isEmpty())) {
            phases.describeUnplannedReplay(new RestoreState(tasks.readProperties()))
                    .ifPresent(Importer::refuseDuringReplay);
        }
    }

    private static void refuseDuringReplay(String replay) {
        throw new ConfigurationException(
                replay
                        + ", so these rows would overtake payments. Repeat 'attest cutover' with its first positions, and import these files once it has exited with 0");
    }

    /** Throws if a task has refused a batch of this run, or of one that it resumes. */
    private void requireAppliedRows(List<ImportLedger> ledgers, List<ResumePoint> resumePoints) {
        List<String> refusals = IntStream.range(0, ledgers.size())
                .filter(task -> resumePoints.stream()
                        .anyMatch(point -> ledgers.get(task).refusedOffset() >= point.getStartOffset(task)))
                .mapToObj(task -> "In task " + task + ", " + ledgers.get(task).refusal())
                .toList();
        if (!refusals.isEmpty()) {
            throw new IllegalStateException(
                    refusals.size() + " task(s) did not apply every row; the workers' logs name each. "
                            + nameMerchant(refusals.get(0)));
        }
    }

    private String nameMerchant(String refusal) {
        return RefusalText.findHash(refusal)
                .flatMap(hash -> files.stream()
                        .filter(filesWithTotals::contains)
                        .flatMap(file -> FileImport.findMerchant(file, hash).stream())
                        .findFirst()
                        .map(merchant -> refusal.replace(hash, merchant)))
                .orElse(refusal);
    }

    private void confirmImport(long importId, Map<String, String> properties) {
        Map<String, String> outcome = new TreeMap<>(Map.of(RestoreState.IMPORTED, RestoreState.TRUE));
        if (filesWithTotals.stream().anyMatch(checksums::containsKey)) {
            outcome.put(RestoreState.IMPORTED_ROWS, RestoreState.TRUE);
        }
        session.sendProperties(outcome);
        Map<String, String> receipts = ImportReceipts.createFinished(files, checksums, properties);
        List<Long> otherImportIds = new ArrayList<>(ImportReceipts.listOpenImports(properties));
        if (otherImportIds.removeIf(id -> id == importId)) {
            receipts.putAll(ImportReceipts.createClosed(importId));
        }
        // An earlier run can have had the same content at another path.
        receipts.putAll(ImportReceipts.clearProperties(
                ImportOwners.selectProperties(importId, properties).keySet()));
        session.sendProperties(receipts);
        session.waitForAllTasks();
        closeImports(otherImportIds);
        tasks.confirmPositions();
        for (long otherId : ImportOwners.listImportIds(properties)) {
            Map<String, String> owners = ImportOwners.selectProperties(otherId, properties);
            if (otherId != importId && !owners.isEmpty()) {
                output.println(ImportOwners.describeOpenImport(owners.values()));
            }
        }
    }

    private void clearReceipts() {
        try (var recorder = new RunRecorder(tasks, List.of(), /* hasBackup= */ false)) {
            Map<String, String> properties = tasks.readProperties();
            Map<String, String> receipts = ImportReceipts.createAbandoned(files, properties);
            session.sendProperties(receipts);
            session.waitForAllTasks();
            int closedCount = closeAbandonedImports(ImportReceipts.listOpenImports(properties));
            recorder.markSucceeded(List.of());
            output.println("Abandoned " + receipts.size() + " incomplete file(s), and closed " + closedCount
                    + " import(s). Rows that were sent remain imported.");
        }
    }

    /**
     * Closes each import that has one of the files. One without {@link ImportOwners}, as before a cut-over, can belong to any
     * incomplete file. A run's properties precede its marker, so they are read last.
     *
     * @return the number of imports that were open
     */
    private int closeAbandonedImports(List<Long> recordedIds) {
        Set<Long> openIds = tasks.readOpenImportIds();
        Map<String, String> properties = tasks.readProperties();
        List<String> unfinishedNames = ImportReceipts.listUnfinishedNames(properties);
        Set<String> names = files.stream().map(ImportReceipts::formatName).collect(Collectors.toSet());
        Set<Long> importIds = new TreeSet<>(openIds);
        importIds.addAll(recordedIds);
        importIds.addAll(ImportOwners.listImportIds(properties));
        int closedCount = 0;
        for (long importId : importIds) {
            Map<String, String> owners = ImportOwners.selectProperties(importId, properties);
            if (owners.isEmpty() ? unfinishedNames.isEmpty() : !Collections.disjoint(owners.values(), names)) {
                session.closeImport(importId);
                session.sendProperties(ImportReceipts.createClosed(importId));
                session.sendProperties(ImportReceipts.clearProperties(owners.keySet()));
                closedCount += openIds.contains(importId) ? 1 : 0;
            } else if (openIds.contains(importId)) {
                output.println(ImportOwners.describeOpenImport(owners.isEmpty() ? unfinishedNames : owners.values()));
            }
        }
        session.waitForAllTasks();
        return closedCount;
    }

    /**
     * Closes the imports of failed or killed runs once no file is incomplete. A run's receipts precede its entry in
     * {@code importIds}, so this later read has them all.
     */
    private void closeImports(List<Long> importIds) {
        if (importIds.isEmpty() || ImportReceipts.hasUnfinishedFile(tasks.readProperties())) {
            return;
        }
        for (long importId : importIds) {
            session.closeImport(importId);
            session.sendProperties(ImportReceipts.createClosed(importId));
        }
        session.waitForAllTasks();
    }

    private void computeChecksums(List<Path> plainFiles) {
        Jobs.runJobs(
                plainFiles.stream()
                        .<Jobs.Job>map(file -> () -> checksums.put(file, ImportRun.File.computeChecksum(file)))
                        .toList(),
                request.threadCount());
    }

    private List<ImportRun.File> describeFiles() {
        return files.stream()
                .filter(checksums::containsKey)
                .map(file -> new ImportRun.File(
                        ImportRun.File.formatName(file),
                        Objects.requireNonNull(checksums.get(file)),
                        request.partitioner().toString(),
                        filesWithTotals.contains(file)))
                .toList();
    }

    /** Depends only on the files' content, so that a resumed import closes the one that was killed. */
    private long computeImportId() throws IOException {
        long importId = 0;
        for (Path file : files) {
            try (InputStream content = Files.newInputStream(file)) {
                importId += UUID.nameUUIDFromBytes(content.readNBytes(FINGERPRINT_BYTES))
                                .getLeastSignificantBits()
                        + Files.size(file);
            }
        }
        return importId;
    }
}
