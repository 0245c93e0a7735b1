package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.payments.PaymentResults;
import dev.attest.recovery.DamagedLog;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.Repin;
import dev.attest.recovery.Reseed;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.recovery.SetAside;
import dev.attest.store.CommitPoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/**
 * Follows docs/runbook.md after damage to the log. A command can crash, and is then run again. Beforehand the operator
 * tries commands out of order, which must be refused or harmless.
 */
record Operator(Environment environment, Fleet fleet, History history) {
    private enum Action {
        REPIN,
        RESEED,
        SET_ASIDE,
        MOVE_INPUT,
        KEEP_OFFSETS,
        SET_OFFSETS,
        RESUME
    }

    /** Returns whether the steps for {@code damage} need the workers stopped. */
    boolean needsStoppedWorkers(LogDamage damage) {
        return !listSteps(damage).equals(List.of(Action.MOVE_INPUT));
    }

    void followRunbook(LogDamage damage) {
        List<Action> steps = listSteps(damage);
        if (needsStoppedWorkers(damage)) {
            tryOtherActions(damage);
        }
        steps.forEach(this::runAction);
        environment
                .recorder()
                .record(new Event.LogRepaired(damage == LogDamage.RECREATED_CONTROL_TOPIC
                        || damage == LogDamage.RECREATED_CHANGELOG_AND_CONTROL_TOPIC));
        runAction(Action.RESUME);
    }

    private List<Action> listSteps(LogDamage damage) {
        return switch (damage) {
            case LOST_CHANGELOG_TAIL,
                    LOST_COMMITS_AND_RESULTS,
                    REPLACED_LAST_COMMIT,
                    FORKED_CHANGELOG,
                    FOREIGN_CHANGELOG_RECORD ->
                history.hasLostResults() ? List.of(Action.SET_ASIDE) : List.of(Action.RESEED, Action.SET_ASIDE);
            case TRIMMED_CHANGELOG, CHANGELOG_TRIMMED_UNDER_OWNER -> List.of(Action.RESEED);
            case RECREATED_CHANGELOG, RECREATED_CHANGELOG_AND_INPUT ->
                List.of(Action.REPIN, Action.RESEED, Action.SET_ASIDE);
            case MIRRORED_CLUSTER -> List.of(Action.REPIN, Action.RESEED, Action.SET_ASIDE, Action.SET_OFFSETS);
            case RECREATED_CONTROL_TOPIC -> List.of(Action.REPIN, Action.KEEP_OFFSETS);
            case RECREATED_INPUT -> List.of(Action.REPIN);
            case LOST_INPUT_TAIL, TRIMMED_INPUT -> List.of(Action.MOVE_INPUT);
            case RECREATED_CHANGELOG_AND_CONTROL_TOPIC ->
                List.of(Action.REPIN, Action.RESEED, Action.SET_ASIDE, Action.KEEP_OFFSETS);
            case ADDED_INPUT_PARTITION, LOST_TAIL_WITHOUT_CHECKPOINT ->
                throw new IllegalArgumentException("the simulation has no steps for " + damage);
        };
    }

    /** Leaves out the choice between the log and the disks after lost commits, which only the results can decide. */
    private void tryOtherActions(LogDamage damage) {
        List<Action> actions =
                new ArrayList<>(List.of(Action.REPIN, Action.RESEED, Action.SET_ASIDE, Action.MOVE_INPUT));
        switch (damage) {
            case LOST_CHANGELOG_TAIL, LOST_COMMITS_AND_RESULTS, REPLACED_LAST_COMMIT ->
                actions.remove(history.hasLostResults() ? Action.RESEED : Action.SET_ASIDE);
            default -> {}
        }
        while (environment.scheduler().drawChance(0.6)) {
            try {
                runAction(environment.scheduler().drawElement(actions));
            } catch (IllegalStateException e) {
                environment.recorder().note("recover refused", String.valueOf(e.getMessage()));
            }
        }
    }

    private void runAction(Action action) {
        List<Machine> machines = new ArrayList<>(
                fleet.machines().subList(0, environment.scenario().workerCount()));
        Collections.shuffle(machines, new Random(environment.drawSeed()));
        boolean isForEachDisk = action == Action.RESEED || action == Action.SET_ASIDE;
        for (Machine machine : isForEachDisk ? machines : machines.subList(0, 1)) {
            runCommand(action, isForEachDisk ? machine.getDisk() : StateDisk.createEmpty(0));
        }
    }

    private void runCommand(Action action, StateDisk disk) {
        Set<String> repairMessages = new HashSet<>();
        while (true) {
            environment.recorder().note("recover: " + action, "");
            RecoverProcess process = new RecoverProcess(environment, fleet, history, disk);
            if (environment.scheduler().drawChance(0.6)) {
                process.scheduleCrash();
            }
            boolean isComplete;
            try {
                isComplete = process.runAction(log -> callAction(action, log));
            } catch (IllegalStateException e) {
                // The message names the task, so each task permits one repetition.
                String message = String.valueOf(e.getMessage());
                if (!message.startsWith("the action was planned before the repair") || !repairMessages.add(message)) {
                    throw e;
                }
                continue;
            }
            if (environment.scheduler().drawChance(0.5)) {
                disk.device().losePower();
            }
            environment.recorder().throwIfViolated();
            if (isComplete) {
                break;
            }
            environment.recorder().note("crash in recover: " + action, "");
        }
        if (action == Action.SET_ASIDE || action == Action.RESEED) {
            disk.durableSequences().clear();
        }
    }

    private void callAction(Action action, DamagedLog log) {
        List<Integer> halted = log.selectHalted(List.of());
        switch (action) {
            case REPIN -> Repin.replaceIdentity(log);
            case RESEED -> Reseed.writeCopies(log, halted, StateDisk.DIRECTORY, getPolicy());
            case SET_ASIDE -> SetAside.moveCopies(log, List.of(), StateDisk.DIRECTORY, false);
            case MOVE_INPUT, KEEP_OFFSETS ->
                MoveInput.movePositions(log, halted, Map.of(), action == Action.KEEP_OFFSETS, getPolicy());
            case SET_OFFSETS -> halted.forEach(partition -> setOffsets(log, partition));
            case RESUME -> Resume.clearHalts(log, halted, getPolicy());
        }
    }

    /** The operator finds each offset from the task's last result. */
    private void setOffsets(DamagedLog log, int partition) {
        CommitPoint last = Objects.requireNonNull(history.getLastCommit(partition));
        for (String topic : last.header().progress().positions().keySet()) {
            Map<String, Long> offsets = Map.of(topic, history.getFirstUnprocessed(topic, partition));
            try {
                MoveInput.movePositions(log, List.of(partition), offsets, false, getPolicy());
            } catch (IllegalStateException e) {
                String gap = describeTrailingGap(topic, partition);
                if (gap == null || !String.valueOf(e.getMessage()).matches(gap)) {
                    throw e;
                }
                environment.recorder().note("recover: --results-match for a gap after the last result", "");
                MoveInput.movePositions(log, List.of(partition), offsets, false, new ResultPolicy(false, false, true));
            }
        }
    }

    /**
     * Returns a pattern of the only refusal that a complete mirror can cause, or null if it is not justified. The former
     * position must be past the last result, with a further record in the mirror. The mirror lacks the transaction markers
     * in between, so the command cannot exclude that this record is in the state and only its result is missing.
     */
    private @Nullable String describeTrailingGap(String topic, int partition) {
        if (!(environment.workload() instanceof PaymentsWorkload)
                || !environment.listExternalInputs().contains(topic)
                || environment
                        .getPartition(topic, partition)
                        .readCommitted(history.getFirstUnprocessed(topic, partition))
                        .isEmpty()) {
            return null;
        }
        long resultsEnd =
                environment.getPartition(environment.getTopics().outputs().get(0), partition).readCommitted(0).stream()
                        .reduce((first, second) -> second)
                        .map(result -> PaymentResults.RESULT_PATTERN.matcher(new String(result.value(), UTF_8)))
                        .filter(Matcher::matches)
                        .map(matcher -> Long.parseLong(matcher.group("offset")) + 1)
                        .orElse(0L);
        CommitPoint last = Objects.requireNonNull(history.getLastCommit(partition));
        // The two highest bits mark a position of a former topic.
        long position =
                Objects.requireNonNull(last.header().progress().positions().get(topic))
                                .offset()
                        % (1L << 61);
        return position > resultsEnd
                ? ".* its results, which end at offset " + resultsEnd + " .* --results-match .* up to offset "
                        + position
                : null;
    }

    /** The commands read the results of the payments job themselves. */
    private ResultPolicy getPolicy() {
        return new ResultPolicy(false, false, !(environment.workload() instanceof PaymentsWorkload));
    }
}
