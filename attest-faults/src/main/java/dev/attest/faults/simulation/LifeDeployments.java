package dev.attest.faults.simulation;

import dev.attest.faults.simulation.life.CounterJob;
import dev.attest.faults.simulation.life.LifeJob;
import dev.attest.faults.simulation.life.PaymentsJob;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** The deployments, canaries and rollbacks of a {@link LifeSimulation}. */
record LifeDeployments(LifeRun run, LifeFailovers failovers) {
    /** Longer than the faults of a step, and than the time for which an absent worker delays a change. */
    private static final long ABSENCE_TIMEOUT_MS = 35_000;

    void deployVersion() {
        if (run.job instanceof PaymentsJob payments
                && run.region.listMachines().size() > 1
                && run.scheduler.drawChance(0.25)) {
            runCanary(payments);
            return;
        }
        String topic = "input-" + run.inputTopics.size();
        run.inputTopics.add(topic);
        run.region.createTopic(topic);
        if (run.job instanceof CounterJob) {
            for (long count = run.scheduler.drawLogUniform(10); count > 0; count--) {
                run.producer.sendRandomRecord(run.region.getCluster(), topic, Set.of());
            }
            run.region.runFor(LifeRun.MARKER_DELAY_MS);
        }
        run.checkResults();
        List<String> formerInputs = run.job.listInputs();
        run.noteStep(run.job.beginDeployment(topic));
        if (!run.job.listInputs().contains(topic)) {
            run.inputTopics.remove(topic);
        }
        // The end of an added input is fixed at an unknown time.
        if (formerInputs.containsAll(run.job.listInputs())) {
            run.startLoad(Set.of());
        }
        restartWorkers();
        run.job.endDeployment();
        failovers.followDeployment();
    }

    /** The other workers apply the canary's window until its rollback. */
    private void runCanary(PaymentsJob payments) {
        run.noteStep("canary with a longer window");
        run.checkResults();
        long windowSeconds = 2 * payments.getWindowSeconds();
        payments.getModel().beginDeployment(windowSeconds);
        // A fault would restart a further worker with the canary's version.
        run.region.stopFaults();
        run.waitForResults();
        run.region.waitUntil(
                "every worker's start",
                () -> run.region.haveWorkersJoined()
                        && run.region.fleet.listProcesses().stream().noneMatch(WorkerProcess::isStopRequested));
        Machine canary = run.scheduler.drawElement(run.region.listMachines());
        for (long seconds : List.of(windowSeconds, payments.getWindowSeconds())) {
            run.region.setApplication(payments.createApplication(run.region.heldInputs, seconds));
            run.region.restartWorker(canary);
            run.region.waitUntil("the canary's start", run.region::haveWorkersJoined);
            run.runLoad();
        }
    }

    /** Until then, a starting worker resolves the end of an added input again. */
    private boolean areInputsAgreed() {
        var agreement = ChangingJobRun.readControl(run.region.environment).getAgreement();
        return agreement != null && run.job.listInputs().stream().allMatch(agreement.getDefinition()::isInput);
    }

    /** Restarts one worker at a time, and returns once the current version has given a result. */
    private void restartWorkers() {
        run.region.setApplication(run.job.createApplication(run.region.heldInputs));
        run.region.listMachines().forEach(run.region::restartWorker);
        run.producer.sendNewRecord(
                run.region.getCluster(), LifeJob.INPUT, run.scheduler.drawElement(run.producer.keys));
        run.region.runFor(LifeRun.MARKER_DELAY_MS);
        long removalTimeMs = run.scheduler.getMonotonicMs() + ABSENCE_TIMEOUT_MS;
        BooleanSupplier hasEnded = () -> !run.region.refusals.isEmpty() || (run.checkResults() && areInputsAgreed());
        run.region.waitUntil(
                "the deployment", () -> hasEnded.getAsBoolean() || run.scheduler.getMonotonicMs() > removalTimeMs);
        if (!hasEnded.getAsBoolean() && run.region.hasReplacedDisk()) {
            run.recorder.note("life: way on: upgrade remove --absent", run.region.describeProblems());
            ChangingJobRun.removeAbsentWorkers(run.region.environment, run.region.fleet);
        }
        run.region.waitUntil("the deployment", hasEnded);
        if (!run.region.refusals.isEmpty()
                && run.job instanceof CounterJob
                && run.job.followAdvice(run.region.refusals.get(0))) {
            run.recorder.note("life: way on: a drop instead of a rollback", run.region.refusals.get(0));
            run.region.stopWorkers();
            run.region.refusals.clear();
            run.region.startWorkers();
            restartWorkers();
        }
    }
}
