package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.backup.ErasureSteps;
import dev.attest.backup.SnapshotCreation;
import dev.attest.control.ControlRecord.RecordDecision;
import dev.attest.control.ControlWriter;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.life.LifeJob;
import dev.attest.faults.simulation.life.SentRecord;
import dev.attest.log.Log;
import dev.attest.log.LogException;
import dev.attest.plan.Loss;
import dev.attest.plan.Plan;
import dev.attest.plan.RefusalException;
import dev.attest.program.RecordId;
import dev.attest.recovery.SnapshotRestore.TopicState;
import dev.attest.runtime.Stall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the commands of a {@link LifeSimulation} in one region, follows the manual at each refusal, and tells the model of each loss. */
record LifeOperator(
        LifeRegion region, LifeJob job, @Nullable LifeImports imports) {
    private static final Duration TIMEOUT = Duration.ofMillis(LifeRegion.TIMEOUT_MS);
    private static final int MAX_ATTEMPT_COUNT = 8;

    /** These losses are possible as far as the command can know. The run has none of them, so the results must stay exact. */
    private static final List<String> WARNINGS = List.of(
            "has had an election",
            "on this cluster are not applied to the snapshot",
            "does not extend the consumer group's",
            "lack the timestamps of their input",
            "has no result. If it was recreated",
            "the store lacks a later snapshot",
            "nothing proves that each producer ID",
            "has results whose input offsets do not ascend",
            "They lack the imports and erasures of the cluster that has run since");

    /** These excuse nothing either, but a removed input would be read from its start if it were added again. */
    private static final List<String> MOVED_INPUT_WARNINGS = List.of(
            "it has input positions of another or an unknown topic ID",
            "if such an input was recreated",
            "was recreated, so any records of the former topic");

    private static final Pattern LOST_START =
            Pattern.compile("its snapshot precedes the start position of (input-\\d+)");

    /** A printed loss that leaves the model nothing to compare. It ends the run. */
    static final class UnboundedLoss extends RuntimeException {
        UnboundedLoss(Loss loss) {
            super(loss.toString());
        }
    }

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
                                .matches("no worker of application.*|.* tasks have taken no snapshot");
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
                return;
            } catch (RefusalException e) {
                String refusal = String.valueOf(e.getMessage());
                if (attempt < MAX_ATTEMPT_COUNT && (refusal + region.refusals).contains("has had a window of")) {
                    noteWayOn("the longest window", refusal);
                    var unused = job.followAdvice(refusal + region.refusals);
                    region.stopWorkers();
                    region.refusals.clear();
                    region.setApplication(job.createApplication(region.heldInputs));
                    region.startWorkers();
                    region.waitUntil("the workers' start", region::haveWorkersJoined);
                    region.runFor(10_000);
                    continue;
                }
                if (attempt < MAX_ATTEMPT_COUNT && upgradeWorkers(refusal)) {
                    continue;
                }
                if (!isFailover && refusal.contains("--source-stopped") && !region.heldInputs.isEmpty()) {
                    noteWayOn("the failover again, because this region has no snapshot", refusal);
                    failOver();
                    return;
                }
                if (attempt == MAX_ATTEMPT_COUNT
                        || !isFailover
                        || !job.getModel().mayLackResults()
                        || !skipMirroredResults()) {
                    throw new AssertionError("no way on: " + e.getMessage() + "; " + region.describeProblems(), e);
                }
            }
        }
    }

    /** Runs {@code attest recover skip} for each mirrored result that follows a lost import. Returns false if there is none. */
    boolean skipMirroredResults() {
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
            String topic = record.getInput().topic();
            RecoverProcess process = region.createProcess();
            try (Log log = process.connectForWriting(region.environment.getTopics())) {
                var decision = new RecordDecision(
                        record,
                        Objects.requireNonNull(region.getCluster()
                                        .describeTopics(List.of(topic))
                                        .topics()
                                        .get(topic))
                                .id(),
                        RecordDecision.Action.SKIP);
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
        for (Loss loss : plan.losses()) {
            region.environment
                    .recorder()
                    .note("life: printed loss: " + loss.kind().name().toLowerCase(Locale.ROOT), loss.toString());
            if (WARNINGS.stream().anyMatch(loss.description()::contains)) {
                region.environment.recorder().note("life: printed losses that excuse nothing", loss.toString());
                continue;
            }
            if (loss.description().contains("can be another application's") && region.failoverCount > 1) {
                throw new UnboundedLoss(loss);
            }
            if (MOVED_INPUT_WARNINGS.stream().anyMatch(loss.description()::contains) && job.forgetRemovedInputs()) {
                region.environment
                        .recorder()
                        .note("life: printed losses for a removed input's position", loss.toString());
                continue;
            }
            Matcher start = LOST_START.matcher(loss.description());
            if (start.find()) {
                region.environment.recorder().note("life: excused start positions", loss.toString());
                job.getModel().cancelStart(start.group(1), loss.task());
                continue;
            }
            IntPredicate isNamed = createFilter(loss);
            if (IntStream.range(0, region.getTaskCount())
                            .filter(task -> loss.task() == Loss.ALL_TASKS || loss.task() == task)
                            .filter(task -> job.getModel().acceptLoss(loss.kind(), task, isNamed))
                            .count()
                    == 0) {
                throw new AssertionError("needless loss: " + loss);
            }
        }
    }

    /** A loss with input ranges names no other record that the region has. */
    private IntPredicate createFilter(Loss loss) {
        Set<Integer> otherNumbers = new HashSet<>();
        if (!loss.inputs().isEmpty()) {
            for (var partition : region.listPartitions(region.environment.listExternalInputs())) {
                partition.readCommitted(0).stream()
                        .filter(record -> loss.inputs().stream()
                                .noneMatch(range -> range.topic().equals(record.topic())
                                        && range.partition() == record.partition()
                                        && record.offset() >= range.startOffset()
                                        && record.offset() < range.endOffset()))
                        .forEach(record -> otherNumbers.add(SentRecord.readNumber(record)));
            }
        }
        return number -> !otherNumbers.contains(number);
    }
}
