package dev.attest.store;

import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The latest snapshots of a task, as its commits name them. A snapshot counts only through such a commit.
 *
 * @param snapshots at most two, oldest first. Each is of an ancestor of the commit
 */
public record SnapshotCatalog(Location location, List<Entry> snapshots, Response response) {
    public static final CommitField<SnapshotCatalog> FIELD = new CommitField<>(12, SnapshotCatalog.class);

    /**
     * Where the snapshots are.
     *
     * @param changelogId the topic ID that their offsets refer to
     * @param isShared whether the store outlasts a worker, and every worker can read it
     * @param sourceChangelogId present if a restore has adopted the only snapshot from that changelog. Its entry then names the
     *     restore's commit, which has the snapshot's state and no section
     */
    public record Location(String uri, UUID changelogId, boolean isShared, Optional<UUID> sourceChangelogId) {
        public Location(String uri, UUID changelogId, boolean isShared) {
            this(uri, changelogId, isShared, Optional.empty());
        }

        /** Returns the topic ID in the names of the objects. */
        public UUID getStoredChangelogId() {
            return sourceChangelogId.orElse(changelogId);
        }

        public boolean isAdopted() {
            return sourceChangelogId.isPresent();
        }
    }

    /**
     * One snapshot.
     *
     * @param number above that of every earlier snapshot of the task
     * @param start the sequence number of its commit, and an offset from which a reader can decode that
     * @param timeMs when its commit was the last one, on the workers' clock
     */
    public record Entry(long number, RebuildStart start, long timeMs, String manifestSha256) {}

    /**
     * The outcome of the last request for a snapshot.
     *
     * @param failure why no snapshot was taken, or empty
     */
    public record Response(UUID requestId, String failure) {
        public static final Response NONE = new Response(new UUID(0, 0), "");
    }

    public static @Nullable SnapshotCatalog fromCommit(@Nullable CommitHeader commit) {
        return commit == null ? null : commit.progress().findField(FIELD);
    }

    /** Returns whether {@code commit} is the one with which a restore has adopted a snapshot. */
    public static boolean isAdoption(CommitHeader commit) {
        SnapshotCatalog catalog = fromCommit(commit);
        return catalog != null
                && catalog.location.isAdopted()
                && catalog.snapshots.get(0).start().sequence() == commit.sequence();
    }

    public @Nullable Entry findLatest() {
        return snapshots.isEmpty() ? null : snapshots.get(snapshots.size() - 1);
    }

    public SnapshotCatalog withResponse(Response value) {
        return new SnapshotCatalog(location, snapshots, value);
    }

    /** Returns the highest log start at which an empty copy can still reach {@code commit}. */
    public static long findMaxLogStart(CommitHeader commit) {
        return listSharedStarts(commit).stream()
                .mapToLong(RebuildStart::offset)
                .reduce(commit.rebuildStart().offset(), Math::max);
    }

    /** Returns the catalog of {@code commit} if an empty copy needs one of its snapshots to reach it from {@code logStart}, and can. */
    public static @Nullable SnapshotCatalog findNeeded(CommitHeader commit, long logStart) {
        return logStart > commit.rebuildStart().offset() && logStart <= findMaxLogStart(commit)
                ? fromCommit(commit)
                : null;
    }

    /** Returns the first commit that no truncation up to {@code commit} has deleted. */
    public static RebuildStart findRetainedStart(CommitHeader commit) {
        return listSharedStarts(commit).stream()
                .limit(1)
                .filter(start -> start.offset() > commit.rebuildStart().offset())
                .findFirst()
                .orElse(commit.rebuildStart());
    }

    private static List<RebuildStart> listSharedStarts(CommitHeader commit) {
        SnapshotCatalog catalog = fromCommit(commit);
        return catalog == null || !catalog.location().isShared()
                ? List.of()
                : catalog.snapshots().stream().map(Entry::start).toList();
    }

    /** Returns {@code progress} with the catalog of {@code source}, or with none if that has none. */
    public static InputProgress inheritCatalog(InputProgress progress, @Nullable CommitHeader source) {
        SnapshotCatalog catalog = fromCommit(source);
        return catalog == null
                ? progress.withFields(progress.fields().withoutField(FIELD.tag()))
                : progress.withField(FIELD, catalog);
    }
}
