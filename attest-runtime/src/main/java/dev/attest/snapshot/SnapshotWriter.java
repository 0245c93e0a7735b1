package dev.attest.snapshot;

import dev.attest.changelog.Changelog;
import dev.attest.changelog.CommitLookup;
import dev.attest.changelog.LogDamageException;
import dev.attest.control.ControlAttributes;
import dev.attest.control.ControlRecord.SnapshotRequest;
import dev.attest.execution.HandoverState;
import dev.attest.execution.InputPhase;
import dev.attest.execution.Lookback;
import dev.attest.execution.ReplayExpectation;
import dev.attest.execution.SkippedInput;
import dev.attest.log.LogException;
import dev.attest.objectstore.ObjectStores;
import dev.attest.runtime.Backoff;
import dev.attest.runtime.Scheduling;
import dev.attest.runtime.SnapshotSettings;
import dev.attest.snapshot.SnapshotManifest.StoredFile;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.InputProgress;
import dev.attest.store.PinnedCheckpoint;
import dev.attest.store.SnapshotCatalog;
import dev.attest.store.SnapshotCatalog.Entry;
import dev.attest.store.SnapshotCatalog.Location;
import dev.attest.store.SnapshotCatalog.Response;
import dev.attest.store.TaskStore;
import dev.attest.store.engine.TaskInspector;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.FileReference;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The snapshots of one owner of a task. It takes one when it is due, and checks them in between. Every call to the store runs in
 * the background, and a failure only starts a backoff.
 */
public final class SnapshotWriter implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotWriter.class);
    private static final long POLL_INTERVAL_MS = 100;
    private static final long MAX_SCHEDULE_POLL_INTERVAL_MS = 1_000;
    private static final int SCHEDULE_POLLS_PER_INTERVAL = 1_000;
    private static final int CHECKS_PER_INTERVAL = 4;
    private static final long MAX_CHECK_INTERVAL_MS = 600_000;
    private static final long LOOKUP_TIMEOUT_MS = 30_000;
    private static final int FAILURES_PER_REQUEST = 4;

    /** An import is taken to have ended once its topic has been idle for this long. */
    private static final long IMPORT_IDLE_MS = 5_000;

    private enum Step {
        IDLE,
        /** Waits for a commit of its own, which follows every confirmed one and has all that proves a checkpoint. */
        CHECKPOINT,
        LOOKUP,
        TAILS,
        UPLOAD,
        AUDIT,
        /** Waits for the commit that names the snapshot. */
        COMMIT,
        CHECK,
        CONFIRM,
        DELETE
    }

    private final SnapshotHost host;
    private final SnapshotService service;
    private final SnapshotSettings settings;
    private final TaskStore store;
    private final Changelog changelog;
    private final Scheduling scheduling;
    private final Location location;
    private final TaskObjects objects;
    private final CatalogCommitter committer;
    private final Job job;
    private final Backoff backoff = new Backoff(1_000, 60_000);
    private final Map<FileReference, StoredFile> unnamedFiles = new ConcurrentHashMap<>();
    private Step step = Step.IDLE;
    private @Nullable Runnable continuation;
    private @Nullable CompletableFuture<?> awaited;
    private @Nullable PinnedCheckpoint checkpoint;
    private @Nullable CommitLookup lookup;
    private @Nullable CommitRecord logged;
    private @Nullable TailCollector tails;
    private SnapshotUpload.@Nullable Result uploaded;

    /** The request that the current snapshot, or the last one until it is confirmed, serves. */
    private @Nullable SnapshotRequest request;

    private Map<TopicPartition, Long> tailEnds = Map.of();
    private long minSequence;
    private long commitOffset;
    private long timeMs;
    private long lookupDeadlineMs;
    private long nextStartMs = Long.MIN_VALUE;
    private long nextSchedulePollMs = Long.MIN_VALUE;
    private long nextCheckMs;
    private boolean isDamaged;
    private int failureCount;

    /** That of the latest snapshot, or null before this owner's first check. */
    private @Nullable CommitHeader savedCommit;

    private long lastImportOffset;
    private long lastImportMs;

    /** {@code service} has a store. */
    public SnapshotWriter(
            SnapshotHost host,
            SnapshotService service,
            TaskStore store,
            Changelog changelog,
            CatalogCommitter committer) {
        this.host = host;
        this.service = service;
        this.store = store;
        this.changelog = changelog;
        this.committer = committer;
        settings = service.getSettings();
        scheduling = changelog.scheduling();
        URI uri = Objects.requireNonNull(settings.store());
        location = new Location(
                uri.toString(),
                committer.getChangelogId(),
                settings.isDirectoryShared() || !ObjectStores.isDirectory(uri));
        objects = service.openTask(uri, host.getApplicationId(), location.changelogId(), getPartition());
        job = service.createJob();
        // The first commits after a takeover come first. Only the check shows what the latest snapshot lacks.
        nextCheckMs = scheduling.getNowMs() + Math.min(IMPORT_IDLE_MS, getCheckIntervalMs() / CHECKS_PER_INTERVAL);
    }

    /** Returns whether its snapshots can replace the changelog's records. */
    public boolean isShared() {
        return location.isShared();
    }

    private int getPartition() {
        return changelog.partition().partition();
    }

    private long getCheckIntervalMs() {
        return Math.min(MAX_CHECK_INTERVAL_MS, settings.intervalMs() / CHECKS_PER_INTERVAL);
    }

    /** Returns whether the writer uses the reader's only cursor on the partition. */
    public boolean isReading() {
        return lookup != null;
    }

    /** Frees that cursor, and starts the snapshot again later. */
    public void abandonRead() {
        if (lookup != null) {
            releaseCheckpoint();
            request = null;
            step = Step.IDLE;
        }
    }

    /**
     * Does a bounded amount of work.
     *
     * @throws CorruptionException if the local files contradict their commit
     */
    public void advance(boolean isCursorFree) {
        if (awaited != null) {
            if (awaited.isDone()) {
                finishStep(awaited);
            }
        } else if (step == Step.IDLE) {
            startDueWork();
        } else {
            pollStep(isCursorFree);
            scheduling.scheduleStep(POLL_INTERVAL_MS);
        }
    }

    private void startDueWork() {
        if (scheduling.getNowMs() < nextStartMs || !committer.isCommitted()) {
            return;
        }
        nextStartMs = scheduling.getNowMs() + POLL_INTERVAL_MS;
        SnapshotRequest latestRequest = host.findRequest();
        boolean isRequested = committer.isUnanswered(latestRequest);
        if (!isRequested && scheduling.getNowMs() < nextSchedulePollMs) {
            return;
        }
        nextSchedulePollMs = scheduling.getNowMs()
                + Math.min(MAX_SCHEDULE_POLL_INTERVAL_MS, settings.intervalMs() / SCHEDULE_POLLS_PER_INTERVAL);
        CommitPoint last = store.getLastCommit();
        InputProgress progress =
                last == null ? InputProgress.INITIAL : last.header().progress();
        if (InputPhase.isAwaitingInput(progress)) {
            committer.refuseRequest(latestRequest, () -> "it has no state, and waits for a cut-over or a restore");
        } else if (ReplayExpectation.isPending(progress) || SkippedInput.isPending(progress)) {
            // The results in the output are ahead of the position, so a failover could not align the snapshot.
            return;
        } else if (isDamaged || isScheduled() || isRequested || hasUnsavedImport(progress) || hasUnsavedChange(last)) {
            request = isRequested ? latestRequest : null;
            if (wouldUncoverChangelog()) {
                fail("the changelog can depend on the snapshots in "
                        + getCatalog().location().uri()
                        + ", so this worker needs snapshot.directory.shared=true to replace them");
                return;
            }
            minSequence = 0;
            committer.commitCatalog(getCatalog());
            step = Step.CHECKPOINT;
            scheduling.scheduleStep(0);
        } else if (scheduling.getNowMs() >= nextCheckMs) {
            startCheck();
        }
    }

    /** No mirror has the imports, so only a snapshot takes them to another region. */
    private boolean hasUnsavedImport(InputProgress progress) {
        long offset = host.sumImportOffsets(progress, /* skipsBarriers= */ true);
        if (offset != lastImportOffset) {
            lastImportOffset = offset;
            lastImportMs = scheduling.getNowMs();
        }
        if (savedCommit == null || scheduling.getNowMs() - lastImportMs < IMPORT_IDLE_MS) {
            return false;
        }
        long savedOffset = host.sumImportOffsets(savedCommit.progress(), /* skipsBarriers= */ false);
        return offset > savedOffset || host.sumImportOffsets(progress, /* skipsBarriers= */ false) < savedOffset;
    }

    /** A failover cannot use a snapshot from before the start of an input, and a restore cannot repeat a change of the job. */
    private boolean hasUnsavedChange(@Nullable CommitPoint last) {
        return last != null
                && savedCommit != null
                && ((isStarting(savedCommit.progress())
                                && !isStarting(last.header().progress()))
                        || !ControlAttributes.hasEqualDefinitions(savedCommit, last.header())
                        || hasShorterWindow(savedCommit));
    }

    private boolean hasShorterWindow(CommitHeader saved) {
        var extension = saved.extension();
        return extension != null
                && extension.schema().stores().stream()
                        .anyMatch(earlier -> earlier.windowSeconds() > 0
                                && store.listStores().stream()
                                        .anyMatch(current -> current.name().equals(earlier.name())
                                                && current.windowSeconds() > earlier.windowSeconds()));
    }

    private static boolean isStarting(InputProgress progress) {
        return Lookback.isPending(progress)
                || HandoverState.listInputs(progress).stream()
                        .anyMatch(
                                name -> InputPhase.fromProgress(progress, name).kind() != InputPhase.Kind.LIVE);
    }

    private SnapshotCatalog getCatalog() {
        return Objects.requireNonNullElseGet(
                committer.getCatalog(), () -> new SnapshotCatalog(location, List.of(), Response.NONE));
    }

    private boolean wouldUncoverChangelog() {
        CommitPoint last = store.getLastCommit();
        return !location.isShared()
                && last != null
                && SnapshotCatalog.findMaxLogStart(last.header())
                        > last.header().rebuildStart().offset();
    }

    /** The tasks take their snapshots one after another, each at its own phase of the interval. */
    private boolean isScheduled() {
        Entry latest = getCatalog().findLatest();
        if (latest == null || !getCatalog().location().equals(location)) {
            return true;
        }
        long intervalMs = settings.intervalMs();
        long phaseMs = intervalMs / host.getTaskCount() * getPartition();
        long elapsedCount = Math.floorDiv(host.getEpochMs() - phaseMs, intervalMs)
                - Math.floorDiv(latest.timeMs() - phaseMs, intervalMs);
        // A clock that was far ahead must not stop the schedule.
        return elapsedCount > 0 || elapsedCount < -1;
    }

    private void pollStep(boolean isCursorFree) {
        if (step == Step.CHECKPOINT && isCursorFree && pollCheckpoint()) {
            step = Step.LOOKUP;
        }
        if (step == Step.LOOKUP) {
            pollLookup();
        } else if (tails != null && tails.poll()) {
            startUpload(tails.getTails());
        } else if (step == Step.AUDIT && host.pollAudit(commitOffset)) {
            unnamedFiles.clear();
            committer.commitCatalog(new SnapshotCatalog(
                    location,
                    Objects.requireNonNull(uploaded).snapshots(),
                    getCatalog().response()));
            step = Step.COMMIT;
        } else if (step == Step.COMMIT && committer.isCommitted()) {
            SnapshotUpload.Result result = Objects.requireNonNull(uploaded);
            LOGGER.info(
                    "Task {}: snapshot {} holds commit {}, after an upload of {} bytes",
                    getPartition(),
                    Objects.requireNonNull(getCatalog().findLatest()).number(),
                    Objects.requireNonNull(getCatalog().findLatest()).start().sequence(),
                    result.uploadedBytes());
            host.onUploaded(result.uploadedBytes());
            savedCommit = null;
            isDamaged = false;
            startCheck();
        }
    }

    private boolean pollCheckpoint() {
        if (!committer.isCommitted()) {
            return false;
        }
        if (minSequence == 0) {
            minSequence = Objects.requireNonNull(store.getLastCommit()).header().sequence();
            timeMs = host.getEpochMs();
        }
        CommitPoint durable = store.getDurableCommit();
        if (durable == null || durable.header().sequence() < minSequence) {
            store.requestCheckpoint();
            return false;
        }
        if (InputPhase.isAwaitingInput(durable.header().progress())) {
            // Only the first commit shows this. In a second region, the snapshot would be newer than those of the
            // first.
            request = null;
            step = Step.IDLE;
            return false;
        }
        if (host.pollPause() || !service.uploadPermits.tryAcquire()) {
            return false;
        }
        checkpoint = store.pinCheckpoint();
        if (checkpoint == null) {
            service.uploadPermits.release();
            fail("its commits have no digests of all entries yet");
            return false;
        }
        commitOffset = checkpoint.getCommit().offset();
        tailEnds = host.listTailEnds(checkpoint.getCommit().header());
        lookup = new CommitLookup(changelog, checkpoint.getCommit());
        lookupDeadlineMs = scheduling.getNowMs() + LOOKUP_TIMEOUT_MS;
        return true;
    }

    private void pollLookup() {
        try {
            logged = Objects.requireNonNull(lookup).poll();
        } catch (LogException | LogDamageException e) {
            // The task's own checks judge the log.
            fail(Job.describeFailure(e));
            return;
        }
        if (logged != null) {
            lookup = null;
            tails = new TailCollector(changelog.log(), tailEnds, RecordTail.MAX_RECORD_COUNT, scheduling);
            step = Step.TAILS;
        } else if (scheduling.getNowMs() > lookupDeadlineMs) {
            fail("the changelog has not returned its commit within " + LOOKUP_TIMEOUT_MS + " ms");
        }
    }

    private void startUpload(SortedMap<String, RecordTail> recordTails) {
        closeTails();
        SnapshotUpload.Source source = new SnapshotUpload.Source(
                Objects.requireNonNull(checkpoint),
                Objects.requireNonNull(logged),
                host.createId(),
                host.getDirectoryId(),
                host.getTaskCount(),
                host.listReplacedChangelogs(),
                getCatalog().location().uri().equals(location.uri())
                                && !getCatalog().location().isAdopted()
                        ? getCatalog().snapshots()
                        : List.of(),
                recordTails,
                host.listManagedInputs(),
                timeMs,
                // A truncation finds its offset among the retained snapshots.
                Math.max(settings.retentionMs(), host.getTruncationDelayMs()),
                isDamaged || (request != null && request.isDeep()),
                host::isOverloaded);
        Job.Step<?> registration = () -> {
            new ChangelogIndex(objects.store(), host.getApplicationId()).addChangelog(location.changelogId());
            return true;
        };
        awaitStep(Step.UPLOAD, new SnapshotUpload(objects, source, unnamedFiles).start(job, registration), result -> {
            releaseCheckpoint();
            uploaded = result;
            step = Step.AUDIT;
        });
    }

    private void startCheck() {
        SnapshotCatalog catalog = getCatalog();
        awaitStep(Step.CHECK, job.runStep(() -> SnapshotCheck.checkSnapshots(objects, catalog)), check -> {
            isDamaged = check.isSuspected();
            awaitStep(Step.CONFIRM, check.confirmSnapshots(job), confirmed -> finishCheck(check));
        });
    }

    private void finishCheck(SnapshotCheck check) {
        answerRequest("");
        savedCommit = TaskInspector.summarizeManifest(check.latest().checkpoint())
                .commit()
                .header();
        nextCheckMs = scheduling.getNowMs() + getCheckIntervalMs();
        host.permitTruncation(check.findTruncationOffset(host.getEpochMs() - host.getTruncationDelayMs()));
        awaitStep(Step.DELETE, check.deleteGarbage(job), deleted -> {
            failureCount = 0;
            step = Step.IDLE;
        });
    }

    private <T> void awaitStep(Step next, CompletableFuture<T> future, Consumer<T> onSuccess) {
        step = next;
        awaited = scheduling.watch(future);
        continuation = () -> onSuccess.accept(future.join());
    }

    private void finishStep(CompletableFuture<?> future) {
        awaited = null;
        scheduling.scheduleStep(0);
        Throwable failure = Job.findFailure(future);
        if (failure == null) {
            Objects.requireNonNull(continuation).run();
            return;
        }
        isDamaged |= step == Step.CHECK && failure instanceof SnapshotDamageException;
        if (step == Step.DELETE) {
            // The next check repeats it, and no new snapshot waits for it.
            reportFailure(Job.describeFailure(failure));
            step = Step.IDLE;
            return;
        }
        fail(Job.describeFailure(failure));
        if (failure instanceof CorruptionException corruption) {
            throw corruption;
        }
    }

    private void fail(String reason) {
        reportFailure(reason);
        if (step == Step.CHECK || step == Step.CONFIRM) {
            nextCheckMs = Long.MIN_VALUE;
        }
        if (++failureCount >= FAILURES_PER_REQUEST) {
            answerRequest(reason);
        }
        request = null;
        releaseCheckpoint();
        nextStartMs = scheduling.getNowMs() + backoff.recordFailure(scheduling.getNowMs());
        step = Step.IDLE;
    }

    private void reportFailure(String reason) {
        LOGGER.warn("Task {}: cannot {} in {}: {}", getPartition(), describeStep(), location.uri(), reason);
        host.onFailure();
    }

    private String describeStep() {
        return switch (step) {
            case CHECK, CONFIRM -> "confirm its snapshots";
            case DELETE -> "delete unused objects";
            default -> "take a snapshot";
        };
    }

    private void answerRequest(String failure) {
        if (request != null) {
            committer.commitCatalog(getCatalog().withResponse(new Response(request.id(), failure)));
            request = null;
        }
    }

    private void closeTails() {
        if (tails != null) {
            tails.close();
            tails = null;
        }
    }

    private void releaseCheckpoint() {
        closeTails();
        logged = null;
        if (lookup != null) {
            lookup.close();
            lookup = null;
        }
        if (checkpoint != null) {
            checkpoint.close();
            checkpoint = null;
            service.uploadPermits.release();
        }
    }

    @Override
    public void close() {
        job.cancel();
        releaseCheckpoint();
    }
}
