package dev.attest.placement.plan;

import dev.attest.control.WorkerId;
import dev.attest.task.CopyReport;
import java.util.Map;

/**
 * One worker process as the planner sees it.
 *
 * @param copies its copies by partition; empty unless it is alive
 * @param areRebuildsStalled whether it has recently failed to build new copies, typically for lack of disk space
 */
public record Member(
        WorkerId id,
        Status status,
        String zone,
        int threadCount,
        Map<Integer, CopyReport> copies,
        boolean areRebuildsStalled) {
    /** The failure detector's finding. */
    public enum Status {
        /** Has neither sent its copies nor timed out, or has only just begun to leave. Its tasks stay where they are. */
        PENDING,
        AVAILABLE,
        /** Has recovered from a stall or from repeated pauses. It takes over from failed workers, but is no target for balancing. */
        QUARANTINED,
        /** Shuts down once its tasks are handed over. */
        LEAVING,
        /** Sends heartbeats but makes no progress. */
        STALLED,
        /** Dead, but likely to return with its disk, so its standbys are not replaced yet. */
        ABSENT,
        /** Dead, and not expected to return. */
        GONE;

        public boolean isDead() {
            return this == ABSENT || this == GONE;
        }

        public boolean acceptsTasks() {
            return this == AVAILABLE || this == QUARANTINED;
        }
    }
}
