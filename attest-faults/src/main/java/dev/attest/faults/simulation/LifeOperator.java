package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.backup.ErasureSteps;
import dev.attest.backup.SnapshotCreation;
import dev.attest.control.ControlRecord.RecordDecision;
import dev.attest.control.ControlWriter;
import dev.attest.control.HaltCause;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.life.LifeJob;
import dev.attest.log.Log;
import dev.attest.log.LogException;
import dev.attest.plan.Plan;
import dev.attest.plan.RefusalException;
import dev.attest.program.RecordId;
import dev.attest.recovery.SnapshotRestore.TopicState;
import dev.attest.runtime.Stall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the commands of a {@link LifeSimulation} in one region, follows the manual at each refusal, and tells the model of each loss. */
record LifeOperator(
        LifeRegion region, LifeJob job, @Nullable LifeImports imports, Supplier<UUID> lastStoredChangelog) {
    private static final Duration TIMEOUT = Duration.ofMillis(LifeRegion.TIMEOUT_MS);
    private static final int MAX_ATTEMPT_COUNT = 8;

    private CommandRunner getRunner() {
        return new CommandRunner(region.environment, region.fleet, region.history);
    }

    private void runCommand(String name, CommandRunner.Command command) {
        for (int attempt = 1; ; attempt++) {
            try {
                getRunner().runCommand(name, StateDisk.createEmpty(0), command, this::acceptPlan);
                return;
            } catch (RuntimeException e) {
                boolean isTransient = e.getCause() instanceof LogException
                        || e instanceof LogException
                        || String.valueOf(e.getMessage())
                                .matches(
                                        "no worker of application.*|.* tasks have taken no snapshot|could not append a barrier .*: no reply .*");
                if (!isTransient || attempt == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
                noteWayOn("a command repeated after a fault", e.toString());
                region.runFor(3_000);
            }
        }
    }

    private void noteWayOn(String name, String refusal) {
        region.environment.recorder().note("life: way on: " + name, refusal);
    }

    void createSnapshots() {
        runCommand(
                "snapshot create",
                (process, recovery) -> SnapshotCreation.createSnapshots(process, /* isDeep= */ false, TIMEOUT));
    }

    void eraseSubject(String key) {
        runCommand("erase", (process, recovery) -> ErasureSteps.eraseSubject(process, key.getBytes(UTF_8), TIMEOUT));
    }

    /** Runs {@code attest erase} once, without a crash. Returns false if it has left its request and timed out. */
    boolean tryErasure(String key, Duration timeout) {
        RecoverProcess process = region.createProcess();
        try {
            return process.runCommand(
                    Set.of(), recovery -> ErasureSteps.eraseSubject(process, key.getBytes(UTF_8), timeout));
        } catch (IllegalStateException e) {
            if (!String.valueOf(e.getMessage()).contains("have not confirmed the erasure")) {
                throw e;
            }
            return false;
        }
    }

    /** Runs {@code attest recover apply} on each disk and then without one, and starts the workers. */
    void recoverDisks() {
        recoverDisks(MAX_ATTEMPT_COUNT);
    }

    private void recoverDisks(int attemptCount) {
        try {
            getRunner().recoverDisks(new ArrayList<>(region.listDisks()), this::acceptPlan, this::omitsDisk);
            runCommand("resume", (process, recovery) -> recovery.resumeTasks());
            region.startWorkers();
        } catch (RefusalException e) {
            if (attemptCount > 1 && upgradeWorkers(String.valueOf(e.getMessage()))) {
                region.stopWorkersGracefully();
                recoverDisks(attemptCount - 1);
                return;
            }
            if (!String.valueOf(e.getMessage()).contains("attest restore")) {
                throw e;
            }
            noteWayOn("restore instead of recover", String.valueOf(e.getMessage()));
            restoreInPlace();
        }
    }

    /** Restarts the workers with the latest feature level if {@code refusal} advises that. */
    private boolean upgradeWorkers(String refusal) {
        if (!refusal.contains("needs feature level 5")) {
            return false;
        }
        noteWayOn("an upgrade", refusal);
        region.stopWorkers();
        region.runFor(Math.max(
                0,
                region.environment.scenario().faultPeriodMs() / 3
                        - region.environment.scheduler().getMonotonicMs()));
        region.startWorkers();
        region.runFor(10_000);
        ChangingJobRun.removeAbsentWorkers(region.environment, region.fleet);
        region.runFor(1_000);
        return true;
    }

    /** A waiting region's disk can have a copy from before the failover, with that region's own definitions. */
    private boolean omitsDisk(RefusalException refusal) {
        boolean isAdvised =
                region.failoverCount > 0 && String.valueOf(refusal.getMessage()).contains("Leave out the disk");
        if (isAdvised) {
            noteWayOn("a disk left out", String.valueOf(refusal.getMessage()));
        }
        return isAdvised;
    }

    /** No worker may run, since the simulated ones cannot stop for the repin without exiting. */
    void restoreInPlace() {
        runCommand("repin", (process, recovery) -> {
            if (recovery.getTopicState() != TopicState.PINNED) {
                recovery.pinTopics();
            }
        });
        region.startWorkers();
        restoreTasks(/* isFailover= */ false);
    }

    void failOver() {
        region.failoverCount++;
        if (imports != null) {
            imports.doubtRecentImports();
        }
        restoreTasks(/* isFailover= */ true);
    }

    private void restoreTasks(boolean isFailover) {
        for (int attempt = 1; ; attempt++) {
            try {
                runCommand("restore", (process, recovery) -> region.restoreTasks(process, recovery, isFailover));
                region.selectedChangelogId = null;
                return;
            } catch (IllegalStateException e) {
                // A restore whose workers are all refused only times out.
                if (!(e instanceof RefusalException) && region.refusals.isEmpty()) {
                    throw e;
                }
                String refusal = String.valueOf(e.getMessage());
                if (!isFailover && refusal.contains("--source-stopped") && !region.heldInputs.isEmpty()) {
                    noteWayOn("the failover again, because this region has no snapshot", refusal);
                    failOver();
                    return;
                }
                if (attempt == MAX_ATTEMPT_COUNT
                        || !(lengthenWindow(refusal)
                                || upgradeWorkers(refusal)
                                || selectChangelog(refusal)
                                || moveFormerCopies()
                                || (isFailover && job.getModel().mayLackResults() && skipMirroredResults()))) {
                    throw new AssertionError("no way on: " + refusal + "; " + region.describeProblems(), e);
                }
            }
        }
    }

    /** Returns whether {@code recover} has left a refused worker, a failed record or a differing replay. */
    boolean needsFollowUp() {
        return !region.refusals.isEmpty()
                || region.fleet.hasStall(Stall.Cause.FAILED_RECORD)
                || region.environment.readHalts().values().stream()
                        .anyMatch(halt -> halt.cause() instanceof HaltCause.DifferingReplay);
    }

    void followUpRecovery() {
        if (region.fleet.hasStall(Stall.Cause.FAILED_RECORD)) {
            if (region.failoverCount == 0 || !job.getModel().mayLackResults() || !skipMirroredResults()) {
                throw new AssertionError("a record has failed: " + region.describeProblems());
            }
        } else if (region.refusals.isEmpty()) {
            noteWayOn("the acceptance of a differing replay", region.describeProblems());
            runCommand("resume", (process, recovery) -> recovery.resumeTasks());
        } else if (!lengthenWindow("")) {
            throw new AssertionError("a worker was refused: " + region.refusals);
        }
    }

    /** Restarts the workers with the longest window that the state has had, if {@code refusal} or that of a worker advises it. */
    private boolean lengthenWindow(String refusal) {
        String advice = refusal + region.refusals;
        if (!advice.contains("has had a window of")) {
            return false;
        }
        noteWayOn("the longest window", advice);
        var unused = job.followAdvice(advice);
        region.stopWorkers();
        region.refusals.clear();
        region.setApplication(job.createApplication(region.heldInputs));
        region.startWorkers();
        region.waitUntil("the workers' start", region::haveWorkersJoined);
        region.runFor(10_000);
        return true;
    }

    private boolean selectChangelog(String refusal) {
        if (region.selectedChangelogId != null || !refusal.startsWith("nothing shows which snapshots")) {
            return false;
        }
        noteWayOn("--changelog", refusal);
        region.selectedChangelogId = lastStoredChangelog.get();
        return true;
    }

    /** The store lacks any trace of a changelog that was lost directly after its first start, so its copies halt. */
    private boolean moveFormerCopies() {
        List<Machine> machines = region.listMachines().stream()
                .filter(machine -> Stream.ofNullable(machine.getProcess())
                        .flatMap(process -> Stream.ofNullable(process.getStatus()))
                        .flatMap(status -> status.report().copies().stream())
                        .anyMatch(copy ->
                                copy.stall() != null && copy.stall().detail().contains("move them away")))
                .toList();
        for (Machine machine : machines) {
            noteWayOn("a former copy moved away", machine.toString());
            region.loseDisk(machine);
        }
        return !machines.isEmpty();
    }

    /** Runs {@code attest recover skip} for each mirrored result that follows a lost import. Returns false if there is none. */
    private boolean skipMirroredResults() {
        List<Stall> stalls = IntStream.range(0, region.getTaskCount())
                .boxed()
                .flatMap(task -> region.fleet.listCopies(task).stream())
                .flatMap(copy -> Stream.ofNullable(copy.stall()))
                .filter(stall -> stall.cause() == Stall.Cause.FAILED_RECORD
                        && stall.detail().contains("the mirrored result"))
                .toList();
        for (Stall stall : stalls) {
            noteWayOn("skip of a mirrored result", stall.detail());
            RecordId record = RecordId.findInMessage(stall.detail()).orElseThrow();
            job.getModel().excuseSkip(record.partition());
            String topic = record.getInput().topic();
            RecoverProcess process = region.createProcess();
            try (Log log = process.connectForWriting(region.environment.getTopics())) {
                var decision = new RecordDecision(record, region.getTopicId(topic), RecordDecision.Action.SKIP);
                var unused = process.getScheduling()
                        .waitForResult(
                                "the decision",
                                new ControlWriter(
                                                log,
                                                region.environment.getTopics().getControl())
                                        .append(decision));
            }
        }
        if (!stalls.isEmpty()) {
            region.runFor(5_000);
        }
        return !stalls.isEmpty();
    }

    private void acceptPlan(Plan plan) {
        new LifeLosses(region, job).acceptPlan(plan);
    }
}
