package dev.attest.placement;

import dev.attest.control.ControlView;
import dev.attest.control.WorkerId;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.Topics;
import dev.attest.runtime.Clock;
import dev.attest.runtime.WorkerSettings;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * What the placement actor may use. It runs on the worker's control thread, after {@code control} has caught up.
 *
 * @param description the latest description of the topics, for the partition leaders
 * @param wakeup schedules a step; every control record also causes one
 */
public record PlacementContext(
        WorkerId worker,
        WorkerSettings settings,
        Topics topics,
        int taskCount,
        Log log,
        ControlView control,
        Supplier<WorkerReport> report,
        Supplier<LogDescription> description,
        Clock clock,
        RandomGenerator random,
        Runnable wakeup) {}
