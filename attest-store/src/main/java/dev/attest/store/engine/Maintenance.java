package dev.attest.store.engine;

import dev.attest.store.CopyRole;
import dev.attest.store.TaskIdentity;
import dev.attest.store.engine.JobQueue.Priority;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.FileReference;
import dev.attest.store.kv.KeyValueTable;
import dev.attest.store.table.MemoryAccount;
import dev.attest.store.table.Table;
import dev.attest.store.table.TableJob;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The background work of one task. A checkpoint freezes all tables at one commit, flushes them in one job, installs the
 * results together, and then publishes a manifest. A merge changes the files of the flushed commit, never its state.
 */
final class Maintenance {
    /** Without jobs, only the scrubber's timer and the memory that other tasks use can create work. */
    private static final long IDLE_CHECK_INTERVAL_MS = 1_000;

    private static final int SMALL_MERGE_DIVISOR = 8;

    /** A disk reads about this much in sequence in the time of one lookup. */
    private static final int SEQUENTIAL_BYTES_PER_LOOKUP = 64 << 10;

    /** Loading this much takes about as much CPU time as one lookup. */
    private static final int LOADED_BYTES_PER_LOOKUP = 8 << 10;

    /** The stores as of the commit that the files hold. */
    private record Checkpoint(AppliedRange range, List<TaskState.Store> stores) {}

    private record RunningJob(BackgroundJob job, List<TableJob> tableJobs) {}

    private final SharedResources shared;
    private final TaskIdentity identity;
    private final TaskDirectory directory;
    private final TaskState state;
    private final SplittableRandom random;
    private final Scrubber scrubber;
    final CheckpointPolicy policy;
    final ManifestPublisher publisher;
    private @Nullable Checkpoint flushed;
    private @Nullable Checkpoint frozen;
    private @Nullable RunningJob flush;
    private @Nullable RunningJob merge;
    private @Nullable RunningJob load;
    private Priority loadPriority = Priority.STANDBY_LOAD;
    private boolean isOwnershipExpected;
    private int nextMergeIndex;
    private long reservedDiskBytes;
    private CopyRole role = CopyRole.STANDBY;
    private boolean isVerificationAwaited;
    private boolean isIdle;
    private long checkedMs;
    private long inputLag;
    private long minInputLag = Long.MAX_VALUE;
    private boolean isRebuildingOwner;
    private boolean awaitsOwnCommit;

    Maintenance(
            SharedResources shared,
            TaskIdentity identity,
            TaskDirectory directory,
            TaskState state,
            SplittableRandom random) {
        this.shared = shared;
        this.identity = identity;
        this.directory = directory;
        this.state = state;
        this.random = random;
        scrubber = new Scrubber(shared, directory, random);
        policy = new CheckpointPolicy(shared.options(), shared.memory().memtables(), random);
        publisher = new ManifestPublisher(directory, shared.jobs());
    }

    void loadManifest(Manifest manifest) {
        state.loadManifest(manifest, openFiles(manifest.listFiles())::get);
        publisher.setDurableManifest(manifest);
        flushed = captureCheckpoint();
    }

    /** Reads the footers in parallel if the disk is slow. The publisher closes the files, also after a failure. */
    private Map<FileReference, BlockFile> openFiles(List<FileReference> references) {
        BlockFile[] files = new BlockFile[references.size()];
        try {
            shared.fileSystem()
                    .runReads(files.length, index -> files[index] = directory.openFile(references.get(index)));
        } finally {
            publisher.addFiles(Arrays.stream(files).filter(Objects::nonNull).toList());
        }
        return publisher.getLiveFiles();
    }

    void setRole(CopyRole newRole) {
        shared.recoveringCount()
                .addAndGet((newRole == CopyRole.RECOVERING ? 1 : 0) - (role == CopyRole.RECOVERING ? 1 : 0));
        setAwaitsOwnCommit(newRole == CopyRole.RECOVERING && (awaitsOwnCommit || !role.isOwner()));
        role = newRole;
        minInputLag = Long.MAX_VALUE;
        isIdle = false;
        updateRebuildingOwnerCount();
        // Placements arrive one by one. Otherwise the first owners would take the memory that the next ones hold.
        isOwnershipExpected &= role == CopyRole.UNPLACED;
        state.setMemoryPriority(
                role.isOwner() || isOwnershipExpected ? MemoryAccount.Priority.ACTIVE : MemoryAccount.Priority.STANDBY);
    }

    void recordOwnCommit() {
        setAwaitsOwnCommit(false);
    }

    private void setAwaitsOwnCommit(boolean isAwaiting) {
        if (awaitsOwnCommit != isAwaiting) {
            awaitsOwnCommit = isAwaiting;
            shared.uncommittedOwnerCount().addAndGet(isAwaiting ? 1 : -1);
        }
    }

    private void updateRebuildingOwnerCount() {
        if (isRebuildingOwner != (role.isOwner() && !state.isComplete())) {
            isRebuildingOwner = !isRebuildingOwner;
            shared.rebuildingOwnerCount().addAndGet(isRebuildingOwner ? 1 : -1);
        }
    }

    /** A verification runs as a merge. If the task waits for it, it waits for neither recovering tasks nor queued merges. */
    void setVerificationAwaited(boolean isAwaited) {
        isVerificationAwaited = isAwaited;
    }

    void setInputLag(long recordCount) {
        inputLag = Math.max(0, recordCount);
        if (inputLag > 0) {
            minInputLag = Math.min(minInputLag, inputLag);
        }
    }

    void advance(long nowMs) {
        if (!isIdle || Math.abs(nowMs - checkedMs) >= IDLE_CHECK_INTERVAL_MS || isCheckpointDue(nowMs)) {
            checkedMs = nowMs;
            advanceJobs(nowMs);
        }
        state.trimCaches();
    }

    private boolean isCheckpointDue(long nowMs) {
        return policy.isDue(nowMs, state.isComplete(), shared.recoveringCount().get() > 0);
    }

    private void advanceJobs(long nowMs) {
        shared.memory().indexes().updateLimit();
        shared.jobs().advanceTime(nowMs);
        updateRebuildingOwnerCount();
        installJobs();
        if (isCheckpointDue(nowMs) && flush == null) {
            startFlush();
        }
        boolean isDeferred = shared.recoveringCount().get() > 0;
        shared.jobs().setRecovering(isDeferred);
        if (role.isOwner() || (role == CopyRole.STANDBY && !isDeferred)) {
            startLoad();
        } else {
            state.getStores().forEach(store -> store.table().releaseExcessMemory());
        }
        if (merge == null && (!isDeferred || (isVerificationAwaited && role.isOwner()))) {
            startMerge();
        }
        if (merge != null && isVerificationAwaited && role.isOwner()) {
            shared.jobs().changePriority(merge.job(), Priority.MERGE, Priority.VERIFICATION);
        }
        boolean hadJobs = flush != null || merge != null || load != null;
        installJobs();
        publisher.advance();
        if (!isDeferred) {
            scrubber.advance(nowMs, publisher.getLiveFiles());
        }
        isIdle = !hadJobs && !isDeferred && publisher.isIdle() && scrubber.isIdle();
    }

    boolean isPurgePending() {
        return flush != null
                || !publisher.isIdle()
                || state.getStores().stream()
                        .anyMatch(store -> store.table() instanceof KeyValueTable table && table.needsPurgeMerge());
    }

    void close() {
        setRole(CopyRole.UNPLACED);
        Stream.of(flush, merge, load)
                .filter(Objects::nonNull)
                .forEach(running -> Objects.requireNonNull(running).job().cancel());
        scrubber.cancel();
        publisher.close();
        policy.close();
        flush = null;
        endMerge();
        load = null;
        flushed = null;
        frozen = null;
    }

    private void startFlush() {
        if (!state.isVerificationSlow()) {
            state.verifyDigest();
        }
        frozen = captureCheckpoint();
        flush = createJob(frozen.stores().stream()
                .map(store -> store.table().prepareFlush())
                .toList());
        policy.recordFreeze();
        shared.jobs().submitJob(flush.job(), Priority.CHECKPOINT, 0);
    }

    /** Gives the copy an owner's share of the memory until it is placed. */
    void expectOwnership() {
        isOwnershipExpected = true;
        setRole(CopyRole.UNPLACED);
    }

    /** Queues an owner's load before the copy has a role. */
    void startPreload() {
        createLoad(true);
    }

    private void startLoad() {
        if (load == null) {
            createLoad(role.isOwner());
        }
        if (load != null && loadPriority != selectLoadPriority(load)) {
            Priority oldPriority = loadPriority;
            updateLoadPriority(load);
            shared.jobs().changePriority(load.job(), oldPriority, loadPriority);
        }
    }

    private void updateLoadPriority(RunningJob loadJob) {
        loadPriority = selectLoadPriority(loadJob);
        loadJob.job()
                .setYieldAction(loadPriority == Priority.DEFERRED_LOAD ? shared.fileSystem()::yieldToReads : () -> {});
    }

    private Priority selectLoadPriority(RunningJob loadJob) {
        if (!role.isOwner()) {
            return Priority.STANDBY_LOAD;
        }
        long costBytes =
                loadJob.tableJobs().stream().mapToLong(TableJob::getCostBytes).sum();
        if (costBytes > 0 && shared.uncommittedOwnerCount().get() > 0) {
            // The lag grows because other tasks replay, and a load would delay their first commits.
            minInputLag = Long.MAX_VALUE;
            return Priority.DEFERRED_LOAD;
        }
        // While lookups outpace the input, a load would only delay the oldest records.
        double savedBytes = Math.max(
                (double) inputLag * LOADED_BYTES_PER_LOOKUP,
                (double) (inputLag - minInputLag) * SEQUENTIAL_BYTES_PER_LOOKUP);
        return costBytes <= savedBytes ? Priority.OWNER_LOAD : Priority.DEFERRED_LOAD;
    }

    /** A job without cost, such as an expiry, must not wait behind the long jobs of other tasks. */
    private static boolean isUrgent(TableJob job) {
        return job.getCostBytes() == 0;
    }

    private void createLoad(boolean isForOwner) {
        List<TableJob> tableJobs = new ArrayList<>();
        for (TaskState.Store store : state.getStores()) {
            TableJob tableJob = store.table().prepareLoad(isForOwner);
            if (tableJob != null) {
                // Key-value stores come last in a commit, and first here: a set's lookups can load their own filters.
                tableJobs.add(0, tableJob);
            }
        }
        if (role == CopyRole.UNPLACED || tableJobs.stream().anyMatch(Maintenance::isUrgent)) {
            tableJobs.removeIf(job -> !isUrgent(job));
        }
        if (!tableJobs.isEmpty()) {
            load = createJob(tableJobs);
            updateLoadPriority(load);
            shared.jobs().submitJob(load.job(), loadPriority, 0);
        }
    }

    private void startMerge() {
        if (flushed == null) {
            return;
        }
        // While input waits for the rebuild of any task, all tasks merge as little as that one does.
        boolean isComplete = flushed.range().isComplete()
                && (isVerificationAwaited || shared.rebuildingOwnerCount().get() == 0);
        for (int count = flushed.stores().size(); count > 0; count--) {
            nextMergeIndex = (nextMergeIndex + 1) % flushed.stores().size();
            TableJob tableJob =
                    reserveMerge(flushed.stores().get(nextMergeIndex).table(), isComplete);
            if (tableJob != null) {
                merge = createJob(List.of(tableJob));
                shared.jobs()
                        .submitJob(
                                merge.job(),
                                isUrgent(tableJob) ? Priority.CHECKPOINT : Priority.MERGE,
                                tableJob.getCostBytes());
                return;
            }
        }
    }

    /** Returns a due merge of {@code table} for whose output disk space is now reserved, or null. */
    private @Nullable TableJob reserveMerge(Table table, boolean isComplete) {
        TableJob job = table.prepareMerge(isComplete);
        if (job == null || job.getOutputBytes() == 0) {
            return job;
        }
        long freeBytes = directory.getFreeBytes();
        long availableBytes = shared.mergeSpace().getAvailableBytes(freeBytes);
        if (job.getOutputBytes() > availableBytes) {
            job = table.prepareSmallerMerge(availableBytes);
        }
        if (job == null || !shared.mergeSpace().tryReserveBytes(job.getOutputBytes(), freeBytes)) {
            return null;
        }
        reservedDiskBytes = job.getOutputBytes();
        return job;
    }

    private void endMerge() {
        merge = null;
        shared.mergeSpace().releaseBytes(reservedDiskBytes);
        reservedDiskBytes = 0;
    }

    private void installJobs() {
        boolean isChanged = false;
        if (flush != null && installJob(flush)) {
            flush = null;
            flushed = frozen;
            policy.recordFlush();
            isChanged = true;
        }
        if (load != null && installJob(load)) {
            load = null;
        }
        // A merge replaces files that a load can be reading.
        if (merge != null && load == null && installJob(merge)) {
            isChanged |= !canAwaitCheckpoint(merge.tableJobs().get(0));
            endMerge();
        }
        if (isChanged) {
            publisher.stageManifest(describeFiles(Objects.requireNonNull(flushed)));
        }
    }

    /** A manifest of its own would cost a small merge more than the merge itself. A crash only repeats the merge. */
    private boolean canAwaitCheckpoint(TableJob mergeJob) {
        return policy.isPending() && mergeJob.getCostBytes() <= shared.options().memtableBytes() / SMALL_MERGE_DIVISOR;
    }

    private boolean installJob(RunningJob running) {
        if (!running.job().isDone()) {
            return false;
        }
        publisher.addFiles(running.job().takeFiles());
        running.tableJobs().forEach(TableJob::install);
        return true;
    }

    private RunningJob createJob(List<TableJob> tableJobs) {
        return new RunningJob(
                new BackgroundJob(directory, random.nextLong(), context -> tableJobs.forEach(job -> job.run(context))),
                tableJobs);
    }

    private Checkpoint captureCheckpoint() {
        return new Checkpoint(Objects.requireNonNull(state.getRange()), List.copyOf(state.getStores()));
    }

    private Manifest describeFiles(Checkpoint checkpoint) {
        List<Manifest.TableEntry> tables = new ArrayList<>();
        for (TaskState.Store store : checkpoint.stores()) {
            ByteWriter section = new ByteWriter(256);
            store.table()
                    .writeManifest(
                            section, checkpoint.range().lastCommit().header().getVersion());
            tables.add(new Manifest.TableEntry(
                    store.definition(),
                    store.table().getFiles().stream()
                            .map(BlockFile::getReference)
                            .toList(),
                    section.toByteArray()));
        }
        return new Manifest(identity, checkpoint.range(), tables);
    }
}
