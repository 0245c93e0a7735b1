package dev.attest.faults.simulation;

import dev.attest.faults.simulation.Damage.Operation;
import dev.attest.faults.simulation.Damage.Target;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.oracle.PrintedLosses;
import dev.attest.faults.simulation.oracle.ResultOracle;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.plan.RefusalException;
import dev.attest.runtime.Stall;
import dev.attest.task.PhaseName;
import dev.attest.task.Verdict;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.worker.WorkerStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The course of a run with damage. After the incidents, the results must become exact, or the workers must halt and the
 * operator's recovery must make them exact. They must stay so without a halt when all disks are then lost.
 */
final class DamageRun {
    private static final class FalseAssumptionException extends RuntimeException {
        private static final long serialVersionUID = 1;

        FalseAssumptionException(String assumption) {
            super(assumption);
        }
    }

    /** Above the longest backoff of a copy after disk errors, and several intervals of the checks on the log. */
    private static final long OUTCOME_TIMEOUT_MS = 150_000;

    private static final long POLL_INTERVAL_MS = 500;

    /** The operator first waits for the tasks to read their earlier cut-over again. */
    private static final long CUTOVER_DELAY_MS = 20_000;

    /** Workers can find the parts of an incident one after another. */
    private static final int MAX_RECOVERY_COUNT = 3;

    private final Simulation simulation;
    private final Environment environment;
    private final Scheduler scheduler;
    private final Fleet fleet;
    private final History history;
    private final InputProducer producer;
    private final DamageProfile profile;
    private final ResultOracle oracle;
    private final DamageGenerator generator;
    private final Incidents incidents;
    private final Operator operator;
    private final Assumptions assumptions;
    private final @Nullable MigrationCommands migration;
    private final RecoveryCosts costs = new RecoveryCosts();
    private final Set<Integer> tasksWithUnprovenLoss = new HashSet<>();
    private int remainingRecoveryCount;
    private String lastHaltReason = "";
    private long lastRefusalMs = -1;

    DamageRun(Simulation simulation, History history, InputProducer producer, DamageProfile profile) {
        this.simulation = simulation;
        this.history = history;
        this.producer = producer;
        this.profile = profile;
        environment = simulation.getEnvironment();
        scheduler = environment.scheduler();
        fleet = simulation.getFleet();
        oracle = new ResultOracle(
                scheduler,
                environment.cluster(),
                environment.workload(),
                history,
                environment.scenario().taskCount());
        if (profile.keepsStateAndResults()) {
            oracle.requireExactRetainedInput();
        }
        environment.cluster().addListener(oracle);
        environment.recorder().addInvariant(oracle::observeEvent);
        environment.recorder().addInvariant(costs::observeEvent);
        environment.recorder().addInvariant(event -> {
            if (event instanceof Event.VerdictGiven given && given.verdict().kind() == Verdict.Kind.HALT) {
                lastHaltReason = given.verdict().reason();
                // The damage can have deleted evidence that only a later election makes necessary.
                if (lastHaltReason.contains("so they can have been lost")
                        && tasksWithUnprovenLoss.add(given.copy().partition())) {
                    remainingRecoveryCount++;
                }
            } else if (event instanceof Event.FirstStartRefused) {
                lastRefusalMs = scheduler.getMonotonicMs();
            } else if (event instanceof Event.Noted noted && noted.name().equals(RecoverProcess.PRINTED_LINE)) {
                PrintedLosses.describeKind(noted.detail())
                        .ifPresent(kind -> environment.recorder().note("accepted: " + kind, ""));
                new PrintedLosses(
                                environment.getTopics(),
                                environment.scenario().taskCount(),
                                history::listInputPartitions)
                        .parseDeviations(noted.detail())
                        .forEach(oracle::acceptDeviation);
            }
        });
        generator = new DamageGenerator(environment, fleet, history, oracle);
        assumptions = new Assumptions(environment, fleet);
        environment.recorder().addInvariant(assumptions::observeEvent);
        incidents = new Incidents(simulation, history, producer, generator);
        migration = profile.hasImports() && environment.workload() instanceof PaymentsWorkload payments
                ? new MigrationCommands(simulation, payments)
                : null;
        operator = new Operator(environment, fleet, history, oracle);
    }

    void run() {
        try {
            runIncidents();
        } catch (FalseAssumptionException e) {
            environment.recorder().note("excluded: " + e.getMessage(), "");
        }
    }

    private static void endRunIfFalse(@Nullable String assumption) {
        if (assumption != null) {
            throw new FalseAssumptionException(assumption);
        }
    }

    private void runIncidents() {
        producer.start(environment.scenario().maxInputGapMs());
        importTotals(profile.awaitsCutover());
        runFaults();
        simulation.awaitResults();
        for (int index = 0; index < profile.incidents().size(); index++) {
            incidents.runIncident(profile.incidents().get(index), profile.isCheckpointed());
            remainingRecoveryCount += profile.isCheckpointed() ? 1 : MAX_RECOVERY_COUNT;
            if (scheduler.drawChance(0.7)) {
                producer.start(environment.scenario().maxInputGapMs());
            }
            runFaults();
            generator.createMissingTopics();
            // Otherwise the next incident meets halted tasks, or damage that no worker has found yet.
            boolean isResolvedNow = index == profile.incidents().size() - 1 || scheduler.drawChance(0.6);
            if (isResolvedNow && !resolveHalts()) {
                return;
            } else if (isResolvedNow && index < profile.incidents().size() - 1) {
                importTotals(/* awaitsCutover= */ false);
            }
        }
        fleet.crashAll(true);
        if (resolveHalts()) {
            rebuildTasks();
            costs.recordCounts(environment.recorder(), oracle);
        }
    }

    private void importTotals(boolean awaitsCutover) {
        if (migration != null) {
            // The commands need the first worker's records on the control topic.
            simulation.await(
                    "TasksStart",
                    OUTCOME_TIMEOUT_MS,
                    () -> streamTasks().allMatch(task -> fleet.countCopies(task, PhaseName.RUNNING) > 0));
            migration.importTotals(awaitsCutover, history.isLogDamaged());
        }
    }

    private void runFaults() {
        simulation.runFaults(
                environment.scenario().faults(),
                scheduler.getRandom().nextLong(environment.scenario().faultPeriodMs()));
    }

    /** Returns true when the results are exact, and false after a halt that has no recovery in place. */
    private boolean resolveHalts() {
        while (!awaitOutcome()) {
            environment.recorder().note("halted", fleet.describeWorkers());
            if (remainingRecoveryCount-- == 0) {
                simulation.failProperty(
                        "RecoveryEndsTheHalt",
                        (hasHaltRecord() ? lastHaltReason : "no halt is published") + "; " + fleet.describeWorkers());
            }
            if (scheduler.drawChance(0.3)) {
                // If the halt does not survive this, the oracle finds the results that it had prevented.
                fleet.crashAll(true);
                if (awaitOutcome()) {
                    break;
                }
            }
            List<Machine> enabled = fleet.listEnabled();
            enabled.forEach(machine -> machine.setEnabled(false));
            fleet.listProcesses().forEach(WorkerProcess::requestStop);
            simulation.await(
                    "HaltedWorkersStop",
                    OUTCOME_TIMEOUT_MS,
                    () -> fleet.listProcesses().isEmpty());
            boolean isRecovered = !profile.endsAtHalt() && recoverApplication(enabled);
            requireNoWrongResult();
            if (!isRecovered) {
                return false;
            }
            environment.recorder().record(new Event.LogRepaired());
            enabled.forEach(machine -> machine.setEnabled(true));
            producer.start(environment.scenario().maxInputGapMs());
            runFaults();
        }
        oracle.removeUnusedAcceptances();
        return true;
    }

    /** The commands may refuse only what the runbook gives no recovery in place. */
    private boolean recoverApplication(List<Machine> machines) {
        try {
            operator.recoverApplication(machines, generator.takeMirrorSwitch());
            return true;
        } catch (RuntimeException e) {

            // An unfinished cut-over of a deleted input needs a reset.
            String message = String.valueOf(e.getMessage());
            boolean mayRefuse = profile.hasDamage(damage -> (damage.operation() == Operation.ADD_PARTITION
                            && environment.scenario().taskCount() > 1
                            && message.contains("partitions"))
                    || (damage.equals(new Damage(Operation.DELETE, Target.INPUT))
                            && message.contains("has not finished replaying the former topic")));
            if (!mayRefuse || !(e instanceof RefusalException)) {
                environment.recorder().recordViolation("EveryHaltHasARecovery", e.toString(), e);
                environment.recorder().throwIfViolated();
            }
            environment.recorder().note("no recovery in place", message);
            return false;
        }
    }

    private boolean hasHaltRecord() {
        return !environment.readHalts().isEmpty();
    }

    /** Returns true once all tasks have run with exact results through a check of the log, and false at a halt. */
    private boolean awaitOutcome() {
        producer.stop();
        producer.appendToAll();
        long startMs = scheduler.getMonotonicMs();
        long stablePeriodMs = environment.scenario().settings().logCheckIntervalMs() + 2_000;
        long exactSinceMs = Long.MAX_VALUE;
        boolean hasRepeatedCutover = false;
        Map<Integer, Long> transferBytes = new HashMap<>();
        while (true) {
            simulation.runFor(POLL_INTERVAL_MS + (scheduler.getMonotonicMs() - startMs) / 10);
            long nowMs = scheduler.getMonotonicMs();
            boolean isOverdue = nowMs - startMs > OUTCOME_TIMEOUT_MS + measureTransfersMs(transferBytes);
            if (isHalted(isOverdue) || lastRefusalMs > startMs) {
                requireNoWrongResult();
                return false;
            }
            // A wrong result stays, so the period needs a comparison only at its ends.
            boolean isInPeriod = nowMs >= exactSinceMs && nowMs - exactSinceMs < stablePeriodMs;
            boolean isExact = areAllTasksRunning()
                    && (isInPeriod || requireNoWrongResult().isEmpty())
                    && history.getBufferedCount() == 0;
            exactSinceMs = isExact ? Math.min(exactSinceMs, nowMs) : Long.MAX_VALUE;
            if (isExact && nowMs - exactSinceMs >= stablePeriodMs) {
                return true;
            } else if (!isExact && isOverdue) {
                List<ResultOracle.Difference> differences = requireNoWrongResult();

                simulation.failProperty(
                        areAllTasksRunning() ? "ExactOrHalted" : "RunningOrHalted",
                        differences.size() + " differences, first "
                                + differences.stream()
                                        .limit(1)
                                        .map(ResultOracle.Difference::description)
                                        .toList() + "; " + history.getBufferedCount()
                                + " records are buffered, and the workers report " + fleet.describeWorkers());
            } else if (migration != null
                    && !hasRepeatedCutover
                    && nowMs - startMs > CUTOVER_DELAY_MS
                    && areAllTasksRunning()
                    && fleet.hasStall(Stall.Cause.HANDOVER)) {
                hasRepeatedCutover = true;
                migration.repeatCutover(history);
            } else if (nowMs - startMs > OUTCOME_TIMEOUT_MS / 2) {
                if (fleet.hasStall(Stall.Cause.FENCE_PENDING)) {
                    operator.getRunner().restartCoordinator();
                }
                new ClockCorrection(environment, fleet, history, producer).correctSlowClocks();
            }
        }
    }

    /** Adds each task's largest transfer to {@code transferBytes}, and returns the time that the rate limit needs for them. */
    private long measureTransfersMs(Map<Integer, Long> transferBytes) {
        streamTasks()
                .forEach(task -> fleet.listCopies(task).stream()
                        .flatMap(copy -> Stream.ofNullable(copy.transfer()))
                        .forEach(transfer -> transferBytes.merge(task, transfer.totalBytes(), Math::max)));
        return transferBytes.values().stream().mapToLong(Long::longValue).sum()
                * 1_000
                / environment.scenario().createTransferSettings().bytesPerSecond();
    }

    /** Returns the differences that further processing or a recovery can remove. */
    private List<ResultOracle.Difference> requireNoWrongResult() {
        endRunIfFalse(assumptions.findFalseSafetyAssumption());
        List<ResultOracle.Difference> differences = oracle.listDifferences();
        differences.stream()
                .filter(ResultOracle.Difference::isFinal)
                .forEach(difference -> simulation.failProperty("NoWrongResult", difference.description()));
        return differences;
    }

    /**
     * A copy can also halt for a while on a failing disk, so without a halt record it counts only when {@code isOverdue}. The
     * report of an open transaction that blocks an output or a stage counts as a halt.
     */
    private boolean isHalted(boolean isOverdue) {
        List<WorkerStatus> statuses = fleet.listStatuses();
        boolean hasHaltedCopy = streamTasks().anyMatch(task -> fleet.countCopies(task, PhaseName.HALTED) > 0);
        return (!statuses.isEmpty()
                        && statuses.stream()
                                .allMatch(status -> status.fault() != null
                                        && !status.fault().contains(Workload.INJECTED_FAILURE)))
                || (hasHaltedCopy && (isOverdue || hasHaltRecord()))
                || fleet.hasStall(Stall.Cause.OPEN_OUTPUT_TRANSACTION)
                || (isOverdue && fleet.hasStall(Stall.Cause.OPEN_INPUT_TRANSACTION))
                || (isOverdue && statuses.stream().anyMatch(status -> status.fault() != null));
    }

    private boolean areAllTasksRunning() {
        return fleet.listStatuses().size() == fleet.listEnabled().size()
                && fleet.listStatuses().stream().allMatch(status -> status.fault() == null)
                && streamTasks()
                        .allMatch(task -> fleet.countCopies(task, PhaseName.RUNNING) == 1
                                && fleet.countCopies(task, PhaseName.HALTED) == 0
                                && fleet.countCopies(task, PhaseName.RESTORING) == 0);
    }

    /** Shows that no damage is left that only a disk had hidden. */
    private void rebuildTasks() {
        environment.recorder().record(new Event.ResultsExact());
        environment.recorder().note("final rebuild", "every disk is lost");
        fleet.machines().forEach(machine -> machine.replaceDisk(StateDisk.createEmpty(environment.drawSeed())));
        if (!awaitOutcome()) {
            simulation.failProperty("NoDamageIsLeft", lastHaltReason + "; " + fleet.describeWorkers());
        }
        profile.incidents().stream()
                .flatMap(List::stream)
                .forEach(damage -> environment.recorder().note("exact after: " + damage, ""));
    }

    private IntStream streamTasks() {
        return IntStream.range(0, environment.scenario().taskCount());
    }
}
