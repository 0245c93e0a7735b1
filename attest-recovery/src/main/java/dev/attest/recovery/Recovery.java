package dev.attest.recovery;

import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.plan.Plan;
import dev.attest.plan.PlanExecutor;
import dev.attest.plan.Planner;
import dev.attest.plan.RefusalException;
import dev.attest.store.CommitHash;
import dev.attest.store.InputProgress;
import dev.attest.store.engine.TaskInspector;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans and applies the recovery of an application. Every method blocks, can be repeated after an interruption, and throws
 * as {@link PlanExecutor#executePlan} does.
 */
public final class Recovery {
    /** A resume can leave a position or a state at which another check fails. */
    private static final int MAX_RESUME_COUNT = 3;

    private final RecoveryEnvironment environment;
    private final PlanExecutor executor;
    private final List<Integer> partitions;
    private final ResultPolicy policy;
    private final boolean isDryRun;
    private final List<InputProgress> diskProgress = new ArrayList<>();
    private final Set<CommitHash> verifiedCommits = new HashSet<>();
    private int stepCount;
    private boolean isRestore;
    private boolean isMirrorFirst;

    public Recovery(RecoveryEnvironment environment, Set<String> acceptedHashes) {
        this(environment, acceptedHashes, List.of(), ResultPolicy.EXACT, /* isDryRun= */ false);
    }

    /** @param partitions the tasks for {@link #recoverDisk} and {@link #resumeTasks}, or empty for all */
    public Recovery(
            RecoveryEnvironment environment,
            Set<String> acceptedHashes,
            List<Integer> partitions,
            ResultPolicy policy,
            boolean isDryRun) {
        this.environment = environment;
        this.partitions = partitions;
        this.policy = policy;
        this.isDryRun = isDryRun;
        executor = new PlanExecutor(acceptedHashes, environment::printLine);
    }

    /** Prints each halt and each changed topic, and returns whether there is one. */
    public boolean printHalts() {
        try (DamagedLog log = new DamagedLog(environment, diskProgress, verifiedCommits)) {
            return Diagnosis.printFindings(log);
        }
    }

    /** Applies the plan of an action that the operator has named. */
    public void apply(Consumer<DamagedLog> action) {
        runAction(action, /* isNamed= */ true);
    }

    /**
     * Writes each state of a stopped worker's disk that the log lacks to the changelog, and sets aside the copies that then
     * contradict it. Returns false if it has kept such a copy, so that it must run again after the other disks.
     */
    public boolean recoverDisk(Path directory) {
        TaskInspector inspector = new TaskInspector(environment.getFileSystem(), directory);
        List<Integer> tasks =
                inspector.listPartitions().stream().filter(this::isSelected).toList();
        if (tasks.isEmpty()) {
            return true;
        }
        tasks.stream()
                .flatMap(task -> Stream.ofNullable(inspector.inspectTask(task).content()))
                .forEach(content -> diskProgress.add(content.commit().header().progress()));
        AtomicBoolean isComplete = new AtomicBoolean(true);
        boolean areStopped = areWorkersStopped();
        repairTopics(tasks::contains, areStopped);
        runDefaultAction(log -> Reseed.haltOrphanedTasks(log, tasks, directory));
        haltDamagedTasks(tasks::contains, areStopped);
        runOnHalted(tasks::contains, CompleteTransaction::repairTears);
        runOnHalted(
                tasks::contains,
                (log, halted) -> StateContext.restoreBefore(
                        log,
                        halted,
                        new DiskCopies(log, directory),
                        policy,
                        next -> Reseed.writeMissingStates(next, halted, new DiskCopies(next, directory), policy)));
        runOnHalted(
                tasks::contains,
                (log, halted) -> Reseed.writeLastCopies(log, halted, new DiskCopies(log, directory), policy));
        runDefaultAction(log -> isComplete.set(SetAside.moveCopies(log, tasks, directory, policy.mayRepeat())));
        return isComplete.get();
    }

    /** Continues every halted task from the state in its changelog. If no worker runs, it first checks all tasks, and afterwards the resumed ones. */
    public void resumeTasks() {
        boolean areStopped = areWorkersStopped();
        repairTopics(this::isSelected, areStopped);
        List<Integer> halted = haltDamagedTasks(this::isSelected, areStopped);
        for (int resumeCount = 0; !halted.isEmpty() && !hasEndedDryRun(); resumeCount++) {
            if (resumeCount == MAX_RESUME_COUNT) {
                throw new RefusalException("tasks " + halted + " are still damaged after " + resumeCount
                        + " resumes. 'attest recover' prints their halts");
            }
            Predicate<Integer> isResumed = Set.copyOf(halted)::contains;
            runOnHalted(isResumed, CompleteTransaction::repairTears);
            runOnHalted(isResumed, (log, tasks) -> Reseed.writeEmptyStates(log, tasks, policy));
            runOnHalted(isResumed, (log, tasks) -> MoveInput.moveLostPositions(log, tasks, policy));
            runOnHalted(isResumed, (log, tasks) -> Resume.clearHalts(log, tasks, policy));
            halted = areStopped ? haltDamagedTasks(isResumed, /* areWorkersStopped= */ true) : List.of();
        }
    }

    public SnapshotRestore.TopicState getTopicState() {
        try (Log log = environment.connect()) {
            List<String> names =
                    Topics.createInternal(environment.getApplicationId()).listAll();
            if (environment
                            .getScheduling()
                            .waitForResult("a description of " + names, log.describeTopics(names))
                            .topics()
                            .size()
                    < names.size()) {
                return SnapshotRestore.TopicState.AWAITS_WORKER;
            }
        }
        try (DamagedLog log = new DamagedLog(environment, diskProgress, verifiedCommits)) {
            return SnapshotRestore.getTopicState(log);
        }
    }

    /** Accepts recreated topics, and halts the tasks that they affect. No worker may run. */
    public void pinTopics() {
        repairTopics(this::isSelected, /* areWorkersStopped= */ true);
    }

    /**
     * Gives a snapshot of {@code source} to each halted task that the log cannot rebuild, and then continues as
     * {@link #resumeTasks}.
     *
     * @param scratchDirectory has room for one task
     */
    public void restoreTasks(SnapshotSource source, Path scratchDirectory) {
        isRestore = true;
        boolean areStopped = areWorkersStopped();
        repairTopics(this::isSelected, areStopped);
        List<Integer> halted = haltDamagedTasks(this::isSelected, areStopped);
        runOnHalted(this::isSelected, CompleteTransaction::repairTears);
        if (!halted.isEmpty()) {
            // A plan is created again after its fence, and the selection reads every object.
            Map<DamagedLog, SnapshotCopies> sources = new HashMap<>();
            runOnHalted(this::isSelected, (log, tasks) -> {
                SnapshotCopies copies =
                        sources.computeIfAbsent(log, absent -> new SnapshotCopies(log, source, scratchDirectory));
                StateContext.restoreBefore(log, tasks, copies, policy, next -> {
                    copies.getLineage().addSteps(tasks);
                    Reseed.writeBackups(next, tasks, copies, policy);
                });
            });
        }
        resumeTasks();
    }

    /**
     * Gives each task that waits on this cluster a snapshot of another one, and starts it.
     *
     * @param isSourceStopped the operator's statement that the other cluster's workers and the mirror have stopped
     */
    public void restoreMirroredTasks(SnapshotSource source, boolean isSourceStopped) {
        Consumer<DamagedLog> failover =
                log -> new MirrorRestore(log, source, isSourceStopped, isMirrorFirst).planTasks();
        AtomicBoolean hasWaited = new AtomicBoolean();
        runDefaultAction(log -> {
            if (MirrorRestore.waitForDefinition(log)) {
                hasWaited.set(true);
            } else if (!hasWaited.get()) {
                failover.accept(log);
            }
        });
        // A log knows only the topics that were pinned when it was opened.
        if (hasWaited.get()) {
            runDefaultAction(failover);
        }
    }

    /** @param value the operator's statement that only the mirror wrote to the input until it stopped, which saves a read of it */
    public void setMirrorFirst(boolean value) {
        isMirrorFirst = value;
    }

    /** See {@link SnapshotRestore#haltUnloadableTasks}. */
    public void haltUnloadableTasks(List<Integer> tasks) {
        if (!tasks.isEmpty()) {
            runDefaultAction(log -> SnapshotRestore.haltUnloadableTasks(log, tasks));
        }
    }

    public boolean hasHaltedTask() {
        try (DamagedLog log = new DamagedLog(environment, diskProgress, verifiedCommits)) {
            return !log.selectHalted(List.of()).isEmpty();
        }
    }

    /** Returns whether a plan so far has had a step. */
    public boolean hasSteps() {
        return stepCount > 0;
    }

    public void printSummary() {
        environment.printLine(
                stepCount == 0
                        ? "Nothing to do."
                        : stepCount + (isDryRun ? " change(s) planned; none made." : " change(s) made."));
    }

    private boolean isSelected(int task) {
        return partitions.isEmpty() || partitions.contains(task);
    }

    public boolean areWorkersStopped() {
        try {
            environment.requireStoppedWorkers();
            return true;
        } catch (IllegalStateException e) {
            return false;
        }
    }

    /** Makes every partition readable, and pins the topics. */
    private void repairTopics(Predicate<Integer> isSelected, boolean areWorkersStopped) {
        if (areWorkersStopped) {
            runDefaultAction(CompleteTransaction::fenceOpenWriters);
        }
        runOnHalted(isSelected, CompleteTransaction::endHangingTransactions);
        runDefaultAction(Repin::replaceIdentity);
        runDefaultAction(ControlRestoration::restoreLostLevel);
    }

    /** Returns the selected tasks that are halted afterwards. Running workers halt the damaged ones themselves. */
    private List<Integer> haltDamagedTasks(Predicate<Integer> isSelected, boolean areWorkersStopped) {
        if (areWorkersStopped) {
            runDefaultAction(log -> Diagnosis.haltDamagedTasks(
                    log,
                    IntStream.range(0, log.getSource().getPartitionCount())
                            .boxed()
                            .filter(isSelected)
                            .toList()));
        }
        Set<Integer> halted = new TreeSet<>();
        runOnHalted(isSelected, (log, tasks) -> halted.addAll(tasks));
        return List.copyOf(halted);
    }

    private void runOnHalted(Predicate<Integer> isSelected, BiConsumer<DamagedLog, List<Integer>> action) {
        runDefaultAction(log -> action.accept(
                log, log.selectHalted(List.of()).stream().filter(isSelected).toList()));
    }

    private void runDefaultAction(Consumer<DamagedLog> action) {
        if (!hasEndedDryRun()) {
            runAction(action, /* isNamed= */ false);
        }
    }

    /** Each plan depends on the steps of the earlier ones, so a dry run ends with the first that has a step. */
    private boolean hasEndedDryRun() {
        return isDryRun && hasSteps();
    }

    private void runAction(Consumer<DamagedLog> action, boolean isNamed) {
        try (DamagedLog log = new DamagedLog(environment, diskProgress, verifiedCommits)) {
            log.setRestore(isRestore);
            runPlans(log, action, isNamed);
        }
    }

    private void runPlans(DamagedLog log, Consumer<DamagedLog> action, boolean isNamed) {
        Planner planner = new ActionPlanner(log, action, isNamed);
        Plan plan = isDryRun ? printPlan(planner.createPlan()) : executor.executePlan(planner);
        stepCount += plan.steps().size();
        for (Consumer<DamagedLog> next : log.listNextActions()) {
            if (!hasEndedDryRun()) {
                runPlans(log, next, isNamed);
            }
        }
    }

    private Plan printPlan(Plan plan) {
        executor.requireAcceptance(plan);
        plan.steps().forEach(step -> environment.printLine("Would " + step.description()));
        plan.losses().forEach(loss -> environment.printLine("Would accept: " + loss));
        plan.throwRefusals();
        return plan;
    }

    private record ActionPlanner(DamagedLog log, Consumer<DamagedLog> action, boolean isNamed) implements Planner {
        @Override
        public Plan createPlan() {
            return log.createPlan(action, isNamed);
        }

        @Override
        public void recordLosses(Plan plan) {
            AcceptedLosses.recordLosses(log);
        }

        @Override
        public boolean fenceWriters() {
            return log.fenceTasks();
        }

        @Override
        public boolean isFenceHarmless() {
            return true;
        }
    }
}
