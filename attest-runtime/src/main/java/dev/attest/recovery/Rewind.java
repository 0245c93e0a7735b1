package dev.attest.recovery;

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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Takes a task back to the state of an earlier commit, so that it writes the results that the output lacks. */
record Rewind(DamagedLog log, TopicPartition input, CommittedRecord target) {
    /** Returns the rewind to the last commit at or before {@code maxOffset} that the log can rebuild, or null. */
    static @Nullable Rewind findRewind(DamagedLog log, TopicPartition input, long maxOffset) {
        AtomicReference<InputProgress> previous = new AtomicReference<>(InputProgress.INITIAL);
        return findLastCommit(
                log,
                input,
                progress -> hasReadOtherInput(
                        Objects.requireNonNull(previous.getAndSet(progress)), progress, input.topic()),
                progress -> FormerPositions.getOffset(progress, input.topic()) <= maxOffset);
    }

    /** Returns the rewind to the commit that began the replay of {@code current}, or null if it cannot be repeated. */
    static @Nullable Rewind findReplayStart(DamagedLog log, TopicPartition input, InputProgress current) {
        ReplayExpectation failed = Objects.requireNonNull(ReplayExpectation.fromProgress(current, input.topic()));
        AtomicLong minCount = new AtomicLong(failed.expected().count() - 1);
        Rewind found = findLastCommit(log, input, progress -> false, progress -> {
            ReplayExpectation earlier = ReplayExpectation.fromProgress(progress, input.topic());
            return earlier != null
                    && earlier.expected().equals(failed.expected())
                    && current.topicIds()
                            .entrySet()
                            .containsAll(progress.topicIds().entrySet())
                    && earlier.actual().count()
                            == minCount.accumulateAndGet(earlier.actual().count(), Math::min);
        });
        return found != null && found.hasRetainedPositions() ? found : null;
    }

    private boolean hasRetainedPositions() {
        return getProgress().positions().entrySet().stream().allMatch(entry -> {
            OffsetRange retained = InputProbe.getOffsets(log, new TopicPartition(entry.getKey(), input.partition()));
            return entry.getValue().offset() >= retained.start()
                    && entry.getValue().offset() <= retained.end();
        });
    }

    /** Finds the last commit that the log can rebuild and that {@code isTarget} accepts, unless a later one {@code excludesEarlier}. */
    private static @Nullable Rewind findLastCommit(
            DamagedLog log,
            TopicPartition input,
            Predicate<InputProgress> excludesEarlier,
            Predicate<InputProgress> isTarget) {
        AtomicReference<@Nullable CommitHeader> first = new AtomicReference<>();
        AtomicReference<@Nullable CommittedRecord> found = new AtomicReference<>();
        ChangelogSource source = log.getSource();
        source.readCommits(
                input.partition(), source.getOffsets(input.partition()).start(), 0, UnreadableRecords.SKIP, commit -> {
                    CommitHeader header = commit.record().getHeader();
                    first.compareAndSet(null, header);
                    if (excludesEarlier.test(header.progress())) {
                        found.set(null);
                    }
                    if (header.rebuildStart().sequence()
                                    >= Objects.requireNonNull(first.get()).sequence()
                            && isTarget.test(header.progress())) {
                        found.set(commit);
                    }
                });
        CommittedRecord target = found.get();
        return target == null ? null : new Rewind(log, input, target);
    }

    /** The other inputs keep their positions, because their processed records can be deleted. */
    private static boolean hasReadOtherInput(InputProgress before, InputProgress after, String topic) {
        return after.positions().keySet().stream().anyMatch(other -> {
            InputPosition position = before.positions().get(other);
            return !other.equals(topic)
                    && (position == null || !FormerPositions.isFormer(position))
                    && FormerPositions.getOffset(before, other) != FormerPositions.getOffset(after, other);
        });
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
                    Reseed.commitState(session, store, last, progress);
                    session.deleteEarlierRecords();
                }
            }
        });
    }
}
