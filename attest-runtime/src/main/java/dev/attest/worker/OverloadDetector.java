package dev.attest.worker;

import dev.attest.membership.Member;
import dev.attest.runtime.Stall;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.List;
import java.util.Set;

/** Decides from periodic reports whether a worker's running tasks need the time that new copies would use. */
final class OverloadDetector {
    /** The stalls that a busy core or disk can cause. */
    private static final Set<Stall.Cause> LOAD_CAUSES = Set.of(
            Stall.Cause.BACKLOG,
            Stall.Cause.COMMIT_PENDING,
            Stall.Cause.DISK,
            Stall.Cause.PROCESSOR_HANGING,
            Stall.Cause.SLOW_CPU,
            Stall.Cause.SLOW_DISK);

    private long previousProcessedCount;

    /** Returns whether a running task has such a stall, or the input lag exceeds twice the records since the last call. */
    boolean detectOverload(List<CopyReport> copies) {
        long processedCount = 0;
        long inputLag = 0;
        boolean hasStall = false;
        for (CopyReport copy : copies) {
            processedCount += copy.processedCount();
            if (copy.phase() == PhaseName.RUNNING) {
                inputLag += Math.max(0, copy.inputLag());
                hasStall |= copy.stall() != null
                        && LOAD_CAUSES.contains(copy.stall().cause());
            }
        }
        long recentCount = processedCount - previousProcessedCount;
        previousProcessedCount = processedCount;
        return hasStall || inputLag > Math.max(Member.MAX_CAUGHT_UP_INPUT_LAG, 2 * recentCount);
    }
}
