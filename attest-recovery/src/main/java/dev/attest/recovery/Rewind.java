package dev.attest.recovery;

import dev.attest.control.ControlRecord;
import dev.attest.control.RecoveryState;
import dev.attest.execution.ErasureTombstones;
import dev.attest.execution.HandoverState;
import dev.attest.execution.ReplayDigest;
import dev.attest.execution.ReplayExpectation;
import dev.attest.log.InputNames;
import dev.attest.log.OffsetRange;
import dev.attest.plan.Loss;
import dev.attest.protocol.ScratchReplay;
import dev.attest.recovery.ChangelogSource.UnreadableRecords;
import dev.attest.store.CommitHash;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommittedRecord;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.SnapshotCatalog;
import dev.attest.store.StoreDefinition;
import dev.attest.store.TaskStore;
import dev.attest.store.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Takes a task back to the state of an earlier commit, so that it processes the later input again.
 *
 * @param target null for the empty state before the first commit
 * @param startOffset where the unbroken chain to {@code target} begins
 * @param distances by topic, how many offsets the task has read since {@code target}
 * @param laterTopics the inputs that the task has read since {@code target}, but not before all records of the others
 * @param moves the moves to another topic ID of those other inputs that the task had read since {@code target}
 */
record Rewind(
        DamagedLog log,
        TopicPartition input,
        @Nullable CommittedRecord target,
        InputProgress progress,
        long startOffset,
        Map<String, Long> distances,
        Set<String> laterTopics,
        List<Move> moves) {
    /** A move of {@code topic} from its position in {@code parent} to {@code offset}. */
    record Move(String topic, CommitHeader parent, long offset) {}

    /**
     * Returns the rewind from {@code current} to the last commit at or before {@code maxOffsets}, by input name. Returns null unless the
     * log can rebuild that commit, and the other inputs retain what the task has read since.
     */
    static @Nullable Rewind findRewind(
            DamagedLog log, TopicPartition input, Map<String, Long> maxOffsets, InputProgress current) {
        Rewind found = findLastCommit(
                log,
                input,
                (progress, offset) -> !InputMoves.getHandover(progress, log.getName(input))
                                .equals(HandoverState.HELD)
                        && maxOffsets.entrySet().stream()
                                .allMatch(max -> FormerPositions.getOffset(progress, max.getKey()) <= max.getValue()));
        return found != null && found.isRetained(found.rewindOtherInputs(current)) ? found : null;
    }

    /** Returns the target's positions in the other inputs that were read since, in the offsets of {@code current}. */
    Map<String, InputPosition> rewindOtherInputs(InputProgress current) {
        Map<String, InputPosition> positions = new TreeMap<>();
        current.positions().forEach((topic, position) -> {
            long distance = distances.getOrDefault(topic, 0L);
            if (distance != 0 && !topic.equals(log.getName(input))) {
                positions.put(topic, new InputPosition(position.offset() - distance, -1));
            }
        });
        return positions;
    }

    /** Returns the rewind to the commit that began the replay of {@code current}, or null if it cannot be repeated. */
    static @Nullable Rewind findReplayStart(DamagedLog log, TopicPartition input, InputProgress current) {
        ReplayExpectation failed = Objects.requireNonNull(ReplayExpectation.fromProgress(current, log.getName(input)));
        AtomicLong minCount = new AtomicLong(sumCounts(current, ReplayExpectation::expected) - 1);
        Rewind found = findLastCommit(log, input, (progress, offset) -> {
            ReplayExpectation earlier = ReplayExpectation.fromProgress(progress, log.getName(input));
            return earlier != null
                    && earlier.expected().equals(failed.expected())
                    && current.topicIds()
                            .entrySet()
                            .containsAll(progress.topicIds().entrySet())
                    && sumCounts(progress, ReplayExpectation::actual)
                            == minCount.accumulateAndGet(sumCounts(progress, ReplayExpectation::actual), Math::min);
        });
        return found != null && found.isRetained(found.getProgress().positions()) ? found : null;
    }

    /** Sums over all input partitions of the task. */
    private static long sumCounts(InputProgress progress, Function<ReplayExpectation, ReplayDigest> digest) {
        return progress.positions().keySet().stream()
                .flatMap(name -> Stream.ofNullable(ReplayExpectation.fromProgress(progress, name)))
                .mapToLong(expectation -> digest.apply(expectation).count())
                .sum();
    }

    /** Returns the rewind to the last commit below {@code changelogOffset}, or null unless every input has the records since then. */
    static @Nullable Rewind findCommitBefore(
            DamagedLog log, int partition, long changelogOffset, InputProgress current) {
        // With the changelog in place of an input, every input gets a distance.
        Rewind found = findLastCommit(
                log,
                new TopicPartition(log.getTopics().getChangelog(), partition),
                (progress, offset) -> offset < changelogOffset);
        return found != null
                        && found.moves.isEmpty()
                        && current.positions().keySet().stream().noneMatch(topic -> found.undoesReplay(current, topic))
                        && current.topicIds()
                                .entrySet()
                                .containsAll(found.getProgress().topicIds().entrySet())
                        && found.isRetained(found.rewindOtherInputs(current))
                ? found
                : null;
    }

    /** The results of the input that a later replay has covered can be another application's, in another output. */
    private boolean undoesReplay(InputProgress current, String topic) {
        HandoverState earlier = InputMoves.getHandover(progress, topic);
        return earlier.isFinal()
                && earlier.endOffset() < InputMoves.getHandover(current, topic).endOffset();
    }

    /** A position of a former topic is out of range. */
    private boolean isRetained(Map<String, InputPosition> positions) {
        return positions.entrySet().stream().allMatch(entry -> {
            OffsetRange retained = InputProbe.getOffsets(log, InputNames.parseName(entry.getKey(), log.getTask(input)));
            return entry.getValue().offset() >= retained.start()
                    && entry.getValue().offset() <= retained.end();
        });
    }

    /** Finds the last commit that the log can rebuild and that {@code isTarget} accepts. */
    private static @Nullable Rewind findLastCommit(
            DamagedLog log, TopicPartition input, BiPredicate<InputProgress, Long> isTarget) {
        AtomicReference<@Nullable CommitPoint> chainStart = new AtomicReference<>();
        AtomicReference<@Nullable CommitHeader> previous = new AtomicReference<>();
        AtomicReference<@Nullable Rewind> found = new AtomicReference<>();
        ChangelogSource source = log.getSource();
        long logStart = source.getOffsets(log.getTask(input)).start();
        source.readCommits(log.getTask(input), logStart, 0, UnreadableRecords.SKIP, commit -> {
            CommitHeader header = commit.record().getHeader();
            CommitHeader before = previous.getAndSet(header);
            Rewind candidate = found.get();
            if (before == null || !header.parentHash().equals(before.hash())) {
                chainStart.set(new CommitPoint(header, commit.offset()));
                found.set(before == null ? findEmptyState(log, input, header, isTarget) : null);
            } else if (candidate != null && !candidate.addDistances(before, header)) {
                found.set(null);
            }
            CommitPoint start = Objects.requireNonNull(chainStart.get());
            if (findFirstSequence(header, logStart) >= start.header().sequence()
                    && isTarget.test(header.progress(), commit.offset())) {
                found.set(createRewind(log, input, commit, header.progress(), start.offset()));
            }
        });
        Rewind rewind = found.get();
        return rewind == null
                        || rewind.crossesRemovedInput()
                        || rewind.dropsLostRecords(Objects.requireNonNull(previous.get()))
                ? null
                : rewind;
    }

    /** The present job cannot repeat the effects of an input or a stage that it lacks. Other tasks have read this one's records in a stage. */
    private boolean crossesRemovedInput() {
        return distances.keySet().stream().anyMatch(log::isRemoved)
                || !ContextChecks.listRemovedStages(
                                log, target == null ? null : target.record().getHeader())
                        .isEmpty();
    }

    /** Returns the commit from which a rebuild of {@code commit} reads the changelog. */
    private static long findFirstSequence(CommitHeader commit, long logStart) {
        SnapshotCatalog catalog = SnapshotCatalog.findNeeded(commit, logStart);
        return (catalog == null
                        ? commit.rebuildStart()
                        : Objects.requireNonNull(catalog.findLatest()).start())
                .sequence();
    }

    private static Rewind createRewind(
            DamagedLog log,
            TopicPartition input,
            @Nullable CommittedRecord target,
            InputProgress progress,
            long startOffset) {
        return new Rewind(
                log, input, target, progress, startOffset, new TreeMap<>(), new TreeSet<>(), new ArrayList<>());
    }

    /**
     * Returns the rewind to offset 0 of every input if {@code first} is the task's first commit, or else null. No commit shows
     * where a task has begun in an input that has deleted records, so the check of the retained offsets excludes that.
     */
    private static @Nullable Rewind findEmptyState(
            DamagedLog log, TopicPartition input, CommitHeader first, BiPredicate<InputProgress, Long> isTarget) {
        SortedMap<String, InputPosition> positions =
                new TreeMap<>(first.progress().positions());
        positions.replaceAll((topic, position) -> new InputPosition(0, -1));
        InputProgress empty = InputProgress.INITIAL
                .withPositions(positions)
                .withTopicIds(first.progress().topicIds());
        // The reseed of a recreated or emptied changelog has no parent either.
        if (!first.parentHash().equals(CommitHash.NONE)
                || log.getSource().getOffsets(log.getTask(input)).start() > 0
                || log.getRecovery(log.getTask(input)).formerTopicIds().isPresent()
                || hasAncestor(first)
                || !isTarget.test(empty, -1L)
                || first.progress().positions().entrySet().stream()
                        .anyMatch(entry -> FormerPositions.isFormer(entry.getValue())
                                || !HandoverState.fromProgress(first.progress(), entry.getKey())
                                        .equals(HandoverState.NONE))) {
            return null;
        }
        Rewind rewind = createRewind(log, input, null, empty, 0);
        first.progress().positions().forEach((topic, position) -> rewind.addDistance(topic, position.offset()));
        return rewind;
    }

    /** Returns true also if that is unknown. */
    private static boolean hasAncestor(CommitHeader commit) {
        Timeline timeline = commit.progress().findField(Timeline.FIELD);
        return timeline == null || !timeline.ancestors().isEmpty();
    }

    /** Returns whether another input has lost records that the task has read between the target and {@code last}. */
    private boolean dropsLostRecords(CommitHeader last) {
        return last.progress().positions().entrySet().stream()
                .anyMatch(entry -> distances.containsKey(entry.getKey())
                        && !entry.getKey().equals(log.getName(input))
                        && !FormerPositions.isFormer(entry.getValue())
                        && InputProbe.hasLostRecords(
                                log, InputNames.parseName(entry.getKey(), log.getTask(input)), entry.getValue()));
    }

    /**
     * Returns whether the records that the task would read again are the imports that the rewind removes. The operator's
     * statement for a move only says that the later records are unread.
     */
    boolean canRepeatImports() {
        return moves.stream().allMatch(move -> {
            InputProgress progress = move.parent().progress();
            TaskImports imports = TaskImports.findImports(log, log.getTask(input), progress);
            boolean keepsOffsets = move.offset() == FormerPositions.getOffset(progress, move.topic());
            return imports != null && imports.matchesMirrorOffset(move.offset(), move.parent(), keepsOffsets);
        });
    }

    /** Adds what the task has read between two consecutive commits. Returns false if that is unknown. */
    private boolean addDistances(CommitHeader before, CommitHeader after) {
        for (var entry : after.progress().positions().entrySet()) {
            String topic = entry.getKey();
            InputPosition position = before.progress().positions().get(topic);
            UUID topicId = before.progress().topicIds().get(topic);
            boolean hasOtherId = topicId != null
                    && !topicId.equals(after.progress().topicIds().getOrDefault(topic, topicId));
            boolean changesTopic = position != null
                    && (FormerPositions.isFormer(position) || hasOtherId)
                    && !FormerPositions.isFormer(entry.getValue());
            // A move keeps the rebuild start, and a reseed does not.
            boolean isMove = changesTopic && before.rebuildStart().equals(after.rebuildStart());
            long distance = FormerPositions.getOffset(after.progress(), topic)
                    - FormerPositions.getOffset(before.progress(), topic);
            if (topic.equals(log.getName(input))) {
                // The target's offset applies to another topic ID only after a move that has kept the offsets.
                if (changesTopic && !(isMove && distance == 0)) {
                    return false;
                }
                addDistance(topic, distance);
                continue;
            }
            if (isMove) {
                if (distances.getOrDefault(topic, 0L) > 0) {
                    moves.add(new Move(topic, before, entry.getValue().offset()));
                }
                continue;
            }
            if (changesTopic || distance < 0) {
                return false;
            }
            addDistance(topic, distance);
        }
        return true;
    }

    private void addDistance(String topic, long distance) {
        if (distance > 0 && distances.keySet().stream().anyMatch(other -> !other.equals(topic))) {
            laterTopics.add(topic);
        }
        if (distance > 0) {
            distances.merge(topic, distance, Long::sum);
        }
    }

    InputProgress getProgress() {
        return progress;
    }

    /** Adds a loss if the task would apply imported IDs before payments that had preceded them. {@code next} is its planned progress. */
    void checkImportOrder(InputProgress next, ResultPolicy policy) {
        TaskImports imports = TaskImports.findImports(log, log.getTask(input), next);
        if (imports == null || !laterTopics.contains(imports.partition().topic())) {
            return;
        }
        String topic = imports.partition().topic();
        long offset = FormerPositions.getOffset(next, topic);
        AtomicBoolean hasId = new AtomicBoolean();
        var unused = new SummaryReader(log, imports.partition(), record -> {
                    if (record.value() != null) {
                        imports.format().idReader().accept(record.value(), (key, id) -> hasId.set(true));
                    }
                    return hasId.get() ? new RecordSummary(record.offset(), 0, null, 0, false) : null;
                })
                .readRecords(offset, offset + distances.getOrDefault(topic, 0L), 1);
        if (hasId.get()) {
            log.addLoss(
                    Loss.Kind.INCOMPLETE_STATE,
                    log.getTask(input),
                    policy.mayRepeat(),
                    "the task reads the IDs from offset " + offset + " of " + imports.partition()
                            + " again, now before payments that had preceded them, which can then get another status."
                            + " --skip-results keeps the state instead");
        }
    }

    /** Rebuilds the target's state, commits it with {@code next} after {@code last}, and deletes the earlier records. */
    void commitState(CommitHeader last, InputProgress next) {
        int partition = log.getTask(input);
        preserveTombstones(partition);
        log.getEnvironment().useScratchDirectory(directory -> {
            try (TaskStore store = StateRebuild.openStart(log.getSource(), partition, directory, target)) {
                if (target != null) {
                    rebuildState(store, target);
                }
                try (OperatorSession session = new OperatorSession(log, partition)) {
                    session.requireLastCommit(last);
                    var commit = new RecoveryState.RewindCommit(
                            session.createChain(last).getNextPosition(), target == null ? 0 : target.offset() + 1);
                    log.updateRecovery(partition, state -> state.withRewind(commit));
                    Reseed.commitState(session, store, last, next);
                    session.deleteEarlierRecords();
                }
            }
        });
    }

    /** After the loss of the control topic, and before an owner has published them again, only the last state has its tombstones. */
    private void preserveTombstones(int partition) {
        ChangelogSource source = log.getSource();
        if (!log.getControl().getErasures().getTombstones(partition).isEmpty()
                || ControlRestoration.listCommittedStores(source, partition, StoreDefinition.ERASURES::equals)
                        .isEmpty()) {
            return;
        }
        CommittedRecord last = Objects.requireNonNull(source.findLastCommit(partition, 0, UnreadableRecords.SKIP));
        log.getEnvironment().useScratchDirectory(directory -> {
            try (TaskStore store = StateRebuild.openStart(source, partition, directory, last)) {
                rebuildState(store, last);
                ErasureTombstones.listTombstones(store.readCommitted()).stream()
                        .map(tombstone ->
                                log.getControlWriter().append(new ControlRecord.CommittedErasure(partition, tombstone)))
                        .toList()
                        .forEach(log::readBack);
            }
        });
    }

    private void rebuildState(TaskStore store, CommittedRecord end) {
        ChangelogSource source = log.getSource();
        int partition = log.getTask(input);
        CommitPoint snapshot = store.getLastCommit();
        long firstSequence = snapshot != null
                ? snapshot.header().sequence()
                : end.record().getHeader().rebuildStart().sequence();
        var replay = new ScratchReplay(
                store,
                source.openChangelog(partition).partition(),
                end,
                log.getEnvironment().getScheduling());
        source.readCommits(partition, source.getOffsets(partition).start(), 0, UnreadableRecords.SKIP, commit -> {
            if (commit.record().getHeader().sequence() >= firstSequence
                    && commit.offset() >= startOffset
                    && commit.offset() <= end.offset()) {
                replay.applyCommit(commit);
            }
        });
        replay.verifyState(store.listStores());
    }
}
