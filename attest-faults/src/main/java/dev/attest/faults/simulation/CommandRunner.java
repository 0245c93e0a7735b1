package dev.attest.faults.simulation;

import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.plan.AcceptanceRequiredException;
import dev.attest.plan.Plan;
import dev.attest.plan.RefusalException;
import dev.attest.recovery.Recovery;
import dev.attest.testkit.simulation.SimulatedTransactionLog;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Runs the commands of a recovery, and accepts their plans. Any command can crash, and is then run again. */
record CommandRunner(Environment environment, Fleet fleet, History history) {
    static final String RESTART_ADVICE = "restart the transaction coordinator";

    private static final int MAX_ACCEPTANCE_COUNT = 20;

    interface Command {
        void run(RecoverProcess process, Recovery recovery);
    }

    /** Accepts one plan at a time, and only after the command has run on every disk. */
    void recoverDisks(List<StateDisk> disks, Consumer<Plan> onAcceptance, Predicate<RefusalException> omitsDisk) {
        Set<String> acceptedHashes = new HashSet<>();
        for (int round = 0; round < MAX_ACCEPTANCE_COUNT && !disks.isEmpty(); round++) {
            List<Plan> plans = new ArrayList<>();
            for (StateDisk disk : List.copyOf(disks)) {
                try {
                    runUntilComplete("recover a disk", disk, acceptedHashes, (process, recovery) -> {
                        if (recovery.recoverDisk(StateDisk.DIRECTORY)) {
                            disks.remove(disk);
                        }
                    });
                } catch (AcceptanceRequiredException e) {
                    plans.add(e.getPlan());
                } catch (RefusalException e) {
                    if (!omitsDisk.test(e)) {
                        throw e;
                    }
                    disks.remove(disk);
                }
            }
            if (round > 0 && !plans.isEmpty()) {
                onAcceptance.accept(plans.get(0));
                acceptedHashes.add(plans.get(0).computeHash());
            }
        }
        if (!disks.isEmpty()) {
            throw new IllegalStateException("a disk is not recovered after " + MAX_ACCEPTANCE_COUNT + " rounds");
        }
    }

    private void runUntilComplete(String name, StateDisk disk, Set<String> acceptedHashes, Command command) {
        while (!runProcess(name, disk, acceptedHashes, command)) {
            environment.recorder().note("command repeated", name);
        }
    }

    void runCommand(String name, StateDisk disk, Command command, Consumer<Plan> onAcceptance) {
        Set<String> acceptedHashes = new HashSet<>();
        boolean isComplete = false;
        while (!isComplete) {
            try {
                isComplete = runProcess(name, disk, acceptedHashes, command);
            } catch (AcceptanceRequiredException e) {
                onAcceptance.accept(e.getPlan());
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
    boolean runProcess(String name, StateDisk disk, Set<String> acceptedHashes, Command command) {
        environment.recorder().note("command: " + name, "");
        RecoverProcess process = new RecoverProcess(environment, fleet, history, disk);
        process.setPublishedOffsets(environment.cluster().getGroupOffsets().entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().offset())));
        if (environment.scheduler().drawChance(0.5)) {
            process.scheduleCrash();
        }
        try {
            boolean isComplete = process.runCommand(acceptedHashes, recovery -> command.run(process, recovery));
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
