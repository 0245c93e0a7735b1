package dev.attest.placement;

import dev.attest.control.WorkerId;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What one reader of the heartbeat topic knows about one worker process. Times are on the reader's clock. */
final class Peer {
    /** A copy stays blocked this long after its last such report, which ends when the copy is closed. */
    private static final long BLOCK_RETENTION_MS = 300_000;

    final WorkerId id;

    /** Null while it is known only from control records. */
    @Nullable
    Heartbeat heartbeat;

    Heartbeat.@Nullable Details details;
    Map<Integer, CopyReport> copies = Map.of();
    final RebuildProgress rebuilds = new RebuildProgress();
    long startMs;

    /** It is dead once one of the reader's own heartbeats, sent at this time or later, returns. */
    long deadlineMs;

    /** Whether {@link #deadlineMs} includes the allowance for reconnecting after an outage. */
    boolean hasReconnectAllowance;

    boolean isDead;
    long deathMs;

    /** How often it has sent a heartbeat after being declared dead, and when it last did. */
    int revivalCount;

    long revivalMs = Long.MIN_VALUE / 2;
    long heartbeatsSinceRevival;

    /** When its first heartbeat in the state LEAVING was read. */
    long leavingSinceMs = Long.MIN_VALUE / 2;

    /** Whether a new worker without state has joined in its stead. */
    boolean isReplaced;

    private final Map<Integer, Long> blockedTimesMs = new HashMap<>();

    Peer(WorkerId id) {
        this.id = id;
    }

    boolean isLeaving() {
        return heartbeat != null && heartbeat.state() == Heartbeat.State.LEAVING;
    }

    long getStalledMs() {
        return heartbeat == null ? 0 : heartbeat.stalledMs();
    }

    String getZone() {
        return details == null ? "" : details.zone();
    }

    void setDetails(Heartbeat.Details next, long nowMs) {
        details = next;
        rebuilds.update(next.copies(), nowMs);
        copies = new LinkedHashMap<>();
        blockedTimesMs.values().removeIf(timeMs -> nowMs - timeMs > BLOCK_RETENTION_MS);
        for (CopyReport copy : next.copies()) {
            if (copy.isBlocked()) {
                blockedTimesMs.put(copy.partition(), nowMs);
            } else if (copy.phase() == PhaseName.RUNNING || copy.phase() == PhaseName.STANDBY) {
                blockedTimesMs.remove(copy.partition());
            }
            copies.put(copy.partition(), copy);
        }
        for (int partition : new TreeSet<>(blockedTimesMs.keySet())) {
            copies.put(partition, new CopyReport(partition, PhaseName.HALTED, -1, -1, -1, null, true, 0, 0));
        }
    }
}
