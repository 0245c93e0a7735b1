package dev.attest.audit;

import dev.attest.changelog.ChainCheck;
import dev.attest.changelog.Changelog;
import dev.attest.changelog.CommitReader;
import dev.attest.changelog.LogDamageException;
import dev.attest.control.HaltCause;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommittedRecord;
import dev.attest.store.RebuildStart;
import dev.attest.store.SnapshotCatalog;
import org.jspecify.annotations.Nullable;

/** Checks the hash chain across the offset at which a changelog partition got a new leader. */
final class ElectionCheck implements AutoCloseable {
    private static final int SPAN_FACTOR = 8;

    private final Changelog changelog;
    private final CommitPoint last;
    private final RebuildStart rebuildStart;
    private final long electionOffset;
    private final long endOffset;
    private @Nullable CommitReader reader;
    private ChainCheck chain;
    private long span = SPAN_FACTOR;
    private boolean hasEarlierCommit;

    /** {@code endOffset} is a high watermark that was read after Kafka had confirmed {@code last}. */
    ElectionCheck(Changelog changelog, CommitPoint last, long electionOffset, long endOffset) {
        this.changelog = changelog;
        this.last = last;
        rebuildStart = SnapshotCatalog.findRetainedStart(last.header());
        this.electionOffset = electionOffset;
        this.endOffset = endOffset;
        chain = new ChainCheck(changelog.partition(), null);
    }

    /** Returns whether the chain is proved, or throws {@link LogDamageException}. A concurrent truncation can cause that too. */
    boolean poll() {
        if (last.offset() >= endOffset) {
            throw createLoss(ChainCheck.describe(last));
        }

        long startOffset = Math.max(rebuildStart.offset(), electionOffset - span);
        if (reader == null) {
            reader = new CommitReader(changelog, startOffset);
        }
        for (CommittedRecord commit = reader.poll(); commit != null; commit = reader.poll()) {
            chain.accept(commit);
            CommitHeader header = commit.record().getHeader();
            if (commit.offset() < electionOffset) {
                hasEarlierCommit = true;
            } else if (commit.offset() >= last.offset()
                    && !header.hash().equals(last.header().hash())) {
                throw createLoss(ChainCheck.describe(last));
            } else if (hasEarlierCommit || header.sequence() <= rebuildStart.sequence()) {
                return true;
            } else if (startOffset == rebuildStart.offset()) {
                throw createLoss("commit " + rebuildStart.sequence());
            } else {
                close();
                chain = new ChainCheck(changelog.partition(), null);
                span *= SPAN_FACTOR;
                return poll();
            }
        }
        if (reader.getPosition() >= endOffset) {
            throw createLoss(ChainCheck.describe(last));
        }
        return false;
    }

    private LogDamageException createLoss(String commit) {
        return new LogDamageException(
                new HaltCause.BrokenChain(),
                changelog.partition() + " has lost " + commit + " in a change of its leader");
    }

    @Override
    public void close() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}
