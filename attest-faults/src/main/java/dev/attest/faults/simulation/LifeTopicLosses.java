package dev.attest.faults.simulation;

import dev.attest.faults.simulation.life.LifeJob;
import dev.attest.faults.simulation.life.PaymentsJob;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.log.Topics;
import dev.attest.snapshot.StoredContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;

/** The loss of the internal topics in a {@link LifeSimulation}, and the recovery or the restore that follows. */
record LifeTopicLosses(LifeRun run, LifeFailovers failovers) {
    void loseTopics() {
        Topics topics = run.region.environment.getTopics();
        UUID changelogId = run.region.getChangelogId();
        boolean losesChangelog = run.scheduler.drawChance(0.85);
        boolean losesControl = !losesChangelog || run.scheduler.drawChance(0.7);
        boolean losesDisks = run.scheduler.drawChance(0.4);
        boolean isRestore = losesChangelog && (losesDisks || run.scheduler.drawChance(0.3));
        run.noteStep("lost " + (!losesChangelog ? "control topic" : losesControl ? "topics" : "changelog")
                + (losesDisks ? " and disks" : "") + (isRestore ? ", restore" : ", recover"));
        boolean areWorkersRunning = run.scheduler.drawChance(0.4);
        run.region.hasLostTopicsUnderWorkers = areWorkersRunning;
        if (areWorkersRunning) {
            run.noteStep("under running workers");
        } else {
            run.stopWorkers();
        }
        run.startLoad(Set.of());
        run.region.runFor(LifeRun.MARKER_DELAY_MS);
        if (losesChangelog) {
            run.region.createTopic(topics.getChangelog());
        }
        if (losesControl) {
            run.region.createTopic(topics.getControl().topic());
        }
        if (areWorkersRunning) {
            run.region.runFor(run.scheduler.drawLogUniform(10_000));
            run.stopWorkers();
        }
        run.checkResults();
        if (losesDisks) {
            run.region.listMachines().forEach(run.region::loseDisk);
        }
        if (isRestore
                && losesControl
                && run.job instanceof PaymentsJob payments
                && payments.getWindowSeconds() > PaymentsJob.FIRST_WINDOW_SECONDS
                && run.scheduler.drawChance(0.5)
                && isWindowStored(changelogId, payments.getWindowSeconds())) {
            run.noteStep("workers with the first window");
            run.region.setApplication(
                    payments.createApplication(run.region.heldInputs, PaymentsJob.FIRST_WINDOW_SECONDS));
        }
        // A worker creates the topics.
        run.region.startWorkers();
        run.region.runFor(run.scheduler.getRandom().nextLong(3_000, 10_000));
        run.stopWorkers();
        run.region.refusals.forEach(refusal -> run.recorder.note("life: worker refused before a recovery", refusal));
        run.region.refusals.clear();
        int failoverCount = run.region.failoverCount;
        if (isRestore) {
            run.getOperator().restoreInPlace();
        } else {
            run.getOperator().recoverDisks();
        }
        if (run.region.failoverCount > failoverCount) {
            failovers.endFailover();
        } else if (!isRestore) {
            endRecovery();
        } else if (run.scheduler.drawChance(0.5)) {
            run.waitForResults();
        }
    }

    /** {@code recover} ends before any worker starts, and before a replay is compared. */
    private void endRecovery() {
        run.stopLoad();
        IntStream.range(0, run.taskCount)
                .forEach(task ->
                        run.producer.sendNewRecord(run.region.getCluster(), LifeJob.INPUT, run.producer.getKey(task)));
        run.region.runFor(LifeRun.MARKER_DELAY_MS);
        LifeOperator operator = run.getOperator();
        for (int round = 0; round < 2 * run.taskCount; round++) {
            run.region.waitUntil("the recovered tasks", () -> operator.needsFollowUp() || run.checkResults());
            if (operator.needsFollowUp()) {
                operator.followUpRecovery();
            }
        }
        run.waitForResults();
    }

    /** Until the store has a longer window, its loss looks like the rollback of a canary. */
    private boolean isWindowStored(UUID lostChangelogId, long windowSeconds) {
        try {
            return StoredContext.readLatest(run.template.bucket().connect(null), Workload.APPLICATION_ID).stream()
                    .filter(context -> context.changelogId().equals(lostChangelogId))
                    .flatMap(context -> context.history().getLast().stores().values().stream())
                    .anyMatch(store -> store.windowSeconds() == windowSeconds);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
