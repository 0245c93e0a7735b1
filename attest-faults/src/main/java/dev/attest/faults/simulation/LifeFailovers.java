package dev.attest.faults.simulation;

import dev.attest.faults.simulation.life.LifeJob;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The waiting region of a {@link LifeSimulation}, and the failovers to it. */
final class LifeFailovers {
    private final LifeRun run;
    private final List<String> formerClusterIds = new ArrayList<>();
    private @Nullable LifeRegion waitingRegion;

    LifeFailovers(LifeRun run) {
        this.run = run;
    }

    LifeRegion getWaitingRegion() {
        if (waitingRegion == null) {
            waitingRegion = new LifeRegion(run.template, run.job);
            updateWaitingRegion(waitingRegion);
            if (!formerClusterIds.isEmpty() && run.scheduler.drawChance(0.7)) {
                run.noteStep("cleared former cluster");
                waitingRegion.isFormerCluster = true;
                waitingRegion.getCluster().setStateFlag(false);
                waitingRegion.getCluster().setClusterId(formerClusterIds.remove(formerClusterIds.size() - 1));
            }
        }
        return waitingRegion;
    }

    /** A waiting region gets most deployments at once, and the others at the failover. */
    void followDeployment() {
        if (waitingRegion != null && run.scheduler.drawChance(0.7)) {
            updateWaitingRegion(waitingRegion);
        }
    }

    /** Gives {@code waiting} the topics and the version of the running region. */
    private void updateWaitingRegion(LifeRegion waiting) {
        for (String topic : run.inputTopics) {
            if (waiting.listPartitions(List.of(topic)).isEmpty()) {
                waiting.createTopic(topic);
            }
            while (waiting.listPartitions(List.of(topic)).size()
                    < run.region.listPartitions(List.of(topic)).size()) {
                waiting.getCluster().addPartition(topic);
            }
        }
        waiting.heldInputs.clear();
        waiting.heldInputs.addAll(run.job.listInputs());
        waiting.setApplication(run.job.createApplication(waiting.heldInputs));
        waiting.fleet.crashAll(/* isPowerLoss= */ false);
    }

    void failOver() {
        LifeRegion target = getWaitingRegion();
        run.noteStep("failover");
        // The manual's steps of a failback include a snapshot, since the cleared cluster's own ones could be the
        // newest.
        if (target.isFormerCluster
                && run.snapshotDirectories.stream()
                                .filter(directory -> directory.contains(
                                        run.region.getChangelogId().toString()))
                                .count()
                        < run.taskCount) {
            run.takeSnapshot();
        }
        updateWaitingRegion(target);
        run.runLoad();
        target.waitUntil(
                "the waiting region's first start", () -> target.areTasksRunning() || !target.refusals.isEmpty());
        if (!target.refusals.isEmpty()) {
            run.recorder.note("life: way on: a reset of the waiting region", target.refusals.get(0));
            target.stopWorkers();
            waitingRegion = null;
            failOver();
            return;
        }
        if (run.job.forgetRemovedInputs()) {
            run.recorder.note("life: avoided: an input that is added again after a failover", "");
        }
        run.region.stopWorkers();
        run.region.runFor(LifeRun.MARKER_DELAY_MS);
        run.checkResults();
        SimulatedMirror mirror = new SimulatedMirror(run.region.getCluster(), target.getCluster());
        boolean isLagging = run.scheduler.drawChance(0.6);
        for (SimulatedPartition partition : run.listMirroredPartitions()) {
            int count = partition.readCommitted(0).size();
            int maxLag = count - run.minMirroredCounts.getOrDefault(partition.getName(), 0);
            int mirroredCount = count - (isLagging ? (int) run.scheduler.drawLogUniform(maxLag) : 0);
            mirror.copyRecords(partition.getName(), mirroredCount);
            if (partition.getName().topic().equals(LifeJob.OUTPUT)) {
                run.model.truncateResults(partition.getName().partition(), mirroredCount);
            }
        }
        formerClusterIds.add(run.region.getCluster().describeTopics(List.of()).clusterId());
        target.failoverCount = run.region.failoverCount;
        run.region = target;
        waitingRegion = null;
        run.region.runFor(run.scheduler.getRandom().nextLong(3_000, 10_000));
        run.region.isMirrorFirst = run.scheduler.drawChance(0.5);
        run.startLoad(Set.of());
        run.region.startFaults(run.faults);
        run.getOperator().failOver();
        endFailover();
    }

    void endFailover() {
        run.waitForResults();
        run.markMirrorMinimum();
        if (run.imports != null) {
            run.imports.repeatRecentImports(run.region);
        }
    }
}
