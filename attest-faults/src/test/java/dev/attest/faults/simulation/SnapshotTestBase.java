package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.SnapshotsKeepNeededData.Named;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.invariant.ExactlyOnce;
import dev.attest.faults.simulation.invariant.HaltsOnlyOnDamage;
import dev.attest.faults.simulation.invariant.VerifiedStateIsLastCommit;
import dev.attest.runtime.SnapshotSettings;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.net.URI;
import java.util.List;
import java.util.function.BooleanSupplier;

/** One payments task whose workers take a snapshot every 5 s. */
abstract class SnapshotTestBase extends LoadedFleetTestBase {
    static final long INTERVAL_MS = 5_000;
    static final long RETENTION_MS = 20_000;

    SnapshotSettings settings = new SnapshotSettings(URI.create("s3://bucket/"), false, INTERVAL_MS, RETENTION_MS);
    long truncationDelayMs = 1_000;
    SimulatedBucket bucket;
    History history;
    SnapshotsKeepNeededData invariant;

    @Override
    long getTruncationDelayMs() {
        return truncationDelayMs;
    }

    @Override
    void prepareEnvironment() {
        bucket = environment.bucket();
        bucket.setSettings(process -> settings);
        history = new History(environment.workload(), 1);
        invariant = new SnapshotsKeepNeededData(environment, RETENTION_MS, /* mayLoseObjects= */ true);
        environment.cluster().setListener(new LogObserver(environment, history));
        recorder.addInvariant(new ExactlyOnce(history));
        recorder.addInvariant(new VerifiedStateIsLastCommit(history));
        recorder.addInvariant(new HaltsOnlyOnDamage());
        recorder.addInvariant(invariant);
    }

    void startUntilTruncated(int workerCount) {
        startWorkers(workerCount, workerCount - 1, 1, 40_000);
        assertThat(isTruncated()).isTrue();
    }

    /** Returns whether the changelog alone no longer rebuilds the task. */
    boolean isTruncated() {
        return getLogStart() > history.getLastCommit(0).header().rebuildStart().offset();
    }

    SimulatedPartition getChangelog() {
        return environment.getPartition(environment.getTopics().getChangelog(), 0);
    }

    long getLogStart() {
        return getChangelog().getOffsets().start();
    }

    List<Named> listSnapshots() {
        return invariant.listSnapshots(0);
    }

    Named getLatest() {
        return listSnapshots().get(listSnapshots().size() - 1);
    }

    Machine findMachine(PhaseName phase) {
        return fleet.listEnabled().stream()
                .filter(machine -> machine.getProcess().getStatus().report().copies().stream()
                        .anyMatch(copy -> copy.phase() == phase))
                .findFirst()
                .orElseThrow();
    }

    void loseAllDisks() {
        fleet.machines().forEach(machine -> machine.replaceDisk(StateDisk.createEmpty(environment.drawSeed())));
    }

    void runUntil(BooleanSupplier condition) {
        boolean isReached = scheduler.runUntil(condition, 90_000);
        recorder.throwIfViolated();
        assertThat(isReached).as(fleet.describeWorkers()).isTrue();
    }

    void waitForNextSnapshot() {
        int count = listSnapshots().size();
        runUntil(() -> listSnapshots().size() > count);
    }

    void waitForAllResults() {
        producer.stop();
        producer.appendToAll();
        runUntil(() -> history.getUnprocessedCount() == 0 && !producer.hasOpenTransaction());
    }
}
