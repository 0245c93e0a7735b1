package dev.attest.task;

import dev.attest.changelog.Truncator;
import dev.attest.control.ControlView;
import dev.attest.control.LogMonitor;
import dev.attest.protocol.Backpressure;
import dev.attest.protocol.Replica;
import dev.attest.runtime.Scheduling;
import dev.attest.store.CheckpointReceiver;
import dev.attest.store.CommitPoint;
import dev.attest.store.CopyRole;
import dev.attest.store.Evidence;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskStore;
import dev.attest.store.TransferProgress;
import dev.attest.store.error.UnsupportedFormatException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One task's files on this worker: opens, checkpoints, wipes and closes them, and remembers why a rebuild began. */
final class LocalCopy implements Replica {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalCopy.class);
    private static final long MAINTENANCE_INTERVAL_MS = 100;

    private final int partition;
    private final WorkerContext context;
    private final List<Truncator> truncators;
    private @Nullable TaskStore store;
    private @Nullable String damage;
    private @Nullable String rebuildReason;
    private @Nullable TransferProgress transferProgress;
    private CopyRole role = CopyRole.UNPLACED;
    private boolean isForeign;
    private boolean isWiping;
    private long closedOffset;
    private long diskBytes;
    private long checkpointProgress;
    private long nextMaintenanceMs = Long.MIN_VALUE;

    /** The last commit when the copy first caught up. A later one shows that the task has run since. */
    private long firstCurrentSequence = Long.MAX_VALUE;

    private boolean hasRun;

    LocalCopy(int partition, WorkerContext context) {
        this.partition = partition;
        this.context = context;
        truncators = Truncator.createAll(
                context.program().getTopics(),
                partition,
                context.settings().truncationDelayMs(),
                new TruncationLimit(partition, context)::pollPermittedOffset);
    }

    /**
     * Returns the store, opening it if necessary.
     *
     * @throws UnsupportedFormatException if the files are foreign; they are kept
     */
    @Override
    public TaskStore open() {
        if (store != null) {
            return store;
        }
        TaskStore opened = context.directory().openTask(createIdentity());
        Evidence evidence = opened.getEvidence();
        isForeign = evidence.kind() == Evidence.Kind.FOREIGN;
        if (isForeign) {
            opened.close();
            if (setReplacedCopyAside()) {
                return open();
            }
            closedOffset = -1;
            throw new UnsupportedFormatException(
                    evidence.detail() + ". The files are kept; move them away to let this worker rebuild the task");
        }
        store = opened;
        opened.setRole(role);
        if (evidence.kind() == Evidence.Kind.DAMAGED) {
            markDamaged(evidence.detail());
        } else if (rebuildReason == null && evidence.kind() == Evidence.Kind.ABSENT) {
            rebuildReason = evidence.detail();
        } else if (rebuildReason == null && !opened.isComplete()) {
            rebuildReason = "an interrupted rebuild resumed";
        }
        return opened;
    }

    /** While the task is halted, the operator can still prefer this copy to a snapshot. */
    private boolean setReplacedCopyAside() {
        ControlView control = context.ownership().control();
        boolean isMoved = !control.getReplacedChangelogs().isEmpty()
                && control.getTask(partition).halt() == null
                && context.monitor().getFault() == null
                && context.directory().setCopyAside(partition, control.getReplacedChangelogs());
        if (isMoved) {
            LOGGER.warn(
                    "Task {}: moved its files to set-aside/, because a restore has replaced their changelog",
                    partition);
        }
        return isMoved;
    }

    void setRole(CopyRole newRole) {
        if (newRole != role && store != null) {
            store.setRole(newRole);
            nextMaintenanceMs = Long.MIN_VALUE;
        }
        role = newRole;
    }

    int getPartition() {
        return partition;
    }

    CopyRole getRole() {
        return role;
    }

    boolean isOpen() {
        return store != null;
    }

    boolean isForeign() {
        return isForeign;
    }

    /** Returns whether foreign files should keep the task away. They do not if a restore can have them set aside. */
    boolean blocksPlacement() {
        ControlView control = isForeign ? context.ownership().control() : null;
        return control != null
                && (context.snapshots().getSettings().store() == null
                        || (control.getReplacedChangelogs().isEmpty()
                                && control.getTask(partition).halt() == null
                                && context.monitor().getFault() == null));
    }

    /** Returns whether the files must be wiped before the store is used. */
    boolean isDamaged() {
        return damage != null;
    }

    @Override
    public void markDamaged(String reason) {
        damage = reason;
        rebuildReason = reason;
    }

    /** Returns the last commit of an open, undamaged store, or null. */
    @Override
    public @Nullable CommitPoint getLastCommit() {
        return store == null || damage != null ? null : store.getLastCommit();
    }

    /** Returns why the copy is being built from nothing, or null. */
    @Nullable
    String getRebuildReason() {
        return rebuildReason;
    }

    void setTransferProgress(@Nullable TransferProgress progress) {
        transferProgress = progress;
    }

    @Nullable
    TransferProgress getTransferProgress() {
        return transferProgress;
    }

    /** Closes the store. It cannot be opened until the result is closed. */
    CheckpointReceiver receiveCheckpoint(byte[] manifest, Scheduling scheduling) {
        close();
        return context.directory().receiveCheckpoint(createIdentity(), manifest, scheduling::wake);
    }

    private TaskIdentity createIdentity() {
        LogMonitor monitor = context.monitor();
        return new TaskIdentity(
                monitor.getDescription().clusterId(), monitor.getChangelog().id(), partition);
    }

    private long getLastSequence() {
        CommitPoint last = getLastCommit();
        return last == null ? 0 : last.header().sequence();
    }

    /** A truncation that a starting worker finds is left to the operator, since it can be part of a restore or a reset. */
    @Override
    public boolean mayRepairChangelog() {
        return hasRun || getLastSequence() > firstCurrentSequence;
    }

    /** Notes that the copy has caught up, and saves what a rebuild has read. */
    void finishRebuild() {
        firstCurrentSequence = Math.min(firstCurrentSequence, getLastSequence());
        if (rebuildReason != null && getLastCommit() != null) {
            open().requestCheckpoint();
        }
        rebuildReason = null;
    }

    /** Starts to delete the files; see {@link #pollWipe}. The caller has found that the log can rebuild them. */
    void wipe(String reason) {
        LOGGER.warn("Task {}: deleting the local state: {}", partition, reason);
        context.listener().onWipe(partition, reason);
        open().startWipe();
        markDamaged(reason);
        isWiping = true;
        setDiskBytes(0);
    }

    @Override
    public boolean pollWipe(Scheduling scheduling) {
        if (isWiping && !open().pollWipe(scheduling.getNowMs())) {
            scheduling.scheduleStep(Backpressure.POLL_INTERVAL_MS);
            return false;
        }
        endWipe();
        return true;
    }

    /** An interrupted wipe also leaves no damage, because it has deleted the manifest. */
    private void endWipe() {
        if (isWiping) {
            isWiping = false;
            damage = null;
        }
    }

    @Override
    public void wipeIfDamaged() {
        if (damage != null) {
            wipe(damage);
        }
    }

    /** Deletes the log records that are due. Only a running task calls it. */
    void truncateLog(long auditedOffset) {
        hasRun = true;
        CommitPoint last = getLastCommit();
        if (last == null) {
            return;
        }
        for (Truncator truncator : truncators) {
            truncator.truncate(
                    last.header(), auditedOffset, context.log(), context.monitor(), context.truncationAudit());
        }
    }

    /** Runs the store's maintenance when it is due, and at once while memory waits for it. */
    void runMaintenance(Scheduling scheduling) {
        long nowMs = scheduling.getNowMs();
        if (store != null && damage == null && (nowMs >= nextMaintenanceMs || store.isBackpressured())) {
            nextMaintenanceMs = nowMs + MAINTENANCE_INTERVAL_MS;
            store.runMaintenance(nowMs);
            for (Truncator truncator : truncators) {
                truncator.observeCheckpoint(store.getDurableCommit(), nowMs);
            }
            setDiskBytes(store.getDiskBytes());
        }
    }

    private void setDiskBytes(long bytes) {
        context.diskSpace().addStateBytes(bytes - diskBytes);
        diskBytes = bytes;
    }

    @Override
    public boolean pollCheckpoint(Scheduling scheduling) {
        CommitPoint last = getLastCommit();
        if (store == null || last == null || last.equals(store.getDurableCommit())) {
            return true;
        }
        store.requestCheckpoint();
        store.runMaintenance(scheduling.getNowMs());
        scheduling.scheduleStep(Backpressure.POLL_INTERVAL_MS);
        return false;
    }

    /** Returns the offset of the last commit; 0 before the files were first read, and -1 without usable state. */
    long getChangelogOffset() {
        if (store == null) {
            return closedOffset;
        }
        CommitPoint last = getLastCommit();
        return last == null ? -1 : last.offset();
    }

    /** Returns whether the worker's checkpoints have advanced since the last call. */
    boolean pollDiskProgress() {
        long previous = checkpointProgress;
        checkpointProgress = context.directory().getCheckpointProgress();
        return checkpointProgress != previous;
    }

    long getDiskBytes() {
        return diskBytes;
    }

    /** Closes the store. Known damage is remembered. */
    void close() {
        closedOffset = getChangelogOffset();
        closeAfterError();
    }

    /** Closes a store that may no longer be read. */
    void closeAfterError() {
        if (store != null) {
            store.close();
            store = null;
            endWipe();
        }
    }

    /** Lets the next {@link #open} judge the files anew, after an operator has repaired the log. */
    void forgetDamage() {
        damage = null;
        rebuildReason = null;
    }
}
