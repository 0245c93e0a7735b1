package dev.attest.snapshot;

import dev.attest.changelog.Changelog;
import dev.attest.changelog.CommitLookup;
import dev.attest.changelog.LogDamageException;
import dev.attest.changelog.SequenceLookup;
import dev.attest.log.LogException;
import dev.attest.runtime.Scheduling;
import dev.attest.store.CheckpointReceiver;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.SnapshotCatalog;
import dev.attest.store.SnapshotCatalog.Entry;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TransferProgress;
import dev.attest.store.engine.TaskInspector;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.StoreException;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Loads the latest snapshot of a catalog that can be proved against the changelog. The commit's hash of the manifest takes the
 * place of a transfer's anchor, and the receiver verifies the files as it does a peer's.
 */
public final class SnapshotLoad implements AutoCloseable {
    private static final long POLL_INTERVAL_MS = 100;
    private static final long LOOKUP_TIMEOUT_MS = 30_000;

    /** The files of the task. */
    public interface Target {
        /** Is called once the store lists a whole snapshot and the log has its commit. Returns null to be called again. */
        @Nullable
        CheckpointReceiver pollReceiver(byte[] checkpoint);

        /** Deletes the files that have failed their verification. */
        void deleteReceivedFiles();
    }

    private record Candidate(URI uri, Entry entry) {}

    private record Located(TaskObjects objects, SnapshotManifest manifest) {}

    private final SnapshotService service;
    private final String applicationId;
    private final String clusterId;
    private final SnapshotCatalog catalog;
    private final Changelog changelog;
    private final Scheduling scheduling;
    private final Target target;
    private final Deque<Candidate> candidates;
    private final List<String> failures = new ArrayList<>();
    private Job job;
    private @Nullable CompletableFuture<Located> search;
    private @Nullable CommitLookup lookup;
    private @Nullable SequenceLookup adoptionLookup;
    private @Nullable CommitRecord logged;
    private byte[] checkpoint = {};
    private @Nullable CheckpointReceiver receiver;
    private @Nullable SnapshotDownload download;
    private long lookupDeadlineMs;
    private boolean hasPermit;

    public SnapshotLoad(
            SnapshotService service,
            String applicationId,
            String clusterId,
            SnapshotCatalog catalog,
            Changelog changelog,
            Target target) {
        this.service = service;
        this.applicationId = applicationId;
        this.clusterId = clusterId;
        this.catalog = catalog;
        this.changelog = changelog;
        this.target = target;
        scheduling = changelog.scheduling();
        job = service.createJob();
        candidates = listCandidates(service, catalog);
    }

    /** The configured store precedes the recorded one, so that a store can be moved, or mounted elsewhere. */
    private static Deque<Candidate> listCandidates(SnapshotService service, SnapshotCatalog catalog) {
        Deque<Candidate> candidates = new ArrayDeque<>();
        for (Entry entry : catalog.snapshots()) {
            Stream.concat(
                            Stream.of(URI.create(catalog.location().uri())),
                            Stream.ofNullable(service.getSettings().store()))
                    .distinct()
                    .forEach(uri -> candidates.addFirst(new Candidate(uri, entry)));
        }
        return candidates;
    }

    /**
     * Returns the latest snapshot all of whose objects have their hashes, or null if each is damaged. Blocks.
     *
     * @throws SnapshotLoadException if it finds none, and a store cannot be read
     */
    public static @Nullable Entry findIntactSnapshot(
            SnapshotService service, String applicationId, SnapshotCatalog catalog, int partition) {
        String failure = null;
        for (Candidate candidate : listCandidates(service, catalog)) {
            TaskObjects objects = service.openTask(
                    candidate.uri(), applicationId, catalog.location().getStoredChangelogId(), partition);
            try {
                for (SnapshotManifest.StoredFile file :
                        objects.readManifest(candidate.entry()).listFiles()) {
                    objects.verifyFile(file);
                }
                return candidate.entry();
            } catch (IOException e) {
                failure = e instanceof SnapshotDamageException ? failure : Job.describeFailure(e);
            }
        }
        if (failure != null) {
            throw new SnapshotLoadException("cannot read the snapshots of task " + partition + ": " + failure);
        }
        return null;
    }

    /** Returns whether a snapshot is published. Throws {@link SnapshotLoadException} once all have failed. */
    public boolean poll() {
        while (!candidates.isEmpty()) {
            try {
                return pollCandidate(candidates.getFirst());
            } catch (CompletionException | StoreException | LogException | LogDamageException e) {
                discardCandidate(e instanceof CompletionException ? Objects.requireNonNull(e.getCause()) : e);
            }
        }
        throw new SnapshotLoadException("task " + changelog.partition().partition()
                + " needs a snapshot, since its changelog is truncated. " + String.join("; ", failures)
                + ". If these snapshots are lost, 'attest restore' continues from an earlier one");
    }

    private boolean pollCandidate(Candidate candidate) {
        if (search == null) {
            search = scheduling.watch(job.runStep(() -> {
                TaskObjects objects = service.openTask(
                        candidate.uri(),
                        applicationId,
                        catalog.location().getStoredChangelogId(),
                        changelog.partition().partition());
                SnapshotManifest manifest = objects.readManifest(candidate.entry());
                objects.requireFiles(manifest, objects.listObjects());
                return new Located(objects, manifest);
            }));
        }
        if (!search.isDone() || !pollLookup(candidate.entry(), search.join().manifest())) {
            return false;
        }
        if (receiver == null) {
            scheduling.scheduleStep(POLL_INTERVAL_MS);
            hasPermit = hasPermit || service.downloadPermits.tryAcquire();
            receiver = hasPermit ? target.pollReceiver(checkpoint) : null;
            if (receiver == null) {
                return false;
            }
            download =
                    new SnapshotDownload(search.join().objects(), search.join().manifest(), receiver, job);
        }
        if (download != null) {
            if (!download.poll(scheduling)) {
                return false;
            }
            download = null;
            releasePermit();
            receiver.verifyAndPublish(Objects.requireNonNull(logged));
        }
        scheduling.scheduleStep(POLL_INTERVAL_MS);
        return receiver.pollIdle();
    }

    private boolean pollLookup(Entry entry, SnapshotManifest manifest) {
        if (logged != null) {
            return true;
        }
        if (lookup == null && adoptionLookup == null) {
            checkpoint = manifest.checkpoint();
            if (catalog.location().isAdopted()) {
                adoptionLookup = new SequenceLookup(changelog, entry.start());
            } else {
                lookup = new CommitLookup(
                        changelog, TaskInspector.summarizeManifest(checkpoint).commit());
            }
            lookupDeadlineMs = scheduling.getNowMs() + LOOKUP_TIMEOUT_MS;
        }
        logged = adoptionLookup == null ? Objects.requireNonNull(lookup).poll() : pollAdoption(adoptionLookup);
        if (logged == null && scheduling.hasReached(lookupDeadlineMs)) {
            throw new LogException(
                    "the changelog has not returned its commit within " + LOOKUP_TIMEOUT_MS + " ms", null);
        }
        return logged != null;
    }

    /** The receiver proves the files against the state digest of the restore's commit. */
    private @Nullable CommitRecord pollAdoption(SequenceLookup current) {
        CommittedRecord adoption = current.poll();
        if (adoption == null) {
            return null;
        }
        current.close();
        adoptionLookup = null;
        checkpoint = TaskInspector.adoptManifest(
                checkpoint,
                new TaskIdentity(
                        clusterId,
                        catalog.location().changelogId(),
                        changelog.partition().partition()),
                new CommitPoint(adoption.record().getHeader(), adoption.offset()));
        return adoption.record();
    }

    private void discardCandidate(Throwable failure) {
        Candidate candidate = candidates.removeFirst();
        failures.add("Snapshot " + candidate.entry().number() + " in " + candidate.uri() + ": "
                + Job.describeFailure(failure));
        Located located = receiver == null || search == null ? null : search.join();
        close();
        job = service.createJob();
        if (located != null && failure instanceof StoreException) {
            target.deleteReceivedFiles();
        }
        if (located != null && failure instanceof CorruptionException) {
            var unused = service.createJob()
                    .runSteps(
                            List.of(candidate.entry()),
                            entry -> located.objects().writeEntry(ObjectKind.SUSPECTED, entry));
        }
    }

    /** See {@link CheckpointReceiver#setAwaitedByOwner}. It applies to the current receiver, if any. */
    public void setAwaitedByOwner(boolean isAwaited) {
        if (receiver != null) {
            receiver.setAwaitedByOwner(isAwaited);
        }
    }

    /** Returns whether the load waits for those of other tasks. */
    public boolean isQueued() {
        return logged != null && receiver == null;
    }

    /** Returns whether the target's receiver is open. */
    public boolean isReceiving() {
        return receiver != null;
    }

    public @Nullable TransferProgress getProgress() {
        return receiver == null ? null : receiver.getProgress();
    }

    /** Returns the offset of the commit that is being received, or {@link Long#MAX_VALUE}. */
    public long getCommitOffset() {
        return receiver == null ? Long.MAX_VALUE : receiver.getCommit().offset();
    }

    private void releasePermit() {
        if (hasPermit) {
            hasPermit = false;
            service.downloadPermits.release();
        }
    }

    /** Complete files stay for the next load. */
    @Override
    public void close() {
        job.cancel();
        releasePermit();
        if (lookup != null) {
            lookup.close();
        }
        if (adoptionLookup != null) {
            adoptionLookup.close();
            adoptionLookup = null;
        }
        if (receiver != null) {
            receiver.close();
        }
        search = null;
        lookup = null;
        logged = null;
        receiver = null;
        download = null;
    }
}
