package dev.attest.task;

import dev.attest.changelog.Changelog;
import dev.attest.changelog.ForkCheck;
import dev.attest.changelog.SupersessionCheck;
import dev.attest.control.ControlRecord;
import dev.attest.control.Logged;
import dev.attest.control.TaskControl;
import dev.attest.execution.ErasureTombstones;
import dev.attest.log.LogException;
import dev.attest.program.Erasure;
import dev.attest.store.CommitPoint;
import dev.attest.store.TaskStore;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The files of a copy that is not placed here. They stay open briefly, in case the task returns, and are deleted much
 * later, or when the disk runs low or they lack an erasure, once another worker has committed past them and the log can rebuild it. A copy
 * that the log contradicts halts the task instead.
 *
 * <p>A claim alone proves no other copy: it can be that of a rebuild on a full disk. A worker that cannot write its files releases
 * its claim within seconds, and one without a complete copy commits nothing.
 */
final class Retention implements AutoCloseable {
    private static final long OPEN_MS = 5_000;
    private static final long MIN_RETENTION_MS = 600_000;

    /** Several times within a truncation delay, after which the log start can have passed the copy's commit. */
    private static final int FORK_CHECKS_PER_RETENTION = 4;

    /** Long enough for the tasks of a restarted worker to return. */
    private static final long LOW_DISK_RETENTION_MS = 30_000;

    /** How long one worker must have held the task before this copy is deleted. */
    private static final long MIN_HOLD_MS = 30_000;

    private final LocalCopy copy;
    private final WorkerContext context;
    private final long retentionMs;
    private boolean isExamined;
    private long sinceMs;
    private @Nullable SupersessionCheck check;
    private boolean isDeleted;
    private @Nullable ForkCheck forkCheck;
    private long nextForkCheckMs;
    private long nextEarlyCheckMs;

    private int checkedTombstoneCount;
    private boolean lacksErasure;
    private boolean isPurged;

    /** The first claim that was seen of the worker that holds the task. */
    private @Nullable Logged<ControlRecord.Claim> holder;

    /** When another worker, or none, was last seen to hold the task. */
    private long holderChangeMs;

    /** Unless {@code isExamined}, reads the evidence once, for the worker's report. */
    Retention(LocalCopy copy, boolean isExamined, WorkerContext context) {
        this.copy = copy;
        this.isExamined = isExamined;
        this.context = context;
        retentionMs = Math.max(MIN_RETENTION_MS, context.settings().truncationDelayMs());
        sinceMs = context.clock().getMonotonicMs();
        nextForkCheckMs = sinceMs + OPEN_MS;
        nextEarlyCheckMs = sinceMs + LOW_DISK_RETENTION_MS;
        holderChangeMs = sinceMs;
    }

    boolean isDeleted() {
        return isDeleted && !copy.isOpen();
    }

    void advance(TaskControl control, Supplier<Changelog> changelog, TaskHost host) {
        if (!copy.pollWipe(host) && !host.isClosing()) {
            return;
        }
        long ageMs = host.getNowMs() - sinceMs;
        if (!isExamined && !host.isClosing()) {
            // A restarted worker can have hundreds of these, beside tasks that are still catching up.
            if (!host.hasRestoreBudget()) {
                return;
            }
            isExamined = true;
            copy.open();
            host.chargeRestoreBudget(0);
        }
        boolean isHeldElsewhere = !control.claims().isEmpty() && Halt.findSharedCause(control, context) == null;
        boolean isPurging = isHeldElsewhere && ageMs >= LOW_DISK_RETENTION_MS && checkPurgePending(host);
        if (!isPurging && (host.isClosing() || isDeleted || ageMs >= OPEN_MS) && copy.pollCheckpoint(host)) {
            copy.close();
        }
        updateHolder(isHeldElsewhere ? control.claims() : List.of(), host.getNowMs());
        if (!isHeldElsewhere || isDeleted || copy.isForeign()) {
            close();
        } else if (check != null || (pollForkCheck(changelog, host) && isDeletionDue(ageMs, host.getNowMs()))) {
            deleteIfRebuildable(changelog, ageMs >= retentionMs, host);
        }
    }

    private void updateHolder(List<Logged<ControlRecord.Claim>> claims, long nowMs) {
        Logged<ControlRecord.Claim> last = claims.isEmpty() ? null : claims.get(claims.size() - 1);
        if (last == null
                || (holder != null
                        && !holder.value().worker().equals(last.value().worker()))) {
            holder = last;
            holderChangeMs = nowMs;
        } else if (holder == null) {
            holder = last;
        }
    }

    /** Starts a check when it is due, and returns whether none is in progress. */
    private boolean pollForkCheck(Supplier<Changelog> changelog, TaskHost host) {
        if (forkCheck == null && !host.isClosing() && host.getNowMs() >= nextForkCheckMs) {
            nextForkCheckMs = host.getNowMs() + retentionMs / FORK_CHECKS_PER_RETENTION;
            copy.open();
            CommitPoint own = copy.getLastCommit();
            forkCheck = own == null ? null : new ForkCheck(changelog.get(), own);
        }
        if (forkCheck != null && forkCheck.poll()) {
            close();
        }
        return forkCheck == null;
    }

    private boolean isDeletionDue(long ageMs, long nowMs) {
        return nowMs - holderChangeMs >= MIN_HOLD_MS
                && (ageMs >= retentionMs
                        || (nowMs >= nextEarlyCheckMs
                                && (checkLacksErasure() || context.diskSpace().tryAcquireDeletion())));
    }

    /** Returns whether the merge that removes erased entries needs the copy open. That of a large copy outlasts {@link #OPEN_MS}. */
    private boolean checkPurgePending(TaskHost host) {
        if (isPurged
                || isDeleted
                || host.isClosing()
                || copy.isForeign()
                || checkLacksErasure()
                || checkedTombstoneCount == 0) {
            return false;
        }
        isPurged = !copy.open().isPurgePending();
        return !isPurged;
    }

    /** Returns whether the files can have entries that the task has erased since. */
    private boolean checkLacksErasure() {
        Map<UUID, Erasure> tombstones =
                context.ownership().control().getErasures().getTombstones(copy.getPartition());
        if (!lacksErasure && tombstones.size() != checkedTombstoneCount) {
            checkedTombstoneCount = tombstones.size();
            TaskStore store = copy.open();
            lacksErasure = !store.isComplete()
                    || !ErasureTombstones.listTombstones(store.readCommitted()).stream()
                            .map(Erasure::id)
                            .collect(Collectors.toSet())
                            .containsAll(tombstones.keySet());
        }
        return lacksErasure;
    }

    private void deleteIfRebuildable(Supplier<Changelog> changelog, boolean isExpired, TaskHost host) {
        if (check == null) {
            copy.open();
            check = new SupersessionCheck(changelog.get(), copy.getLastCommit());
        }
        SupersessionCheck.Result result;
        try {
            result = check.poll();
        } catch (LogException e) {
            result = SupersessionCheck.Result.NOT_SUPERSEDED;
        }
        if (result == SupersessionCheck.Result.PENDING) {
            return;
        }
        // The later commits can be this copy's own, which its last checkpoint lacks.
        boolean isReplaced = result == SupersessionCheck.Result.SUPERSEDED
                && host.getNowMs() - holderChangeMs >= MIN_HOLD_MS
                && (isExpired
                        || !check.hasOwnCommit()
                        || (holder != null && check.getLastClaimOffset() >= holder.offset()));
        close();
        nextEarlyCheckMs = host.getNowMs() + LOW_DISK_RETENTION_MS;
        if (isExpired) {
            sinceMs = host.getNowMs();
        }
        if (isReplaced) {
            copy.wipe("the task has not been placed on this worker"
                    + (isExpired
                            ? " for " + retentionMs / 60_000 + " minutes"
                            : " recently, and " + (lacksErasure ? "this copy lacks an erasure" : "disk space is low")));
            isDeleted = true;
        }
        if (copy.pollWipe(host)) {
            copy.close();
        }
    }

    @Override
    public void close() {
        if (forkCheck != null) {
            forkCheck.close();
            forkCheck = null;
        }
        if (check != null) {
            check.close();
            check = null;
        }
    }
}
