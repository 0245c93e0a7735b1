package dev.attest.placement.plan;

import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Completes optional moves no faster than their targets absorb them. A target gets the lightest tasks first, in batches
 * that grow with the tasks that it runs, and only while it keeps up with those (journal/handover.md).
 */
final class HandoverPacer {
    /** The tasks in a handover at once are fewer than this, or than half the workers. So a slow log slows moves down. */
    private static final int MIN_HANDOVER_LIMIT = 32;

    private static final long MAX_INPUT_LAG_PER_THREAD = 256;

    /** A new owner's first reads are uncached, so a batch ends with the task that reaches this much state. */
    private static final long BATCH_BYTES_PER_THREAD = 320L << 20;

    /** After this many plans, about 30 s, a move ignores the lag: a cluster that never catches up is balanced too. */
    static final int MAX_DEFERRAL_COUNT = 60;

    /** What one target may take in this plan. */
    private static final class Allowance {
        final boolean isBehind;
        long remainingCount;
        long remainingBytes;

        Allowance(DraftWorker target) {
            long runningCount = 0;
            long inputLag = 0;
            for (CopyReport copy : target.member.copies().values()) {
                runningCount += copy.phase() == PhaseName.RUNNING ? 1 : 0;
                inputLag += copy.inputLag();
            }
            isBehind = inputLag > MAX_INPUT_LAG_PER_THREAD * target.member.threadCount();
            boolean isAcquiring = target.tasks.stream().anyMatch(task -> task.owner == target && isInHandover(task));
            remainingBytes = BATCH_BYTES_PER_THREAD * target.member.threadCount();
            remainingCount = isAcquiring ? 0 : Math.max(target.member.threadCount(), 2 * runningCount);
        }
    }

    private final List<DraftTask> readyTasks = new ArrayList<>();

    /** Adds a task whose target has caught up. */
    void addTask(DraftTask task) {
        readyTasks.add(task);
    }

    /** The plans that may start moves also set the pace. */
    void completeMoves(Draft draft) {
        if (draft.state.scope() == ClusterState.Scope.REPAIR) {
            return;
        }
        long remainingCount = Math.max(MIN_HANDOVER_LIMIT, draft.candidates.size() / 2)
                - draft.tasks.stream().filter(HandoverPacer::isInHandover).count();
        Map<DraftWorker, Allowance> allowances = new HashMap<>();
        readyTasks.sort(Comparator.comparingDouble(task -> task.state.weight()));
        for (DraftTask task : readyTasks) {
            DraftWorker target = Objects.requireNonNull(task.target);
            Allowance allowance = allowances.computeIfAbsent(target, Allowance::new);
            if (allowance.isBehind && task.deferralCount < MAX_DEFERRAL_COUNT) {
                task.deferralCount++;
            } else if (remainingCount > 0 && allowance.remainingCount > 0 && allowance.remainingBytes > 0) {
                allowance.remainingBytes -=
                        Objects.requireNonNull(target.getCopy(task)).diskBytes();
                task.setOwner(target);
                remainingCount--;
                allowance.remainingCount--;
            }
        }
    }

    private static boolean isInHandover(DraftTask task) {
        DraftWorker owner = task.owner;
        return owner != null
                && owner.canRun(task)
                && !owner.hasPhase(task, PhaseName.RUNNING)
                && !owner.hasPhase(task, PhaseName.HALTED)
                && !OwnerSelector.isRestoring(task);
    }
}
