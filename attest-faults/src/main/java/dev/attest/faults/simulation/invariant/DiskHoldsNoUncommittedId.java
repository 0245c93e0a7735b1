package dev.attest.faults.simulation.invariant;

import dev.attest.faults.simulation.history.Coverage;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.faults.simulation.workload.TraceableIds;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** After a crash, no file holds a traceable payment ID that no commit covers, whether or not a manifest names the file. */
public final class DiskHoldsNoUncommittedId implements Invariant {
    private final History history;
    private final PaymentsWorkload workload;
    private final Coverage coverage;
    private final Set<String> committedIds = new HashSet<>();

    public DiskHoldsNoUncommittedId(History history, PaymentsWorkload workload, Coverage coverage) {
        this.history = history;
        this.workload = workload;
        this.coverage = coverage;
    }

    @Override
    public void check(Event event) {
        if (event instanceof Event.Committed committed) {
            history.listLastInputs(committed.partition()).stream()
                    .filter(PaymentsWorkload::isPayment)
                    .forEach(input -> committedIds.add(workload.getPaymentId(input)));
        } else if (event instanceof Event.Crashed crashed
                && crashed.disk().damagedPartitions().isEmpty()) {
            SimulatedDisk device = crashed.disk().device();
            for (Path file : device.listFiles()) {
                List<String> ids = TraceableIds.findIds(device.readFile(file));
                for (String id : ids) {
                    coverage.add("IDs found by disk scans", 1);
                    Invariant.require(
                            committedIds.contains(id) || !workload.isGenerated(id), () -> file + " holds " + id);
                }
            }
        }
    }
}
