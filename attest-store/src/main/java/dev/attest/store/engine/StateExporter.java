package dev.attest.store.engine;

import dev.attest.store.CommitChain;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.FormatVersion;
import dev.attest.store.InputProgress;
import dev.attest.store.RebuildStart;
import dev.attest.store.SnapshotCatalog;
import dev.attest.store.commit.CommitEncoder;
import dev.attest.store.commit.EncodedCommitRecord;
import dev.attest.store.commit.TableSection;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.table.SectionCursor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Encodes a task's committed state as commit records that need no earlier record, one record at a time. */
final class StateExporter {
    /** What the records mean to a copy that has state. */
    enum Mode {
        /** They replace it, so one transaction must commit all of them. */
        REPLACEMENT,
        /** They repeat it; see {@link dev.attest.store.Rewrite}. */
        REWRITE
    }

    /** Every record carries its schema, because the offsets of all but the first are unknown. */
    private final CommitEncoder encoder = new CommitEncoder(0);

    private final Mode mode;
    private final InputProgress progress;
    private final RebuildStart rebuildStart;
    private final int targetBytes;
    private final Deque<TaskState.Store> remainingStores;
    private CommitChain chain;
    private @Nullable SectionCursor sections;
    private @Nullable TableSection nextSection;
    private long stateDigest;
    private long recordCount;

    StateExporter(TaskState state, Mode mode, CommitChain chain, InputProgress progress, int targetBytes) {
        CommitPoint lastCommit = state.getLastCommit();
        if (lastCommit != null
                && progress.streamTimeMs() < lastCommit.header().progress().streamTimeMs()) {
            throw new IllegalArgumentException(
                    "stream time " + progress.streamTimeMs() + " is before that of the state, "
                            + lastCommit.header().progress().streamTimeMs());
        }
        state.verifyDigest();
        FormatVersion version = chain.getNextVersion().raiseTo(lastCommit == null ? null : lastCommit.header());
        this.chain =
                new CommitChain(chain.parent(), chain.nextOffset(), chain.sessionId(), chain.claimOffset(), version);
        this.mode = mode;
        // A replaced state does not descend from the snapshots.
        this.progress = mode == Mode.REPLACEMENT ? SnapshotCatalog.inheritCatalog(progress, null) : progress;
        this.targetBytes = targetBytes;
        rebuildStart = chain.getNextPosition();
        remainingStores = new ArrayDeque<>(state.getStores());
        nextSection = readSection();
    }

    /** Returns the next record, or null after the last one. There is at least one. */
    @Nullable
    CommitRecord encodeNextRecord() {
        if (nextSection == null && recordCount > 0) {
            return null;
        }
        List<TableSection> content = nextSection == null ? List.of() : List.of(nextSection);
        nextSection = readSection();
        CommitRecord record = mode == Mode.REWRITE ? encodeRewrite(content) : encodeReplacement(content);
        chain = new CommitChain(record.getHeader(), chain.nextOffset(), chain.sessionId(), chain.claimOffset());
        recordCount++;
        return record;
    }

    private CommitRecord encodeReplacement(List<TableSection> content) {
        int flags = (recordCount == 0 ? EncodedCommitRecord.RESET_FLAG : 0) | getContinuedFlag();
        return encoder.encode(
                chain,
                progress,
                rebuildStart,
                flags,
                nextSection == null ? stateDigest : CommitHeader.NO_DIGEST,
                content);
    }

    private CommitRecord encodeRewrite(List<TableSection> content) {
        CommitHeader parent = Objects.requireNonNull(chain.parent());
        if (nextSection == null
                && parent.getStateDigest() != CommitHeader.NO_DIGEST
                && stateDigest != parent.getStateDigest()) {
            throw new CorruptionException("the rewrite has state digest %016x, expected %016x"
                    .formatted(stateDigest, parent.getStateDigest()));
        }
        return encoder.encode(
                chain,
                progress,
                nextSection == null ? rebuildStart : parent.rebuildStart(),
                getContinuedFlag(),
                recordCount,
                parent.getStateDigest(),
                content);
    }

    private int getContinuedFlag() {
        return nextSection == null ? 0 : EncodedCommitRecord.CONTINUED_FLAG;
    }

    private @Nullable TableSection readSection() {
        while (!remainingStores.isEmpty()) {
            TaskState.Store store = remainingStores.getFirst();
            if (sections == null) {
                sections =
                        store.table().openExport(targetBytes, mode == Mode.REPLACEMENT ? chain.getNextVersion() : null);
            }
            byte[] section = sections.readSection();
            if (section != null) {
                return new TableSection(store.definition(), section, 0, section.length);
            }
            stateDigest += TaskState.computeDigestTerm(store.definition().name(), sections.computeDigest());
            sections = null;
            remainingStores.removeFirst();
        }
        return null;
    }
}
