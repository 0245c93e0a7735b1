package dev.attest.store.engine;

import dev.attest.store.CommitChain;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.FormatVersion;
import dev.attest.store.InputProgress;
import dev.attest.store.RebuildStart;
import dev.attest.store.commit.CommitEncoder;
import dev.attest.store.commit.EncodedCommitRecord;
import dev.attest.store.commit.TableSection;
import java.util.List;
import java.util.function.Consumer;

/** Writes a task's committed state as commit records that need no earlier record. */
final class StateExporter {
    /** Every record carries its schema, because the offsets of all but the first are unknown. */
    private final CommitEncoder encoder = new CommitEncoder(0);

    private final InputProgress progress;
    private final RebuildStart rebuildStart;
    private final Consumer<CommitRecord> records;
    private CommitChain chain;
    private int resetFlag = EncodedCommitRecord.RESET_FLAG;
    private List<TableSection> pendingSections = List.of();

    private StateExporter(CommitChain chain, InputProgress progress, Consumer<CommitRecord> records) {
        this.chain = chain;
        this.progress = progress;
        this.records = records;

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
        state.verifyDigest();
        FormatVersion version = chain.getNextVersion().raiseTo(lastCommit == null ? null : lastCommit.header());
        StateExporter exporter = new StateExporter(
                new CommitChain(chain.parent(), chain.nextOffset(), chain.sessionId(), chain.claimOffset(), version),
                progress,
                records);
        long stateDigest = 0;
        for (TaskState.Store store : state.getStores()) {
            long tableDigest = store.table()
                    .exportSections(
                            targetBytes,
                            version,
                            section -> exporter.addSection(
                                    new TableSection(store.definition(), section, 0, section.length)));
            stateDigest += TaskState.computeDigestTerm(store.definition().name(), tableDigest);
        }
        exporter.emitRecord(0, stateDigest);
    }

    private void addSection(TableSection section) {
        if (!pendingSections.isEmpty()) {
            emitRecord(EncodedCommitRecord.CONTINUED_FLAG, CommitHeader.NO_DIGEST);
        }
        pendingSections = List.of(section);
    }

    private void emitRecord(int flags, long stateDigest) {
        CommitRecord record =
                encoder.encode(chain, progress, rebuildStart, resetFlag | flags, stateDigest, pendingSections);
        chain = new CommitChain(record.getHeader(), chain.nextOffset(), chain.sessionId(), chain.claimOffset());
        resetFlag = 0;
        records.accept(record);
    }
}
