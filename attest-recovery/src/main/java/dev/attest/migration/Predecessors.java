package dev.attest.migration;

import dev.attest.execution.HandoverState;
import dev.attest.log.Topics;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputProgress;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One observation of the attest applications that a cut-over replaces: the exported one, the one that is named as the old
 * group, and each other one that has started on the same input and output, such as an earlier restore.
 */
final class Predecessors {
    private final ApplicationTasks tasks;
    private final TopicView input;
    private final RestoreState restore;
    private final Applications applications;
    private final ApplicationMetadata own;
    private final @Nullable String exportedId;
    private final Set<String> writerIds = new TreeSet<>();
    private final Set<String> importerIds = new LinkedHashSet<>();
    private final Set<String> outputTopics = new TreeSet<>();
    private final boolean isForeignGroup;

    Predecessors(ApplicationTasks tasks, TopicView input, RestoreState restore, @Nullable String groupId) {
        this.tasks = tasks;
        this.input = input;
        this.restore = restore;
        applications = tasks.observeApplications();
        own = applications.getMetadata(tasks.getApplicationId());
        exportedId = restore.findExportedApplication(input.id().toString()).orElse(null);
        if (exportedId != null) {
            importerIds.add(exportedId);
            // A backup names no output for workers of 0.1.0, and a stale one after a recreation of that topic.
            if (restore.findSourceApplication(input.id().toString(), own.describeOutput())
                            .isPresent()
                    || mayShareTopics(exportedId)) {
                writerIds.add(exportedId);
            }
        }
        writerIds.addAll(applications.listOthers(
                tasks.getApplicationId(), id -> !id.equals(groupId) && !isExported(id) && inspectApplication(id)));
        addSuccessors();
        isForeignGroup = groupId != null && !isExported(groupId) && !applications.isApplication(groupId);
        if (groupId != null && !isForeignGroup) {
            writerIds.add(groupId);
            for (String id : listSuccessionTo(groupId)) {
                importerIds.add(id);
                outputTopics.add(findOutputTopic(id));
            }
        }
        writerIds.removeIf(this::isReusedId);
    }

    String getOwnOutput() {
        return own.findOutputTopic().orElseThrow();
    }

    /** Returns the exported application if the new one continues its results. */
    Optional<String> findReplacedSource() {
        return Optional.ofNullable(exportedId)
                .filter(id -> writerIds.contains(id)
                        || (isReusedId(id) && findBackupOutput().equals(own.findOutputTopic())));
    }

    /** A mirror copies each topic and group of application {@code id} with another lag, so none is evidence for another. */
    boolean isMirrored(String id) {
        return restore.isOtherInput()
                && (isReusedId(id)
                        || applications
                                .findMetadata(id)
                                .filter(other -> other.sharesTopic(own, input.name()))
                                .isEmpty());
    }

    /** Returns by task the input offset in the consumer group of {@code id}. It can trail the commits. */
    Map<Integer, Long> fetchGroupOffsets(String id) {
        return isReusedId(id) ? Map.of() : input.fetchGroupOffsets(id);
    }

    /** Returns the offset of the input {@code partition} in the last commit of its task in the changelog of {@code id}, or -1. */
    long readChangelogOffset(String id, int partition) {
        TaskPhases phases = new TaskPhases(input, isReusedId(id) ? List.of() : applications.getProgress(id));
        return phases.commits().isEmpty() || phases.getCommit(partition).equals(InputProgress.INITIAL)
                ? -1
                : phases.getOffset(partition);
    }

    /** Returns whether the backup's output is among {@code topics}, and has deleted no record. */
    boolean includesCompleteOutput(Set<String> topics) {
        return findBackupOutput()
                .filter(topics::contains)
                .flatMap(input.cluster()::findTopic)
                .filter(topic -> Arrays.stream(topic.fetchOffsets(Cluster.Bound.LOG_START))
                        .allMatch(start -> start == 0))
                .isPresent();
    }

    /** Returns the output of the application, or that of the new one if neither its control topic nor the backup names one. */
    String findOutputTopic(String id) {
        return applications
                .findMetadata(id)
                .filter(metadata -> !isReusedId(id))
                .flatMap(ApplicationMetadata::findOutputTopic)
                .or(() -> isExported(id) ? findBackupOutput() : Optional.empty())
                .orElseGet(this::getOwnOutput);
    }

    /** Returns the topics with the results that a takeover from the group continues, if applications have written them. */
    Set<String> listOutputTopics() {
        return outputTopics;
    }

    /** Returns the topic to which an application has written the results since the snapshot. */
    Optional<String> findOldOutput() {
        return outputTopics.stream()
                .findFirst()
                .or(() -> Optional.ofNullable(exportedId).map(this::findOutputTopic));
    }

    /** Returns whether the replay starts with imports or a window that the exported application lacked at the backup. */
    boolean mayReplayDiffer() {
        return restore.listTasks().stream()
                        .anyMatch(task -> task.windowSeconds() > 0 && task.windowSeconds() != own.getWindowSeconds())
                // The rows that a failed or killed run has sent remain imported.
                || (restore.hasBackup()
                        && applications.getHistory(tasks.getApplicationId()).listRuns().stream()
                                .anyMatch(run -> !run.files().isEmpty()));
    }

    /** Returns the applications that can have imported rows after the snapshot at {@code startOffsets}, oldest first. */
    List<String> listImporterIds(long[] startOffsets) {
        return listImporters(startOffsets).stream()
                .map(ImportLineage.Importer::id)
                .toList();
    }

    Optional<String> describeMissingImports(long[] startOffsets) {
        List<ImportLineage.Importer> importers = listImporters(startOffsets);
        return restore.hasBackup() && restore.findApplicationId().isEmpty() && importers.isEmpty()
                ? new ExportedInput(tasks, input, restore, applications).describeUnnamedSource()
                : new RepeatedImportCheck(
                                tasks,
                                applications,
                                restore.listImportOffsets(tasks.getSession().getPartitionCount()),
                                restore.listImportTopicIds())
                        .describeMissingImports(importers, this::isExported);
    }

    /** The backup states only the window at its export, which can have grown since. */
    Optional<String> describeLongerWindow(long[] startOffsets) {
        if (!restore.hasBackup()) {
            return Optional.empty();
        }
        Set<String> ids = new TreeSet<>(listImporterIds(startOffsets));
        restore.findApplicationId().ifPresent(ids::add);
        ids.addAll(new ExportedInput(tasks, input, restore, applications).listPossibleSources());
        ToLongFunction<String> windowSeconds =
                id -> applications.getMetadata(id).getWindowSeconds();
        return ids.stream()
                .filter(applications::hasControlTopic)
                .max(Comparator.comparingLong(windowSeconds))
                .filter(id -> windowSeconds.applyAsLong(id) > own.getWindowSeconds())
                .map(id -> "The window of " + own.getWindowSeconds() + " s is shorter than that of application " + id
                        + ", so duplicates would be accepted. Restore into a new application with --window "
                        + windowSeconds.applyAsLong(id) + "s");
    }

    void fenceApplications(PrintWriter output) {
        for (String id : writerIds) {
            boolean sharesOutput = applications
                    .findMetadata(id)
                    .map(other -> other.usesTopic(getOwnOutput()))
                    .orElse(true);
            ApplicationFence.fencePredecessor(
                    input.cluster(), id, tasks.getApplicationId(), countTasks(id), sharesOutput);
            output.println("Halted and fenced application " + id + ".");
        }
    }

    /** The input's partition count is an upper bound if the changelog is lost. */
    private int countTasks(String id) {
        return input.cluster()
                .findTopic(Topics.createInternal(id).getChangelog())
                .map(changelog -> Math.min(changelog.partitionCount(), input.partitionCount()))
                .orElse(input.partitionCount());
    }

    /** Tells a later restore that the new application has taken their imports over. */
    void recordSuccessor() {
        // This record outlives the loss of a predecessor's control topic.
        applications.getHistory(tasks.getApplicationId()).writePredecessors(tasks.getLog(), writerIds);
        for (String id : writerIds) {
            // A worker of 0.1.0 would refuse the record.
            boolean acceptsRecord = applications
                    .findMetadata(id)
                    .filter(metadata -> metadata.control().getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_2))
                    .isPresent();
            ImportHistory history = ImportHistory.readHistory(input.cluster(), id);
            if (acceptsRecord
                    && history.findSuccessor()
                            .filter(writerIds::contains)
                            .filter(applications::hasControlTopic)
                            .isEmpty()) {
                history.writeSuccessor(tasks.getLog(), tasks.getApplicationId());
            }
        }
    }

    private boolean isExported(String id) {
        return id.equals(exportedId);
    }

    /** After a reset, a predecessor can have the new application's ID. Its topics and its group are then not the predecessor's. */
    private boolean isReusedId(String id) {
        return id.equals(tasks.getApplicationId());
    }

    /** Returns the topic with the ID of the backup's output, which the backup states in the notation of {@link UUID}. */
    private Optional<String> findBackupOutput() {
        return applications.getTopics().entrySet().stream()
                .filter(topic -> restore.findSourceApplication(
                                input.id().toString(),
                                TopicView.toUuid(topic.getValue()).toString())
                        .isPresent())
                .map(Map.Entry::getKey)
                .findFirst();
    }

    private List<ImportLineage.Importer> listImporters(long[] startOffsets) {
        return new ImportLineage(
                        Arrays.stream(startOffsets).boxed().toList(), exportedId, isForeignGroup && exportedId == null)
                .listImporters(importerIds.stream().map(this::readCandidate).toList());
    }

    /** Returns whether {@code id} can write the same results, and adds it to the importers if it has done so. */
    private boolean inspectApplication(String id) {
        if (!mayShareTopics(id)) {
            return false;
        }
        List<HandoverState> handovers = readHandovers(id);
        // The backup has the imports of the applications that the exported one has replaced.
        if (handovers.stream().anyMatch(HandoverState::isFinal)
                && applications.listSuccessors(id).stream().noneMatch(this::isExported)) {
            importerIds.add(id);
            outputTopics.add(getOwnOutput());
        }
        // Of two concurrent cut-overs, at least one finds the replay of the other.
        return !handovers.stream().allMatch(HandoverState.HELD::equals);
    }

    /**
     * Outputs are compared by name, because a repin of a recreated output halts no task. Without identity records, the
     * output of {@code id} is unknown, so its group's offsets in the input decide.
     */
    private boolean mayShareTopics(String id) {
        return applications
                .findMetadata(id)
                .map(other -> other.sharesTopic(own, input.name()) && other.usesTopic(getOwnOutput()))
                .orElseGet(() -> !input.fetchGroupOffsets(id).isEmpty());
    }

    /** Returns the applications that have written the results since the snapshot, which can be in different outputs. */
    private List<String> listSuccessionTo(String lastId) {
        List<String> ids = new ArrayList<>();
        if (exportedId != null) {
            ids.add(exportedId);
            ids.addAll(applications.listSuccessors(exportedId));
        }
        return ids.contains(lastId) ? ids.subList(0, ids.indexOf(lastId) + 1) : List.of(lastId);
    }

    private ImportLineage.Candidate readCandidate(String id) {
        List<InputProgress> progress = isExported(id) ? List.of() : applications.getProgress(id);
        // The changelog can have lost its last commits.
        Map<Integer, Long> published = input.fetchGroupOffsets(id);
        List<Long> startOffsets = new ArrayList<>();
        List<Long> endOffsets = new ArrayList<>();
        TaskPhases phases = new TaskPhases(input, progress);
        for (int partition = 0; !progress.isEmpty() && partition < input.partitionCount(); partition++) {
            HandoverState handover = phases.getHandover(partition);
            startOffsets.add(Math.max(0, handover.startOffset()));
            endOffsets.add(Math.max(
                    Math.max(published.getOrDefault(partition, 0L), handover.endOffset()),
                    phases.getOffset(partition)));
        }
        return new ImportLineage.Candidate(
                id,
                applications.listSuccessors(id),
                applications.getHistory(id).listRuns().stream().anyMatch(ImportRun::hasBackup),
                startOffsets,
                endOffsets);
    }

    /**
     * Adds the applications that have continued an importer's state, in any output. One that has been reset counts only as a
     * successor of the exported application, since it can otherwise precede the snapshot. Until the new application has
     * recorded its predecessors, a successor record with its ID is of an application that has been reset.
     */
    private void addSuccessors() {
        for (String importerId : List.copyOf(importerIds)) {
            applications.listSuccessors(importerId).stream()
                    .filter(id -> !isReusedId(id)
                            || (isExported(importerId)
                                    && !applications.getHistory(id).hasPredecessorsRecord()))
                    .filter(id -> isExported(importerId) || applications.isApplication(id))
                    .forEach(importerIds::add);
        }
    }

    /** An application whose changelog is lost or damaged counts as started. */
    private List<HandoverState> readHandovers(String id) {
        List<InputProgress> progress = applications.getProgress(id);
        if (progress.isEmpty()) {
            return List.of(HandoverState.NONE);
        }
        HandoverState withoutCommit = input.fetchGroupOffsets(id).isEmpty() ? HandoverState.HELD : HandoverState.NONE;
        return progress.stream()
                .map(task -> task.equals(InputProgress.INITIAL)
                        ? withoutCommit
                        : HandoverState.fromProgress(task, input.name()))
                .toList();
    }
}
