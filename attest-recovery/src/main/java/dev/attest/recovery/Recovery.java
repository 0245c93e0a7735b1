package dev.attest.recovery;

import dev.attest.plan.Plan;
import dev.attest.plan.PlanExecutor;
import dev.attest.plan.Planner;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Plans and applies the recovery of an application. Every method blocks, can be repeated after an interruption, and throws
 * as {@link PlanExecutor#executePlan} does.
 */
public final class Recovery {
    private final RecoveryEnvironment environment;
    private final PlanExecutor executor;
    private final List<Integer> partitions;
    private final ResultPolicy policy;
    private final boolean isDryRun;
    private int stepCount;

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
        try (DamagedLog log = new DamagedLog(environment)) {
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
        AtomicBoolean isComplete = new AtomicBoolean(true);
        runDefaultActions(List.of(
                log -> Reseed.haltOrphanedTasks(log, partitions, directory),
                log -> Reseed.writeMissingStates(log, listHalted(log), directory, policy),
                log -> Reseed.writeLastCopies(log, listHalted(log), directory, policy),
                log -> isComplete.set(SetAside.moveCopies(log, partitions, directory, policy.mayRepeat()))));
        return isComplete.get();
    }

    /** Continues every halted task from the state in its changelog. */
    public void resumeTasks() {
        runDefaultActions(List.of(
                log -> Reseed.writeEmptyStates(log, listHalted(log), policy),
                log -> MoveInput.moveLostPositions(log, listHalted(log), policy),
                log -> Resume.clearHalts(log, listHalted(log), policy)));
    }

    public void printSummary() {
        environment.printLine(
                stepCount == 0
                        ? "Nothing to do."
                        : stepCount + (isDryRun ? " change(s) planned; none made." : " change(s) made."));
    }

    private List<Integer> listHalted(DamagedLog log) {
        return log.selectHalted(List.of()).stream()
                .filter(task -> partitions.isEmpty() || partitions.contains(task))
                .toList();
    }

    /** Each plan depends on the steps of the earlier ones, so a dry run ends with the first that has a step. */
    private void runDefaultActions(List<Consumer<DamagedLog>> lastActions) {
        List<Consumer<DamagedLog>> actions = new ArrayList<>(List.of(
                log -> CompleteTransaction.endHangingTransactions(log, listHalted(log)),
                Repin::replaceIdentity,
                log -> CompleteTransaction.commitRemainders(log, listHalted(log))));
        actions.addAll(lastActions);
        for (Consumer<DamagedLog> action : actions) {
            if (!isDryRun || stepCount == 0) {
                runAction(action, /* isNamed= */ false);
            }
        }
    }

    private void runAction(Consumer<DamagedLog> first, boolean isNamed) {
        try (DamagedLog log = new DamagedLog(environment)) {
            for (Consumer<DamagedLog> action = first; action != null; action = log.getNextAction(isDryRun)) {
                Planner planner = new ActionPlanner(log, action, isNamed);
                stepCount += (isDryRun ? printPlan(planner.createPlan()) : executor.executePlan(planner))
                        .steps()
                        .size();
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
        public boolean fenceWriters() {
            return log.fenceTasks();
        }

        @Override
        public boolean isFenceHarmless() {
            return true;
        }
    }
}
