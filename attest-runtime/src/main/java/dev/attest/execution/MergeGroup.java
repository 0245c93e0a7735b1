package dev.attest.execution;

import dev.attest.api.InputMode;
import dev.attest.runtime.Stall;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Input partitions that are interleaved by timestamp. Those of an unmerged input are a group by themselves. */
final class MergeGroup {
    private final InputRunner<?, ?>[] inputs;

    /** The gates of each of the {@link #inputs}. */
    private final PriorityGate[][] gates;

    private final @Nullable ReplayGate replayGate;
    private final PlannedReplay[] plannedReplays;

    /** The {@link #inputs} that have unread records before their start position. */
    private final List<InputRunner<?, ?>> lookbackInputs;

    private @Nullable Predicate<InputRunner<?, ?>> hold;
    private @Nullable PendingAnswerException wait;
    private long waitStartMs;

    MergeGroup(List<InputRunner<?, ?>> inputs, List<InputRunner<?, ?>> allInputs) {
        this.inputs = inputs.toArray(InputRunner<?, ?>[]::new);
        gates = new PriorityGate[inputs.size()][];
        for (int index = 0; index < gates.length; index++) {
            gates[index] = createGates(inputs.get(index), inputs, allInputs);
        }
        replayGate = ReplayGate.createGate(allInputs);
        lookbackInputs = new ArrayList<>(inputs);
        List<PlannedReplay> replays = new ArrayList<>();
        for (InputRunner<?, ?> input : allInputs) {
            if (input.getQueue().mayHavePlannedReplay()) {
                replays.add(input.getQueue().getPlannedReplay());
            }
        }
        plannedReplays = replays.toArray(new PlannedReplay[0]);
    }

    private static PriorityGate[] createGates(
            InputRunner<?, ?> input, List<InputRunner<?, ?>> group, List<InputRunner<?, ?>> allInputs) {
        List<PriorityGate> created = new ArrayList<>();
        for (InputRunner<?, ?> other : allInputs) {
            if (other.getMode() == InputMode.PRIORITY && input.getMode() != InputMode.PRIORITY) {
                created.add(new PriorityGate(other, input, /* isMerged= */ false));
            } else if (!other.equals(input) && group.contains(other)) {
                created.add(new PriorityGate(other, input, /* isMerged= */ true));
            }
        }
        return created.toArray(new PriorityGate[0]);
    }

    /** Returns the runners of all partitions of the topic of {@code input}. */
    static List<InputRunner<?, ?>> listPartitions(InputRunner<?, ?> input, List<InputRunner<?, ?>> allInputs) {
        return allInputs.stream()
                .filter(other -> other.getTopic().equals(input.getTopic()))
                .toList();
    }

    static List<MergeGroup> createGroups(List<InputRunner<?, ?>> inputs) {
        List<MergeGroup> groups = new ArrayList<>();
        groups.add(new MergeGroup(
                inputs.stream()
                        .filter(input -> input.getMode() == InputMode.MERGED)
                        .toList(),
                inputs));
        inputs.stream()
                .filter(input -> input.getMode() != InputMode.MERGED && !input.isAdded())
                .forEach(input -> groups.add(new MergeGroup(listPartitions(input, inputs), inputs)));
        return groups;
    }

    /** Makes the other inputs pass those for which {@code condition} is true. */
    void setHold(Predicate<InputRunner<?, ?>> condition) {
        hold = condition;
    }

    /** Returns the input whose first record is next, or null if there is none or an earlier one may be unfetched. */
    @Nullable
    InputRunner<?, ?> selectInput() {
        return selectInput(null);
    }

    /** Like {@link #selectInput()}, among the inputs that {@code erasure} does not hold. */
    @Nullable
    InputRunner<?, ?> selectInput(@Nullable ErasurePosition erasure) {
        if (!lookbackInputs.isEmpty()) {
            lookbackInputs.removeIf(input -> !input.getQueue().hasUnreadLookback());
        }
        int earliest = -1;
        for (int index = 0; index < inputs.length; index++) {
            InputRunner<?, ?> input = inputs[index];
            if (replayGate != null && replayGate.precedesPartition(input)) {
                continue;
            }
            InputQueue queue = input.getQueue();
            if (!queue.fill()) {
                if (!queue.isCaughtUp()) {
                    return null;
                }
            } else if (!isHeld(input, erasure)
                    && !awaitsLookback(input, erasure)
                    && (earliest < 0
                            || input.getChecks().getMergeTimeMs()
                                    < inputs[earliest].getChecks().getMergeTimeMs())) {
                earliest = index;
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
        return earliest >= 0 && pollGates(earliest, defersPriority) ? inputs[earliest] : null;
    }

    private boolean isHeld(InputRunner<?, ?> input, @Nullable ErasurePosition erasure) {
        return (erasure != null && erasure.holdsInput(input)) || (hold != null && hold.test(input));
    }

    /**
     * Returns whether the first record of {@code input} follows the start, and another partition of its topic has a record
     * before the start that can go now. Whatever their timestamps are, the former can be a retry of the latter.
     */
    private boolean awaitsLookback(InputRunner<?, ?> input, @Nullable ErasurePosition erasure) {
        if (lookbackInputs.isEmpty() || input.getQueue().hasUnreadLookback() || isReplayActive()) {
            return false;
        }
        return lookbackInputs.stream()
                .anyMatch(other -> other.getTopic().equals(input.getTopic())
                        && other.getQueue().fill()
                        && other.getQueue().hasUnreadLookback()
                        && !isHeld(other, erasure));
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

    private boolean pollGates(int index, boolean defersPriority) {
        InputRunner<?, ?> input = inputs[index];
        if (isReplayActive()) {
            return Objects.requireNonNull(replayGate).admitFirstRecord(input);
        }
        if (defersPriority && input.getMode() == InputMode.PRIORITY) {
            return false;
        }
        boolean isAdmitted = true;
        PendingAnswerException pending = null;
        for (PriorityGate gate : gates[index]) {
            try {
                isAdmitted &= (defersPriority && !gate.isMerged()) || gate.admitFirstRecord();
            } catch (PendingAnswerException e) {
                // The other gates send their requests meanwhile.
                pending = e;
            }
        }
        if (pending != null) {
            throw pending;
        }
        return isAdmitted;
    }
}
