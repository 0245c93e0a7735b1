package dev.attest.cli.importer;

import dev.attest.cli.importer.RestoreState.SourceTask;
import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.execution.HandoverState;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.log.OffsetRange;
import dev.attest.log.Topics;
import dev.attest.payments.Payments;
import dev.attest.store.InputProgress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicListing;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.AuthorizationException;

/**
 * Relates the input of a backup to an input with another topic ID. That is either a new topic, which continues at the end
 * of the exported input, or a copy such as a mirror, which has the records of the {@link InputFingerprint}s.
 */
final class ExportedInput {
    /** Precedes the backup's latest stream time in a property's name. With another partition count, the tasks get the earliest. */
    static final String STREAM_TIME_PREFIX = "stream-time/";

    private final RestoreState restore;
    private final TaskReports tasks;
    private final InputOffsets input;
    private final RangeReader reader;
    private final List<SourceTask> sourceTasks;

    /** By partition, the hash of the last record that the backup reflects. */
    private final Map<Integer, String> hashes = new HashMap<>();

    ExportedInput(RestoreState restore, TaskReports tasks, InputOffsets input, RangeReader reader) {
        this.restore = restore;
        this.tasks = tasks;
        this.input = input;
        this.reader = reader;
        sourceTasks = restore.listTasks();
        for (SourceTask task : sourceTasks) {
            InputFingerprint.findHash(task.inputFingerprint()).ifPresent(hash -> hashes.put(task.partition(), hash));
        }
    }

    /** Returns {@code positions}, or if they have another topic ID, the same positions in the copy {@code input}. */
    static List<SnapshotPosition> translatePositions(
            List<SnapshotPosition> positions, TaskReports tasks, InputOffsets input, RangeReader reader)
            throws IOException, InterruptedException {
        String topic = input.description().name();
        String topicId = input.description().topicId().toString();
        if (positions.stream()
                .allMatch(position ->
                        position.topicId().isEmpty() || position.topicId().equals(topicId))) {
            return positions;
        }
        tasks.readMetadata().requireInput(topic);
        RestoreState restore = new RestoreState(tasks.readProperties());
        restore.checkCutover(positions, topicId);
        ExportedInput exported = new ExportedInput(restore, tasks, input, reader);
        List<InputProgress> progress = tasks.readProgress();
        List<SnapshotPosition> translated = new ArrayList<>();
        for (SnapshotPosition position : positions) {
            long startOffset = HandoverState.fromProgress(progress.get(position.partition()), topic)
                    .startOffset();
            long offset =
                    startOffset >= 0 && position.content() != null ? startOffset : exported.translateOffset(position);
            translated.add(new SnapshotPosition(position.partition(), offset, position.streamTimeMs(), "", null));
        }
        return translated;
    }

    private long translateOffset(SnapshotPosition position) {
        TopicPartition partition = new TopicPartition(input.description().name(), position.partition());
        if (position.topicId().isEmpty()
                || (position.content() != null && position.nextOffset() == 0)
                || followsFingerprint(partition, position.nextOffset())) {
            return position.nextOffset();
        }
        String hash = hashes.get(position.partition());
        List<Long> offsets = hash == null ? List.of() : findOffsets(partition, Set.of(hash));
        if (offsets.size() != 1) {
            throw new ConfigurationException("The positions refer to topic ID " + position.topicId() + ", but topic "
                    + partition.topic() + " has ID " + input.description().topicId() + ", and "
                    + (hash == null
                            ? "they identify no record of " + partition
                            : partition + " has " + offsets.size() + " copies of the backup's last payment")
                    + ". If the topic is a mirror that ends before the backup, restore an earlier backup. For any other mirror, pass"
                    + " --positions with a CSV file of each partition and its next_offset, the first payment there that the backup"
                    + " does not reflect. If the backup reflects no payment of the topic, pass --from-beginning");
        }
        return offsets.get(0) + 1;
    }

    /** Returns whether a backup is imported, and states no position in the application's input. */
    boolean isOtherTopic() {
        String topicId = input.description().topicId().toString();
        return !sourceTasks.isEmpty()
                && restore.findExportedApplication(topicId).isEmpty()
                && sourceTasks.stream().noneMatch(task -> task.topicId().equals(topicId));
    }

    /** If {@code startOffsets} continue the backup in a copy, makes the exported application one of the {@link Predecessors}. */
    void registerCopy(long[] startOffsets) {
        String id = findExistingApplication().orElse(null);
        if (id != null && isCopy(startOffsets)) {
            ApplicationMetadata own = tasks.readMetadata();
            boolean isSameOutput = findMetadata(id)
                    .flatMap(ApplicationMetadata::findOutputTopic)
                    .equals(own.findOutputTopic());
            // Beside the exported input, the application is replaced only if it reads the copy.
            boolean isReplaced = isSameOutput
                    && (findExportedTopic().isEmpty()
                            || findMetadata(id)
                                    .filter(other -> other.sharesTopic(
                                            own, input.description().name()))
                                    .isPresent());
            restore.addSource(input.description().topicId().toString(), isReplaced ? own.describeOutput() : "", id);
        }
    }

    /** Refuses a start at {@code startOffsets} that would repeat or omit a payment, or omit an import. */
    void checkCutover(AttestConfig config, long[] startOffsets, Cutover.Options options) {
        if (!options.acceptsDifferentResults()) {
            describeWrongStart(startOffsets).ifPresent(cause -> {
                throw new ConfigurationException(cause
                        + ". If the topic is a copy of the exported input, pass --old-system-stopped, and the backup's "
                        + SnapshotPosition.FILE_NAME
                        + " as --positions. If a producer has only sent that payment again, pass "
                        + Cutover.ACCEPT_DIFFERENT_RESULTS);
            });
        }
        if (!options.maySkipResults() && !isCopy(startOffsets)) {
            describeUnreadRecords().ifPresent(cause -> {
                throw new ConfigurationException(
                        cause + ". Stop that topic's producers, run the old application until it has no input lag,"
                                + " export again, and import that backup into a new application. To omit those payments, or if you have"
                                + " copied them to the new input, pass " + Cutover.SKIP_RESULTS);
            });
            if (findExportedTopic().isEmpty() && !isDeclaredCopy(startOffsets)) {
                listPossibleSources().forEach(id -> requireNoLaterCommit(config, id));
            }
        }
        if (!options.acceptsMissingImports()) {
            findExistingApplication().ifPresent(this::requireImports);
            if (restore.findApplicationId().isPresent()
                    && findExistingApplication().isEmpty()
                    && findExportedTopic().isPresent()
                    && !isCopy(startOffsets)) {
                throw new ConfigurationException(
                        "The imports of the exported application are not all known: its topics were deleted or recreated."
                                + " Repeat its imports since the backup, if any, and pass "
                                + RepeatedImportCheck.OPTION);
            }
        }
    }

    /** Once the exported input is deleted, only the changelog of application {@code id} shows payments after the backup. */
    private void requireNoLaterCommit(AttestConfig config, String id) {
        Set<String> topicIds = listTopicIds();
        // A backup without any position can be of this input.
        boolean isSameInput = topicIds.isEmpty()
                && findMetadata(id)
                        .filter(other -> other.sharesTopic(
                                tasks.readMetadata(), input.description().name()))
                        .isPresent();
        if (isSameInput || !fetchTopicNames().contains(Topics.createInternal(id).getChangelog())) {
            return;
        }
        List<InputProgress> commits = Predecessors.readProgress(config, id);
        for (SourceTask task : sourceTasks) {
            if (task.partition() < 0 || task.partition() >= commits.size()) {
                continue;
            }
            InputProgress progress = commits.get(task.partition());
            progress.positions().forEach((topic, position) -> {
                UUID topicId = progress.topicIds().get(topic);
                boolean isMoved = topicId != null && !topicIds.isEmpty() && !topicIds.contains(formatTopicId(topicId));
                if (!topic.equals(Payments.IMPORTS.resolveName(id))
                        && (isMoved || position.offset() > task.nextOffset())) {
                    throw new ConfigurationException("This cluster lacks the exported input, whose partition "
                            + task.partition() + " the backup reflects only up to offset " + task.nextOffset()
                            + ". Application " + id + " has continued "
                            + (isMoved ? "in another topic" : "to offset " + position.offset())
                            + ", so the totals can lack payments. Export it again, and import that backup into a new"
                            + " application. To omit those payments, if the new input has them, or if only aborted records"
                            + " followed the backup, pass "
                            + Cutover.SKIP_RESULTS);
                }
            });
        }
    }

    /** Refuses a backup that names no application, like one of 0.2.0, if its input is or was on this cluster. */
    void requireRemoteSource() {
        Set<String> topicIds = listTopicIds();
        List<String> sourceIds = listPossibleSources();
        if (!sourceIds.isEmpty()
                || topicIds.contains(input.description().topicId().toString())
                || findExportedTopic().isPresent()) {
            throw new ConfigurationException(
                    "The imports of the exported application are not all known: the backup does not name it."
                            + (sourceIds.isEmpty()
                                    ? ""
                                    : " Its input is that of " + String.join(" and ", sourceIds) + ".")
                            + " Restore a backup of this release, or repeat the imports since this one, if any, and pass "
                            + RepeatedImportCheck.OPTION);
        }
    }

    /** Returns the exported application if it exists, or if the backup names none, each other one with the backup's input. */
    List<String> listPossibleSources() {
        Set<String> topicIds = listTopicIds();
        if (restore.findApplicationId().isPresent() || topicIds.isEmpty()) {
            return findExistingApplication().stream().toList();
        }
        Set<String> topicNames = new HashSet<>(fetchTopicNames());
        List<String> sourceIds = new ArrayList<>();
        for (String id : Predecessors.streamApplicationIds(topicNames).toList()) {
            try {
                // Unlike findMetadata, fetchRanges reports a missing ACL at once.
                if (!id.equals(tasks.applicationId())
                        && Predecessors.isApplication(id, topicNames)
                        && !reader.fetchRanges(
                                        Topics.createInternal(id).getControl().topic())
                                .isEmpty()
                        && findMetadata(tasks, id, topicNames).stream()
                                .flatMap(ApplicationMetadata::streamPinnedIds)
                                .map(ExportedInput::formatTopicId)
                                .anyMatch(topicIds::contains)) {
                    sourceIds.add(id);
                }
            } catch (AuthorizationException e) {
                // It belongs to another Kafka user.
            } catch (RuntimeException e) {
                Predecessors.rethrowUnlessDeleted(e, id, input.admin(), topicNames);
            }
        }
        return sourceIds;
    }

    private Set<String> listTopicIds() {
        return sourceTasks.stream()
                .map(SourceTask::topicId)
                .filter(id -> !id.isEmpty())
                .collect(Collectors.toSet());
    }

    private static String formatTopicId(UUID topicId) {
        return new Uuid(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits()).toString();
    }

    /** Refuses a record that {@link #describeEarlierRecord} finds. */
    void requireLaterRecords(long[] startOffsets, long streamTimeMs) throws IOException, InterruptedException {
        long latestTimeMs = tasks.readProperties().keySet().stream()
                .filter(name -> name.startsWith(STREAM_TIME_PREFIX))
                .mapToLong(name -> Long.parseLong(name.substring(STREAM_TIME_PREFIX.length())))
                .reduce(streamTimeMs, Math::max);
        describeEarlierRecord(startOffsets, latestTimeMs).ifPresent(cause -> {
            throw new ConfigurationException(cause
                    + ". If the topic is a copy of the exported input, pass --old-system-stopped, and --positions with a CSV"
                    + " file of each partition and its next_offset, the first payment there that the backup does not reflect."
                    + " If the backup reflects no payment of the topic, pass " + Cutover.ACCEPT_DIFFERENT_RESULTS);
        });
    }

    /** Without fingerprints, only a timestamp after the backup's {@code streamTimeMs} shows that it does not reflect a record. */
    Optional<String> describeEarlierRecord(long[] startOffsets, long streamTimeMs) {
        if (!lacksFingerprints()) {
            return Optional.empty();
        }
        return input.listPartitions().stream()
                .filter(partition -> {
                    OffsetRange range = reader.fetchRange(partition);
                    long startOffset = Math.max(range.start(), startOffsets[partition.partition()]);
                    return startOffset < range.end()
                            && reader.hasRecord(
                                    partition,
                                    new OffsetRange(startOffset, range.end()),
                                    record -> record.timestamp() <= streamTimeMs);
                })
                .findFirst()
                .map(partition -> "The backup does not identify its last payment, and " + partition
                        + " has a record that is no later than its stream time of " + streamTimeMs
                        + " ms, so payments could be processed twice");
    }

    /** Returns whether the backup reflects records of another topic and identifies none of them, like one of 0.2.0. */
    private boolean lacksFingerprints() {
        return hashes.isEmpty()
                && sourceTasks.stream()
                        .anyMatch(
                                task -> task.nextOffset() > 0 && !task.topicId().isEmpty());
    }

    /** Returns whether only the operator's {@code startOffsets}, which skip retained records, declare the input a copy. */
    private boolean isDeclaredCopy(long[] startOffsets) {
        return lacksFingerprints()
                && input.listPartitions().stream()
                        .anyMatch(partition -> startOffsets[partition.partition()]
                                > reader.fetchRange(partition).start());
    }

    /** Refuses a copy on which the old results cannot be checked, unless {@code options} override each of those checks. */
    void requireVerifiableCopy(List<SnapshotPosition> positions, long[] startOffsets, Cutover.Options options)
            throws InterruptedException, ExecutionException {
        List<String> missingOptions = new ArrayList<>();
        if (!options.maySkipResults()) {
            missingOptions.add(Cutover.SKIP_RESULTS);
        }
        if (!options.acceptsDifferentResults()) {
            missingOptions.add(Cutover.ACCEPT_DIFFERENT_RESULTS);
        }
        if (!options.acceptsMissingImports() && findExistingApplication().isEmpty()) {
            missingOptions.add(RepeatedImportCheck.OPTION);
        }
        if (missingOptions.isEmpty() || !(isCopy(startOffsets) || isDeclaredCopy(startOffsets))) {
            return;
        }
        describeUnverifiableCopy(positions, startOffsets, options).ifPresent(cause -> {
            throw new ConfigurationException("Topic " + input.description().name()
                    + " is a copy of the exported input, and this command cannot check the old results: " + cause
                    + ". If the output ends before the backup, the missing results are never written. Results since the"
                    + " backup can be written again, and a repeated import or a longer window can turn their accepted"
                    + " payments into duplicates, which the totals then lack. Verify that the output has the results up to"
                    + " the backup, and apply later imports after the cut-over. To take over without the check, add "
                    + String.join(" ", missingOptions));
        });
    }

    /** Describes why a {@link ResultScan}, which matches results by input offset, cannot check the results on a copy. */
    private Optional<String> describeUnverifiableCopy(
            List<SnapshotPosition> positions, long[] startOffsets, Cutover.Options options)
            throws InterruptedException, ExecutionException {
        if (hashes.isEmpty()) {
            return Optional.of("the backup does not identify its last payment");
        }
        String exportedId = findExistingApplication().orElse(null);
        if (exportedId == null) {
            return Optional.of("this cluster lacks the topics of the exported application, so its later imports and"
                    + " its window are unknown too");
        }
        for (SourceTask task : sourceTasks) {
            if (hashes.containsKey(task.partition()) && !hasEqualOffset(task, startOffsets)) {
                return Optional.of("partition " + task.partition()
                        + " does not have the backup's last payment at its original offset");
            }
        }
        // A running application writes results of payments that follow the scan's end of the input.
        if (!options.isOldSystemStopped()) {
            return Optional.empty();
        }
        String outputTopic = findMetadata(exportedId)
                .flatMap(ApplicationMetadata::findOutputTopic)
                .or(() -> tasks.readMetadata().findOutputTopic())
                .orElseThrow();
        ResultScan scan = new ResultScan(reader, input, positions, startOffsets);
        scan.scanTopic(outputTopic);
        return positions.stream()
                .map(SnapshotPosition::partition)
                .filter(scan::mayHaveLostPayments)
                .findFirst()
                .map(task -> "the last results of task " + task + " in " + outputTopic
                        + " match no payment at their offsets. The copy has other offsets after the backup, or lacks"
                        + " payments that the totals would lack too, or the results are another application's");
    }

    private boolean hasEqualOffset(SourceTask task, long[] startOffsets) {
        TopicPartition partition = new TopicPartition(input.description().name(), task.partition());
        return task.partition() < startOffsets.length
                && reader.findLastRecord(
                                partition, reader.fetchRange(partition).start(), startOffsets[task.partition()])
                        .map(InputFingerprint::formatFingerprint)
                        .filter(task.inputFingerprint()::equals)
                        .isPresent();
    }

    /** Describes a record of the input that the backup reflects last, unless {@code startOffsets} directly follow it. */
    Optional<String> describeWrongStart(long[] startOffsets) {
        // A copy can have another partition count.
        Set<String> allHashes = Set.copyOf(hashes.values());
        for (TopicPartition partition : input.listPartitions()) {
            long startOffset = startOffsets[partition.partition()];
            List<Long> offsets = allHashes.isEmpty() || followsFingerprint(partition, startOffset)
                    ? List.of()
                    : findOffsets(partition, allHashes);
            if (!offsets.isEmpty()) {
                return Optional.of(partition + " has the backup's last payment at offset " + offsets.get(0)
                        + ", so a start at offset " + startOffset
                        + (offsets.get(0) < startOffset ? " would skip payments" : " would process payments twice"));
            }
        }
        return Optional.empty();
    }

    /** Describes records of the exported input after the backup, if that topic is on this cluster. */
    Optional<String> describeUnreadRecords() {
        String topic = findExportedTopic().orElse(null);
        if (topic == null) {
            return Optional.empty();
        }
        Map<Integer, Long> nextOffsets =
                sourceTasks.stream().collect(Collectors.toMap(SourceTask::partition, SourceTask::nextOffset));
        InputOffsets exported = new InputOffsets(
                input.admin(),
                ClusterAdmin.getResult(input.admin()
                        .describeTopics(List.of(topic))
                        .topicNameValues()
                        .get(topic)));
        long[] logEnds = exported.fetchOffsets(OffsetSpec.latest());
        for (TopicPartition partition : exported.listPartitions()) {
            long nextOffset = nextOffsets.getOrDefault(partition.partition(), 0L);
            long logEnd = logEnds[partition.partition()];
            if (logEnd <= nextOffset) {
                continue;
            }
            String prefix =
                    "The backup reflects " + partition + " only up to offset " + nextOffset + ", which is followed by ";
            OffsetRange stable = reader.fetchRange(partition);
            // A task need not pass the transaction marker after its last payment.
            if (stable.start() > nextOffset + 1) {
                return Optional.of(prefix + "deleted records");
            }
            if (reader.findLastRecord(partition, Math.max(nextOffset, stable.start()), stable.end())
                    .isPresent()) {
                return Optional.of(prefix + "payments that the totals would lack");
            }
            if (stable.end() < logEnd) {
                return Optional.of(prefix + "an open transaction");
            }
        }
        return Optional.empty();
    }

    private void requireImports(String exportedId) {
        ApplicationMetadata own = tasks.readMetadata();
        // A successor on this input is among the Predecessors.
        ImportHistory.readHistory(reader, exportedId)
                .findSuccessor()
                .filter(id -> findMetadata(id)
                        .filter(other ->
                                !other.sharesTopic(own, input.description().name()))
                        .isPresent())
                .ifPresent(id -> {
                    throw new ConfigurationException(
                            "Application " + id + " has replaced the exported application " + exportedId
                                    + ", and can have imported rows since. Restore a backup of " + id
                                    + ", or repeat its imports and pass "
                                    + RepeatedImportCheck.OPTION);
                });
        int taskCount = sourceTasks.get(0).partitionCount();
        new RepeatedImportCheck(input.admin(), reader, tasks.applicationId(), taskCount)
                .requireExportedImports(exportedId, restore.listImportOffsets(taskCount));
    }

    private boolean isCopy(long[] startOffsets) {
        return input.listPartitions().stream()
                .anyMatch(partition -> followsFingerprint(partition, startOffsets[partition.partition()]));
    }

    /** Returns whether the last record of {@code partition} below {@code offset} is the last one that the backup reflects. */
    private boolean followsFingerprint(TopicPartition partition, long offset) {
        String hash = hashes.get(partition.partition());
        if (hash == null || offset == 0) {
            return false;
        }
        OffsetRange range = reader.fetchRange(partition);
        return offset <= range.end()
                && reader.findLastRecord(partition, range.start(), offset)
                        .map(InputFingerprint::computeHash)
                        .filter(hash::equals)
                        .isPresent();
    }

    /** Reads all of {@code partition}, and returns the offsets of the records with one of {@code expectedHashes}. */
    private List<Long> findOffsets(TopicPartition partition, Set<String> expectedHashes) {
        List<Long> offsets = new ArrayList<>();
        reader.readRange(partition, reader.fetchRange(partition), record -> {
            if (expectedHashes.contains(InputFingerprint.computeHash(record))) {
                offsets.add(record.offset());
            }
        });
        return offsets;
    }

    /** Returns the name of the exported input, if it is another topic of this cluster. */
    private Optional<String> findExportedTopic() {
        Set<String> topicIds = listTopicIds();
        // Tasks that have read no payment export no topic ID.
        List<String> names = topicIds.isEmpty()
                ? findExistingApplication().flatMap(this::findMetadata).stream()
                        .flatMap(ApplicationMetadata::streamInputTopics)
                        .filter(name -> Predecessors.streamApplicationIds(Set.of(name))
                                .findAny()
                                .isEmpty())
                        .toList()
                : List.of();
        return ClusterAdmin.getResult(input.admin().listTopics().listings()).stream()
                .filter(topic -> topicIds.contains(topic.topicId().toString()) || names.contains(topic.name()))
                .map(TopicListing::name)
                .filter(name -> !name.equals(input.description().name()))
                .findFirst();
    }

    /** Returns the exported application, if this cluster has its topics. */
    private Optional<String> findExistingApplication() {
        return restore.findApplicationId()
                .filter(id -> !id.equals(tasks.applicationId()) && Predecessors.isApplication(id, fetchTopicNames()));
    }

    private Optional<ApplicationMetadata> findMetadata(String applicationId) {
        return findMetadata(tasks, applicationId, fetchTopicNames());
    }

    /** Returns nothing if the control topic of {@code applicationId} is not among {@code topicNames}. */
    static Optional<ApplicationMetadata> findMetadata(TaskReports tasks, String applicationId, Set<String> topicNames) {
        return topicNames.contains(
                        Topics.createInternal(applicationId).getControl().topic())
                ? Optional.of(ApplicationMetadata.readControlTopic(tasks.changelog(), applicationId))
                : Optional.empty();
    }

    private Set<String> fetchTopicNames() {
        return ClusterAdmin.getResult(input.admin().listTopics().names());
    }
}
