package dev.attest.task;

import dev.attest.changelog.Changelog;
import dev.attest.changelog.ForkCheck;
import dev.attest.changelog.SupersessionCheck;
import dev.attest.control.TaskControl;
import dev.attest.log.LogException;
import dev.attest.store.CommitPoint;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The files of a copy that is not placed here. They stay open briefly, in case the task returns, and are deleted much
 * later, or when the disk runs low, once another worker has committed past them and the log can rebuild it. A copy
 * that the log contradicts halts the task instead.
 */
final class Retention implements AutoCloseable {
    private static final long OPEN_MS = 5_000;
    private static final long MIN_RETENTION_MS = 600_000;

    /** Several times within a truncation delay, after which the log start can have passed the copy's commit. */
    private static final int FORK_CHECKS_PER_RETENTION = 4;

    /** Long enough for the tasks of a restarted worker to return. */
    private static final long LOW_DISK_RETENTION_MS = 30_000;

    private final LocalCopy copy;
    private final WorkerContext context;
    private final long retentionMs;
    private boolean isExamined;
    private long sinceMs;
    private @Nullable SupersessionCheck check;
    private boolean isDeleted;
    private @Nullable ForkCheck forkCheck;
    private long nextForkCheckMs;

    /** Unless {@code isExamined}, reads the evidence once, for the worker's report. */
    Retention(LocalCopy copy, boolean isExamined, WorkerContext context) {
        this.copy = copy;
        this.isExamined = isExamined;
        this.context = context;
        retentionMs = Math.max(MIN_RETENTION_MS, context.settings().truncationDelayMs());
        sinceMs = context.clock().getMonotonicMs();
        nextForkCheckMs = sinceMs + OPEN_MS;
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
        if ((host.isClosing() || isDeleted || ageMs >= OPEN_MS) && copy.pollCheckpoint(host)) {
            copy.close();
        }
        boolean isHeldElsewhere = !control.claims().isEmpty() && Halt.findSharedCause(control, context) == null;
        if (!isHeldElsewhere || isDeleted || copy.isForeign()) {
            close();
        } else if (check != null || (pollForkCheck(changelog, host) && isDeletionDue(ageMs))) {
            deleteIfRebuildable(changelog, ageMs >= retentionMs, host);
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

    private boolean isDeletionDue(long ageMs) {
        return ageMs >= retentionMs
                || (ageMs >= LOW_DISK_RETENTION_MS && context.diskSpace().tryAcquireDeletion());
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
        close();
        sinceMs = host.getNowMs();
        if (result == SupersessionCheck.Result.SUPERSEDED) {
            copy.wipe("the task has not been placed on this worker"
                    + (isExpired ? " for " + retentionMs / 60_000 + " minutes" : " recently, and disk space is low"));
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
