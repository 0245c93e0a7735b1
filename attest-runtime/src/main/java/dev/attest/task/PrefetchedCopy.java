package dev.attest.task;

import dev.attest.control.Definition;
import dev.attest.control.StateDefinitions;
import dev.attest.execution.InputPhase;
import dev.attest.execution.OutputPartitionCounts;
import dev.attest.runtime.Stall;
import dev.attest.snapshot.SnapshotPrefetch;
import dev.attest.snapshot.StoredSnapshot;
import dev.attest.store.CheckpointReceiver;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.SnapshotCatalog;
import dev.attest.store.StoreDefinition;
import dev.attest.store.TaskIdentity;
import dev.attest.store.error.StoreException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the files of another cluster's latest snapshot beside a copy that waits for its input, so that a failover finds them. */
final class PrefetchedCopy {
    private static final Logger LOGGER = LoggerFactory.getLogger(PrefetchedCopy.class);
    private static final long MIN_POLL_INTERVAL_MS = 1_000;

    /** Limits the listings of the whole application to a few dozen a second. */
    private static final long POLL_INTERVAL_MS_PER_TASK = 100;

    /** Long enough for the tasks of a restarted worker to return. */
    private static final long UNPLACED_RETENTION_MS = 600_000;

    private final int partition;
    private final LocalCopy copy;
    private final WorkerContext context;
    private @Nullable SnapshotPrefetch prefetch;
    private SnapshotCatalog.@Nullable Entry published;
    private @Nullable String objection;
    private long nextPollMs = Long.MIN_VALUE;
    private long placedAtMs;
    private long reservedBytes;
    private boolean mayHaveFiles;

    PrefetchedCopy(int partition, LocalCopy copy, WorkerContext context) {
        this.partition = partition;
        this.copy = copy;
        this.context = context;
        placedAtMs = context.clock().getMonotonicMs();
        mayHaveFiles = context.snapshots().getSettings().store() != null;
    }

    /** Does a bounded amount of work. Only a running copy or a standby prefetches, since any other can take the files. */
    void advance(PhaseName phase, TaskHost host) {
        if (!mayHaveFiles) {
            return;
        }
        placedAtMs = phase == PhaseName.CLOSED ? placedAtMs : host.getNowMs();
        CommitPoint last = phase == PhaseName.RUNNING || phase == PhaseName.STANDBY ? copy.getLastCommit() : null;
        try {
            if (last != null && InputPhase.isAwaitingInput(last.header().progress())) {
                advancePrefetch(phase == PhaseName.RUNNING, host);
                return;
            }
            cancelPrefetch();
            if (last != null || host.getNowMs() - placedAtMs > UNPLACED_RETENTION_MS) {
                mayHaveFiles = last == null;
                placedAtMs = host.getNowMs();
                published = null;
                objection = null;
                context.directory().deletePrefetchedFiles(partition);
            }
        } catch (CompletionException | StoreException e) {
            LOGGER.warn(
                    "Task {}: cannot prefetch its latest snapshot: {}",
                    partition,
                    (e instanceof CompletionException && e.getCause() != null ? e.getCause() : e).getMessage());
            context.listener().onSnapshotFailure(partition);
            cancelPrefetch();
        }
    }

    private void advancePrefetch(boolean isOwner, TaskHost host) {
        if (prefetch == null && host.hasReached(nextPollMs)) {
            int taskCount = context.monitor().getChangelog().getPartitionCount();
            nextPollMs = host.getNowMs() + Math.max(MIN_POLL_INTERVAL_MS, POLL_INTERVAL_MS_PER_TASK * taskCount);
            prefetch = new SnapshotPrefetch(
                    context.snapshots(),
                    context.settings().applicationId(),
                    new TaskIdentity(
                            context.monitor().getDescription().clusterId(),
                            context.monitor().getChangelog().id(),
                            partition),
                    published == null ? "" : published.manifestSha256(),
                    manifest -> openReceiver(manifest, host),
                    host);
        }
        if (prefetch != null && prefetch.poll()) {
            prefetch.getSnapshot().ifPresent(snapshot -> {
                published = snapshot.entry();
                objection = findObjection(snapshot);
                if (objection != null) {
                    LOGGER.error("Task {}: a failover would be refused: {}", partition, objection);
                }
                LOGGER.info(
                        "Task {}: prefetched and verified snapshot {} of {}, with {} bytes",
                        partition,
                        snapshot.entry().number(),
                        snapshot.task().objects().prefix(),
                        snapshot.getByteCount());
            });
            cancelPrefetch();
        }
        if (isOwner) {
            long nowMs = context.queries().getMajorityClock().getEpochMs();
            context.listener()
                    .onSnapshotStatus(partition, published == null ? -1 : Math.max(0, nowMs - published.timeMs()), 0);
        }
    }

    /** Returns why {@code attest restore} would not give {@code snapshot} to this worker, or null. */
    private @Nullable String findObjection(StoredSnapshot snapshot) {
        int taskCount = context.monitor().getChangelog().getPartitionCount();
        if (snapshot.manifest().taskCount() != taskCount) {
            return "it has " + snapshot.manifest().taskCount() + " tasks, but this one has " + taskCount;
        }
        CommitHeader commit = snapshot.getCommit();
        List<StoreDefinition> stores = Objects.requireNonNull(commit.extension()).schema().stores().stream()
                .filter(store -> !store.isInternal())
                .toList();
        Definition own = Definition.fromProgram(context.program());
        return Objects.requireNonNullElseGet(
                        StateDefinitions.parseHistory(commit),
                        () -> new StateDefinitions(commit, stores)
                                .inferHistory(
                                        own,
                                        OutputPartitionCounts.parseCounts(commit.progress())
                                                .keySet()))
                .findObjection(own, stores);
    }

    /** Returns {@code blocker}, which says in the case of a waiting task what would prevent its failover. */
    @Nullable
    Stall explainBlocker(@Nullable Stall blocker) {
        return blocker != null && blocker.cause() == Stall.Cause.HANDOVER && objection != null
                ? new Stall(
                        Stall.Cause.UPGRADE_PENDING,
                        "the workers cannot continue the other cluster's application: " + objection,
                        blocker.durationMs())
                : blocker;
    }

    private CheckpointReceiver openReceiver(byte[] manifest, TaskHost host) {
        CheckpointReceiver receiver = context.directory().prefetchCheckpoint(manifest, host::wake);
        reservedBytes = SnapshotCopySource.reserveSpace(receiver, context.diskSpace());
        return receiver;
    }

    void cancelPrefetch() {
        if (prefetch != null) {
            prefetch.close();
            prefetch = null;
            context.diskSpace().releaseBytes(reservedBytes);
            reservedBytes = 0;
        }
    }
}
