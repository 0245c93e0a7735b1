package dev.attest.cli.importer;

import dev.attest.changelog.LogDamageException;
import dev.attest.config.AttestConfig;
import dev.attest.execution.HandoverState;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.payments.Payments;
import dev.attest.recovery.ChangelogSource;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicListing;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.AuthorizationException;
import org.jspecify.annotations.Nullable;

/**
 * The attest applications that a cut-over replaces: the exported one, the one that is named as the old group, and each
 * other one that has started on the same input and output, such as an earlier restore.
 */
final class Predecessors {
    private final AttestConfig config;
    private final InputOffsets input;
    private final RangeReader reader;
    private final TaskReports tasks;
    private final RestoreState restore;
    private final Set<String> topicNames;
    private final @Nullable String exportedId;
    private final @Nullable String replacedSourceId;
    private final Set<String> writerIds = new TreeSet<>();
    private final Set<String> importerIds = new LinkedHashSet<>();
    private final Set<String> outputTopics = new TreeSet<>();
    private final Map<String, List<InputProgress>> progressById = new HashMap<>();
    private final boolean isForeignGroup;

    Predecessors(
            AttestConfig config,
            InputOffsets input,
            RangeReader reader,
            TaskReports tasks,
            RestoreState restore,
            @Nullable String groupId) {
        this.config = config;
        this.input = input;
        this.reader = reader;
        this.tasks = tasks;
        this.restore = restore;
        topicNames =
                new HashSet<>(ClusterAdmin.getResult(input.admin().listTopics().names()));
        ApplicationMetadata own = tasks.readMetadata();
        String outputTopic = own.findOutputTopic().orElseThrow();
        String inputId = input.description().topicId().toString();
        exportedId = restore.findExportedApplication(inputId).orElse(null);
        Optional.ofNullable(exportedId).ifPresent(importerIds::add);
        // A backup names no output for workers of 0.1.0, and a stale one after a recreation of that topic.
        replacedSourceId = restore.findSourceApplication(inputId, own.describeOutput())
                .or(() -> Optional.ofNullable(exportedId)
                        .filter(id -> findMetadata(id)
                                .filter(other -> sharesTopics(other, own))
                                .isPresent()))
                .orElse(null);
        if (exportedId != null && (replacedSourceId != null || mayShareTopics(exportedId, own))) {
            writerIds.add(exportedId);
        }
        streamApplicationIds(topicNames)
                .filter(id -> !id.equals(tasks.applicationId()) && !id.equals(groupId) && !isExported(id))
                .toList()
                .forEach(id -> {
                    try {
                        inspectApplication(id, own, outputTopic);
                    } catch (RuntimeException e) {
                        rethrowUnlessDeleted(e, id, input.admin(), topicNames);
                    }
                });
        addSuccessors();
        isForeignGroup = groupId != null && !isExported(groupId) && !isApplication(groupId, topicNames);
        if (groupId != null && !isForeignGroup) {
            writerIds.add(groupId);
            for (String id : listSuccessionTo(groupId)) {
                importerIds.add(id);
                outputTopics.add(findOutputTopic(id));
            }
        }
        // After a reset, the exported application has this one's ID.
        writerIds.remove(tasks.applicationId());
    }

    /** Returns the IDs for which an import topic exists, in order. */
    static Stream<String> streamApplicationIds(Set<String> topicNames) {
        String suffix = Payments.IMPORTS.resolveName("");
        return topicNames.stream()
                .filter(name -> name.endsWith(suffix))
                .map(name -> name.substring(0, name.length() - suffix.length()))
                .sorted();
    }

    /** Returns whether {@code groupId} is the ID of a payments application. */
    static boolean isApplication(String groupId, Set<String> topicNames) {
        return topicNames.contains(Payments.IMPORTS.resolveName(groupId))
                && Topics.createInternal(groupId).listAll().stream().anyMatch(topicNames::contains);
    }

    /** Throws {@code failure} unless application {@code id} has been reset. Removes deleted topics from {@code topicNames}. */
    static void rethrowUnlessDeleted(RuntimeException failure, String id, Admin admin, Set<String> topicNames) {
        topicNames.retainAll(ClusterAdmin.getResult(admin.listTopics().names()));
        if (isApplication(id, topicNames)) {
            throw failure;
        }
    }

    boolean isExported(String applicationId) {
        return applicationId.equals(exportedId);
    }

    /** Returns the exported application if the new one continues its results. */
    Optional<String> findReplacedSource() {
        return Optional.ofNullable(exportedId)
                .filter(id -> writerIds.contains(id)
                        || (isReusedId(id)
                                && findBackupOutput()
                                        .equals(tasks.readMetadata().findOutputTopic())));
    }

    /** Returns whether {@code id} has pinned the ID of the input. On a mirror, it has pinned that of the original. */
    boolean hasPinnedInput(String id) {
        return !isReusedId(id)
                && findMetadata(id)
                        .filter(other -> other.sharesTopic(
                                tasks.readMetadata(), input.description().name()))
                        .isPresent();
    }

    /** Returns by task the input offset in the consumer group of {@code id}, or -1. It can trail the commits. */
    long[] fetchGroupOffsets(String id) {
        long[] absent = new long[input.listPartitions().size()];
        Arrays.fill(absent, -1);
        return isReusedId(id) ? absent : input.toArray(input.fetchCommitted(id), absent);
    }

    /** Returns the input offset of the last commit of {@code task} in the changelog of {@code id}, or -1. */
    long readChangelogOffset(String id, int task) {
        List<InputProgress> progress = isReusedId(id) ? List.of() : readProgress(id);
        if (task >= progress.size() || progress.get(task).equals(InputProgress.INITIAL)) {
            return -1;
        }
        InputPosition position =
                progress.get(task).positions().get(input.description().name());
        return position == null ? 0 : position.offset();
    }

    /** Returns whether the backup's output is among {@code topics}, and has deleted no record. */
    boolean includesCompleteOutput(Set<String> topics) {
        return findBackupOutput()
                .filter(topics::contains)
                .filter(topic -> reader.fetchRanges(topic).stream().allMatch(range -> range.start() == 0))
                .isPresent();
    }

    /** After a reset, a predecessor can have the new application's ID. Its topics and its group are then not the predecessor's. */
    private boolean isReusedId(String id) {
        return id.equals(tasks.applicationId());
    }

    /** Returns the output of the application, or that of the new one if neither its control topic nor the backup names one. */
    String findOutputTopic(String applicationId) {
        return findMetadata(applicationId)
                .filter(metadata -> !isReusedId(applicationId))
                .flatMap(ApplicationMetadata::findOutputTopic)
                .or(() -> isExported(applicationId) ? findBackupOutput() : Optional.empty())
                .or(() -> tasks.readMetadata().findOutputTopic())
                .orElseThrow();
    }

    /** Returns the topic with the ID of the backup's output, if it exists. */
    private Optional<String> findBackupOutput() {
        String inputId = input.description().topicId().toString();
        return ClusterAdmin.getResult(input.admin().listTopics().listings()).stream()
                .filter(topic -> restore.findSourceApplication(inputId, formatOutputId(topic.topicId()))
                        .isPresent())
                .map(TopicListing::name)
                .findFirst();
    }

    /** A backup states the output's ID in the format of {@link UUID}, unlike that of the input. */
    private static String formatOutputId(Uuid topicId) {
        return new UUID(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits()).toString();
    }

    /** Returns the applications that can have imported rows after the snapshot at {@code snapshotOffsets}, oldest first. */
    List<ImportLineage.Importer> listImporters(List<Long> snapshotOffsets) {
        return new ImportLineage(snapshotOffsets, exportedId, isForeignGroup && exportedId == null)
                .listImporters(importerIds.stream().map(this::readCandidate).toList());
    }

    /** Returns the topics with the results that a takeover from the group continues, if applications have written them. */
    Set<String> listOutputTopics() {
        return outputTopics;
    }

    void fenceApplications(PrintWriter output) {
        String outputTopic = tasks.readMetadata().findOutputTopic().orElseThrow();
        for (String id : writerIds) {
            boolean sharesOutput =
                    findMetadata(id).map(other -> other.usesTopic(outputTopic)).orElse(true);
            ApplicationFence.fencePredecessor(
                    config, input.admin(), id, input.listPartitions().size(), sharesOutput);
            output.println("Halted and fenced application " + id + ".");
        }
    }

    /** Tells a later restore that the new application has taken their imports over. */
    void recordSuccessor() {
        if (tasks.readMetadata().hasLevel3()) {
            // It outlives the loss of a predecessor's control topic.
            ImportHistory.readHistory(reader, tasks.applicationId())
                    .writePredecessors(tasks.changelog().getLog(), writerIds);
        }
        for (String id : writerIds) {
            // A worker of 0.1.0 would refuse the record.
            boolean acceptsRecord = findMetadata(id)
                    .filter(metadata -> metadata.control().getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_2))
                    .isPresent();
            ImportHistory history = ImportHistory.readHistory(reader, id);
            if (acceptsRecord
                    && history.findSuccessor()
                            .filter(writerIds::contains)
                            .filter(this::hasControlTopic)
                            .isEmpty()) {
                history.writeSuccessor(tasks.changelog().getLog(), tasks.applicationId());
            }
        }
    }

    private void inspectApplication(String id, ApplicationMetadata own, String outputTopic) {
        if (!isApplication(id, topicNames)) {
            return;
        }
        Set<String> successors;
        try {
            successors = listSuccessors(id);
            if (!mayShareTopics(id, own)) {
                return;
            }
        } catch (AuthorizationException e) {
            // It belongs to another Kafka user.
            return;
        }
        List<HandoverState> handovers = readHandovers(id);
        // Of two concurrent cut-overs, at least one finds the replay of the other.
        if (!handovers.stream().allMatch(HandoverState.HELD::equals)) {
            writerIds.add(id);
        }
        // The backup has the imports of the applications that the exported one has replaced.
        if (handovers.stream().anyMatch(HandoverState::isFinal)
                && successors.stream().noneMatch(this::isExported)) {
            importerIds.add(id);
            outputTopics.add(outputTopic);
        }
    }

    /** Without identity records, the output of {@code id} is unknown, so its group's offsets in the input decide. */
    private boolean mayShareTopics(String id, ApplicationMetadata own) {
        return findMetadata(id)
                .map(other -> sharesTopics(other, own))
                .orElseGet(() -> !input.fetchCommitted(id).isEmpty());
    }

    /** Outputs are compared by name, because a repin of a recreated output halts no task. */
    private boolean sharesTopics(ApplicationMetadata other, ApplicationMetadata own) {
        return other.sharesTopic(own, input.description().name())
                && other.usesTopic(own.findOutputTopic().orElseThrow());
    }

    /** Returns the applications that have written the results since the snapshot, which can be in different outputs. */
    private List<String> listSuccessionTo(String lastId) {
        List<String> ids = new ArrayList<>();
        if (exportedId != null) {
            ids.add(exportedId);
            ids.addAll(listSuccessors(exportedId));
        }
        return ids.contains(lastId) ? ids.subList(0, ids.indexOf(lastId) + 1) : List.of(lastId);
    }

    private ImportLineage.Candidate readCandidate(String id) {
        String topic = input.description().name();
        List<InputProgress> progress = isExported(id) ? List.of() : readProgress(id);
        // The changelog can have lost its last commits.
        long[] published = input.toArray(
                input.fetchCommitted(id), new long[input.listPartitions().size()]);
        List<Long> startOffsets = new ArrayList<>();
        List<Long> endOffsets = new ArrayList<>();
        for (int task = 0; task < Math.min(progress.size(), published.length); task++) {
            HandoverState handover = HandoverState.fromProgress(progress.get(task), topic);
            InputPosition position = progress.get(task).positions().get(topic);
            startOffsets.add(Math.max(0, handover.startOffset()));
            endOffsets.add(Math.max(
                    Math.max(published[task], handover.endOffset()), position == null ? 0 : position.offset()));
        }
        return new ImportLineage.Candidate(
                id,
                listSuccessors(id),
                ImportHistory.readHistory(reader, id).listRuns().stream().anyMatch(ImportRun::hasBackup),
                startOffsets,
                endOffsets);
    }

    /**
     * Adds the applications that have continued an importer's state, in any output. One that has been reset counts only as a
     * successor of the exported application, since it can otherwise precede the snapshot.
     */
    private void addSuccessors() {
        for (String importerId : List.copyOf(importerIds)) {
            listSuccessors(importerId).stream()
                    .filter(id -> !isReusedId(id) || (isExported(importerId) && !mayHaveRecordedSuccessor()))
                    .filter(id -> isExported(importerId) || isApplication(id, topicNames))
                    .forEach(importerIds::add);
        }
    }

    /** If not, a successor record with the new application's ID is of an application that has been reset. */
    private boolean mayHaveRecordedSuccessor() {
        return !tasks.readMetadata().hasLevel3()
                || ImportHistory.readHistory(reader, tasks.applicationId()).hasPredecessorsRecord();
    }

    private Set<String> listSuccessors(String id) {
        return listSuccessors(reader, id);
    }

    /** Returns the applications that have replaced {@code id}, transitively, oldest first. */
    static Set<String> listSuccessors(RangeReader reader, String id) {
        Set<String> successors = new LinkedHashSet<>();
        Optional<String> next = ImportHistory.readHistory(reader, id).findSuccessor();
        while (next.isPresent() && successors.add(next.get())) {
            next = ImportHistory.readHistory(reader, next.get()).findSuccessor();
        }
        return successors;
    }

    /** An application whose changelog is lost or damaged counts as started. */
    private List<HandoverState> readHandovers(String id) {
        List<InputProgress> progress = readProgress(id);
        if (progress.isEmpty()) {
            return List.of(HandoverState.NONE);
        }
        HandoverState withoutCommit = input.fetchCommitted(id).isEmpty() ? HandoverState.HELD : HandoverState.NONE;
        return progress.stream()
                .map(task -> task.equals(InputProgress.INITIAL)
                        ? withoutCommit
                        : HandoverState.fromProgress(task, input.description().name()))
                .toList();
    }

    private List<InputProgress> readProgress(String id) {
        if (!topicNames.contains(Topics.createInternal(id).getChangelog())) {
            return List.of();
        }
        return progressById.computeIfAbsent(id, unused -> readProgress(config, id));
    }

    /** Returns each task's last progress, or an empty list if the changelog, which must exist, is damaged. */
    static List<InputProgress> readProgress(AttestConfig config, String id) {
        try (var changelog = new ChangelogSource(KafkaLog.connect(config, id), id, BlockingScheduling::new)) {
            return IntStream.range(0, changelog.getPartitionCount())
                    .mapToObj(partition -> TaskReports.readLastProgress(changelog, partition))
                    .toList();
        } catch (LogDamageException | StoreException e) {
            return List.of();
        }
    }

    private Optional<ApplicationMetadata> findMetadata(String id) {
        return Optional.of(id)
                .filter(this::hasControlTopic)
                .map(existing -> ApplicationMetadata.readControlTopic(tasks.changelog(), existing))
                .filter(metadata -> !metadata.control().getIdentities().isEmpty());
    }

    private boolean hasControlTopic(String id) {
        return topicNames.contains(Topics.createInternal(id).getControl().topic());
    }
}
