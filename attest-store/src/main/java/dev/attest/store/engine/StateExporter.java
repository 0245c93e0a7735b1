package dev.attest.store.engine;

import dev.attest.store.CommitChain;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.InputProgress;
import dev.attest.store.RebuildStart;
import dev.attest.store.commit.EncodedCommitRecord;
import dev.attest.store.commit.TableSection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes a task's committed state as commit records that need no earlier record. */
final class StateExporter {
    private final CommitChain chain;
    private final InputProgress progress;
    private final RebuildStart rebuildStart;
    private final Consumer<CommitRecord> records;
    private @Nullable CommitHeader parent;
    private int resetFlag = EncodedCommitRecord.RESET_FLAG;
    private List<TableSection> pendingSections = List.of();

    private StateExporter(CommitChain chain, InputProgress progress, Consumer<CommitRecord> records) {
        this.chain = chain;
        this.progress = progress;
        this.records = records;
        parent = chain.parent();
        rebuildStart = chain.getNextPosition();
    }

    static void exportState(
            TaskState state,
            CommitChain chain,
            InputProgress progress,
            int targetBytes,
            Consumer<CommitRecord> records) {
        CommitPoint lastCommit = state.getLastCommit();
        if (lastCommit != null
                && progress.streamTimeMs() < lastCommit.header().progress().streamTimeMs()) {
            throw new IllegalArgumentException(
                    "stream time " + progress.streamTimeMs() + " is before that of the state, "
                            + lastCommit.header().progress().streamTimeMs());
        }
        StateExporter exporter = new StateExporter(chain, progress, records);
        for (TaskState.Store store : state.getStores()) {
            store.table()
                    .exportSections(
                            targetBytes,
                            section -> exporter.addSection(
                                    new TableSection(store.definition(), section, 0, section.length)));
        }
        exporter.emitRecord(0);
    }

    private void addSection(TableSection section) {
        if (!pendingSections.isEmpty()) {
            emitRecord(EncodedCommitRecord.CONTINUED_FLAG);
        }
        pendingSections = List.of(section);
    }

    private void emitRecord(int flags) {
        CommitRecord record = EncodedCommitRecord.encode(
                parent,
                chain.sessionId(),
                chain.claimOffset(),
                progress,
                rebuildStart,
                resetFlag | flags,
                pendingSections);
        parent = record.getHeader();
        resetFlag = 0;
        records.accept(record);
    }
}
