package dev.attest.recovery;

import dev.attest.control.Agreement;
import dev.attest.control.ControlAttributes;
import dev.attest.control.Definition;
import dev.attest.plan.RefusalException;
import dev.attest.snapshot.SnapshotDamageException;
import dev.attest.snapshot.SnapshotManifest.StoredFile;
import dev.attest.snapshot.StoredSnapshot;
import dev.attest.snapshot.StoredTask;
import dev.attest.store.InputProgress;
import dev.attest.store.TaskStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The snapshot of each task that a restore starts from: the latest intact one that is not ahead of its results. */
final class SnapshotCopies implements CopySource {
    private final DamagedLog log;
    private final SnapshotLineage lineage;
    private final URI storeUri;
    private final Path scratchDirectory;
    private final Map<Integer, Optional<StoredSnapshot>> selected = new HashMap<>();
    private @Nullable StoredTask downloaded;

    /** {@code scratchDirectory} gets the files of one task at a time. */
    SnapshotCopies(DamagedLog log, SnapshotSource source, Path scratchDirectory) {
        storeUri = source.uri();
        this.log = log;
        this.scratchDirectory = scratchDirectory;
        lineage = new SnapshotLineage(log, source, /* isFailover= */ false);
    }

    SnapshotLineage getLineage() {
        return lineage;
    }

    @Override
    public List<Integer> listTasks() {
        return IntStream.range(0, log.getSource().getPartitionCount())
                .filter(task -> !lineage.listStoredTasks(task).isEmpty())
                .boxed()
                .toList();
    }

    @Override
    public boolean isBackup() {
        return true;
    }

    @Override
    public @Nullable Copy findCopy(int task) {
        return selected.computeIfAbsent(task, this::selectSnapshot)
                .map(Copy::fromSnapshot)
                .orElse(null);
    }

    private Optional<StoredSnapshot> selectSnapshot(int task) {
        try {
            for (StoredTask stored : lineage.listStoredTasks(task)) {
                Optional<StoredSnapshot> latest = findLatest(stored);
                if (latest.isPresent()) {
                    lineage.requireNoTakeover(stored.changelogId());
                    return latest;
                }
            }
            lineage.requireDecided(task);
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Optional<StoredSnapshot> findLatest(StoredTask stored) throws IOException {
        // The workers verify what they load, in parallel. If that fails, the task halts with a commit that names the
        // snapshot.
        boolean isFirstAttempt = log.findLastCommit(stored.partition()) == null;
        StoredSnapshot aheadOfResults = null;
        for (StoredSnapshot snapshot : readSnapshots(log, stored)) {
            requireOwnCluster(snapshot);
            requireRestorable(log, snapshot);
            boolean isAhead =
                    isAheadOfResults(stored.partition(), snapshot.getCommit().progress());
            if ((!isAhead || aheadOfResults == null)
                    && ((!isAhead && isFirstAttempt) || hasIntactObjects(log, snapshot))) {
                if (!isAhead) {
                    return Optional.of(snapshot);
                }
                aheadOfResults = snapshot;
            }
        }
        return Optional.ofNullable(aheadOfResults);
    }

    /** Returns the readable snapshots of the first of one task's {@code changelogs} that has any, newest first. */
    static List<StoredSnapshot> readLatestChangelog(DamagedLog log, List<StoredTask> changelogs) {
        try {
            for (StoredTask stored : changelogs) {
                List<StoredSnapshot> snapshots = readSnapshots(log, stored);
                if (!snapshots.isEmpty()) {
                    return snapshots;
                }
            }
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<StoredSnapshot> readSnapshots(DamagedLog log, StoredTask stored) throws IOException {
        List<StoredSnapshot> snapshots = new ArrayList<>();
        for (String confirmation : stored.listConfirmations()) {
            try {
                snapshots.add(stored.readSnapshot(confirmation));
            } catch (SnapshotDamageException e) {
                printDamage(log, stored, StoredTask.parseNumber(confirmation), e);
            }
        }
        return snapshots;
    }

    /** Reads every object of {@code snapshot}. */
    static boolean hasIntactObjects(DamagedLog log, StoredSnapshot snapshot) {
        try {
            for (StoredFile file : snapshot.manifest().listFiles()) {
                snapshot.task().objects().verifyFile(file);
            }
            return true;
        } catch (SnapshotDamageException e) {
            printDamage(log, snapshot.task(), snapshot.entry().number(), e);
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void printDamage(DamagedLog log, StoredTask stored, long number, SnapshotDamageException damage) {
        log.printLine("Task " + stored.partition() + ": snapshot " + number + " is damaged: " + damage.getMessage());
    }

    private void requireOwnCluster(StoredSnapshot snapshot) {
        String clusterId = snapshot.checkpoint().identity().clusterId();
        if (!clusterId.equals(log.getDescription().clusterId())) {
            throw new RefusalException("the snapshots in "
                    + snapshot.task().objects().prefix() + " are from the Kafka cluster " + clusterId
                    + ". A failover needs workers that wait with --await-cutover (docs/regions.md)."
                    + lineage.describeChoice());
        }
    }

    /** Throws {@link RefusalException} unless {@code snapshot} is of this application's job, and can be restored by itself. */
    static void requireRestorable(DamagedLog log, StoredSnapshot snapshot) {
        InputProgress progress = snapshot.checkpoint().commit().header().progress();
        List<Definition> definitions = ControlAttributes.parseDefinitions(snapshot.getCommit());
        if (definitions.isEmpty()
                ? !Collections.disjoint(progress.positions().keySet(), DamagedLog.listOutputs(progress))
                : hasStage(definitions.get(definitions.size() - 1))) {
            throw new RefusalException(
                    "the job has a repartition stage, across which the snapshots of single tasks are no consistent cut."
                            + " Recover it from the workers' disks (docs/runbook.md)");
        }
        Agreement agreement = log.getControl().getAgreement();
        if (agreement != null && hasStage(agreement.getDefinition())) {
            throw new RefusalException("the job has a repartition stage, which was added after the snapshot of task "
                    + snapshot.task().partition() + ". Its tasks would write the stage's records again, and read both."
                    + " Recover it from the workers' disks (docs/runbook.md). Or stop the workers, delete the stage's"
                    + " topic, start them with a version that drops the stage, and run the command again");
        }
        Set<String> usedTopics = DamagedLog.listTopics(progress);
        usedTopics.removeIf(topic -> topic.startsWith(log.getTopics().applicationId() + "-"));
        if (!usedTopics.isEmpty()
                && !log.getTopics().outputs().isEmpty()
                && Collections.disjoint(usedTopics, log.getTopics().outputs())) {
            throw new RefusalException(
                    "the snapshots in " + snapshot.task().objects().prefix() + " are of the topics " + usedTopics
                            + ", but the application uses " + log.getTopics().outputs()
                            + ": they are of another application with this ID");
        }
        if (snapshot.manifest().taskCount() != log.getSource().getPartitionCount()) {
            throw new RefusalException(
                    "the snapshots in " + snapshot.task().objects().prefix() + " are of "
                            + snapshot.manifest().taskCount() + " tasks, but the changelog has "
                            + log.getSource().getPartitionCount() + " partitions. "
                            + StateContext.describeTaskCountChange(
                                    log, snapshot.manifest().taskCount()));
        }
    }

    private static boolean hasStage(Definition definition) {
        return definition.topics().containsValue(Definition.TopicRole.INPUT_AND_OUTPUT);
    }

    private boolean isAheadOfResults(int task, InputProgress progress) {
        return TaskResults.listResults(log, task, progress).stream()
                .anyMatch(results -> log.getTopicId(results.getName())
                                .equals(progress.topicIds().get(results.input().topic()))
                        && results.lacksResults(log, progress));
    }

    @Override
    public boolean contradictsLog(int task) {
        return false;
    }

    @Override
    public void adoptCopy(Copy copy, OperatorSession session, InputProgress progress) {
        session.adoptSnapshot(
                getSnapshot(copy), storeUri, progress, copy.commit().claimOffset());
    }

    private StoredSnapshot getSnapshot(Copy copy) {
        return Objects.requireNonNull(selected.get(copy.identity().partition())).orElseThrow();
    }

    /** Each reader of the files checks their entries. */
    @Override
    public @Nullable String findDamage(Copy copy) {
        return null;
    }

    @Override
    public TaskStore openCopy(Copy copy) {
        StoredSnapshot snapshot = getSnapshot(copy);
        try {
            if (downloaded != null) {
                downloaded.deleteDownload(log.getEnvironment().getFileSystem(), scratchDirectory);
            }
            downloaded = snapshot.task();
            downloaded.downloadSnapshot(snapshot, log.getEnvironment().getFileSystem(), scratchDirectory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return log.lockDirectory(scratchDirectory).openTask(copy.identity());
    }
}
