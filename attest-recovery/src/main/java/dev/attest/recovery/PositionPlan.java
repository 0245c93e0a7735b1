package dev.attest.recovery;

import dev.attest.control.HaltCause;
import dev.attest.control.HaltNote;
import dev.attest.control.InputRange;
import dev.attest.control.LossLedger;
import dev.attest.execution.HandoverState;
import dev.attest.execution.OutputPartitionCounts;
import dev.attest.execution.ReplayExpectation;
import dev.attest.execution.TableLoad;
import dev.attest.log.InputGaps;
import dev.attest.log.InputNames;
import dev.attest.log.OffsetRange;
import dev.attest.plan.Loss;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Plans where a halted task continues, so that its state and its results cover the same input. Input that has results but is
 * not in the state is replayed without results, which the task {@linkplain ReplayExpectation compares}. State that is ahead of the results is {@linkplain Rewind rewound}. If neither
 * is possible, the plan has a {@link Loss}.
 */
final class PositionPlan {
    private final DamagedLog log;
    private final int partition;
    private final CommitHeader last;
    private final ResultPolicy policy;
    private final boolean hasDiverged;
    private final boolean isUncertain;
    private final boolean wasMoved;
    private final MovedErasures erasures;
    private final InputProgress initialProgress;
    private final Set<String> keptOffsetNames = new HashSet<>();
    private InputProgress progress;
    private boolean isMoved;
    private @Nullable Rewind rewind;
    private @Nullable InputProgress repeatedReplayStart;

    PositionPlan(DamagedLog log, int partition, CommitHeader last, ResultPolicy policy) {
        this.log = log;
        this.partition = partition;
        this.last = last;
        this.policy = policy;
        erasures = new MovedErasures(log, partition, policy);
        progress = MoveInput.addUnreadPartitions(log, partition, FormerPositions.getProgress(log, partition, last));
        removeDeletedPartitions();
        initialProgress = progress;
        wasMoved = log.hasCommittedMove(partition, last);
        boolean hasLaterOffsets =
                !log.findLaterPublishedOffsets(partition, progress).isEmpty();
        // An operator's move back leaves the consumer group's offsets ahead too.
        hasDiverged = (hasLaterOffsets && !wasMoved)
                || LostCommits.mayHaveLostCommits(log, partition)
                || mayHaveUnauditedLoss();
        isUncertain = hasLaterOffsets || needsComparison();
    }

    /** A recreated input can have fewer partitions. */
    private void removeDeletedPartitions() {
        for (var entry : List.copyOf(progress.positions().entrySet())) {
            TopicPartition input = InputNames.parseName(entry.getKey(), partition);
            if (input.partition() != partition
                    && FormerPositions.isFormer(entry.getValue())
                    && input.partition() >= log.getPartitionCount(input.topic())) {
                log.addImpliedLoss(new Loss(
                        Loss.Kind.MISSING_RESULTS,
                        partition,
                        List.of(),
                        input + " no longer exists, so any of its records from offset "
                                + FormerPositions.getOriginalOffset(entry.getValue()) + " on are lost"));
                progress = InputMoves.movePosition(
                        progress, entry.getKey(), partition, new InputPosition(0, -1), false, policy);
                SortedMap<String, InputPosition> positions = new TreeMap<>(progress.positions());
                positions.remove(entry.getKey());
                progress = progress.withPositions(positions);
            }
        }
    }

    /** A broken chain lacks commits, so no audit can show that an election in an output has kept their results. */
    private boolean mayHaveUnauditedLoss() {
        int taskCount = log.getSource().getPartitionCount();
        return log.findCause(partition) instanceof HaltCause.BrokenChain
                && OutputPartitionCounts.parseCounts(progress).keySet().stream()
                        .flatMap(topic -> IntStream.range(0, log.getPartitionCount(topic))
                                .filter(index -> index == partition
                                        || log.getPartitionCount(topic) != taskCount
                                        || progress.positions().containsKey(topic))
                                .mapToObj(index -> new TopicPartition(topic, index)))
                        .anyMatch(output -> log.waitForResult(
                                                "the elections of " + output,
                                                log.getSource()
                                                        .getLog()
                                                        .findLeaderChanges(output, Integer.MAX_VALUE, -1))
                                        .currentEpoch()
                                > 0);
    }

    InputProgress getProgress() {
        return progress;
    }

    /** Returns that of the last commit, with its positions in former topics marked. */
    InputProgress getInitialProgress() {
        return initialProgress;
    }

    /** Returns whether commits can have followed the last one. */
    boolean hasDiverged() {
        return hasDiverged;
    }

    /** Returns whether the audit does not show that the results end at the state. */
    boolean needsComparison() {
        return hasDiverged || log.hasNote(partition, HaltNote.UNVERIFIED);
    }

    boolean isRewound() {
        return rewind != null;
    }

    /** Returns whether the commit of this plan will hide which offsets the state has read. */
    boolean isMoved() {
        return isMoved;
    }

    /** Returns whether the current topic of the input {@code name} has the offsets that the last commit names. */
    boolean hasStateOffsets(String name) {
        InputPosition position = initialProgress.positions().get(name);
        return position == null || !FormerPositions.isFormer(position) || keptOffsetNames.contains(name);
    }

    /** Returns the offset of the input {@code name} below which the task will write no result for what it has read. */
    long getProcessedEnd(String name) {
        return Math.max(
                rewind == null ? FormerPositions.getOffset(initialProgress, name) : 0,
                Math.max(
                        FormerPositions.getOffset(progress, name),
                        InputMoves.getHandover(progress, name).endOffset()));
    }

    /** Moves {@code topic} to {@code target}. {@code keepsOffsets} states that it has the offsets of the former topic. */
    void moveInput(String topic, InputPosition target, boolean keepsOffsets) {
        InputPosition position = Objects.requireNonNull(progress.positions().get(topic));
        if (target.equals(position)) {
            return;
        }
        TopicPartition input = InputNames.parseName(topic, partition);
        boolean isFormer = FormerPositions.isFormer(position);
        erasures.recordMove(topic, position, target, keepsOffsets);
        if (keepsOffsets) {
            keptOffsetNames.add(topic);
        }
        if (FormerPositions.isUndecided(position)) {
            checkImportOffset(input, target.offset(), keepsOffsets);
            if (!keepsOffsets && target.equals(InputProbe.getStart(log, input)) && log.isNamedAction()) {
                log.addImpliedLoss(new Loss(
                        Loss.Kind.MISSING_RESULTS,
                        partition,
                        List.of(),
                        "if " + input + " is no copy of the former topic, any records of that one from offset "
                                + FormerPositions.getOriginalOffset(position) + " on are lost"));
            }
        } else if (isFormer) {
            requireRetainedImports(input);
            requireRetainedStart(input, position);
        }
        boolean needsAlignment = isUncertain || (!isFormer && hasLostResults(input, position, target));
        List<TaskResults> partitions = isFormer || needsAlignment ? listResults() : List.of();
        TaskResults task = partitions.stream()
                .filter(results -> results.input().equals(input))
                .findFirst()
                .orElse(null);
        isMoved |= task != null || partitions.isEmpty();
        if (task != null && isFormer && !keepsOffsets && hasSeveralPartitions(input.topic())) {
            moveMergedPartition(task, position, target);
            return;
        }
        if (task != null && isFormer && !keepsOffsets) {

            if (!replayRecreatedInput(task, position, target)) {
                moveToOtherTopic(task, position, target);
                recordFormerResult(
                        task.results().findRecord(0),
                        Math.max(
                                target.offset(),
                                InputMoves.getHandover(progress, topic).endOffset()));
            }
            return;
        }
        if (task != null && needsAlignment && (isFormer || !wasMoved)) {
            requireAcceptance(
                    !isFormer || task.hasOffsetOfLastResult() || policy.isMatchConfirmed(),
                    "the offsets of " + topic + " have changed: offset " + (task.getEndOffset() - 1)
                            + " does not hold the record of the last result. Give the first record without a result with --offset."
                            + " If that result is another application's, and the task's own end at its position, pass --results-match");
            alignOffsets(partitions);
        }
        long offset = FormerPositions.getOffset(progress, topic);
        if ((task != null && rewind != null)
                || (target.offset() > offset
                        && target.offset()
                                <= InputMoves.getHandover(progress, topic).endOffset()
                        && offset >= InputProbe.getOffsets(log, input).start())) {
            // The task reaches the target by itself, and the offsets of its results still apply.
            isMoved = false;
            return;
        }
        if (!isFormer) {
            requireFirstUnread(input, target.offset());
        }
        progress = InputMoves.movePosition(progress, topic, partition, target, keepsOffsets, policy);
    }

    private boolean hasSeveralPartitions(String topic) {
        return log.listPartitions(topic, partition).size() > 1
                || InputNames.listPartitions(topic, partition, last.progress()).size() > 1;
    }

    /** The results are compared with another topic only for a task that has one partition of it. */
    private void moveMergedPartition(TaskResults task, InputPosition position, InputPosition target) {
        if (isUncertain || FormerPositions.isUndecided(position)) {
            addUnverifiedResults(
                    policy.mayRepeat() || policy.maySkip(),
                    "it reads several partitions of " + task.input().topic()
                            + ", so its results cannot be compared with a topic of another ID."
                            + " Compare them, and pass --results-match if they end at its positions. Otherwise pass --repeat-results or --skip-results");
        }
        progress = InputMoves.movePosition(progress, task.getName(), partition, target, false, policy);
        progress = ResultsStart.recordEnd(log, progress, task.output());
    }

    /** Offset 0 is marked as former even if the topic ID is only unknown, so the log start can have passed unread records. */
    private void requireRetainedStart(TopicPartition input, InputPosition position) {
        long offset = FormerPositions.getOriginalOffset(position);
        long startOffset = InputProbe.getOffsets(log, input).start();
        if (offset == 0 && startOffset > 0) {
            addLoss(
                    selectUnreadKind(input),
                    input,
                    0,
                    startOffset,
                    policy.maySkip() || policy.mayRepeat(),
                    "its state has read no record of " + input + ", and Kafka has deleted those before offset "
                            + startOffset + ". Pass --skip-results to continue without them");
        } else {
            log.addImpliedLoss(new Loss(
                    selectUnreadKind(input),
                    partition,
                    List.of(),
                    input + " was recreated, so any records of the former topic from offset " + offset + " on are lost"
                            + (startOffset == 0 ? "" : ", and those of the current one before offset " + startOffset)));
        }
    }

    /** Returns what the task loses with records of {@code input} that it has not read. */
    Loss.Kind selectUnreadKind(TopicPartition input) {
        TaskImports imports = TaskImports.findImports(log, partition, progress);
        return imports != null && imports.partition().equals(input)
                ? Loss.Kind.MISSING_IMPORTS
                : Loss.Kind.MISSING_RESULTS;
    }

    /** A state from before the recreation of the import topic has none of its rows, and no result shows that. */
    private void requireRetainedImports(TopicPartition input) {
        LostImports imports = LostImports.forTask(log, partition);
        Long offset = imports != null && imports.partition().equals(input)
                ? log.findPublishedOffsetAfterDeletion(input)
                : null;
        if (offset != null) {
            log.addLoss(
                    Loss.Kind.MISSING_IMPORTS,
                    partition,
                    policy.mayRepeat() || policy.maySkip(),
                    "it had processed the recreated " + input + " up to offset " + offset
                            + ", and Kafka has deleted records before that offset. Reseed from a disk that has those imports,"
                            + " or pass --repeat-results and import the rows again");
        }
    }

    /** Returns whether {@code input} has lost its records from {@code target} on, and the output the results of earlier ones. */
    private boolean hasLostResults(TopicPartition input, InputPosition position, InputPosition target) {
        return target.offset() < position.offset()
                && listResults().stream()
                        .anyMatch(task -> task.input().equals(input) && task.lacksResults(log, progress));
    }

    void acceptGaps(String topic, long endOffset) {
        progress = InputGaps.acceptGaps(progress, topic, endOffset);
    }

    void setIncompleteTableAccepted(String topic, boolean isAccepted) {
        progress = TableLoad.setAccepted(progress, topic, isAccepted);
    }

    /** If an output has lost results, returns to the state before them or accepts their loss. */
    void resolveLostResults() {
        Rewind found = new ResultRewrite(log, partition, last, progress).planRewind(policy);
        if (found != null) {
            rewind = found;
            progress = found.getProgress();
            // The results that remain after the lost ones must not be replayed.
            isMoved = true;
        }
    }

    /** Compares the results with the state, unless a move has done so. */
    void alignResults() {
        if (isUncertain && !wasMoved && !isMoved) {
            alignOffsets(listResults());
        }
    }

    /** If the task has halted because its replay differs from the results, accepts that or returns to the replay's start. */
    void resolveFailedReplay() {
        String topic = ReplayPlanner.findFailedInput(log, partition, progress);
        if (topic == null) {
            return;
        }
        // The results can name the offsets of a former topic, so a repeated command must not compare them.
        isMoved |= !isUncertain;
        TopicPartition input = InputNames.parseName(topic, partition);
        // Only the operator knows whether a setting has changed, so that the same replay can have another outcome.
        Rewind start = policy.mayRepeat() ? null : Rewind.findReplayStart(log, input, progress);
        rewind = log.isNamedAction() ? start : null;
        if (rewind != null) {
            progress = rewind.getProgress();
            repeatedReplayStart = progress;
            return;
        }
        ReplayExpectation failed = Objects.requireNonNull(ReplayExpectation.fromProgress(progress, topic));
        addLoss(
                Loss.Kind.INCOMPLETE_STATE,
                input,
                failed.startOffset(),
                failed.endOffset(),
                policy.mayRepeat(),
                "its replay of " + topic + " " + ReplayExpectation.HALT_PHRASE
                        + (policy.mayRepeat()
                                ? ""
                                : start != null
                                        ? ". If the workers' window or partitioner was wrong, correct it and run 'attest recover resume', which repeats the replay"
                                        : ", and Kafka no longer has the records to repeat it. Reseed from a newer disk, or pass"
                                                + " --repeat-results to accept the replayed state"));
        for (TopicPartition other : InputNames.listPartitions(input.topic(), partition, progress)) {
            ReplayExpectation unverified = ReplayExpectation.fromProgress(progress, log.getName(other));
            if (unverified != null && !other.equals(input) && unverified.endOffset() > unverified.startOffset()) {
                addLoss(
                        Loss.Kind.INCOMPLETE_STATE,
                        other,
                        unverified.startOffset(),
                        unverified.endOffset(),
                        policy.mayRepeat(),
                        "this partition is part of the same replay");
            }
            progress = ReplayExpectation.replaceAttribute(progress, log.getName(other), null);
        }
        TaskImports imports = TaskImports.findImports(log, partition, progress);
        if (imports != null
                && FormerPositions.getOffset(progress, imports.partition().topic())
                        < failed.order().offsetBeforeResults()) {
            // These imports still precede the first new result.
            progress = ReplayExpectation.replaceAttribute(
                    progress,
                    topic,
                    ReplayExpectation.createEmpty(failed.endOffset(), /* comparesValues= */ true)
                            .withOrder(failed.order()));
        }
    }

    /**
     * Keeps the imports that only the state has, and continues where the import topic has diverged. Follows {@link
     * #alignResults}, since a rewind counts back from the position.
     */
    void resolveLostImports() {
        LostImports imports = LostImports.forTask(log, partition);
        if (imports == null) {
            return;
        }
        String loss = imports.describeLoss(progress);
        if (loss != null) {
            log.addLoss(
                    Loss.Kind.MISSING_IMPORTS,
                    partition,
                    policy.mayRepeat(),
                    loss + ". Reseed from a disk that has those imports, or pass --repeat-results and"
                            + " import the rows again");
        }
        InputPosition position = imports.findLostPosition(progress, true);
        InputPosition unread = position == null ? null : InputProbe.findFirstUnread(log, imports.partition(), position);
        if (unread != null) {
            checkDeletedReplacement(imports.partition(), unread);
            progress = InputMoves.movePosition(progress, imports.partition().topic(), partition, unread, false, policy);
        }
    }

    /** Follows every move, since it needs the final position in the import topic. */
    void orderImports() {
        if ((isUncertain || ReplayExpectation.isPending(progress)) && !repeatsOrderedReplay()) {
            progress = ReplayPlanner.orderImports(log, partition, progress, policy);
        }
    }

    /** Returns whether a failed replay starts again with the same records and imports. A failover has known their original order. */
    private boolean repeatsOrderedReplay() {
        TaskImports imports =
                progress.equals(repeatedReplayStart) ? TaskImports.findImports(log, partition, progress) : null;
        if (imports == null) {
            return false;
        }
        long endOffset = InputProbe.getOffsets(log, imports.partition()).end();
        return progress.positions().keySet().stream()
                .flatMap(name -> Stream.ofNullable(ReplayExpectation.fromProgress(progress, name)))
                .anyMatch(expectation -> expectation.order().offsetBeforeResults() >= endOffset);
    }

    private List<TaskResults> listResults() {
        return TaskResults.listResults(log, partition, progress);
    }

    private void checkImportOffset(TopicPartition input, long offset, boolean keepsOffsets) {
        TaskImports imports = TaskImports.findImports(log, partition, progress);
        if (imports != null && imports.partition().equals(input) && !policy.hasPositionStatement()) {
            requireAcceptance(
                    imports.matchesMirrorOffset(offset, last, keepsOffsets),
                    "offset " + offset + " of " + input.topic()
                            + " can skip or repeat imported rows. Give the record that had offset "
                            + FormerPositions.getOffset(progress, input.topic())
                            + ", or pass --results-match if this is that record");
        }
    }

    /** Returns whether the task can have written results. Those before its handover is final are the other system's. */
    boolean mayHaveResults(String topic) {
        TaskImports imports =
                TaskImports.findImports(log, partition, FormerPositions.getProgress(log, partition, last));
        return InputMoves.getHandover(progress, topic).isFinal() || imports == null || imports.mayHaveTakenOver(topic);
    }

    private void requireFirstUnread(TopicPartition input, long offset) {
        InputPosition unread = InputProbe.findFirstUnread(
                log, input, Objects.requireNonNull(progress.positions().get(log.getName(input))));
        if (unread == null) {
            return;
        }
        long position = FormerPositions.getOffset(progress, log.getName(input));
        checkDeletedReplacement(input, unread);
        if (unread.offset() > position) {
            log.addImpliedLoss(new Loss(
                    selectUnreadKind(input),
                    partition,
                    List.of(new InputRange(input.topic(), input.partition(), position, unread.offset())),
                    "Kafka has deleted that input before the task read it"));
            int epoch = Objects.requireNonNull(progress.positions().get(log.getName(input)))
                    .leaderEpoch();
            if (epoch >= 0
                    && log.waitForResult(
                                            "the elections of " + input,
                                            log.getSource().getLog().findLeaderChanges(input, Integer.MAX_VALUE, -1))
                                    .currentEpoch()
                            > epoch) {
                log.addImpliedLoss(new Loss(
                        Loss.Kind.MISSING_RESULTS,
                        partition,
                        List.of(),
                        input
                                + " has also had an election. If it has lost its end there, the unread records begin before offset "
                                + position));
            }
        }
        String finding = "its first unread record in " + log.getName(input) + " is at offset " + unread.offset()
                + ", not " + offset;
        if (SummaryReader.hasRecords(log, input, offset, unread.offset())) {
            addLoss(
                    Loss.Kind.REPEATED_RESULTS,
                    input,
                    offset,
                    unread.offset(),
                    policy.mayRepeat(),
                    finding + ". Pass --repeat-results to process the records in between again");
        } else if (SummaryReader.hasRecords(log, input, unread.offset(), offset)) {
            addLoss(
                    Loss.Kind.MISSING_RESULTS,
                    input,
                    unread.offset(),
                    offset,
                    policy.maySkip(),
                    finding + ". Pass --skip-results to leave out the records in between");
        }
    }

    /** Only a divergence above the log start proves that all records which have replaced a lost tail are retained. */
    private void checkDeletedReplacement(TopicPartition input, InputPosition unread) {
        if (unread.offset() > 0
                && unread.offset() < FormerPositions.getOffset(progress, log.getName(input))
                && unread.offset() == InputProbe.getOffsets(log, input).start()) {
            log.addImpliedLoss(new Loss(
                    Loss.Kind.MISSING_RESULTS,
                    partition,
                    List.of(),
                    input + " has lost its end, and Kafka has deleted its records before offset " + unread.offset()
                            + ", which can include later ones that the task has not read"));
        }
    }

    /** Handles an input whose {@code partitions} have the offsets which the state and the results name. */
    private void alignOffsets(List<TaskResults> partitions) {

        if (partitions.isEmpty() || !mayHaveResults(partitions.get(0).input().topic())) {
            return;
        }
        // A rewind for one partition takes the others back too, so the replays follow all checks.
        List<TaskResults> comparable = partitions.stream()
                .filter(task -> checkResults(task, partitions))
                .toList();
        List<TaskResults> behind = comparable.stream()
                .filter(task -> getFirstReplayedOffset(task) < getResultsEnd(task))
                .toList();
        // The results of one partition depend on the records of the others, so all are replayed or none.
        boolean canReplay =
                comparable.size() == partitions.size() && behind.stream().allMatch(this::canReplay);
        for (TaskResults task : behind) {
            long offset = task.findReplayStart(log, progress);
            planReplay(task, offset, canReplay ? new OffsetRange(offset, getResultsEnd(task)) : null);
        }
        progress = ReplayPlanner.orderPartitions(progress, partitions);
    }

    private long getResultsEnd(TaskResults task) {
        return Math.max(InputMoves.getHandover(progress, task.getName()).endOffset(), task.getEndOffset());
    }

    /** Handles results that the state is ahead of. Returns false if the results of {@code task} are not comparable with the state. */
    private boolean checkResults(TaskResults task, List<TaskResults> partitions) {
        String topic = task.getName();
        if (InputMoves.getHandover(progress, topic).equals(HandoverState.HELD)
                || task.hasForeignLastResult(log, progress)) {
            return false;
        }
        long handoverEnd = InputMoves.getHandover(progress, topic).endOffset();
        if (task.getEndOffset() > 0
                && !policy.isMatchConfirmed()
                && SummaryReader.hasRecords(
                        log, task.input(), task.getEndOffset(), FormerResults.findSkippedStart(progress, topic))) {
            addLoss(
                    Loss.Kind.MISSING_RESULTS,
                    task.input(),
                    task.getEndOffset(),
                    handoverEnd,
                    policy.maySkip(),
                    describeHandoverGap(task, handoverEnd)
                            + ". Pass --results-match if the old system has written them, or --skip-results to continue without them");
        }
        if (task.lacksResults(log, progress)) {
            planMissingResults(task, partitions);
        }
        return true;
    }

    private long getFirstReplayedOffset(TaskResults task) {
        return Math.max(
                task.findReplayStart(log, progress),
                InputMoves.getHandover(progress, task.getName()).endOffset());
    }

    private boolean canReplay(TaskResults task) {
        long startOffset = getFirstReplayedOffset(task);
        var records = task.inputs().viewRecords(startOffset, getResultsEnd(task));
        return task.canReplay(records, task.countResultsFrom(startOffset), false);
    }

    /** Rewinds a state that is ahead of the results of {@code task} until it is ahead in none of {@code partitions}, or else adds their loss. */
    private void planMissingResults(TaskResults task, List<TaskResults> partitions) {
        String topic = task.getName();
        long resultsEnd = getResultsEnd(task);
        Map<String, Long> maxOffsets = new TreeMap<>();
        partitions.stream()
                .filter(other -> other.lacksResults(log, progress))
                .forEach(other -> maxOffsets.put(other.getName(), getResultsEnd(other)));
        Rewind found = policy.maySkip() ? null : Rewind.findRewind(log, task.input(), maxOffsets, progress);
        String obstacle;
        if (policy.maySkip()) {
            obstacle = "its state is ahead of its results";
        } else if (!task.hasOffsetOfLastResult()) {
            obstacle =
                    "its last result belongs to an earlier history of " + topic + ", so later results can be missing";
        } else if (found != null
                && FormerPositions.getOffset(found.getProgress(), topic)
                        < task.inputs().getStartOffset()) {
            obstacle =
                    "results are missing from offset " + resultsEnd + " of " + topic + ", which no longer has offset "
                            + FormerPositions.getOffset(found.getProgress(), topic) + " to compute them";
        } else {
            obstacle = describeRewindObstacle(task, found, resultsEnd);
        }
        if (obstacle != null || found == null) {
            addLoss(
                    Loss.Kind.MISSING_RESULTS,
                    task.input(),
                    resultsEnd,
                    FormerPositions.getOffset(progress, topic),
                    policy.maySkip(),
                    obstacle + ". Pass --skip-results to continue without the missing results");
            return;
        }
        if (task.taskResults().findRecord(0) == null) {
            addLoss(
                    Loss.Kind.REPEATED_RESULTS,
                    task.input(),
                    resultsEnd,
                    FormerPositions.getOffset(progress, topic),
                    policy.mayRepeat(),
                    task.output()
                            + " has no result. If it was recreated, readers of the former topic get those results again."
                            + " --skip-results does not write them");
        }
        setPosition(topic, planRewind(task, found));
        // The earlier state can be inside a replay, which the task then repeats.
        for (TaskResults other : partitions) {
            progress = ReplayExpectation.replaceAttribute(
                    progress, other.getName(), ReplayExpectation.fromProgress(found.getProgress(), other.getName()));
        }
    }

    /** Returns whether lost commits have already read the current topic, and plans the replay of their results. */
    private boolean replayRecreatedInput(TaskResults task, InputPosition position, InputPosition target) {
        RecreatedInput recreated = new RecreatedInput(log, task, position);
        if (!isUncertain && !recreated.provesLostCommits()) {
            return false;
        }
        String topic = task.getName();
        String state = "its state ends at offset " + FormerPositions.formatOffset(position);
        String remedy = ". Reseed from a newer disk, or pass --repeat-results to continue with a state that can lack"
                + " records with results";
        int resultCount = recreated.getResultCount();
        if (!policy.isMatchConfirmed()) {
            String restart = recreated.describeOffsetRestart(log, last);
            if (restart != null) {
                log.addLoss(
                        Loss.Kind.INCOMPLETE_STATE,
                        partition,
                        policy.mayRepeat(),
                        state + ", and " + restart + remedy + ". Pass --results-match if the state has them");
            } else if (resultCount > 0 && !recreated.hasStateBoundary()) {
                log.addLoss(
                        Loss.Kind.INCOMPLETE_STATE,
                        partition,
                        policy.mayRepeat(),
                        state + ", and the output retains no result before those of the current " + topic + remedy
                                + ". Pass --results-match if the state has every result of the former topic");
            }
        }
        if (resultCount == 0) {
            return false;
        }
        OffsetRange range = recreated.findReplayRange(target.offset());
        if (range == null) {
            addLoss(
                    Loss.Kind.REPEATED_RESULTS,
                    task.input(),
                    target.offset(),
                    task.getEndOffset(),
                    policy.mayRepeat(),
                    "the task processes that input again");
            log.addLoss(
                    Loss.Kind.INCOMPLETE_STATE,
                    partition,
                    policy.mayRepeat(),
                    state + ", and its results at offset " + task.getEndOffset() + " of the current " + topic
                            + ", but the input cannot reproduce the results in between" + remedy);
            return false;
        }
        progress = InputMoves.movePosition(progress, task.getName(), partition, target, false, policy);
        planReplay(task, FormerPositions.getOriginalOffset(position), range);
        recordFormerResult(task.results().findRecord(resultCount), range.start());
        return true;
    }

    private void recordFormerResult(@Nullable RecordSummary lastResult, long endOffset) {
        progress = FormerResults.recordLastResult(progress, lastResult, endOffset);
    }

    private void moveToOtherTopic(TaskResults task, InputPosition position, InputPosition target) {
        String topic = task.getName();
        long offset = FormerPositions.getOriginalOffset(position);
        long handoverEnd = InputMoves.getHandover(progress, topic).endOffset();
        String skipRemedy = describeSkipRemedy(offset);
        boolean isNewTopic = !FormerPositions.isUndecided(position)
                && target.offset() == task.inputs().getStartOffset();
        boolean lacksFormerResults = !isNewTopic && checkFormerResults(task, skipRemedy);
        long resultsEnd = lacksFormerResults ? 0 : task.getEndOffset();
        int replayCount = isUncertain && !lacksFormerResults ? task.countResultsFrom(offset) : 0;
        progress = InputMoves.movePosition(progress, task.getName(), partition, target, false, policy);
        if (replayCount == 0 && isNewTopic) {
            progress = ResultsStart.recordEnd(log, progress, task.output());
        }
        if (replayCount == 0
                && (isNewTopic || (task.getEndOffset() == 0 && (offset <= handoverEnd || policy.isMatchConfirmed())))) {
            requireAcceptance(
                    isNewTopic || offset == 0 || policy.hasPositionStatement(),
                    "its state has the records of " + topic + " before the takeover, and the output has no result that"
                            + " locates them. Give the record that had offset " + offset
                            + ", and pass --results-match");
            return;
        }
        var alignment = MirrorAlignment.alignOffset(task, target.offset());
        String remedy = " of " + topic + " %s. Give the offset of the first record without a result, or pass %s";
        if (alignment.skipsInput()) {
            requireAcceptance(
                    policy.maySkip(),
                    "the records before offset " + target.offset()
                            + remedy.formatted(
                                    "have no results",
                                    "--skip-results. If the mirror lacks the output, give the task's own position and --results-match"));
        } else if (alignment.repeatsInput(replayCount)) {
            requireAcceptance(
                    policy.mayRepeat(),
                    "the record at offset " + target.offset()
                            + remedy.formatted("is already in the state", "--repeat-results"));
        } else if (isUncertain && resultsEnd < offset && alignment.endsBeforeResults()) {
            requireAcceptance(
                    policy.hasPositionStatement(),
                    "its state can be ahead of its results, which end at offset " + resultsEnd + ", and " + topic
                            + " lacks that input" + skipRemedy + describeMatchRemedy(offset));
        } else if (isUncertain && resultsEnd < offset && alignment.endsWithResults()) {
            if (policy.maySkip() && !alignment.hasNextInput()) {
                log.addLoss(
                        Loss.Kind.MISSING_RESULTS,
                        partition,
                        /* isAccepted= */ true,
                        "its state can have input from offset " + resultsEnd + " of the former " + topic
                                + " on, of which this cluster has neither the records nor the results");
            } else if (lacksFormerResults || policy.maySkip()) {
                requireAcceptance(
                        policy.mayRepeat() || (!lacksFormerResults && policy.isMatchConfirmed()),
                        "the record at offset " + target.offset() + " of " + topic
                                + " can be in the state, and would then count as a duplicate" + skipRemedy
                                + (lacksFormerResults ? "" : describeMatchRemedy(offset)));
            } else {
                offset = planMirrorRewind(task, offset, handoverEnd);
                replayCount = task.countResultsFrom(offset);
            }
        }
        if (replayCount > 0) {
            boolean lacksEarlierResults = !policy.isMatchConfirmed() && !task.reachesOffset(replayCount, offset);
            planReplay(
                    task,
                    offset,
                    alignment.skipsInput() || lacksEarlierResults ? null : alignment.findReplayRange(replayCount));
        }
    }

    /** Returns whether a mirror's output ends among the results of an earlier topic than the state's, if the policy accepts that. */
    private boolean checkFormerResults(TaskResults task, String skipRemedy) {
        FormerResults.Coverage coverage = task.former().findCoverage(task.results());
        boolean isUnknown = coverage == FormerResults.Coverage.UNKNOWN;
        if (coverage == FormerResults.Coverage.COMPLETE || (isUnknown && policy.isMatchConfirmed())) {
            return false;
        }
        requireAcceptance(
                policy.maySkip(),
                "its state " + (isUnknown ? "can be" : "is") + " ahead of its results: " + task.output()
                        + " lacks the last result before the previous move of "
                        + task.getName()
                        + " to another topic ID" + skipRemedy
                        + (isUnknown ? ". Pass --results-match instead if retention has deleted that result" : ""));
        return true;
    }

    /** Handles a mirror whose results end before {@code stateOffset}. Returns the former input offset of the planned state. */
    private long planMirrorRewind(TaskResults task, long stateOffset, long handoverEnd) {
        String topic = task.getName();
        long resultsEnd = task.getEndOffset();
        requireAcceptance(
                resultsEnd >= handoverEnd || policy.isMatchConfirmed(),
                describeHandoverGap(task, handoverEnd)
                        + describeSkipRemedy(stateOffset)
                        + (resultsEnd == 0 ? "" : describeMatchRemedy(handoverEnd)));
        if (stateOffset <= handoverEnd) {
            return stateOffset;
        }
        Rewind found = Rewind.findRewind(log, task.input(), Map.of(topic, Math.max(handoverEnd, resultsEnd)), progress);
        // The payments that a cut-over has replayed have no results by which the mirror could locate them.
        if (found != null && FormerPositions.getOffset(found.getProgress(), topic) < handoverEnd) {
            found = null;
        }
        // Below handoverEnd, --results-match is a statement about the offsets up to handoverEnd only.
        boolean canConfirmState = resultsEnd >= handoverEnd;
        if (canConfirmState && policy.isMatchConfirmed() && (found == null || !found.canRepeatImports())) {
            return stateOffset;
        }
        String obstacle = describeRewindObstacle(task, found, resultsEnd);
        if (obstacle != null || found == null) {
            requireAcceptance(
                    /* isAccepted= */ false,
                    obstacle
                            + describeSkipRemedy(stateOffset)
                            + (canConfirmState ? describeMatchRemedy(stateOffset) : ""));
            return stateOffset;
        }
        return planRewind(task, found);
    }

    private static String describeHandoverGap(TaskResults task, long handoverEnd) {
        return "its results end at offset " + task.getEndOffset() + " of "
                + task.getName() + ", and it cannot write those before its takeover or last replay at offset "
                + handoverEnd;
    }

    private static String describeSkipRemedy(long stateOffset) {
        return ". Mirror the missing results, or give the record that had offset " + stateOffset
                + " and pass --skip-results to continue without them";
    }

    private static String describeMatchRemedy(long endOffset) {
        return ". Pass --results-match if the former topic had only transaction markers and aborted records up to offset "
                + endOffset;
    }

    /** Returns null if the task can be rewound to {@code found}. */
    private static @Nullable String describeRewindObstacle(TaskResults task, @Nullable Rewind found, long resultsEnd) {
        String finding =
                "its state is ahead of its results, which end at offset " + resultsEnd + " of " + task.getName();
        if (found == null) {
            return finding
                    + ", and the changelog cannot rebuild an earlier state, or the later imports cannot be read again."
                    + " On a mirror, move the import topic first";
        }
        return found.canRepeatImports()
                ? null
                : finding + ", and a rewind would remove an import that was not found in the import topic";
    }

    /** Returns the input offset of the earlier state. */
    private long planRewind(TaskResults task, Rewind found) {
        rewind = found;
        SortedMap<String, InputPosition> positions = new TreeMap<>(progress.positions());
        positions.putAll(found.rewindOtherInputs(progress));
        progress = new InputProgress(
                positions,
                found.getProgress().streamTimeMs(),
                progress.topicIds(),
                progress.attributes(),
                found.getProgress().fields());
        return FormerPositions.getOffset(found.getProgress(), task.getName());
    }

    private void planReplay(TaskResults task, long stateOffset, @Nullable OffsetRange range) {
        String topic = task.getName();
        if (range == null) {
            addLoss(
                    Loss.Kind.INCOMPLETE_STATE,
                    task.input(),
                    stateOffset,
                    task.getEndOffset(),
                    policy.mayRepeat(),
                    "its state ends at offset " + stateOffset + " of " + topic + " and its results at "
                            + task.getEndOffset() + ", but the input cannot reproduce the results in between"
                            + ". Reseed from a newer disk, or pass --repeat-results to continue with a state that lacks those records");
            addLoss(
                    Loss.Kind.REPEATED_RESULTS,
                    task.input(),
                    stateOffset,
                    task.getEndOffset(),
                    policy.mayRepeat(),
                    "the task can process the retained part of that input again");
            return;
        }
        progress = ReplayPlanner.expectResults(progress, task, range);
        HandoverState handover = InputMoves.getHandover(progress, topic);
        setPosition(topic, range.start());
        // Only a record of the import topic ends a cut-over, and 'attest cutover' recognises it by its start offset.
        progress = new HandoverState(
                        handover.isFinal() ? range.start() : handover.startOffset(), range.end(), handover.isFinal())
                .replaceAttribute(progress, topic);
    }

    /** Keeps the leader epoch of an unchanged position. */
    private void setPosition(String topic, long offset) {
        SortedMap<String, InputPosition> positions = new TreeMap<>(progress.positions());
        positions.merge(
                topic, new InputPosition(offset, -1), (current, next) -> current.offset() == offset ? current : next);
        progress = progress.withPositions(positions);
    }

    private void addLoss(
            Loss.Kind kind,
            TopicPartition input,
            long startOffset,
            long endOffset,
            boolean isAccepted,
            String description) {
        log.addLoss(
                new Loss(
                        kind,
                        partition,
                        startOffset < endOffset
                                ? List.of(new InputRange(input.topic(), input.partition(), startOffset, endOffset))
                                : List.of(),
                        description),
                isAccepted);
    }

    /** Does nothing if the operator has compared the results. */
    private void addUnverifiedResults(boolean isAccepted, String description) {
        if (!policy.isMatchConfirmed()) {
            log.addLoss(Loss.Kind.UNVERIFIED_RESULTS, partition, isAccepted, description);
        }
    }

    /** Adds the loss of an offset that the evidence does not confirm, unless an option states that it is right. */
    private void requireAcceptance(boolean isAccepted, String reason) {
        if (!isAccepted) {
            log.addLoss(Loss.Kind.UNVERIFIED_RESULTS, partition, /* isAccepted= */ false, reason);
        }
    }

    boolean hasChanges() {
        return rewind != null || MoveInput.differsFromCommit(progress, last);
    }

    /** Without {@link #needsComparison}, a move has had no {@link FinalCheck#checkMove}. */
    private LossLedger recordMoveCheck(LossLedger ledger) {
        LossLedger.MoveCheck earlier =
                ledger.moveCheck().filter(check -> wasMoved).orElse(new LossLedger.MoveCheck(false, false, false));
        return ledger.withMoveCheck(Optional.of(new LossLedger.MoveCheck(
                        earlier.mayRepeat() || policy.mayRepeat(),
                        earlier.maySkip() || policy.maySkip(),
                        earlier.isMatchConfirmed() || policy.isMatchConfirmed()))
                .filter(check -> needsComparison() || policy.isMatchConfirmed()));
    }

    /** Commits the plan, unless it changes nothing. */
    void commitPlan() {
        // The note comes first: after the commit, a repeated command would compare offsets of two histories.
        Runnable preparation = () -> {
            if (!wasMoved) {
                log.updateRecovery(
                        partition,
                        state -> isMoved
                                ? state.withMoveParent(last.hash().toString())
                                : state.withNotes(Set.of(), Set.of(HaltNote.MOVED)));
            }
            if (isMoved) {
                log.updateRecovery(partition, state -> state.withLedger(recordMoveCheck(state.getLedger())));
            }
        };
        Rewind planned = rewind;
        erasures.addStep(planned == null ? last.progress() : planned.getProgress(), progress);
        if (planned == null) {
            MoveInput.commitProgress(log, partition, last, progress, preparation);
            new AddedInputIds(log, partition, last).recordCurrentIds(progress);
            return;
        }
        planned.checkImportOrder(progress, policy);
        log.addStep(
                "rewind the state of task " + partition + " to input " + DamagedLog.formatPositions(progress)
                        + ", so that it processes the later input again",
                () -> {
                    preparation.run();
                    planned.commitState(last, progress);
                });
    }
}
