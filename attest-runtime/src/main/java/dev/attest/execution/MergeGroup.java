package dev.attest.execution;

import dev.attest.api.InputMode;
import dev.attest.runtime.Stall;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Inputs that are interleaved by timestamp. An unmerged input is a group by itself. */
final class MergeGroup {
    private final InputRunner<?, ?>[] inputs;
    private final PriorityGate[] gates;
    private final @Nullable ReplayGate replayGate;
    private final PlannedReplay[] plannedReplays;
    private @Nullable PendingAnswerException wait;
    private long waitStartMs;

    MergeGroup(List<InputRunner<?, ?>> inputs, List<InputRunner<?, ?>> allInputs) {
        this.inputs = inputs.toArray(InputRunner<?, ?>[]::new);
        List<PriorityGate> allGates = new ArrayList<>();
        for (InputRunner<?, ?> priority : allInputs) {
            for (InputRunner<?, ?> input : inputs) {
                if ((priority.getMode() == InputMode.PRIORITY && input.getMode() != InputMode.PRIORITY)
                        || (!priority.equals(input) && inputs.contains(priority))) {
                    allGates.add(new PriorityGate(priority, input));
                }
            }
        }
        gates = allGates.toArray(new PriorityGate[0]);
        replayGate = ReplayGate.createGate(allInputs);
        List<PlannedReplay> replays = new ArrayList<>();
        for (InputRunner<?, ?> input : allInputs) {
            if (input.getQueue().mayHavePlannedReplay()) {
                replays.add(input.getQueue().getPlannedReplay());
            }
        }
        plannedReplays = replays.toArray(new PlannedReplay[0]);
    }

    static List<MergeGroup> createGroups(List<InputRunner<?, ?>> inputs) {
        List<MergeGroup> groups = new ArrayList<>();
        groups.add(new MergeGroup(
                inputs.stream()
                        .filter(input -> input.getMode() == InputMode.MERGED)
                        .toList(),
                inputs));
        inputs.stream()
                .filter(input -> input.getMode() != InputMode.MERGED)
                .forEach(input -> groups.add(new MergeGroup(List.of(input), inputs)));
        return groups;
    }

    /** Returns the input whose first record is next, or null if there is none or an earlier one may be unfetched. */
    @Nullable
    InputRunner<?, ?> selectInput() {
        InputRunner<?, ?> earliest = null;
        for (InputRunner<?, ?> input : inputs) {
            InputQueue queue = input.getQueue();
            if (!queue.fill()) {
                if (!queue.isCaughtUp()) {
                    return null;
                }
            } else if (earliest == null
                    || input.getChecks().getMergeTimeMs() < earliest.getChecks().getMergeTimeMs()) {
                earliest = input;
            }
        }
        if (replayGate != null) {
            replayGate.checkReplay();
        }
        boolean defersPriority = false;
        for (PlannedReplay replay : plannedReplays) {
            defersPriority |= replay.pollFinalReplay();
            if (replay.needsRestart()) {
                return null;
            }
        }
        return earliest != null && pollGates(earliest, defersPriority) ? earliest : null;
    }

    /** Returns whether a record of a repartition topic waits for this group, or could. */
    boolean isNeededToDrain() {
        for (InputRunner<?, ?> input : inputs) {
            if (input.getMode() == InputMode.PRIORITY
                    || ((input.isManaged() || input.getChecks().isRepartitionStage())
                            && input.getQueue().fill())) {
                return true;
            }
        }
        return false;
    }

    void beginWait(PendingAnswerException cause, long nowMs) {
        wait = cause;
        waitStartMs = nowMs;
    }

    /** Returns whether the group waits for no answer. */
    boolean pollWait(TaskScope scope) {
        if (wait != null && wait.pollAnswer()) {
            scope.resumeStep(wait);
            wait = null;
        }
        return wait == null;
    }

    @Nullable
    Stall findStall(long nowMs) {
        return wait == null ? null : wait.toStall(nowMs - waitStartMs);
    }

    /** Returns whether a {@link ReplayGate} orders the inputs. */
    boolean isReplayActive() {
        return replayGate != null && replayGate.isActive();
    }

    private boolean pollGates(InputRunner<?, ?> input, boolean defersPriority) {
        if (isReplayActive()) {
            return Objects.requireNonNull(replayGate).admitFirstRecord(input);
        }
        if (defersPriority) {
            return input.getMode() != InputMode.PRIORITY;
        }
        boolean isAdmitted = true;
        for (PriorityGate gate : gates) {
            isAdmitted &= gate.admitFirstRecord(input);
        }
        return isAdmitted;
    }
}
