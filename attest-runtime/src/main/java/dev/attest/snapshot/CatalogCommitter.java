package dev.attest.snapshot;

import dev.attest.control.ControlRecord.SnapshotRequest;
import dev.attest.store.CommitPoint;
import dev.attest.store.InputProgress;
import dev.attest.store.SnapshotCatalog;
import dev.attest.store.TaskStore;
import dev.attest.store.io.TaggedFields;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Puts the {@link SnapshotCatalog} into the commits of one owner. Without a change, they inherit it like any field. */
public final class CatalogCommitter {
    private final TaskStore store;
    private final UUID changelogId;
    private @Nullable SnapshotCatalog catalog;
    private TaggedFields fields = TaggedFields.EMPTY;
    private boolean needsCommit;
    private long sealedSequence;

    public CatalogCommitter(TaskStore store, UUID changelogId) {
        this.store = store;
        this.changelogId = changelogId;
        CommitPoint last = store.getLastCommit();
        catalog = SnapshotCatalog.fromCommit(last == null ? null : last.header());
        if (catalog != null && !catalog.location().changelogId().equals(changelogId)) {
            // The commit was mirrored, so the offsets are those of another topic.
            commitCatalog(createEmptyCatalog());
        }
    }

    UUID getChangelogId() {
        return changelogId;
    }

    /** Returns the catalog of the next commit. */
    public @Nullable SnapshotCatalog getCatalog() {
        return catalog;
    }

    /** Asks for a commit with {@code next}, even if that is no change. */
    void commitCatalog(SnapshotCatalog next) {
        catalog = next;
        fields = InputProgress.INITIAL.withField(SnapshotCatalog.FIELD, next).fields();
        needsCommit = true;
    }

    boolean isUnanswered(@Nullable SnapshotRequest request) {
        return request != null
                && (catalog == null || !catalog.response().requestId().equals(request.id()));
    }

    /** Responds with {@code reason}, unless {@code request} is null or has a response. */
    public void refuseRequest(@Nullable SnapshotRequest request, Supplier<String> reason) {
        if (request != null && isUnanswered(request)) {
            commitCatalog((catalog == null ? createEmptyCatalog() : catalog)
                    .withResponse(new SnapshotCatalog.Response(request.id(), reason.get())));
        }
    }

    private SnapshotCatalog createEmptyCatalog() {
        return new SnapshotCatalog(
                new SnapshotCatalog.Location("", changelogId, false), List.of(), SnapshotCatalog.Response.NONE);
    }

    public boolean needsCommit() {
        return needsCommit;
    }

    /** Returns whether Kafka has confirmed that commit. */
    public boolean isCommitted() {
        return !needsCommit && getLastSequence() >= sealedSequence;
    }

    private long getLastSequence() {
        CommitPoint last = store.getLastCommit();
        return last == null ? 0 : last.header().sequence();
    }

    /** Returns {@code progress} with the catalog, for the child of the last commit. */
    public InputProgress saveCatalog(InputProgress progress) {
        if (needsCommit) {
            needsCommit = false;
            sealedSequence = getLastSequence() + 1;
        }
        return fields.isEmpty()
                ? progress
                : progress.withFields(progress.fields().withFields(fields));
    }
}
