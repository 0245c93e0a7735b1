package dev.attest.migration;

import dev.attest.log.InputNames;
import dev.attest.log.OffsetRange;
import dev.attest.payments.PaymentResults;
import dev.attest.payments.Payments;
import dev.attest.recovery.ChangelogSource;
import dev.attest.store.InputProgress;
import dev.attest.store.engine.KeyValueReplay;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * Relates the exported application and its input to an input with another topic ID. That is either a new topic, which
 * continues at the end of the exported input, or an {@link InputCopy}.
 */
final class ExportedInput {
    private final ApplicationTasks tasks;
    private final TopicView input;
    private final RestoreState restore;
    private final Applications applications;
    private final List<RestoreState.SourceTask> sourceTasks;
    private final Set<String> topicIds;
    private final InputCopy copy;

    ExportedInput(ApplicationTasks tasks, TopicView input, RestoreState restore, Applications applications) {
        this.tasks = tasks;
        this.input = input;
        this.restore = restore;
        this.applications = applications;
        sourceTasks = restore.listTasks();
        topicIds = sourceTasks.stream()
                .map(RestoreState.SourceTask::topicId)
                .filter(id -> !id.isEmpty())
                .collect(Collectors.toSet());
        copy = new InputCopy(input, restore);
    }

    /** If {@code startOffsets} continue the backup in a copy, makes the exported application one of the {@link Predecessors}. */
    void registerCopy(long[] startOffsets) {
        findExistingApplication().filter(id -> copy.isCopy(startOffsets)).ifPresent(id -> {
            ApplicationMetadata own = applications.getMetadata(tasks.getApplicationId());
            boolean isSameOutput = applications
                    .findMetadata(id)
                    .flatMap(ApplicationMetadata::findOutputTopic)
                    .equals(own.findOutputTopic());
            // Beside the exported input, the application is replaced only if it reads the copy.
            boolean isReplaced = isSameOutput && (findExportedTopic().isEmpty() || readsSameInput(id));
            restore.addSource(input.id().toString(), isReplaced ? own.describeOutput() : "", id);
        });
    }

    /** Reports a start that would repeat or omit a payment, or omit an import. Returns the topic that the workers must monitor. */
    Optional<RetiredInput> checkStart(CutoverRequest request, Replay replay, TaskPhases phases) {
        PlanReview review = replay.review();
        long[] startOffsets = replay.getStartOffsets();
        boolean isCopy = copy.isCopy(startOffsets);
        boolean isDeclaredCopy = copy.isDeclaredCopy(startOffsets);
        review.checkRisk(
                Risk.DIFFERENT_RESULTS,
                () -> copy.describeWrongStart(startOffsets)
                        .map(cause -> cause
                                + ", unless a producer has only sent that payment again. If the topic is a copy of the exported input, pass --old-system-stopped, and the backup's "
                                + SnapshotPosition.FILE_NAME + " as --positions"));
        Optional<TopicView> oldInput = isCopy ? Optional.empty() : findExportedTopic();
        // These offsets precede the check, so that the monitor sees every record that the check does not.
        Optional<RetiredInput> retired =
                oldInput.filter(topic -> !review.isWaived(Risk.SKIPPED_RESULTS)).map(RetiredInput::fromStableOffsets);
        retired.ifPresent(next -> review.checkRisk(Risk.SKIPPED_RESULTS, () -> describeEndedCheck(next)));
        if (oldInput.isPresent()) {
            review.checkRisk(
                    Risk.SKIPPED_RESULTS,
                    () -> describeUnreadRecords()
                            .map(
                                    cause -> cause
                                            + ". Stop that topic's producers, run the old application until it has no input lag, export again, and import that backup into a new application. Or copy those payments to the new input"));
        } else if (!isCopy && !isDeclaredCopy) {
            review.checkRisk(Risk.SKIPPED_RESULTS, () -> describeAbsentInput(request.isOldInputDrained()));
        }
        review.checkRisk(Risk.MISSING_IMPORTS, () -> findExistingApplication().flatMap(this::describeMissingImports));
        if (restore.findApplicationId().isPresent() && findExistingApplication().isEmpty() && oldInput.isPresent()) {
            review.addLoss(
                    Risk.MISSING_IMPORTS,
                    "The imports of the exported application are not all known: its topics were deleted or recreated. Repeat its imports since the backup, if any, and its erasures");
        }
        if (isCopy || isDeclaredCopy) {
            checkCopy(request, replay);
        }
        // A replay advances the stream time.
        if (phases.areAllHeld()) {
            review.checkRisk(
                    Risk.DIFFERENT_RESULTS,
                    () -> copy.describeEarlierRecord(
                                    startOffsets,
                                    Math.max(phases.getMaxStreamTimeMs(), restore.getLatestStreamTimeMs()))
                            .map(
                                    cause -> cause
                                            + ". If the topic is a copy of the exported input, pass --old-system-stopped, and --positions with a CSV file of each partition and its next_offset, the first payment there that the backup does not reflect"));
        }
        return retired;
    }

    /** The workers check one former input, so {@code next} replaces that of an earlier move. */
    private Optional<String> describeEndedCheck(RetiredInput next) {
        return RetiredInput.findInProperties(restore.getProperties())
                .filter(earlier -> !earlier.topicId().equals(next.topicId()))
                .flatMap(earlier -> earlier.findTopic(input.cluster()))
                .map(topic -> "Topic " + topic.name()
                        + " of an earlier move will no longer be checked, so its new payments would go"
                        + " unnoticed. Delete it once its producers are gone");
    }

    /** Describes records of the exported input after the backup, if that topic is on this cluster. */
    Optional<String> describeUnreadRecords() {
        return findExportedTopic().flatMap(topic -> {
            long[] nextOffsets = topic.fillOffsets(
                    sourceTasks.stream()
                            .collect(Collectors.toMap(
                                    RestoreState.SourceTask::partition, RestoreState.SourceTask::nextOffset)),
                    new long[topic.partitionCount()]);
            long[] logEnds = topic.fetchOffsets(Cluster.Bound.HIGH_WATERMARK);
            return IntStream.range(0, logEnds.length)
                    .boxed()
                    .filter(partition -> logEnds[partition] > nextOffsets[partition])
                    .flatMap(partition -> {
                        OffsetRange stable = topic.fetchRange(partition);
                        return RetiredInput.describeRecords(topic, partition, nextOffsets[partition], stable)
                                .or(() -> stable.end() < logEnds[partition]
                                        ? Optional.of("an open transaction")
                                        : Optional.empty())
                                .map(cause ->
                                        "The backup reflects " + topic.getPartition(partition) + " only up to offset "
                                                + nextOffsets[partition] + ", which is followed by " + cause)
                                .stream();
                    })
                    .reduce((first, second) -> first + ". " + second);
        });
    }

    /** Without the exported input, only a changelog shows processed payments after the backup, and nothing shows unread ones. */
    private Optional<String> describeAbsentInput(boolean isDrained) {
        List<String> sourceIds = listPossibleSources();
        // A backup without any position can be of this input.
        if (topicIds.isEmpty() && sourceIds.stream().anyMatch(this::readsSameInput)) {
            return Optional.empty();
        }
        return PlanReview.joinFindings(
                        sourceIds.stream().flatMap(id -> listLaterCommits(id).stream()),
                        "So the totals can lack payments, unless the new input has them. Export it again, and import that backup into a new application")
                .or(() -> isDrained
                        ? Optional.empty()
                        : Optional.of(
                                "This cluster lacks the exported input, so payments that it received after the backup would go unnoticed."
                                        + " If its producers had stopped, and the exported application had no input lag before the export, pass "
                                        + CutoverRequest.OLD_INPUT_DRAINED));
    }

    private List<String> listLaterCommits(String id) {
        List<InputProgress> commits = applications.getProgress(id);
        List<String> findings = new ArrayList<>();
        if (commits.isEmpty()) {
            return findings;
        }
        try (ChangelogSource changelog = input.cluster().openChangelog(id)) {
            for (int task = 0; task < commits.size(); task++) {
                for (String name : commits.get(task).positions().keySet()) {
                    if (!name.equals(Payments.IMPORTS.resolveName(id))) {
                        describeLaterCommit(id, changelog, task, name, commits.get(task))
                                .ifPresent(findings::add);
                    }
                }
            }
        }
        return findings;
    }

    /** Describes {@code progress} of {@code task} if it has continued after the backup in the input partition {@code name}. */
    private Optional<String> describeLaterCommit(
            String id, ChangelogSource changelog, int task, String name, InputProgress progress) {
        if (sourceTasks.stream().noneMatch(source -> source.partition() == task)) {
            return Optional.empty();
        }
        TopicPartition source = InputNames.parseName(name, task);
        long nextOffset = sourceTasks.stream()
                .filter(exported -> exported.partition() == source.partition())
                .mapToLong(RestoreState.SourceTask::nextOffset)
                .findFirst()
                .orElse(0);
        UUID topicId = progress.topicIds().get(source.topic());
        boolean isMoved = topicId != null && !topicIds.isEmpty() && !topicIds.contains(TopicView.formatId(topicId));
        long offset = TaskPhases.getOffset(progress, name);
        return isMoved || (offset > nextOffset && !isStateUnchanged(changelog, task, name, nextOffset))
                ? Optional.of("This cluster lacks the exported input, whose partition " + source.partition()
                        + " the backup reflects only up to offset " + nextOffset + ". Application " + id
                        + " has continued "
                        + (isMoved ? "in another topic" : "to offset " + offset))
                : Optional.empty();
    }

    /**
     * Returns whether the changelog shows the same totals and stream time from the backup's offset to its end. Every accepted
     * payment increments a count in the totals, whereas markers and aborted records advance only the offset.
     */
    private static boolean isStateUnchanged(ChangelogSource changelog, int task, String topic, long nextOffset) {
        record State(OptionalLong totalsDigest, long streamTimeMs) {}
        OffsetRange range = changelog.getOffsets(task);
        for (long span = 8, startOffset = range.end(); startOffset > range.start(); span *= 8) {
            startOffset = Math.max(range.start(), range.end() - span);
            NavigableMap<Long, State> statesByOffset = new TreeMap<>();
            changelog.readCommits(task, startOffset, 0, commit -> {
                InputProgress progress = commit.record().getHeader().progress();
                statesByOffset.put(
                        TaskPhases.getOffset(progress, topic),
                        new State(
                                KeyValueReplay.findDigest(commit, PaymentResults.TOTALS_STORE_NAME),
                                progress.streamTimeMs()));
            });
            Set<State> states = Set.copyOf(statesByOffset.tailMap(nextOffset).values());
            if (states.size() > 1 || statesByOffset.floorKey(nextOffset) != null) {
                State exported = statesByOffset.get(nextOffset);
                return states.size() == 1
                        && exported != null
                        && exported.totalsDigest().isPresent();
            }
        }
        return false;
    }

    /** Describes a backup that names no application, like one of 0.2.0, if its input is or was on this cluster. */
    Optional<String> describeUnnamedSource() {
        List<String> sourceIds = listPossibleSources();
        return sourceIds.isEmpty()
                        && !topicIds.contains(input.id().toString())
                        && findExportedTopic().isEmpty()
                ? Optional.empty()
                : Optional.of("The imports of the exported application are not all known: the backup does not name it."
                        + (sourceIds.isEmpty() ? "" : " Its input is that of " + String.join(" and ", sourceIds) + ".")
                        + " Restore a backup of this release, or repeat the imports since this one, if any");
    }

    /** Returns the exported application if it exists, or if the backup names none, each other one with the backup's input. */
    List<String> listPossibleSources() {
        if (restore.findApplicationId().isPresent() || topicIds.isEmpty()) {
            return findExistingApplication().stream().toList();
        }
        return applications.listOthers(
                tasks.getApplicationId(),
                id -> applications.findMetadata(id).stream()
                        .flatMap(ApplicationMetadata::streamPinnedIds)
                        .map(TopicView::formatId)
                        .anyMatch(topicIds::contains));
    }

    /** Reports the risks of a copy on which the old results cannot be checked. */
    private void checkCopy(CutoverRequest request, Replay replay) {
        PlanReview review = replay.review();
        String prefix = "Topic " + input.name()
                + " is a copy of the exported input, and this command cannot check the old results: ";
        if (!review.isWaived(Risk.SKIPPED_RESULTS) || !review.isWaived(Risk.DIFFERENT_RESULTS)) {
            describeUnverifiableCopy(request, replay).ifPresent(cause -> {
                review.addLoss(
                        Risk.SKIPPED_RESULTS,
                        prefix + cause
                                + ". If the output ends before the backup, the missing results are never written. Verify that it has the results up to the backup");
                review.addLoss(
                        Risk.DIFFERENT_RESULTS,
                        prefix + cause
                                + ". Results since the backup can be written again, and a repeated import or a longer window can turn their accepted payments into duplicates, which the totals then lack");
            });
        }
        if (findExistingApplication().isEmpty()) {
            review.addLoss(
                    Risk.MISSING_IMPORTS,
                    "This cluster lacks the topics of the exported application, so its later imports and its window are unknown, as are its erasures. Apply them after the cut-over");
        }
    }

    /** Describes why a {@link ResultScan}, which matches results by input offset, cannot check the results on a copy. */
    private Optional<String> describeUnverifiableCopy(CutoverRequest request, Replay replay) {
        String exportedId = findExistingApplication().orElse(null);
        if (!copy.hasFingerprints()) {
            return Optional.of("the backup does not identify its last payment");
        } else if (exportedId == null) {
            return Optional.of("this cluster lacks the topics of the exported application");
        }
        Optional<String> otherOffset = copy.describeOtherOffset(replay.getStartOffsets());
        // A running application writes results of payments that follow the scan's end of the input.
        if (otherOffset.isPresent() || !request.isOldSystemStopped()) {
            return otherOffset;
        }
        String outputTopic = applications
                .findMetadata(exportedId)
                .flatMap(ApplicationMetadata::findOutputTopic)
                .or(applications.getMetadata(tasks.getApplicationId())::findOutputTopic)
                .orElseThrow();
        ResultScan scan = new ResultScan(input, replay.positions(), replay.getStartOffsets());
        scan.scanTopic(outputTopic);
        return scan.listResults(false).stream()
                .filter(TakeoverPlanner.TaskResults::mayHaveLostPayments)
                .findFirst()
                .map(results -> "the last results of task " + results.task() + " in " + outputTopic
                        + " match no payment at their offsets. The copy has other offsets after the backup, or lacks"
                        + " payments that the totals would lack too, or the results are another application's");
    }

    private Optional<String> describeMissingImports(String exportedId) {
        // A successor on this input is among the Predecessors.
        return applications
                .getHistory(exportedId)
                .findSuccessor()
                .filter(id -> applications.hasControlTopic(id) && !readsSameInput(id))
                .map(id -> "Application " + id + " has replaced the exported application " + exportedId
                        + ", and can have imported rows since. Restore a backup of " + id + ", or repeat its imports")
                .or(() -> new RepeatedImportCheck(
                                tasks,
                                applications,
                                restore.listImportOffsets(sourceTasks.get(0).partitionCount()),
                                restore.listImportTopicIds())
                        .describeMissingImports(
                                List.of(new ImportLineage.Importer(exportedId, true)), exportedId::equals));
    }

    private boolean readsSameInput(String id) {
        return applications
                .findMetadata(id)
                .filter(other -> other.sharesTopic(applications.getMetadata(tasks.getApplicationId()), input.name()))
                .isPresent();
    }

    /** Returns the exported input, if it is another topic of this cluster. */
    private Optional<TopicView> findExportedTopic() {
        // Tasks that have read no payment export no topic ID.
        List<String> names = topicIds.isEmpty()
                ? findExistingApplication().flatMap(applications::findMetadata).stream()
                        .flatMap(ApplicationMetadata::streamInputTopics)
                        .filter(name -> !Applications.isImportTopic(name))
                        .toList()
                : List.of();
        return applications.getTopics().entrySet().stream()
                .filter(topic -> topicIds.contains(topic.getValue().toString()) || names.contains(topic.getKey()))
                .map(Map.Entry::getKey)
                .filter(name -> !name.equals(input.name()))
                .findFirst()
                .flatMap(input.cluster()::findTopic);
    }

    /** Returns the exported application, if this cluster has its topics. */
    private Optional<String> findExistingApplication() {
        return restore.findApplicationId()
                .filter(id -> !id.equals(tasks.getApplicationId()) && applications.isApplication(id));
    }
}
