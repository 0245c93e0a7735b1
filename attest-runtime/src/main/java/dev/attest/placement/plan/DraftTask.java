package dev.attest.placement.plan;

import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One task's placement in a {@link Draft}. Only its methods change its workers. */
final class DraftTask {

    /** The least that a restore counts against a worker's budget. */
    private static final long MIN_RESTORE_BYTES = 8L << 20;

    final int partition;
    final TaskState state;
    final LeaderGroup group;

    /** The live workers that report a copy. */
    final List<DraftWorker> holders = new ArrayList<>(2);

    /** Includes {@link #target}. */
    final List<DraftWorker> standbys = new ArrayList<>(2);

    @Nullable
    DraftWorker owner;

    @Nullable
    DraftWorker target;

    @Nullable
    DraftWorker replacedStandby;

    /** See {@link Move#deferralCount}. */
    int deferralCount;

    private long restoreBytes = MIN_RESTORE_BYTES;

    /** Whether this draft has made {@link #target} a standby, so that changing it again wastes nothing. */
    private boolean isTargetNew;

    DraftTask(int partition, TaskState state, LeaderGroup group) {
        this.group = group;
        group.tasks.add(this);
        this.partition = partition;
        this.state = state;
    }

    void addCopy(DraftWorker holder, CopyReport copy) {
        holders.add(holder);
        if (copy.changelogOffset() >= 0) {
            holder.copiedTasks.add(this);
        }
        restoreBytes = Math.max(restoreBytes, copy.diskBytes());
    }

    /** Returns the owner after the move in progress. */
    @Nullable
    DraftWorker getDestination() {
        return target != null && replacedStandby == null ? target : owner;
    }

    /** Returns whether an optional move may start. */
    boolean isMovable() {
        return (target == null || state.move() == null) && owner != null && owner.hasPhase(this, PhaseName.RUNNING);
    }

    boolean canMoveTo(DraftWorker receiver) {
        return isMovable()
                && receiver.canRun(this)
                && !receiver.isRebuildStalled(this)
                && (receiver.hasRestoreBudget() || isPlacedOn(receiver));
    }

    /** Starts an optional change of owner. It replaces one that this draft has started. */
    void moveTo(DraftWorker receiver) {
        if (isTargetNew && target != null) {
            removeStandby(target);
        }
        isTargetNew = addStandby(receiver);
        update(owner, receiver == owner ? null : receiver, null);
    }

    boolean isPlacedOn(DraftWorker worker) {
        return worker == owner || standbys.contains(worker);
    }

    /** Also ends the move in progress. The previous owner becomes the first standby. */
    void setOwner(@Nullable DraftWorker next) {
        DraftWorker previous = owner;
        update(next, null, null);
        if (next != null) {
            removeStandby(next);
        }
        if (previous != null && addStandby(previous)) {
            Collections.rotate(standbys, 1);
        }
    }

    void startMove(DraftWorker nextTarget, @Nullable DraftWorker replaced) {
        addStandby(nextTarget);
        update(owner, nextTarget, replaced);
    }

    void endMove() {
        update(owner, null, null);
    }

    private void update(
            @Nullable DraftWorker nextOwner, @Nullable DraftWorker nextTarget, @Nullable DraftWorker replaced) {
        DraftWorker previous = getDestination();
        owner = nextOwner;
        target = nextTarget;
        replacedStandby = replaced;
        DraftWorker next = getDestination();
        if (previous != next && previous != null) {
            previous.removeTask(this);
        }
        if (previous != next && next != null) {
            next.addTask(this);
        }
    }

    /** Returns false if the task is already placed on {@code worker}. */
    boolean addStandby(DraftWorker worker) {
        if (isPlacedOn(worker)) {
            return false;
        }
        standbys.add(worker);
        countStandby(worker, 1);
        return true;
    }

    void removeStandby(DraftWorker worker) {
        if (standbys.remove(worker)) {
            countStandby(worker, -1);
        }
    }

    private void countStandby(DraftWorker worker, int sign) {
        worker.standbyCount += sign;
        if (!worker.isCaughtUp(this) && !worker.hasPhase(this, PhaseName.HALTED)) {
            worker.restoreBytes += sign * restoreBytes;
        }
    }
}
