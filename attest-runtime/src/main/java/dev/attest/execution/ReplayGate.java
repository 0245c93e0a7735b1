package dev.attest.execution;

import dev.attest.api.InputMode;
import dev.attest.changelog.LogDamageException;
import dev.attest.control.HaltCause;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Enforces the {@link ReplayExpectation}s of one input's partitions: orders the inputs during the replay, and admits no later record after a difference. */
final class ReplayGate {
    /** All partitions of the replayed input. */
    private final List<InputRunner<?, ?>> partitions;

    private final List<ReplayOrder.Run> runs;
    private final List<InputRunner<?, ?>> priorityInputs;

    private int runIndex;

    private ReplayGate(InputRunner<?, ?> replayedInput, List<InputRunner<?, ?>> inputs) {
        partitions = MergeGroup.listPartitions(replayedInput, inputs);
        runs = partitions.size() == 1
                ? List.of()
                : replayedInput.getQueue().readReplayOrder().runs();
        priorityInputs = inputs.stream()
                .filter(input -> input.getMode() == InputMode.PRIORITY)
                .toList();
    }

    /** Returns null if none of {@code inputs} has an expectation. */
    static @Nullable ReplayGate createGate(List<InputRunner<?, ?>> inputs) {
        for (InputRunner<?, ?> input : inputs) {
            if (input.getQueue().getExpectation() != null) {
                return new ReplayGate(input, inputs);
            }
        }
        return null;
    }

    /**
     * Compares a complete replay, and removes the expectation once it is met.
     *
     * @throws LogDamageException if the replay has not reproduced the committed results
     */
    void checkReplay() {
        ReplayExpectation first = findExpectation();
        if (first == null || isReplaying()) {
            return;
        }
        partitions.forEach(ReplayGate::compareResults);
        if (pollPriorityInputs(first.order().offsetBeforeResults())) {
            partitions.forEach(partition -> partition.getQueue().removeExpectation());
        }
    }

    private static void compareResults(InputRunner<?, ?> partition) {
        ReplayExpectation expectation = partition.getQueue().getExpectation();
        if (expectation == null) {
            return;
        }
        String difference = expectation.describeDifference();
        if (difference != null) {
            throw new LogDamageException(
                    new HaltCause.DifferingReplay(),
                    "the replay of topic " + partition.getName() + " from offset "
                            + expectation.startOffset() + " to " + expectation.endOffset() + " "
                            + ReplayExpectation.HALT_PHRASE + ": " + difference
                            + ". The lost commits had another window, partitioner, import or reading of the brokers' clock."
                            + " Restore the settings and run 'attest recover resume' to repeat the replay, or accept its state"
                            + " with 'resume --repeat-results'");
        }
    }

    /** Returns whether this gate replaces the {@link PriorityGate}s, which would wait for an input that it holds. */
    boolean isActive() {
        return findExpectation() != null;
    }

    /** All expectations have the same {@link ReplayExpectation#order}. */
    private @Nullable ReplayExpectation findExpectation() {
        for (InputRunner<?, ?> partition : partitions) {
            if (partition.getQueue().getExpectation() != null) {
                return partition.getQueue().getExpectation();
            }
        }
        return null;
    }

    private boolean isReplaying() {
        for (InputRunner<?, ?> partition : partitions) {
            if (partition.getQueue().isReplayingExpectation()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the replay's next record is in another partition of the same input. */
    boolean precedesPartition(InputRunner<?, ?> input) {
        if (partitions.size() == 1 || !partitions.contains(input) || !isReplaying()) {
            return false;
        }
        for (; runIndex < runs.size(); runIndex++) {
            ReplayOrder.Run run = runs.get(runIndex);
            for (InputRunner<?, ?> partition : partitions) {
                InputQueue queue = partition.getQueue();
                if (queue.getPartition().partition() == run.partition()
                        && queue.isReplayingExpectation()
                        && queue.isReplayingBelow(run.endOffset())) {
                    return !partition.equals(input);
                }
            }
        }
        return !input.getQueue().isReplayingExpectation();
    }

    /** Returns whether the first record of {@code input} may be processed now. It follows {@link #checkReplay}. */
    boolean admitFirstRecord(InputRunner<?, ?> input) {
        long priorityOffset = Objects.requireNonNull(findExpectation()).order().offsetBeforeReplay();
        return partitions.contains(input)
                ? input.getQueue().isReplayingExpectation()
                        && !precedesPartition(input)
                        && pollPriorityInputs(priorityOffset)
                : !isReplaying() || input.getQueue().getFirstOffset() < priorityOffset;
    }

    /** Returns whether the priority inputs have no unprocessed record below {@code offset}. */
    private boolean pollPriorityInputs(long offset) {
        for (InputRunner<?, ?> input : priorityInputs) {
            InputQueue queue = input.getQueue();
            // The topic can have been recreated, and then ends below the offset.
            if (queue.fill() ? queue.getFirstOffset() < offset : !queue.hasReached(offset) && !queue.isCaughtUp()) {
                return false;
            }
        }
        return true;
    }
}
