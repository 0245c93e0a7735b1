package dev.attest.store.engine;

import dev.attest.store.CommitChain;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.CopyRole;
import dev.attest.store.DigestMigration;
import dev.attest.store.Evidence;
import dev.attest.store.FeatureLevel;
import dev.attest.store.FormatVersion;
import dev.attest.store.InputProgress;
import dev.attest.store.PinnedCheckpoint;
import dev.attest.store.Rewrite;
import dev.attest.store.StateReader;
import dev.attest.store.StoreDefinition;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskStore;
import dev.attest.store.WriteBuffer;
import dev.attest.store.commit.CommitEncoder;
import dev.attest.store.commit.EncodedCommitRecord;
import dev.attest.store.error.StoreException;
import dev.attest.store.io.FileReference;
import dev.attest.store.table.WindowedSetTable;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link TaskStore} of a {@link LockedStateDirectory}. */
final class LocalTaskStore implements TaskStore {
    private final SharedResources shared;
    private final TaskIdentity identity;
    private final TaskDirectory directory;
    private final SplittableRandom random;
    private final Runnable onClose;
    private final Evidence evidence;
    private TaskState state;
    private Maintenance maintenance;
    private @Nullable TaskWriteBuffer buffer;
    private @Nullable BackgroundJob wipeJob;
    private CopyRole role = CopyRole.STANDBY;
    private FeatureLevel featureLevel = FeatureLevel.LEVEL_1;

    /** Why only {@link #wipe} and {@link #close} are allowed, if so. */
    private @Nullable String failure;

    private boolean isClosed;

    /** A rewrite reads the current files, which a finished job would replace. */
    private boolean isRewriteOpen;

    LocalTaskStore(
            SharedResources shared, TaskIdentity identity, TaskDirectory directory, long seed, Runnable onClose) {
        this.shared = shared;
        this.identity = identity;
        this.directory = directory;
        this.onClose = onClose;
        random = new SplittableRandom(seed);
        state = createState();
        maintenance = new Maintenance(shared, identity, directory, state, random);
        try {
            evidence = EvidenceCheck.checkDirectory(directory, actual -> identity, maintenance::loadManifest);
            if (evidence.kind() != Evidence.Kind.INTACT && evidence.kind() != Evidence.Kind.ABSENT) {
                fail(evidence.detail());
            }
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    TaskIdentity getIdentity() {
        return identity;
    }

    void expectOwnership() {
        maintenance.expectOwnership();
    }

    void startPreload() {
        runOrFail(maintenance::startPreload);
    }

    /** Called once before the first write, when the identity is known to be the log's. Closes the store if it fails. */
    void deleteUnnamedFiles() {
        try {
            if (failure == null) {
                directory.deleteUnnamedFiles(
                        List.copyOf(maintenance.publisher.getLiveFiles().keySet()));
            }
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    @Override
    public Evidence getEvidence() {
        return evidence;
    }

    @Override
    public @Nullable CommitPoint getLastCommit() {
        return state.getLastCommit();
    }

    @Override
    public @Nullable CommitPoint getDurableCommit() {
        return maintenance.publisher.getDurableCommit();
    }

    @Override
    public List<StoreDefinition> listStores() {
        return state.getStores().stream().map(TaskState.Store::definition).toList();
    }

    @Override
    public boolean isComplete() {
        return state.isComplete();
    }

    @Override
    public void setRole(CopyRole newRole) {
        role = newRole;
        if (failure == null) {
            maintenance.setRole(role);
        }
    }

    @Override
    public void setInputLag(long recordCount) {
        maintenance.setInputLag(recordCount);
    }

    @Override
    public void setFeatureLevel(FeatureLevel level) {
        featureLevel = level;
    }

    @Override
    public boolean isWarm() {
        return state.getStores().stream().allMatch(store -> store.table().isWarm());
    }

    @Override
    public void planRebuild(@Nullable CommitRecord lastCommit) {
        requireEmpty();
        state.setRebuildPlan(lastCommit == null ? RebuildPlan.NONE : RebuildPlan.fromCommit(lastCommit));
    }

    @Override
    public void apply(CommittedRecord committed) {
        requireUsable();
        EncodedCommitRecord record = (EncodedCommitRecord) committed.record();
        state.requireChild(record.getHeader());
        boolean isRepeated = state.isRepeatedBy(record);
        if (buffer != null && !isRewriteOpen && !buffer.consumeSealedLayer(record.getHeader())) {
            dropBuffer();
        }
        if (record.isReset() && state.getLastCommit() != null) {
            wipe();
        }
        runOrFail(() -> state.apply(record, committed.offset(), /* isKeyValueOnly= */ false, buffer));
        if (buffer != null) {
            maintenance.recordOwnCommit();
        }
        maintenance.policy.recordCommit(isRepeated ? 1 : record.getByteCount(), state.getMemtableBytes());
    }

    @Override
    public void verifyLastCommit(CommitRecord logged) {
        runOrFail(() -> TaskInspector.verifyAgainstLog(state.describeContent(identity), logged));
    }

    @Override
    public boolean needsAudit() {
        return state.isComplete() && TaskMigration.needsAudit(state);
    }

    @Override
    public @Nullable DigestMigration startAudit() {
        requireComplete();
        DigestMigration audit = TaskMigration.startMigration(state, WindowedSetTable::pollExpiryAudit);
        maintenance.setVerificationAwaited(audit == null);
        return audit;
    }

    @Override
    public @Nullable DigestMigration startDigestMigration() {
        requireComplete();
        return TaskMigration.startMigration(state);
    }

    @Override
    public boolean isBackpressured() {
        return maintenance.policy.isBackpressured(role);
    }

    @Override
    public void runMaintenance(long nowMs) {
        if (!isRewriteOpen) {
            runOrFail(() -> maintenance.advance(nowMs));
        }
    }

    @Override
    public boolean isPurgePending() {
        return maintenance.isPurgePending();
    }

    @Override
    public void requestCheckpoint() {
        maintenance.policy.requestCheckpoint();
    }

    @Override
    public boolean prepareWriteBuffer() {
        requireUsable();
        boolean mustWait = state.isVerificationSlow();
        maintenance.setVerificationAwaited(mustWait);
        if (mustWait) {
            requestCheckpoint();
        }
        return !mustWait;
    }

    @Override
    public WriteBuffer openWriteBuffer(List<StoreDefinition> definitions) {
        requireComplete();
        dropBuffer();
        runOrFail(() -> buffer = new TaskWriteBuffer(
                state, definitions, new CommitEncoder(shared.options().sweepSlackBytes()), () -> featureLevel));
        return Objects.requireNonNull(buffer);
    }

    @Override
    public StateReader readCommitted() {
        requireUsable();
        return state;
    }

    @Override
    public void exportState(
            CommitChain chain, InputProgress progress, int targetBytes, Consumer<CommitRecord> records) {
        requireComplete();
        StateExporter exporter = new StateExporter(state, StateExporter.Mode.REPLACEMENT, chain, progress, targetBytes);
        for (CommitRecord record = exporter.encodeNextRecord(); record != null; record = exporter.encodeNextRecord()) {
            records.accept(record);
        }
    }

    @Override
    public Rewrite openRewrite(CommitChain chain, int targetBytes) {
        requireComplete();
        CommitPoint last = state.getLastCommit();
        CommitHeader parent = chain.parent();
        if (last == null
                || parent == null
                || !parent.hash().equals(last.header().hash())
                || parent.getVersion() == FormatVersion.V1) {
            throw new IllegalArgumentException(
                    "a rewrite must follow the store's last commit, which must not be in format version 1");
        }
        StateExporter exporter =
                new StateExporter(state, StateExporter.Mode.REWRITE, chain, parent.progress(), targetBytes);
        isRewriteOpen = true;
        return new Rewrite() {
            @Override
            public @Nullable CommitRecord sealNextRecord() {
                requireUsable();
                return exporter.encodeNextRecord();
            }

            @Override
            public void close() {
                isRewriteOpen = false;
            }
        };
    }

    @Override
    public @Nullable PinnedCheckpoint pinCheckpoint() {
        requireUsable();
        return maintenance.publisher.pinCheckpoint();
    }

    private void requireEmpty() {
        requireUsable();
        if (state.getLastCommit() != null) {
            throw new IllegalStateException("the store of task " + identity.partition() + " is not empty");
        }
    }

    @Override
    public long getDiskBytes() {
        long byteCount = 0;
        for (FileReference file : maintenance.publisher.getLiveFiles().keySet()) {
            byteCount += file.getDiskBytes();
        }
        return byteCount;
    }

    @Override
    public void wipe() {
        discardState();
        directory.wipe();
        resetState();
    }

    @Override
    public void startWipe() {
        discardState();
        wipeJob = new BackgroundJob(directory, 0, context -> directory.wipe());
        shared.jobs().submitJob(wipeJob, JobQueue.Priority.CHECKPOINT, 0);
    }

    @Override
    public boolean pollWipe(long nowMs) {
        BackgroundJob job = wipeJob;
        if (job == null) {
            return true;
        }
        // The job can wait for the rate limit while no usable store advances the queue's time.
        shared.jobs().advanceTime(nowMs);
        if (!job.isDone()) {
            return false;
        }
        job.takeFiles();
        wipeJob = null;
        resetState();
        return true;
    }

    private void discardState() {
        if (isClosed) {
            throw new IllegalStateException("the store is closed");
        }
        fail("the wipe has not finished");
    }

    private void resetState() {
        state = createState();
        maintenance = new Maintenance(shared, identity, directory, state, random);
        failure = null;
        setRole(role);
    }

    /** A second caller waits for the first, so that the directory is not unlocked under a job that hangs. */
    @Override
    public synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            boolean isWiping = wipeJob != null && !wipeJob.isDone();
            fail("the store is closed");
            try {
                if (isWiping) {
                    directory.deleteManifest();
                }
            } catch (StoreException e) {
                // As after a crash before the wipe, the next open verifies the files again.
            } finally {
                onClose.run();
            }
        }
    }

    private TaskState createState() {
        return new TaskState(
                new TableFactories(shared.fileSystem(), shared.options(), shared.memory(), random.nextLong()));
    }

    /** Runs a step whose failure can leave the tables between two commits, so that nothing may be flushed afterwards. */
    private void runOrFail(Runnable step) {
        requireUsable();
        try {
            step.run();
        } catch (RuntimeException | OutOfMemoryError e) {
            fail(e.toString());
            throw e;
        }
    }

    /** Cancels all jobs and releases all memory and descriptors. */
    private void fail(String reason) {
        failure = reason;
        if (wipeJob != null) {
            wipeJob.cancel();
            wipeJob = null;
        }
        maintenance.close();
        dropBuffer();
        state.close();
    }

    private void dropBuffer() {
        if (buffer != null) {
            buffer.drop();
            buffer = null;
        }
    }

    private void requireUsable() {
        if (failure != null) {
            throw new StoreException("the store of task " + identity.partition() + " is unusable: " + failure, null);
        }
    }

    private void requireComplete() {
        requireUsable();
        if (!state.isComplete()) {
            throw new IllegalStateException("the rebuild of task " + identity.partition() + " is incomplete");
        }
    }
}
