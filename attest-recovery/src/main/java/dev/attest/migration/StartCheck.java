package dev.attest.migration;

import dev.attest.config.ConfigurationException;
import dev.attest.execution.HandoverState;
import dev.attest.execution.InputPhase;
import dev.attest.log.OffsetRange;
import dev.attest.payments.ImportBatch;
import dev.attest.payments.ImportLedger;
import dev.attest.plan.Loss;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The checks that precede a replay, which cannot be undone and refuses further imports. */
record StartCheck(CutoverRequest request, Replay replay, RestoreState restore, TaskPhases phases) {
    /** Returns the rows of {@code file}, or offset 0 for each partition if that is null. */
    static List<SnapshotPosition> readPositions(@Nullable Path file, TopicView input, int taskCount) {
        if (file == null) {
            return IntStream.range(0, input.partitionCount())
                    .mapToObj(task -> new SnapshotPosition(task, 0, 0, "", null))
                    .toList();
        }
        List<SnapshotPosition> positions = SnapshotPosition.readPositions(file, input.partitionCount(), taskCount);
        if (positions.stream()
                        .allMatch(row -> row.content() == null
                                && row.nextOffset() == 0
                                && row.topicId().isEmpty())
                && positions.stream().anyMatch(row -> row.streamTimeMs() > 0)) {
            throw new ConfigurationException(file + " has no position, as after an export before a cut-over. Pass the"
                    + " positions of the dump that the exported application had imported, or --from-beginning if the rows reflect no record of topic "
                    + input.name());
        }
        return positions;
    }

    /** Returns if the start has no loss, or only accepted ones. */
    void checkStart(Supplier<Predecessors> observer, boolean followsGroup) {
        TopicView input = replay.input();
        PlanReview review = replay.review();
        long[] logStarts = input.fetchOffsets(Cluster.Bound.LOG_START);
        long[] logEnds = input.fetchOffsets(Cluster.Bound.HIGH_WATERMARK);
        phases.streamPartitions().forEach(task -> checkTask(task, new OffsetRange(logStarts[task], logEnds[task])));
        restore.checkCutover(replay.positions(), input.id().toString());
        if (phases.isAnyHeld()) {
            checkImports(logStarts);
        }
        Optional.ofNullable(replay.positions().get(0).content()).ifPresent(this::checkOutput);
        review.checkTasks(Risk.SKIPPED_RESULTS, this::findDivergedInput);

        ExportedInput exported =
                new ExportedInput(replay.tasks(), input, restore, replay.tasks().observeApplications());
        Optional<RetiredInput> retired = Optional.empty();
        if (restore.isOtherTopic(input)) {
            restore.markOtherInput();
            exported.registerCopy(replay.getStartOffsets());
            if (!phases.hasAnyTakenOver()) {
                retired = exported.checkStart(request, replay, phases);
            }
        }
        if (!phases.hasAnyTakenOver()) {
            Predecessors predecessors = observer.get();
            review.checkRisk(Risk.SHORTER_WINDOW, () -> predecessors.describeLongerWindow(replay.getStartOffsets()));
            review.checkRisk(Risk.MISSING_IMPORTS, () -> predecessors.describeMissingImports(replay.getStartOffsets()));
            if (!restore.hasBackup()) {
                review.checkRisk(Risk.REPEATED_RESULTS, () -> describeProcessedInput(predecessors.getOwnOutput()));
            }
            if (!followsGroup && !restore.getProperties().containsKey(RestoreState.IMPORTED)) {
                review.checkRisk(Risk.DIFFERENT_RESULTS, () -> describeLostTotals(predecessors.getOwnOutput()));
            }
        }
        if (phases.areAllHeld() && restore.hasBackup()) {
            review.checkRisk(Risk.LATE_EXPIRY, this::describeLateExpiry);
        }
        Runnable erasures = checkErasures();
        review.requireAcceptance();
        erasures.run();
        if (review.isWaived(Risk.SKIPPED_RESULTS)) {
            commitRequest(RetiredInput.createRemoval());
        }
        retired.map(RetiredInput::createRequest).ifPresent(this::commitRequest);
    }

    /** Adds the loss of the erasures since the backup that the tasks cannot repeat. Returns the step that gives them the others. */
    Runnable checkErasures() {
        if (!restore.hasBackup() || phases.hasAnyTakenOver()) {
            return () -> {};
        }
        InputCopy copy = new InputCopy(replay.input(), restore);
        boolean startsNewInput = restore.isOtherInput()
                && !copy.isCopy(replay.getStartOffsets())
                && !copy.isDeclaredCopy(replay.getStartOffsets());
        LaterErasures erasures = new LaterErasures(replay.tasks(), restore, phases, startsNewInput);
        replay.review().checkRisk(Risk.MISSING_ERASURES, erasures::describeUnrepeated);
        return erasures::copyTombstones;
    }

    /** Nothing shows which payments have preceded a repeated import, so the IDs of all get at least its time. */
    private Optional<String> describeLateExpiry() {
        TopicView input = replay.input();
        List<ImportLedger> ledgers = replay.tasks().readLedgers();
        boolean isLate = phases.streamPartitions().anyMatch(partition -> {
            long deferredSeconds = ledgers.get(partition % ledgers.size()).getDeferredTimeMs() / 1000;
            return deferredSeconds > phases.getCommit(partition).streamTimeMs() / 1000
                    && input.hasRecord(
                            partition,
                            replay.getStartOffsets()[partition],
                            input.fetchRange(partition).end(),
                            record -> record.timestamp() / 1000 < deferredSeconds);
        });
        return isLate
                ? Optional.of(
                        "A repeated import has IDs with later timestamps than some payments since the backup. The IDs of"
                                + " those payments expire with the import's last one, so a valid reuse before that is a duplicate. Only a"
                                + " backup from after the import is exact")
                : Optional.empty();
    }

    /** The workers' check of a first start leaves the output to the cut-over. Without imports, only the replay gives totals. */
    private Optional<String> describeLostTotals(String output) {
        return new ResultScan(replay.input(), replay.positions(), replay.getStartOffsets())
                .findUnreplayedResult(output)
                .map(
                        unused -> "The application has no imported rows, but topic " + output
                                + " has results of payments that it will not read. Unless those are another application's, its totals would lack them."
                                + " If the application has lost its topics, recover it from its disks, its snapshots or a backup");
    }

    /** The workers of a waiting region ignore their own group's offsets, and replace them once the replay begins. */
    private Optional<String> describeProcessedInput(String output) {
        TopicView input = replay.input();
        String groupId = replay.tasks().getApplicationId();
        Map<Integer, Long> groupOffsets = input.fetchGroupOffsets(groupId);
        List<SnapshotPosition> processed = replay.positions().stream()
                .filter(position -> phases.getHandover(position.partition()).equals(HandoverState.HELD)
                        && groupOffsets.getOrDefault(position.partition(), 0L) > position.nextOffset())
                .toList();
        if (processed.isEmpty()) {
            return Optional.empty();
        }
        ResultScan scan = new ResultScan(input, processed, replay.getStartOffsets());
        scan.scanTopicEnd(output);
        // A read beyond the input's end would wait, and a mirror can still deliver those payments.
        long[] stableOffsets = input.fetchOffsets(Cluster.Bound.STABLE_OFFSET);
        return processed.stream()
                .map(SnapshotPosition::partition)
                .filter(partition -> {
                    long groupOffset = groupOffsets.getOrDefault(partition, 0L);
                    return groupOffset > stableOffsets[partition]
                            || input.hasRecord(partition, scan.getEndOffsets()[partition], groupOffset);
                })
                .findFirst()
                .map(
                        partition -> "Consumer group " + groupId + " shows that this application has already processed "
                                + input.getPartition(partition) + " up to offset " + groupOffsets.get(partition)
                                + ", and topic " + output
                                + " lacks those results. If it has run in another region or lost its topics, run 'attest restore' or recover it from its disks");
    }

    private void commitRequest(ImportBatch request) {
        replay.tasks().getSession().sendRequest(0, request);
        replay.tasks().getSession().waitForAllTasks();
    }

    private void checkTask(int task, OffsetRange retained) {
        SnapshotPosition position = replay.positions().get(task);
        HandoverState state = phases.getHandover(task);
        // A pending task can have lost its state since the takeover. A recovery can have moved the start of the others,
        // which need nothing.
        if (!phases.listPendingPartitions().isEmpty()
                && state.isFinal()
                && InputPhase.hasPlan(phases.getCommit(task), phases.getName(task))) {
            return;
        }
        if (state.equals(HandoverState.NONE)) {
            if (task >= phases.commits().size()) {
                // The partition was added after the takeover.
                return;
            }
            throw new ConfigurationException(
                    "Task " + task + " does not wait for a cut-over of topic " + request.inputTopic()
                            + "; check --input, or start a new application with --await-cutover on every worker");
        }
        if (!state.equals(HandoverState.HELD) && state.startOffset() != position.nextOffset()) {
            throw new ConfigurationException("Task " + task + " has already started at offset " + state.startOffset()
                    + ", not at " + position.nextOffset());
        }
        if (state.equals(HandoverState.HELD)
                && (position.nextOffset() < retained.start() || position.nextOffset() > retained.end())) {
            throw new ConfigurationException("The dump continues at offset " + position.nextOffset() + " of "
                    + replay.input().getPartition(task) + ", which has the offsets " + retained.start() + " to "
                    + retained.end()
                    + (position.nextOffset() == 0 && position.content() == null
                            ? ". To do without the deleted records, pass --old-system-stopped, and --positions with a CSV file of each partition and its next_offset"
                            : ""));
        }
    }

    /** An import that fails before its first write leaves no receipt, so only a backup or the operator can list the files. */
    private void checkImports(long[] logStarts) {
        Map<String, String> properties = restore.getProperties();
        ImportReceipts.requireFinishedImports(properties);
        if (!properties.containsKey(RestoreState.IMPORTED)
                && replay.positions().get(0).content() == null
                && phases.getMaxStreamTimeMs() == 0
                && !Arrays.equals(replay.getStartOffsets(), logStarts)) {
            throw new ConfigurationException(
                    "The application has no imported rows; run 'attest import' on the dump first");
        }
        if (request.expectedImports() != null) {
            ImportReceipts.requireImportedFiles(
                    request.expectedImports(),
                    properties,
                    replay.tasks().readHistory().listImportedFiles(),
                    replay.tasks().getCluster().getReaderCount());
        } else if (!restore.hasBackup()) {
            throw new ConfigurationException(
                    "The application has imported no backup, so the files of its dump are unknown. Name them all after "
                            + CutoverRequest.IMPORTS + ", or pass " + CutoverRequest.NO_IMPORTS + " if it needs none");
        }
    }

    /** An application ignores partitions that were added to its output, but a new one uses them. */
    private void checkOutput(TaskContent content) {
        String actual = replay.tasks().readMetadata().describeOutput();
        if (!actual.equals(content.output()) && content.output().startsWith(actual.split("/", -1)[0] + "/")) {
            throw new ConfigurationException(
                    "The exported application used fewer partitions of the output, so a merchant's results"
                            + " could be read out of order. Let every reader reach the end of the output, then pass a copy of "
                            + SnapshotPosition.FILE_NAME + " with only its first four columns");
        }
    }

    private List<Loss> findDivergedInput() {
        return PlanReview.appendRemedy(
                replay.positions().stream()
                        .filter(position ->
                                phases.getHandover(position.partition()).equals(HandoverState.HELD)
                                        && InputFingerprint.hasDiverged(replay.input(), position))
                        .map(position -> Risk.SKIPPED_RESULTS.createLoss(
                                position.partition(),
                                "The backup reflects other records below offset " + position.nextOffset() + " than "
                                        + replay.input().getPartition(position.partition()) + " has")),
                "Kafka has lost or compacted some, and other payments can have their offsets. Restore an earlier backup, or copy the payments that this one lacks to a new input topic");
    }
}
