package dev.attest.store.commit;

import dev.attest.store.CommitChain;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitRecord;
import dev.attest.store.InputProgress;
import dev.attest.store.RebuildStart;
import dev.attest.store.SnapshotCatalog;
import java.util.List;

/** Creates commits that have a header but no store sections. */
public final class MetadataCommits {
    private MetadataCommits() {}

    /** Returns the next commit of {@code chain}, which sets the input progress and changes neither a store nor the snapshots. */
    public static CommitRecord createProgressCommit(CommitChain chain, InputProgress progress) {
        CommitHeader parent = chain.parent();
        return new CommitEncoder()
                .encode(
                        chain,
                        SnapshotCatalog.inheritCatalog(progress, parent),
                        parent == null ? chain.getNextPosition() : parent.rebuildStart(),
                        0,
                        parent == null ? CommitHeader.NO_DIGEST : parent.getStateDigest(),
                        List.of());
    }

    /**
     * Returns the next commit of {@code target}, which has the state of another changelog's {@code source} by naming its {@code
     * snapshot}. No record has that state, so the caller deletes those before {@link CommitChain#nextOffset}, which must be above
     * 0. A copy that applied the commit to another state would fail the comparison of the digests.
     */
    public static CommitRecord createAdoptionCommit(
            CommitChain target,
            InputProgress progress,
            CommitHeader source,
            SnapshotCatalog.Location location,
            SnapshotCatalog.Entry snapshot) {
        CommitHeader previous = target.parent() == null ? source : target.parent();
        CommitChain chain = new CommitChain(
                previous, target.nextOffset(), target.sessionId(), target.claimOffset(), target.minVersion());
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
}
