package dev.attest.faults.simulation;

import dev.attest.control.HaltCause;
import dev.attest.execution.ReplayExpectation;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.oracle.ResultOracle;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.plan.AcceptanceRequiredException;
import dev.attest.plan.Plan;
import dev.attest.plan.RefusalException;
import dev.attest.recovery.DamagedLog;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.Recovery;
import dev.attest.recovery.Repin;
import dev.attest.recovery.Reseed;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.recovery.SetAside;
import dev.attest.testkit.simulation.SimulatedTransactionLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * Follows docs/runbook.md without knowing the damage: recovers each disk, resumes the tasks, and accepts every plan. Any
 * command can crash, and is then run again.
 */
record Operator(Environment environment, Fleet fleet, History history, ResultOracle oracle) {
    private static final int MAX_ACCEPTANCE_COUNT = 20;
    static final String RESTART_ADVICE = "restart the transaction coordinator";

    /** Throws {@link RefusalException} if the commands have no plan. No worker may run. */
    void recoverApplication(List<Machine> machines, boolean isMirror) {
        List<StateDisk> disks =
                new ArrayList<>(machines.stream().map(Machine::getDisk).toList());
        Collections.shuffle(disks, new Random(environment.drawSeed()));
        tryCommandsOutOfOrder(disks);
        recoverDisks(disks);
        if (isMirror) {
            IntStream.range(0, environment.scenario().taskCount()).forEach(this::setPositions);
        }
        if (environment.bucket().isEnabled() && !isMirror && environment.workload() instanceof PaymentsWorkload) {
            runCommand(
                    "restore",
                    StateDisk.createEmpty(0),
                    recovery -> recovery.restoreTasks(environment.bucket().createSource(), StateDisk.DIRECTORY));
        } else {
            resumeTasks();
        }
    }

    /** Has no snapshot that this workload or cluster can use, so follows the advice to restore with an empty list. */
    private void resumeTasks() {
        repeatDifferingReplays();
        try {
            runCommand("resume", StateDisk.createEmpty(0), Recovery::resumeTasks);
        } catch (RefusalException e) {
            if (!String.valueOf(e.getMessage()).contains("attest restore --from")) {
                throw e;
            }
            runCommand(
                    "restore",
                    StateDisk.createEmpty(0),
                    recovery ->
                            recovery.restoreTasks(environment.bucket().createSource(List.of()), StateDisk.DIRECTORY));
        }
    }

    /** Follows the advice of a differing replay's plan, as after the correction of a setting. */
    private void repeatDifferingReplays() {
        List<Integer> tasks = environment.readHalts().entrySet().stream()
                .filter(halt -> halt.getValue().cause() instanceof HaltCause.DifferingReplay)
                .map(Map.Entry::getKey)
                .toList();
        if (tasks.isEmpty() || mayReplayDiffer()) {
            return;
        }
        runCommand(
                "resume a differing replay",
                StateDisk.createEmpty(0),
                recovery -> recovery.apply(log -> Resume.clearHalts(
                        log,
                        log.selectHalted(List.of()).stream()
                                .filter(tasks::contains)
                                .toList(),
                        ResultPolicy.EXACT)));
    }

    /** An input can replace a lost payment by one with the same ID, which gets another result. Nothing else excuses a differing replay. */
    private boolean mayReplayDiffer() {
        DamageProfile profile = environment.scenario().damage();
        return profile != null
                && profile.hasDamage(damage -> damage.target() == Damage.Target.INPUT
                        && (damage.operation() == Damage.Operation.TRUNCATE
                                || damage.operation() == Damage.Operation.DELETE));
    }

    /** Accepts one plan at a time, and only after the command has run on every disk. */
    private void recoverDisks(List<StateDisk> disks) {
        Set<String> acceptedHashes = new HashSet<>();
        for (int round = 0; round < MAX_ACCEPTANCE_COUNT && !disks.isEmpty(); round++) {
            List<Plan> plans = new ArrayList<>();
            for (StateDisk disk : List.copyOf(disks)) {
                try {
                    runUntilComplete("recover a disk", disk, acceptedHashes, recovery -> {
                        if (recovery.recoverDisk(StateDisk.DIRECTORY)) {
                            disks.remove(disk);
                        }
                    });
                } catch (AcceptanceRequiredException e) {
                    plans.add(e.getPlan());
                }
            }
            if (round > 0 && !plans.isEmpty()) {
                acceptedHashes.add(plans.get(0).computeHash());
            }
        }
        if (!disks.isEmpty()) {
            throw new IllegalStateException("a disk is not recovered after " + MAX_ACCEPTANCE_COUNT + " rounds");
        }
    }

    private void runUntilComplete(String name, StateDisk disk, Set<String> acceptedHashes, Consumer<Recovery> command) {
        while (!runProcess(name, disk, acceptedHashes, command)) {
            environment.recorder().note("command repeated", name);
        }
    }

    /** Without an acceptance, each must be refused or harmless. */
    private void tryCommandsOutOfOrder(List<StateDisk> disks) {
        while (environment.scheduler().drawChance(0.3)) {
            Consumer<DamagedLog> action = environment
                    .scheduler()
                    .drawElement(List.of(
                            Repin::replaceIdentity,
                            log -> Reseed.writeCopies(
                                    log, log.selectHalted(List.of()), StateDisk.DIRECTORY, ResultPolicy.EXACT),
                            log -> SetAside.moveCopies(log, List.of(), StateDisk.DIRECTORY, false),
                            log -> MoveInput.movePositions(
                                    log, log.selectHalted(List.of()), Map.of(), false, ResultPolicy.EXACT)));
            try {
                runProcess(
                        "out of order",
                        environment.scheduler().drawElement(disks),
                        Set.of(),
                        recovery -> recovery.apply(action));
            } catch (AcceptanceRequiredException | RefusalException e) {
                environment.recorder().note("command refused", String.valueOf(e.getMessage()));
            }
        }
    }

    /** The operator finds each offset from the task's last result. */
    private void setPositions(int task) {
        for (String topic : environment.getTopics().inputs().stream().sorted().toList()) {
            Map<String, Long> offsets = Map.of(topic, oracle.findProcessedEnd(new TopicPartition(topic, task)));
            try {
                runCommand(
                        "move-input",
                        StateDisk.createEmpty(0),
                        recovery -> recovery.apply(log -> {
                            if (log.selectHalted(List.of()).contains(task)) {
                                MoveInput.movePositions(log, List.of(task), offsets, false, ResultPolicy.EXACT);
                            }
                        }));
            } catch (IllegalArgumentException e) {
                // The task has no position in that topic.
                environment.recorder().note("command refused", String.valueOf(e.getMessage()));
            }
        }
    }

    private void runCommand(String name, StateDisk disk, Consumer<Recovery> command) {
        Set<String> acceptedHashes = new HashSet<>();
        boolean isComplete = false;
        while (!isComplete) {
            try {
                isComplete = runProcess(name, disk, acceptedHashes, command);
            } catch (AcceptanceRequiredException e) {
                if (!name.equals("restore")
                        && !mayReplayDiffer()
                        && e.getPlan().losses().stream()
                                .anyMatch(loss -> loss.description().contains(ReplayExpectation.HALT_PHRASE))) {
                    throw new IllegalStateException("a replay differs although no input has lost records", e);
                }
                if (!acceptedHashes.add(e.getPlan().computeHash()) || acceptedHashes.size() > MAX_ACCEPTANCE_COUNT) {
                    throw new IllegalStateException(
                            name + " still fails after " + acceptedHashes.size() + " acceptances", e);
                }
            }
        }
    }

    /** Follows the advice of a fence that times out, and returns false if no coordinator needs that. */
    boolean restartCoordinator() {
        SimulatedTransactionLog transactionLog = environment.cluster().getTransactionLog();
        boolean isNeeded = transactionLog.needsElection();
        if (isNeeded) {
            environment.recorder().note("coordinator restarted", "");
            transactionLog.moveCoordinator();
        }
        return isNeeded;
    }

    /** Returns false if the process has crashed, or must be repeated after {@link #restartCoordinator}. */
    private boolean runProcess(String name, StateDisk disk, Set<String> acceptedHashes, Consumer<Recovery> command) {
        environment.recorder().note("command: " + name, "");
        RecoverProcess process = new RecoverProcess(environment, fleet, history, disk);
        if (environment.scheduler().drawChance(0.5)) {
            process.scheduleCrash();
        }
        try {
            boolean isComplete = process.runCommand(acceptedHashes, command);
            if (!isComplete) {
                environment.recorder().note("crash in command: " + name, "");
            }
            return isComplete;
        } catch (RuntimeException e) {
            if (!String.valueOf(e.getMessage()).contains(RESTART_ADVICE) || !restartCoordinator()) {
                throw e;
            }
            return false;
        } finally {
            if (environment.scheduler().drawChance(0.5)) {
                disk.device().losePower();
            }
            disk.durableSequences().clear();
            environment.recorder().throwIfViolated();
        }
    }
}
