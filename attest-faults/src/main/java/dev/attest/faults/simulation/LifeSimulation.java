package dev.attest.faults.simulation;

import dev.attest.api.StartPosition;
import dev.attest.faults.simulation.history.Coverage;
import dev.attest.faults.simulation.life.CounterJob;
import dev.attest.faults.simulation.life.LifeJob;
import dev.attest.faults.simulation.life.LifeModel;
import dev.attest.faults.simulation.life.PaymentsJob;
import dev.attest.store.FeatureLevel;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An application's whole life: a random sequence of {@link Step}s under load and faults, which a {@link LifeModel} judges. Each
 * step is exact, or is refused with a way on that a {@link LifeOperator} takes.
 */
final class LifeSimulation {
    enum Step {
        LOAD,
        DEPLOYMENT,
        ERASURE,
        IMPORT,
        GROWTH,
        SNAPSHOT,
        BLOCKED_SNAPSHOTS,
        WAITING_REGION,
        LOST_TOPICS,
        FAILOVER
    }

    private static final List<Step> WEIGHTED_STEPS = Stream.concat(
                    Stream.of(Step.values()),
                    Stream.of(Step.DEPLOYMENT, Step.DEPLOYMENT, Step.ERASURE, Step.LOST_TOPICS, Step.FAILOVER))
            .toList();

    private final LifeRun run;
    private final LifeFailovers failovers;
    private final boolean hasStartPosition;
    private final List<Step> plannedSteps;

    /** {@code trace} receives one line per event. */
    LifeSimulation(long seed, @Nullable Consumer<String> trace) {
        run = new LifeRun(seed, trace);
        failovers = new LifeFailovers(run);
        // No change of the workers' timing affects what is drawn here.
        hasStartPosition = run.scheduler.drawChance(0.35);
        plannedSteps = Stream.generate(() -> run.scheduler.drawElement(WEIGHTED_STEPS))
                .limit(run.scheduler.getRandom().nextInt(4, 11))
                .toList();
    }

    /** Runs to the end and returns what was reached, or throws {@link AssertionError} with the steps so far. */
    Coverage run() {
        run.recorder.note("runs", run.template.scenario().toString());
        try {
            startApplication();
            plannedSteps.forEach(this::runStep);
            run.probeState();
        } catch (LifeModel.ExcusedFailure e) {
            run.recorder.note("life: ended by a wrong result that a plan has printed: " + e.getMessage(), "");
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError(
                    (e instanceof AssertionError ? e.getMessage() : e.toString()) + "\n  after " + run.steps, e);
        }
        run.coverage.add("virtual seconds", run.scheduler.getMonotonicMs() / 1000);
        return run.coverage;
    }

    private void startApplication() {
        run.noteStep(run.imports == null ? "library job" : "payments job");
        if (run.template.scenario().settings().maxFeatureLevel() != FeatureLevel.LATEST) {
            run.noteStep("feature level 4 until a later restart");
        }
        if (hasStartPosition) {
            run.noteStep("start position");
            // An ID that recurs in every window before the start is a known issue.
            run.recorder.note("life: avoided: a second retry before the start position", "");
            run.region.stopWorkers();
            run.producer.sendHistory(run.region.getCluster(), LifeJob.INPUT);
            run.region.runFor(LifeRun.MARKER_DELAY_MS);
            Instant timestamp = Instant.ofEpochMilli(run.producer.getEventTimeMs() + 1);
            run.producer.excludeLateRecords();
            if (run.job instanceof PaymentsJob payments) {
                payments.setStart(
                        run.scheduler.drawChance(0.5) ? StartPosition.END : StartPosition.atTimestamp(timestamp));
            } else if (run.job instanceof CounterJob counter) {
                counter.startAtEnd(LifeJob.INPUT);
            }
            run.region.setApplication(run.job.createApplication(run.region.heldInputs));
            run.region.startWorkers();
        }
        run.region.waitUntil("the first start", run.region::areTasksRunning);
        run.sendRecords(Set.of());
        run.takeSnapshot();
    }

    private void runStep(Step step) {
        if (run.scheduler.drawChance(0.6)) {
            run.region.startFaults(run.faults);
        }
        switch (step) {
            case LOAD -> {
                run.noteStep("load");
                run.runLoad();
                run.probeState();
            }
            case DEPLOYMENT -> new LifeDeployments(run, failovers).deployVersion();
            case ERASURE -> eraseKey(run.scheduler.drawElement(run.producer.keys));
            case IMPORT -> importRows();
            case GROWTH -> growInput(run.scheduler.drawElement(run.job.listInputs()));
            case SNAPSHOT -> {
                run.noteStep("snapshot");
                run.startLoad(Set.of());
                run.takeSnapshot();
            }
            case BLOCKED_SNAPSHOTS -> {
                run.noteStep("blocked snapshots");
                run.areSnapshotsBlocked = true;
            }
            case WAITING_REGION -> {
                run.noteStep("waiting region");
                failovers.getWaitingRegion();
            }
            case LOST_TOPICS -> new LifeTopicLosses(run, failovers).loseTopics();
            case FAILOVER -> failovers.failOver();
        }
        run.stopLoad();
        if (run.scheduler.drawChance(0.7)) {
            run.runLoad();
        }
        run.checkResults();
        if (!run.region.refusals.isEmpty()) {
            throw new AssertionError("a worker was refused: " + run.region.refusals);
        }
    }

    private void eraseKey(String key) {
        if (run.scheduler.drawChance(0.75)) {
            run.noteStep("erasure");
            run.startLoad(Set.of(key));
            run.getOperator().eraseSubject(key);
            addErasure(key);
            return;
        }
        run.noteStep("erasure without a worker");
        run.stopWorkers();
        run.sendRecords(Set.of());
        run.region.runFor(LifeRun.MARKER_DELAY_MS);
        if (run.getOperator().tryErasure(key, Duration.ofSeconds(2))) {
            throw new AssertionError("an erasure has succeeded without a worker");
        }
        addErasure(key);
        run.producer.sendNewRecord(run.region.getCluster(), run.scheduler.drawElement(run.job.listInputs()), key);
        run.region.startWorkers();
        if (!run.getOperator().tryErasure(key, Duration.ofMillis(LifeRegion.TIMEOUT_MS))) {
            throw new AssertionError("timeout for the erasure: " + run.region.describeProblems());
        }
    }

    private void addErasure(String key) {
        run.stopLoad();
        run.job.addErasure(key);
    }

    private void importRows() {
        if (run.imports != null) {
            run.noteStep("import");
            run.waitForResults();
            run.imports.importRows(run.region);
        }
    }

    private void growInput(String topic) {
        if (run.region.listPartitions(List.of(topic)).size() < 4 * run.taskCount) {
            run.noteStep("growth");
            IntStream.range(0, run.taskCount)
                    .forEach(index -> run.region.getCluster().addPartition(topic));
        }
    }
}
