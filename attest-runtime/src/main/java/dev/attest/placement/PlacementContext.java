package dev.attest.placement;

import dev.attest.control.ControlView;
import dev.attest.control.WorkerId;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.Topics;
import dev.attest.protocol.OwnershipContext;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Scheduling;
import dev.attest.runtime.WorkerSettings;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * What the placement actor may use. It runs on the worker's control thread, after the control view has caught up.
 *
 * @param description the latest description of the topics, for the partition leaders
 * @param scheduling the control thread's; every control record also causes a step
 */
public record PlacementContext(
        OwnershipContext ownership,
        WorkerSettings settings,
        Topics topics,
        int taskCount,
        Log log,
        Supplier<WorkerReport> report,
        Supplier<LogDescription> description,
        Clock clock,
        RandomGenerator random,
        Scheduling scheduling) {
    WorkerId worker() {
        return ownership.worker();
    }

    ControlView control() {
        return ownership.control();
    }
}
