package dev.attest.recovery;

import dev.attest.protocol.ScratchReplay;
import dev.attest.recovery.ChangelogSource.UnreadableRecords;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommittedRecord;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.TaskStore;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Takes a task back to the state of an earlier commit, so that it writes the results that the output lacks. */
record Rewind(DamagedLog log, TopicPartition input, CommittedRecord target) {
    /** Returns the rewind to the last commit at or before {@code maxOffset} that the log can rebuild, or null. */
    static @Nullable Rewind findRewind(DamagedLog log, TopicPartition input, long maxOffset) {
        AtomicReference<@Nullable CommitHeader> first = new AtomicReference<>();
        AtomicReference<InputProgress> previous = new AtomicReference<>(InputProgress.INITIAL);
        AtomicReference<@Nullable CommittedRecord> found = new AtomicReference<>();
        ChangelogSource source = log.getSource();
        source.readCommits(
                input.partition(), source.getOffsets(input.partition()).start(), 0, UnreadableRecords.SKIP, commit -> {
                    CommitHeader header = commit.record().getHeader();
                    first.compareAndSet(null, header);
                    if (hasReadOtherInput(
                            Objects.requireNonNull(previous.getAndSet(header.progress())),
                            header.progress(),
                            input.topic())) {
                        found.set(null);
                    }
                    if (FormerPositions.getOffset(header.progress(), input.topic()) <= maxOffset
                            && header.rebuildStart().sequence()
                                    >= Objects.requireNonNull(first.get()).sequence()) {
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
                source.readCommits(
                        partition, source.getOffsets(partition).start(), 0, UnreadableRecords.SKIP, commit -> {
                            if (commit.record().getHeader().sequence() >= firstSequence) {
                                replay.applyCommit(commit);
                            }
                        });
                replay.verifyState(target.record().listStores());
                try (OperatorSession session = new OperatorSession(log, partition)) {
                    session.requireLastCommit(last);
                    Reseed.commitState(session, store, last, progress);
                    session.deleteEarlierRecords();
                }
            }
        });
    }
}
