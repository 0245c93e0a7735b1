package dev.attest.snapshot;

import dev.attest.runtime.Scheduling;
import dev.attest.store.CheckpointReceiver;
import dev.attest.store.TaskIdentity;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Downloads and verifies the latest snapshot that a task has on another Kafka cluster, ahead of a failover. */
public final class SnapshotPrefetch implements AutoCloseable {
    private static final long POLL_INTERVAL_MS = 100;

    private final SnapshotService service;
    private final Function<byte[], CheckpointReceiver> receiverFactory;
    private final Scheduling scheduling;
    private final Job job;
    private final CompletableFuture<Optional<StoredSnapshot>> search;
    private @Nullable CheckpointReceiver receiver;
    private @Nullable SnapshotDownload download;
    private boolean hasPermit;

    /**
     * @param service has a store
     * @param currentHash the manifest's SHA-256 of the snapshot that needs no download, or empty
     * @param receiverFactory takes the manifest of a checkpoint
     */
    public SnapshotPrefetch(
            SnapshotService service,
            String applicationId,
            TaskIdentity task,
            String currentHash,
            Function<byte[], CheckpointReceiver> receiverFactory,
            Scheduling scheduling) {
        this.service = service;
        this.receiverFactory = receiverFactory;
        this.scheduling = scheduling;
        job = service.createJob();
        search = scheduling.watch(job.runStep(() -> findLatest(applicationId, task)
                .filter(snapshot -> !snapshot.entry().manifestSha256().equals(currentHash))));
    }

    private Optional<StoredSnapshot> findLatest(String applicationId, TaskIdentity task) throws IOException {
        URI uri = Objects.requireNonNull(service.getSettings().store());
        List<StoredTask> stored = new ArrayList<>();
        for (UUID changelogId : new ChangelogIndex(service.getStore(uri), applicationId).listChangelogs()) {
            TaskObjects objects = service.openTask(uri, applicationId, changelogId, task.partition());
            stored.add(new StoredTask(applicationId, changelogId, task.partition(), objects, objects.listObjects()));
        }
        if (stored.size() > 1) {
            List<StoredChangelog> heads = StoredChangelog.listHeads(StoredChangelog.readAll(stored));
            if (heads.size() > 1) {
                throw new IOException(
                        "the store has the unrelated changelogs " + heads + ", so a failover needs"
                                + " 'attest restore --changelog'. Give each environment its own store, and delete the objects of a former application");
            }
            stored.removeIf(
                    candidate -> heads.stream().noneMatch(head -> head.id().equals(candidate.changelogId())));
        }
        Optional<StoredSnapshot> latest =
                stored.isEmpty() ? Optional.empty() : stored.get(0).findLatest();
        return latest.filter(
                snapshot -> !snapshot.checkpoint().identity().clusterId().equals(task.clusterId()));
    }

    /**
     * Returns whether the prefetch has ended.
     *
     * @throws java.util.concurrent.CompletionException if a call to the store fails
     * @throws dev.attest.store.error.StoreException if the disk or the verification fails
     */
    public boolean poll() {
        if (!search.isDone() || search.join().isEmpty()) {
            return search.isDone();
        }
        scheduling.scheduleStep(POLL_INTERVAL_MS);
        if (receiver == null) {
            hasPermit = service.downloadPermits.tryAcquire();
            if (!hasPermit) {
                return false;
            }
            StoredSnapshot snapshot = search.join().orElseThrow();
            receiver = receiverFactory.apply(snapshot.manifest().checkpoint());
            download = new SnapshotDownload(snapshot.task().objects(), snapshot.manifest(), receiver, job);
        }
        if (download != null) {
            if (!download.poll(scheduling)) {
                return false;
            }
            download = null;
            receiver.verifyAndPublish(null);
        }
        return receiver.pollIdle();
    }

    /** Returns the snapshot that an ended prefetch has published, if it has found a new one. */
    public Optional<StoredSnapshot> getSnapshot() {
        return search.join();
    }

    @Override
    public void close() {
        job.cancel();
        if (receiver != null) {
            receiver.close();
        }
        if (hasPermit) {
            hasPermit = false;
            service.downloadPermits.release();
        }
    }
}
