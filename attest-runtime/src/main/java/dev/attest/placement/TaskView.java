package dev.attest.placement;

import dev.attest.control.ControlRecord.Placement;
import dev.attest.control.TaskControl;
import dev.attest.control.WorkerId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One task in a {@link ClusterView}.
 *
 * @param unchangedMs for how long its owner and claims have been the same
 * @param weight its share of the load; the mean is about 1
 */
record TaskView(int partition, TaskControl control, long unchangedMs, double weight, Brokers brokers) {
    /**
     * The brokers of a task.
     *
     * @param leaderGroup equal for the tasks with the same preferred leaders
     * @param replicaMask one bit, at its ID modulo 64, for each broker with a replica of its changelog or output partition
     * @param leaders the present leaders of its input, changelog and output partitions
     */
    record Brokers(int leaderGroup, long replicaMask, Set<Integer> leaders) {}

    Placement getPlacement() {
        return control.placement() == null
                ? new Placement(partition, null, List.of(), List.of())
                : control.placement().value();
    }

    /** Returns the planned owner and then the planned standbys. */
    List<WorkerId> getTarget() {
        Placement placement = getPlacement();
        return placement.target().isEmpty() ? listWorkers(placement.owner(), placement.standbys()) : placement.target();
    }

    static List<WorkerId> listWorkers(@Nullable WorkerId owner, List<WorkerId> standbys) {
        List<WorkerId> workers = new ArrayList<>(standbys);
        if (owner != null) {
            workers.add(0, owner);
        }
        return workers;
    }

    boolean hasClaim(WorkerId worker) {
        return control.claims().stream()
                .anyMatch(claim -> claim.value().worker().equals(worker));
    }
}
