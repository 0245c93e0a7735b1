package dev.attest.store;

import dev.attest.store.commit.CommitEncoder;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The end of a changelog partition, where the holder of a claim appends commits.
 *
 * @param parent the last commit, or null to start a chain
 * @param nextOffset an offset at or below that of the next record, and not below the log start
 * @param minVersion the format of the next commits, unless {@code parent} has a newer one
 */
public record CommitChain(
        @Nullable CommitHeader parent, long nextOffset, UUID sessionId, long claimOffset, FormatVersion minVersion) {
    /** Continues in the format version of {@code parent}. */
    public CommitChain(@Nullable CommitHeader parent, long nextOffset, UUID sessionId, long claimOffset) {
        this(parent, nextOffset, sessionId, claimOffset, FormatVersion.V1);
    }

    /** Returns the sequence number and the offset bound of the next commit. */
    public RebuildStart getNextPosition() {
        return new RebuildStart(parent == null ? 1 : parent.sequence() + 1, nextOffset);
    }

    /** Returns the next commit, which sets the input progress and changes neither a store nor the snapshots. */
    public CommitRecord createProgressCommit(InputProgress progress) {
        return new CommitEncoder()
                .encode(
                        this,
                        SnapshotCatalog.inheritCatalog(progress, parent),
                        parent == null ? getNextPosition() : parent.rebuildStart(),
                        0,
                        parent == null ? CommitHeader.NO_DIGEST : parent.getStateDigest(),
                        List.of());
    }

    /**
     * Returns the next commit, which has the state of another changelog's {@code source} by naming its {@code snapshot}. No
     * record has that state, so the caller deletes those before {@link #nextOffset}, which must be above 0. A copy that applied the
     * commit to another state would fail the comparison of the digests.
     */
    public CommitRecord createAdoptionCommit(
            InputProgress progress,
            CommitHeader source,
            SnapshotCatalog.Location location,
            SnapshotCatalog.Entry snapshot) {
        CommitHeader previous = parent == null ? source : parent;
        CommitChain chain = new CommitChain(previous, nextOffset, sessionId, claimOffset, minVersion);
        var entry = new SnapshotCatalog.Entry(
                snapshot.number(), chain.getNextPosition(), snapshot.timeMs(), snapshot.manifestSha256());
        return new CommitEncoder()
                .encode(
                        chain,
                        progress.withField(
                                SnapshotCatalog.FIELD,
                                new SnapshotCatalog(location, List.of(entry), SnapshotCatalog.Response.NONE)),
                        new RebuildStart(previous.sequence(), 0),
                        0,
                        source.getStateDigest(),
                        List.of());
    }

    /** Returns the format of the next commit. */
    public FormatVersion getNextVersion() {
        return minVersion.raiseTo(parent);
    }
}
