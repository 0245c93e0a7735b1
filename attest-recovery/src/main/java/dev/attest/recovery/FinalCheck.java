package dev.attest.recovery;

import dev.attest.control.LossLedger;
import dev.attest.plan.Loss;
import dev.attest.plan.RefusalException;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Optional;

/**
 * Precedes the end of every halt, and trusts no {@link PositionPlan}. Each input offset of the task must be accounted for, or
 * be inside a loss that a plan of this halt has printed. It adds the rest to the plan, so a case that the planner lacks costs
 * an acceptance.
 *
 * <p>The audit accounts for the results of commits that the changelog has. If the task {@linkplain
 * PositionPlan#needsComparison can have had others}, only the topics can: see {@link ResultCoverage} and {@link StateCoverage}.
 */
final class FinalCheck {
    private FinalCheck() {}

    /** Precedes the commit of a move, after which the results name other offsets than the positions. */
    static void checkMove(DamagedLog log, int task, CommitHeader last, PositionPlan plan, ResultPolicy policy) {
        ResultCoverage coverage = new ResultCoverage(log, task, policy, AcceptedLosses.findLosses(log, task));
        coverage.checkSkippedInput(plan);
        if (plan.needsComparison() && findMoveCheck(log, task, last).isEmpty()) {
            coverage.checkHistory(plan);
        }
    }

    /** Adds what no printed loss covers if the task continues as {@code plan} says. */
    static void checkResume(DamagedLog log, int task, CommitHeader last, PositionPlan plan, ResultPolicy policy) {
        checkMove(log, task, last, plan, policy);
        if (plan.hasDiverged()) {
            StateCoverage.addLosses(log, task, last, policy);
        }
        ResultCoverage coverage = new ResultCoverage(log, task, policy, AcceptedLosses.findLosses(log, task));
        if (!plan.isRewound() && log.getRecovery(task).rewind().isEmpty()) {
            coverage.checkAudit();
        }
        Optional<LossLedger.MoveCheck> move = findMoveCheck(log, task, last);
        if (policy.isMatchConfirmed()
                || move.filter(LossLedger.MoveCheck::isMatchConfirmed).isPresent()) {
            return;
        }
        for (TaskResults results : listResults(log, task, plan)) {
            if (plan.needsComparison()
                    && move.filter(LossLedger.MoveCheck::maySkip).isEmpty()) {
                coverage.checkMissingTail(results, plan.getProgress());
            }
            if (move.filter(LossLedger.MoveCheck::mayRepeat).isEmpty()) {
                coverage.checkRepeatedTail(results, plan.getProgress(), /* comparesTimestamps= */ false);
            }
        }
    }

    private static List<TaskResults> listResults(DamagedLog log, int task, PositionPlan plan) {
        try {
            return TaskResults.listResults(log, task, plan.getProgress());
        } catch (RefusalException e) {
            // The output lacks a marker. The audit restores that of a commit which the changelog has.
            if (plan.needsComparison()) {
                throw e;
            }
            return List.of();
        }
    }

    /**
     * Returns whether a failover has accounted for the task's last results, or has printed that they can repeat. Its {@code
     * progress} is committed, so the task can only stay halted otherwise.
     */
    static boolean isFailoverAccounted(DamagedLog log, int task, InputProgress progress, List<Loss> losses) {
        return new AcceptedLosses(AcceptedLosses.listEntries(losses, task)).coversAllInput(Loss.Kind.REPEATED_RESULTS)
                || TaskResults.listResults(log, task, progress).stream().allMatch(TaskResults::hasOnlyFormerResults);
    }

    private static Optional<LossLedger.MoveCheck> findMoveCheck(DamagedLog log, int task, CommitHeader last) {
        return log.getRecovery(task).getLedger().moveCheck().filter(check -> log.hasCommittedMove(task, last));
    }
}
