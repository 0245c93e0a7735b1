package dev.attest.faults.simulation;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.faults.simulation.history.Coverage;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.workload.OrdersWorkload;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.runtime.SnapshotSettings;
import dev.attest.store.FeatureLevel;
import dev.attest.store.SnapshotCatalog;
import dev.attest.testkit.simulation.Scheduler;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A run whose workers keep snapshots in a faulty store. It ends with the loss of every disk. */
final class SnapshotSimulation {
    private static final long TIMEOUT_MS = 300_000;

    private final Simulation simulation;
    private final Environment environment;
    private final Scheduler scheduler;
    private final boolean damagesObjects;
    private final SnapshotsKeepNeededData invariant;
    private final Map<Integer, SnapshotCatalog> catalogs = new HashMap<>();

    SnapshotSimulation(long seed, @Nullable Consumer<String> trace) {
        simulation = new Simulation(
                seed,
                random -> Stream.generate(() -> Scenario.draw(random, 1))
                        .filter(drawn -> drawn.settings().maxFeatureLevel() == FeatureLevel.LATEST
                                && drawn.settings().truncationDelayMs() < 60_000
                                && drawn.taskCount() < 7)
                        .findFirst()
                        .orElseThrow(),
                (random, drawn) -> random.drawChance(0.6)
                        ? new PaymentsWorkload(random, drawn.taskCount())
                        : new OrdersWorkload(random),
                trace);
        environment = simulation.getEnvironment();
        scheduler = environment.scheduler();
        damagesObjects = scheduler.drawChance(0.4);
        SnapshotSettings settings = new SnapshotSettings(
                URI.create(scheduler.drawChance(0.8) ? "s3://bucket/" : "file:///shared/"),
                true,
                scheduler.drawElement(List.of(1_000L, 3_000L, 8_000L)),
                scheduler.drawElement(List.of(0L, 2_000L, 15_000L)));
        environment.bucket().setSettings(process -> settings);
        invariant = new SnapshotsKeepNeededData(environment, settings.retentionMs(), damagesObjects);
        environment.recorder().addInvariant(invariant);
        environment.recorder().addInvariant(event -> {
            if (event instanceof Event.Committed committed) {
                catalogs.compute(
                        committed.partition(),
                        (task, old) ->
                                SnapshotCatalog.fromCommit(committed.commit().header()));
            }
        });
        environment.recorder().note("runs", environment.scenario() + ", " + settings);
    }

    /** Returns what was reached, or throws {@link AssertionError} with the violated property. */
    Coverage run() {
        Scenario scenario = environment.scenario();
        simulation.startInput();
        environment.bucket().setInterceptor(new BucketFaults(environment, damagesObjects));
        // With damaged objects, a disk can hold the only copy.
        simulation.runFaults(
                scenario.faults().stream()
                        .filter(fault -> !damagesObjects || (fault.keepsEvidence() && fault != Fault.DISK_ERROR))
                        .toList(),
                scenario.faultPeriodMs());
        environment.bucket().setInterceptor(SimulatedBucket.Interceptor.NONE);
        simulation.awaitResults();
        awaitRequestedSnapshots();
        simulation.startInput();
        simulation.runFor(scheduler.drawLogUniform(20_000));
        simulation.awaitRebuild();
        return simulation.getCoverage();
    }

    private void awaitRequestedSnapshots() {
        UUID requestId = new UUID(1, 1);
        var unused = new ControlWriter(
                        environment.cluster().connect(), environment.getTopics().getControl())
                .append(new ControlRecord.SnapshotRequest(requestId, damagesObjects));
        simulation.await(
                "RequestIsAnswered",
                TIMEOUT_MS,
                () -> IntStream.range(0, environment.scenario().taskCount())
                        .allMatch(task -> isAnswered(task, requestId)));
        for (int task = 0; task < environment.scenario().taskCount(); task++) {
            List<SnapshotsKeepNeededData.Named> snapshots = invariant.listSnapshots(task);
            if (!invariant.isIntact(snapshots.get(snapshots.size() - 1))) {
                throw new AssertionError("RequestedSnapshotIsIntact: task " + task + " has " + catalogs.get(task));
            }
        }
    }

    private boolean isAnswered(int task, UUID requestId) {
        SnapshotCatalog catalog = catalogs.get(task);
        return catalog != null && catalog.response().equals(new SnapshotCatalog.Response(requestId, ""));
    }
}
