package dev.attest.snapshot;

import dev.attest.objectstore.ObjectStores;
import dev.attest.runtime.Scheduling;
import dev.attest.store.CommitPoint;
import dev.attest.store.SnapshotCatalog;
import java.net.URI;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a standby show that it sees its owner's snapshots in a directory, which could be on the owner's own disk. */
public final class SharingProof {
    private static final Logger LOGGER = LoggerFactory.getLogger(SharingProof.class);
    private static final long POLL_INTERVAL_MS = 500;
    private static final long RETRY_DELAY_MS = 10_000;

    private final SnapshotService service;
    private final String applicationId;
    private final int partition;
    private final @Nullable URI directory;
    private List<SnapshotCatalog.Entry> markedSnapshots = List.of();
    private @Nullable CompletableFuture<List<SnapshotCatalog.Entry>> attempt;
    private long nextPollMs = Long.MIN_VALUE;

    public SharingProof(SnapshotService service, String applicationId, int partition) {
        this.service = service;
        this.applicationId = applicationId;
        this.partition = partition;
        URI store = service.getSettings().store();
        directory = store != null && ObjectStores.isDirectory(store) ? store : null;
    }

    /** {@code last} is the standby's last commit, and {@code directoryId} the ID of its state directory. */
    public void advance(@Nullable CommitPoint last, UUID directoryId, Scheduling scheduling) {
        if (directory == null || last == null || scheduling.getNowMs() < nextPollMs) {
            return;
        }
        nextPollMs = scheduling.getNowMs() + POLL_INTERVAL_MS;
        if (attempt != null) {
            finishAttempt(attempt, scheduling);
            return;
        }
        SnapshotCatalog catalog = SnapshotCatalog.fromCommit(last.header());
        if (catalog != null
                && catalog.location().isShared()
                && !catalog.location().isAdopted()
                && !markedSnapshots.containsAll(catalog.snapshots())) {
            TaskObjects objects = service.openTask(
                    directory, applicationId, catalog.location().changelogId(), partition);
            attempt = service.createJob().runStep(() -> {
                SnapshotCheck.checkSnapshots(objects, catalog).markAsRead(directoryId);
                return catalog.snapshots();
            });
        }
    }

    private void finishAttempt(CompletableFuture<List<SnapshotCatalog.Entry>> current, Scheduling scheduling) {
        if (!current.isDone()) {
            return;
        }
        attempt = null;
        Throwable failure = Job.findFailure(current);
        if (failure == null) {
            markedSnapshots = current.join();
        } else {
            nextPollMs = scheduling.getNowMs() + RETRY_DELAY_MS;
            LOGGER.warn(
                    "Task {}: its changelog is not truncated, because this standby cannot read its snapshots in {}: {}",
                    partition,
                    directory,
                    Job.describeFailure(failure));
        }
    }
}
