package dev.attest.worker;

import dev.attest.control.WorkerId;
import dev.attest.log.Traffic;
import dev.attest.membership.WorkerReport;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A worker's view of itself.
 *
 * @param hasJoined whether it has passed its start-up checks and sends heartbeats
 * @param isResuming whether it has yet to catch up with the tasks that its directory owned at its start
 * @param fault the failed check on Kafka that stops all its tasks, or null
 * @param unresponsiveMs the longest time since one of its threads began or ended a step
 * @param tasksWithoutStandbyCount the application's tasks that lack a caught-up standby, or -1 unless it is the coordinator
 * @param traffic its requests to Kafka so far, by the role of the client
 * @param tasksAwaitingAgreementCount the application's task count if it is the coordinator and no live worker can run
 *     under the agreed definition, and else 0
 */
public record WorkerStatus(
        WorkerId id,
        boolean hasJoined,
        boolean isResuming,
        @Nullable String fault,
        long unresponsiveMs,
        WorkerReport report,
        int tasksWithoutStandbyCount,
        Map<String, Traffic> traffic,
        int tasksAwaitingAgreementCount) {
    /** Creates a status in which no task is resuming or awaits an agreement. */
    public WorkerStatus(
            WorkerId id,
            boolean hasJoined,
            @Nullable String fault,
            long unresponsiveMs,
            WorkerReport report,
            int tasksWithoutStandbyCount,
            Map<String, Traffic> traffic) {
        this(
                id,
                hasJoined,
                /* isResuming= */ false,
                fault,
                unresponsiveMs,
                report,
                tasksWithoutStandbyCount,
                traffic,
                0);
    }
}
