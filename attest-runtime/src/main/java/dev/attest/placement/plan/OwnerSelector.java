package dev.attest.placement.plan;

import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives each task to the copy that can run it soonest, and completes planned moves. */
final class OwnerSelector {

    private OwnerSelector() {}

    static void selectOwners(Draft draft) {
        boolean hasPendingMember = draft.hasMember(Member.Status.PENDING);
        List<DraftTask> uncopiedTasks = new ArrayList<>();
        HandoverPacer pacer = new HandoverPacer();
        for (DraftTask task : draft.tasks) {
            DraftWorker owner = task.owner;
            if (owner == null || owner.hasFailed() || owner.isBlocked(task)) {
                if (!failOver(draft, task) && !hasPendingMember && !draft.isStarting()) {
                    uncopiedTasks.add(task);
                }
            } else if (owner.getStatus() == Member.Status.LEAVING) {
                handOver(draft, task, owner);
            } else if (owner.getStatus() != Member.Status.PENDING) {
                completeMove(task, owner, pacer);
            }
        }
        RebuildAssigner.assignOwners(draft, uncopiedTasks);
        pacer.completeMoves(draft);
        for (DraftTask task : draft.tasks) {
            DraftWorker owner = task.owner;
            // A worker cannot exit while it is an owner, even of a task that nobody else can run.
            if (owner != null
                    && owner.getStatus() == Member.Status.LEAVING
                    && !hasPendingMember
                    && draft.candidates.stream().noneMatch(worker -> worker.canRun(task))) {
                // The first standby gets the task at the next start, so that should be the worker that has just handed
                // it over.
                task.standbys.stream()
                        .filter(standby -> standby.member.id().directoryId().equals(task.state.formerDirectoryId()))
                        .findFirst()
                        .ifPresent(task::setOwner);
                task.setOwner(null);
            }
        }
    }

    /** Returns false if no live worker has a suitable copy. */
    private static boolean failOver(Draft draft, DraftTask task) {
        // When the last worker leaves, the task has no owner and its first standby is the previous one.
        DraftWorker previous = task.owner != null || task.standbys.isEmpty() ? task.owner : task.standbys.get(0);
        if (previous != null && previous.getStatus() == Member.Status.PENDING) {
            return true;
        }
        DraftWorker successor = previous == null ? null : draft.findSuccessor(previous);
        DraftWorker best = draft.state.start() != ClusterState.Start.COMPLETE
                        && successor != null
                        && successor.canRun(task)
                        && successor.getOffset(task) >= 0
                ? successor
                : findBestCopy(task, successor);
        boolean isAcceptable = switch (draft.state.start()) {
            case AWAITING_OWNERS -> best == successor;
            case AWAITING_DISKS -> best == successor || task.standbys.contains(best);
            case DISKS_RETURNED, COMPLETE -> true;
        };
        if (best == null || !isAcceptable) {
            return false;
        }
        replaceOwner(draft, task, best);
        return true;
    }

    /** Sets the owner, and makes a restarted previous owner a standby. */
    static void replaceOwner(Draft draft, DraftTask task, DraftWorker next) {
        DraftWorker previous = task.owner;
        task.setOwner(next);
        if (previous != null && draft.findSuccessor(previous) != previous) {
            task.removeStandby(previous);
            task.addStandby(draft.findSuccessor(previous));
        }
    }

    private static void handOver(Draft draft, DraftTask task, DraftWorker owner) {
        DraftWorker best = findBestCopy(task, null);
        if (best == null) {
            best = task.getDestination() != owner
                    ? task.target
                    : draft.candidates.stream()
                            .filter(worker -> worker.canRun(task))
                            .min(Comparator.<DraftWorker>comparingDouble(
                                            worker -> worker.getUtilization(task.state.weight()))
                                    .thenComparing(worker -> -worker.countTasks(task.group)))
                            .orElse(null);
        }
        if (best == null) {
            return;
        }
        if (best.isCaughtUp(task) || !canOwnerRunSoon(task, owner)) {
            task.setOwner(best);
        } else if (task.getDestination() == owner) {
            task.startMove(best, null);
        }
    }

    private static boolean canOwnerRunSoon(DraftTask task, DraftWorker owner) {
        return owner.hasPhase(task, PhaseName.RUNNING)
                || ((owner.hasPhase(task, PhaseName.STANDBY) || owner.hasPhase(task, PhaseName.ACQUIRING))
                        && !isRestoring(task));
    }

    private static void completeMove(DraftTask task, DraftWorker owner, HandoverPacer pacer) {
        DraftWorker target = task.target;
        DraftWorker replaced = task.replacedStandby;
        if (target != null
                && (owner.hasPhase(task, PhaseName.HALTED)
                        || target.hasPhase(task, PhaseName.HALTED)
                        || target.isRebuildStalled(task))) {
            task.endMove();
        } else if (target != null && target.isCaughtUp(task) && replaced != null) {
            task.endMove();
            task.removeStandby(replaced);
        } else if (target != null && target.isCaughtUp(task) && !isRestoring(task)) {
            pacer.addTask(task);
        } else if (target != null && target.isCaughtUp(task)) {
            task.setOwner(target);
        } else if (isRestoring(task)) {
            raceOwner(task, owner);
        }
    }

    /** Returns whether the owner has a rebuild or a long replay ahead of it. */
    static boolean isRestoring(DraftTask task) {
        CopyReport copy = task.owner == null ? null : task.owner.getCopy(task);
        return copy != null
                && copy.phase() == PhaseName.ACQUIRING
                && (copy.changelogLag() > CopyReport.MAX_CAUGHT_UP_LAG || isRebuilding(copy));
    }

    static boolean isRebuilding(@Nullable CopyReport copy) {
        return copy != null && copy.isRebuilding();
    }

    /**
     * Opens the best other copy beside a restoring owner, and switches to it if it is well ahead. A disk that returns
     * during a rebuild does not have to catch up first, because it replays faster as the owner.
     */
    private static void raceOwner(DraftTask task, DraftWorker owner) {
        DraftWorker best = findBestCopy(task, null);
        if (best == null) {
            return;
        }
        CopyReport ownCopy = Objects.requireNonNull(owner.getCopy(task));
        long leadOffsets = best.getOffset(task) - owner.getOffset(task);
        boolean isAhead = leadOffsets > Math.min(CopyReport.MAX_CAUGHT_UP_LAG, best.getOffset(task) / 2 + 2);
        boolean isSooner = best.isCaughtUp(task)
                ? isRebuilding(ownCopy) || task.state.isAcquisitionOverdue()
                : isRebuilding(ownCopy)
                        && !isRebuilding(best.getCopy(task))
                        && ownCopy.changelogLag() >= 0
                        && leadOffsets > ownCopy.changelogLag() / 2;
        if (isAhead && isSooner) {
            task.setOwner(best);
        } else if (!best.isCaughtUp(task) && (leadOffsets > 0 || best.getOffset(task) == 0)) {
            // A copy that has not been opened since its worker started reports offset 0.
            task.addStandby(best);
        }
    }

    /**
     * Returns the worker other than the owner whose copy needs the least restoring.
     *
     * @param successor the process on the previous owner's directory
     */
    private static @Nullable DraftWorker findBestCopy(DraftTask task, @Nullable DraftWorker successor) {
        return task.holders.stream()
                .filter(worker -> worker != task.owner && worker.canRun(task))
                .filter(worker -> worker.getOffset(task) >= 0 || task.standbys.contains(worker))
                .min(Comparator.<DraftWorker>comparingInt(worker -> rankCopy(task, worker, successor))
                        .thenComparingLong(worker -> worker.isCaughtUp(task) ? 0 : -worker.getOffset(task))
                        .thenComparingDouble(worker -> worker.getUtilization(task.state.weight())))
                .orElse(null);
    }

    /** A closed copy's offset is that of its last checkpoint, or unknown, so its last role says more. */
    private static int rankCopy(DraftTask task, DraftWorker worker, @Nullable DraftWorker successor) {
        if (worker.isCaughtUp(task)) {
            return 0;
        }
        if (worker.getOffset(task) < 0) {
            return 4;
        }
        if (worker == successor) {
            return 1;
        }
        return task.standbys.contains(worker) && worker.hasPhase(task, PhaseName.CLOSED) ? 2 : 3;
    }
}
