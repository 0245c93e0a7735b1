package dev.attest.control;

import dev.attest.control.ControlRecord.Placement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The placement that follows from a report of an owner's death. Every reader derives the same one at the same offset, so
 * the successor starts without the coordinator, and an owner that is still alive yields.
 */
final class Succession {
    private Succession() {}

    /**
     * Returns {@code task} after the report at {@code offset} that {@code failed} is dead, or null if that changes nothing.
     * The successor is the first standby that is not reported dead itself.
     */
    static @Nullable TaskControl replaceOwner(TaskControl task, WorkerId failed, Endpoints endpoints, long offset) {
        if (task.placement() == null || !task.isOwner(failed)) {
            return null;
        }
        Placement previous = task.placement().value();
        WorkerId successor = null;
        for (WorkerId standby : previous.standbys()) {
            if (successor == null && endpoints.findRecord(standby) != null && !endpoints.isReportedDead(standby)) {
                successor = standby;
            }
        }
        if (successor == null) {
            return null;
        }
        List<WorkerId> workers = new ArrayList<>(previous.standbys());
        workers.add(0, failed);
        List<WorkerId> target = previous.target().isEmpty() ? List.copyOf(workers) : previous.target();
        workers.remove(successor);
        List<Long> revokedClaims = new ArrayList<>();
        for (Logged<ControlRecord.Claim> claim : task.claims()) {
            if (claim.value().worker().equals(failed)
                    || previous.revokedClaims().contains(claim.offset())) {
                revokedClaims.add(claim.offset());
            }
        }
        Placement next = new Placement(previous.partition(), successor, workers, revokedClaims, target);
        return task.withPlacement(new Logged<>(next, offset), /* isDerived= */ true);
    }
}
