package dev.attest.recovery;

import dev.attest.execution.HandoverState;
import dev.attest.execution.ReplayExpectation;
import dev.attest.log.OffsetRange;
import dev.attest.protocol.ScratchReplay;
import dev.attest.recovery.ChangelogSource.UnreadableRecords;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommittedRecord;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreDefinition;
import dev.attest.store.TaskStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Takes a task back to the state of an earlier commit, so that it processes the later input again.
 *
 * @param distances by topic, how many offsets the task has read since {@code target}
 * @param moves the moves to another topic ID of those other inputs that the task had read since {@code target}
 */
record Rewind(
        DamagedLog log, TopicPartition input, CommittedRecord target, Map<String, Long> distances, List<Move> moves) {
    /** A move of {@code topic} from its position in {@code parent} to {@code offset}. */
    record Move(String topic, CommitHeader parent, long offset) {}

    /**
     * Returns the rewind from {@code current} to the last commit at or before {@code maxOffset}. Returns null unless the
     * log can rebuild that commit, and the other inputs retain what the task has read since.
     */
    static @Nullable Rewind findRewind(DamagedLog log, TopicPartition input, long maxOffset, InputProgress current) {
        Rewind found = findLastCommit(
                log,
                input,
                (progress, offset) ->
                        !InputMoves.getHandover(progress, input.topic()).equals(HandoverState.HELD)
                                && FormerPositions.getOffset(progress, input.topic()) <= maxOffset);
        return found != null && found.isRetained(found.rewindOtherInputs(current)) ? found : null;
    }

    /** Returns the target's positions in the other inputs that were read since, in the offsets of {@code current}. */
    Map<String, InputPosition> rewindOtherInputs(InputProgress current) {
        Map<String, InputPosition> positions = new TreeMap<>();
        current.positions().forEach((topic, position) -> {
            long distance = distances.getOrDefault(topic, 0L);
            if (distance != 0 && !topic.equals(input.topic())) {
                positions.put(topic, new InputPosition(position.offset() - distance, -1));
            }
        });
        return positions;
    }

    /** Returns the rewind to the commit that began the replay of {@code current}, or null if it cannot be repeated. */
    static @Nullable Rewind findReplayStart(DamagedLog log, TopicPartition input, InputProgress current) {
        ReplayExpectation failed = Objects.requireNonNull(ReplayExpectation.fromProgress(current, input.topic()));
        AtomicLong minCount = new AtomicLong(failed.expected().count() - 1);
        Rewind found = findLastCommit(log, input, (progress, offset) -> {
            ReplayExpectation earlier = ReplayExpectation.fromProgress(progress, input.topic());
            return earlier != null
                    && earlier.expected().equals(failed.expected())
                    && current.topicIds()
                            .entrySet()
                            .containsAll(progress.topicIds().entrySet())
                    && earlier.actual().count()
                            == minCount.accumulateAndGet(earlier.actual().count(), Math::min);
        });
        return found != null && found.isRetained(found.getProgress().positions()) ? found : null;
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
                        && current.topicIds()
                                .entrySet()
                                .containsAll(found.getProgress().topicIds().entrySet())
                        && found.isRetained(found.rewindOtherInputs(current))
                ? found
                : null;
    }

    /** A position of a former topic is out of range. */
    private boolean isRetained(Map<String, InputPosition> positions) {
        return positions.entrySet().stream().allMatch(entry -> {
            OffsetRange retained = InputProbe.getOffsets(log, new TopicPartition(entry.getKey(), input.partition()));
            return entry.getValue().offset() >= retained.start()
                    && entry.getValue().offset() <= retained.end();
        });
    }

    /** Finds the last commit that the log can rebuild and that {@code isTarget} accepts. */
    private static @Nullable Rewind findLastCommit(
            DamagedLog log, TopicPartition input, BiPredicate<InputProgress, Long> isTarget) {
        AtomicReference<@Nullable CommitHeader> first = new AtomicReference<>();
        AtomicReference<@Nullable CommitHeader> previous = new AtomicReference<>();
        AtomicReference<@Nullable Rewind> found = new AtomicReference<>();
        ChangelogSource source = log.getSource();
        source.readCommits(
                input.partition(), source.getOffsets(input.partition()).start(), 0, UnreadableRecords.SKIP, commit -> {
                    CommitHeader header = commit.record().getHeader();
                    first.compareAndSet(null, header);
                    CommitHeader before = previous.getAndSet(header);
                    Rewind candidate = found.get();
                    if (candidate != null && !candidate.addDistances(Objects.requireNonNull(before), header)) {
                        found.set(null);
                    }
                    if (header.rebuildStart().sequence()
                                    >= Objects.requireNonNull(first.get()).sequence()
                            && isTarget.test(header.progress(), commit.offset())) {
                        found.set(new Rewind(log, input, commit, new TreeMap<>(), new ArrayList<>()));
                    }
                });
        Rewind rewind = found.get();
        return rewind == null || rewind.dropsLostRecords(Objects.requireNonNull(previous.get())) ? null : rewind;
    }

    /** Returns whether another input has lost records that the task has read between the target and {@code last}. */
    private boolean dropsLostRecords(CommitHeader last) {
        return last.progress().positions().entrySet().stream()
                .anyMatch(entry -> distances.getOrDefault(entry.getKey(), 0L) > 0
                        && !FormerPositions.isFormer(entry.getValue())
                        && InputProbe.hasLostRecords(
                                log, new TopicPartition(entry.getKey(), input.partition()), entry.getValue()));
    }

    /**
     * Returns whether the records that the task would read again are the imports that the rewind removes. The operator's
     * statement for a move only says that the later records are unread.
     */
    boolean canRepeatImports() {
        return moves.stream().allMatch(move -> {
            InputProgress progress = move.parent().progress();
            TaskImports imports = TaskImports.findImports(log, input.partition(), progress);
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
            if (topic.equals(input.topic())) {
                // The target's offset applies to another topic ID only after a move that has kept the offsets.
                if (changesTopic && !(isMove && distance == 0)) {
                    return false;
                }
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
            distances.merge(topic, distance, Long::sum);
        }
        return true;
    }

    InputProgress getProgress() {
        return target.record().getHeader().progress();
    }

    /** Rebuilds the target's state, commits it with {@code progress} after {@code last}, and deletes the earlier records. */
    void commitState(CommitHeader last, InputProgress progress) {
        ChangelogSource source = log.getSource();
        int partition = input.partition();
        long firstSequence = target.record().getHeader().rebuildStart().sequence();
        log.getEnvironment().useScratchDirectory(directory -> {
            try (TaskStore store = directory.openTask(source.getIdentity(partition))) {
                var replay = new ScratchReplay(
                        store,
                        source.openChangelog(partition).partition(),
                        target,
                        log.getEnvironment().getScheduling());
                // The commit of a recovery action does not list every store.
                Map<String, StoreDefinition> stores = new TreeMap<>();
                source.readCommits(
                        partition, source.getOffsets(partition).start(), 0, UnreadableRecords.SKIP, commit -> {
                            if (commit.record().getHeader().sequence() >= firstSequence
                                    && commit.offset() <= target.offset()) {
                                commit.record()
                                        .listStores()
                                        .forEach(definition -> stores.put(definition.name(), definition));
                                replay.applyCommit(commit);
                            }
                        });
                replay.verifyState(List.copyOf(stores.values()));
                try (OperatorSession session = new OperatorSession(log, partition)) {
                    session.requireLastCommit(last);
                    log.updateRecovery(
                            partition,
                            state -> state.withReseedStart(
                                    session.createChain(last).getNextPosition()));
                    Reseed.commitState(session, store, last, progress);
                    session.deleteEarlierRecords();
                }
            }
        });
    }
}
