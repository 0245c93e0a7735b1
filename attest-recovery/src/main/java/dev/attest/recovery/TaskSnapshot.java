package dev.attest.recovery;

import dev.attest.execution.EpochCorrection;
import dev.attest.protocol.ScratchReplay;
import dev.attest.store.CommitChain;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.FormatVersion;
import dev.attest.store.InputPosition;
import dev.attest.store.Rewrite;
import dev.attest.store.StateDirectory;
import dev.attest.store.StateReader;
import dev.attest.store.StoreDefinition;
import dev.attest.store.TaskStore;
import dev.attest.store.set.LiveMembers;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The verified state of one task at its last confirmed commit, rebuilt from the changelog and its snapshots into temporary files. */
public final class TaskSnapshot implements AutoCloseable {
    private static final int RECORD_BYTES = 256 << 10;

    private final TaskStore store;

    private TaskSnapshot(TaskStore store) {
        this.store = store;
    }

    /** Blocks. {@code scratch} has no files of this task. */
    public static TaskSnapshot rebuildTask(
            ChangelogSource source, int partition, StateDirectory scratch, List<StoreDefinition> definitions) {
        return source.retryAfterTruncation(partition, () -> {
            long logStart = source.getOffsets(partition).start();
            CommittedRecord last = source.findConfirmedCommit(partition);
            source.openChangelog(partition)
                    .checkLogStart(logStart, last == null ? null : last.record().getHeader());
            TaskSnapshot snapshot = new TaskSnapshot(StateRebuild.openStart(source, partition, scratch, last));
            try {
                if (last != null) {
                    snapshot.replayChangelog(source, partition, last, definitions);
                }
                return snapshot;
            } catch (RuntimeException e) {
                snapshot.close();
                throw e;
            }
        });
    }

    /** Returns null if the task has never committed. */
    public @Nullable CommitPoint getCommit() {
        return store.getLastCommit();
    }

    /** Returns whether {@code attest recover} has marked {@code position} as one of a former topic. */
    public static boolean isFormerPosition(InputPosition position) {
        return FormerPositions.isFormer(position);
    }

    public StateReader getReader() {
        return store.readCommitted();
    }

    /** Visits the live entries of a windowed set, and then throws if those that it has read lack the commit's digest. */
    public void visitMembers(String storeName, LiveMembers.Visitor visitor) {
        CommitPoint commit = getCommit();
        if (commit == null) {
            return;
        }
        CommitHeader header = commit.header();
        CommitChain chain = new CommitChain(header, commit.offset() + 1, header.sessionId(), header.claimOffset());
        LongUnaryOperator translation = EpochCorrection.createSecondsTranslation(header.progress(), storeName);
        Consumer<CommitRecord> decoder = record -> LiveMembers.visitMembers(
                record,
                storeName,
                (key, member, seconds) -> visitor.visitMember(key, member, translation.applyAsLong(seconds)));
        if (header.getVersion() == FormatVersion.V1) {
            store.exportState(chain, header.progress(), RECORD_BYTES, decoder);
            return;
        }
        try (Rewrite rewrite = store.openRewrite(chain, RECORD_BYTES)) {
            for (CommitRecord record = rewrite.sealNextRecord(); record != null; record = rewrite.sealNextRecord()) {
                decoder.accept(record);
            }
        }
    }

    /** Deletes the files. */
    @Override
    public void close() {
        try (store) {
            store.wipe();
        }
    }

    private void replayChangelog(
            ChangelogSource source, int partition, CommittedRecord last, List<StoreDefinition> definitions) {
        ScratchReplay replay =
                new ScratchReplay(store, source.openChangelog(partition).partition(), last, source.getScheduling());
        source.readCommits(partition, replay.getStartOffset(), last.offset() + 1, replay::applyCommit);
        replay.verifyState(definitions);
    }
}
