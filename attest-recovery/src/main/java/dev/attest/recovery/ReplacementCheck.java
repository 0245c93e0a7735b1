package dev.attest.recovery;

import dev.attest.control.HaltNote;
import dev.attest.plan.Loss;
import dev.attest.store.CommitHeader;

/**
 * Adds the losses of a task that a cut-over has replaced, unless a {@link PositionPlan} can replay all that the other
 * application has processed.
 */
final class ReplacementCheck {
    private ReplacementCheck() {}

    static void requireExactResume(DamagedLog log, int partition, CommitHeader last, ResultPolicy policy) {
        if (!log.hasNote(partition, HaltNote.REPLACED)) {
            return;
        }
        String prefix = "an application that has replaced it ";
        String remedy = ". Pass --results-match if it has written no later result, or --repeat-results";
        if (log.hasNote(partition, HaltNote.IMPORTS_RESET)) {
            log.addLoss(
                    Loss.Kind.MISSING_IMPORTS,
                    partition,
                    policy.mayRepeat(),
                    prefix
                            + "had imports that this one lacks, or erasures, or has lost its record of them. 'attest reset' has deleted"
                            + " them. Pass --repeat-results, import the rows again, and repeat the erasures");
        }
        if (log.hasNote(partition, HaltNote.OTHER_OUTPUT) && !policy.isMatchConfirmed()) {
            log.addLoss(
                    Loss.Kind.UNVERIFIED_RESULTS,
                    partition,
                    policy.mayRepeat(),
                    prefix + "had another output" + remedy);
        }
        if (log.hasCommittedMove(partition, last)) {
            if (!policy.isMatchConfirmed()) {
                log.addLoss(
                        Loss.Kind.UNVERIFIED_RESULTS,
                        partition,
                        policy.mayRepeat(),
                        prefix + "can have written results since the move of the input" + remedy);
            }
            return;
        }
        var progress = FormerPositions.getProgress(log, partition, last);
        if (!policy.maySkip()
                && TaskResults.listResults(log, partition, progress).stream()
                        .anyMatch(results -> results.lacksResults(log, progress))) {
            log.addLoss(
                    Loss.Kind.UNVERIFIED_RESULTS,
                    partition,
                    policy.mayRepeat(),
                    prefix + "can have restarted at an earlier backup, because the last result"
                            + " precedes the state at " + DamagedLog.formatPositions(progress)
                            + ". Pass --skip-results if the"
                            + " results have reached exactly that position, or --repeat-results to continue after the last one");
        }
    }
}
