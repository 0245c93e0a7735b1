package dev.attest.placement;

import dev.attest.control.UpgradeStatus;
import dev.attest.control.WorkerId;
import dev.attest.runtime.Speed;
import dev.attest.task.CopyReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of an application's workers and tasks. Counters are up to two seconds old; phases and verdicts are current.
 *
 * @param coordinator null if the last one is down
 * @param workers the live workers, by name
 * @param tasks by partition
 * @param inputs empty if the control topic does not name them
 */
public record ClusterStatus(
        @Nullable WorkerId coordinator,
        List<Worker> workers,
        List<Task> tasks,
        UpgradeStatus upgrade,
        List<String> inputs) {
    /**
     * A live worker. See {@link WorkerReport} for {@code stalledMs} and {@code isLeaving}.
     *
     * @param isAwaitingAgreement whether it refuses tasks until its definition is agreed
     * @param bottleneck its speed if that has made input wait and has not recovered, and else null
     */
    public record Worker(
            WorkerId id,
            String name,
            String zone,
            int threadCount,
            long uptimeMs,
            long stalledMs,
            boolean isLeaving,
            boolean isAwaitingAgreement,
            Peer peer,
            @Nullable Speed bottleneck) {}

    /**
     * A worker's peer port.
     *
     * @param address null if it has published none
     * @param isBlocked whether a live worker has been unable to connect to it for several seconds
     */
    public record Peer(@Nullable String address, boolean isBlocked) {
        public String formatState() {
            return address == null ? "off" : isBlocked ? "blocked" : "open";
        }
    }

    /**
     * One task.
     *
     * @param leader the broker that leads its changelog partition, or -1
     * @param owner null if the task is not placed
     * @param haltReason the reason of a published halt, which binds every copy
     */
    public record Task(
            int partition,
            int leader,
            @Nullable Copy owner,
            List<Copy> standbys,
            @Nullable String haltReason) {}

    /**
     * A copy that a placement names.
     *
     * @param worker null if the worker is down
     * @param report null if the worker is down or has not opened the copy yet
     */
    public record Copy(
            WorkerId workerId,
            @Nullable Worker worker,
            @Nullable CopyReport report) {}
}
