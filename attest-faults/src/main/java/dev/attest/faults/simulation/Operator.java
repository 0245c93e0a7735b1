package dev.attest.faults.simulation;

import dev.attest.control.HaltCause;
import dev.attest.execution.ReplayExpectation;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.oracle.ResultOracle;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.plan.AcceptanceRequiredException;
import dev.attest.plan.RefusalException;
import dev.attest.recovery.DamagedLog;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.Recovery;
import dev.attest.recovery.Repin;
import dev.attest.recovery.Reseed;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.recovery.SetAside;
import java.util.ArrayList;
import java.util.Collections;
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

    /** Throws {@link RefusalException} if the commands have no plan. No worker may run. */
    void recoverApplication(List<Machine> machines, boolean isMirror) {
        List<StateDisk> disks =
                new ArrayList<>(machines.stream().map(Machine::getDisk).toList());
        Collections.shuffle(disks, new Random(environment.drawSeed()));
        tryCommandsOutOfOrder(disks);
        getRunner().recoverDisks(disks, plan -> {}, refusal -> false);
        if (isMirror) {
            // A disk without a copy has not done that.
            runCommand("repin", StateDisk.createEmpty(0), Recovery::pinTopics);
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
                getRunner()
                        .runProcess(
                                "out of order",
                                environment.scheduler().drawElement(disks),
                                Set.of(),
                                (process, recovery) -> recovery.apply(action));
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
                moveInput(task, offsets, ResultPolicy.EXACT);
            } catch (IllegalArgumentException e) {
                // The task has no position in that topic.
                environment.recorder().note("command refused", String.valueOf(e.getMessage()));
            } catch (RefusalException e) {
                if (!String.valueOf(e.getMessage()).contains("has not finished replaying the former topic")) {
                    throw e;
                }
                moveInput(task, offsets, new ResultPolicy(/* mayRepeat= */ true, false, false));
            }
        }
    }

    private void moveInput(int task, Map<String, Long> offsets, ResultPolicy policy) {
        runCommand(
                "move-input",
                StateDisk.createEmpty(0),
                recovery -> recovery.apply(log -> {
                    if (log.selectHalted(List.of()).contains(task)) {
                        MoveInput.movePositions(log, List.of(task), offsets, false, policy);
                    }
                }));
    }

    private void runCommand(String name, StateDisk disk, Consumer<Recovery> command) {
        getRunner().runCommand(name, disk, (process, recovery) -> command.accept(recovery), plan -> {
            if (!name.equals("restore")
                    && !mayReplayDiffer()
                    && plan.losses().stream()
                            .anyMatch(loss -> loss.description().contains(ReplayExpectation.HALT_PHRASE))) {
                throw new IllegalStateException(
                        "a replay differs although no input has lost records: " + plan.losses());
            }
        });
    }

    CommandRunner getRunner() {
        return new CommandRunner(environment, fleet, history);
    }
}
