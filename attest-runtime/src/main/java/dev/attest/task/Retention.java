package dev.attest.task;

import dev.attest.changelog.Changelog;
import dev.attest.changelog.SupersessionCheck;
import dev.attest.control.TaskControl;
import dev.attest.log.LogException;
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

    /** Long enough for the tasks of a restarted worker to return. */
    private static final long LOW_DISK_RETENTION_MS = 30_000;

    private final LocalCopy copy;
    private final WorkerContext context;
    private final long retentionMs;
    private boolean isExamined;
    private long sinceMs;
    private @Nullable SupersessionCheck check;
    private boolean isDeleted;

    /** Unless {@code isExamined}, reads the evidence once, for the worker's report. */
    Retention(LocalCopy copy, boolean isExamined, WorkerContext context) {
        this.copy = copy;
        this.isExamined = isExamined;
        this.context = context;
        retentionMs = Math.max(MIN_RETENTION_MS, context.settings().truncationDelayMs());
        sinceMs = context.clock().getMonotonicMs();
    }

    boolean isDeleted() {
        return isDeleted;
    }

    void advance(TaskControl control, Supplier<Changelog> changelog, TaskHost host) {
        long ageMs = host.getNowMs() - sinceMs;
        if (!isExamined && !host.isClosing()) {
            isExamined = true;
            copy.open();
        }
        if ((host.isClosing() || ageMs >= OPEN_MS) && copy.pollCheckpoint(host)) {
            copy.close();
        }
        boolean isHeldElsewhere = !control.claims().isEmpty() && Halt.findSharedCause(control, context) == null;
        if (isHeldElsewhere && !isDeleted && !copy.isForeign() && (check != null || isDeletionDue(ageMs))) {
            deleteIfRebuildable(changelog, ageMs >= retentionMs, host);
        } else {
            close();
        }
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
        copy.close();
    }

    @Override
    public void close() {
        if (check != null) {
            check.close();
            check = null;
        }
    }
}
