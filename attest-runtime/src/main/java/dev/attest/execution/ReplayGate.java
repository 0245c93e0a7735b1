package dev.attest.execution;

import dev.attest.api.InputMode;
import dev.attest.changelog.LogDamageException;
import dev.attest.control.HaltCause;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Enforces a {@link ReplayExpectation}: orders the inputs during the replay, and admits no later record after a difference. */
final class ReplayGate {
    private final InputRunner<?, ?> replayedInput;
    private final List<InputRunner<?, ?>> priorityInputs;

    private ReplayGate(InputRunner<?, ?> replayedInput, List<InputRunner<?, ?>> inputs) {
        this.replayedInput = replayedInput;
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
        InputQueue queue = replayedInput.getQueue();
        ReplayExpectation expectation = queue.getExpectation();
        if (expectation == null || queue.isReplayingBelow(expectation.endOffset())) {
            return;
        }
        String difference = expectation.describeDifference();
        if (difference != null) {
            throw new LogDamageException(
                    new HaltCause.DifferingReplay(),
                    "the replay of topic " + replayedInput.getTopic() + " from offset "
                            + expectation.startOffset() + " to " + expectation.endOffset() + " "
                            + ReplayExpectation.HALT_PHRASE + ": " + difference
                            + ". The lost commits had another window, partitioner, import or reading of the brokers' clock."
                            + " Restore the settings and run 'attest recover resume' to repeat the replay, or accept its state"
                            + " with 'resume --repeat-results'");
        }
        if (pollPriorityInputs(expectation.order().offsetBeforeResults())) {
            queue.removeExpectation();
        }
    }

    /** Returns whether this gate replaces the {@link PriorityGate}s, which would wait for an input that it holds. */
    boolean isActive() {
        return replayedInput.getQueue().getExpectation() != null;
    }

    /** Returns whether the first record of {@code input} may be processed now. It follows {@link #checkReplay}. */
    boolean admitFirstRecord(InputRunner<?, ?> input) {
        ReplayExpectation expectation =
                Objects.requireNonNull(replayedInput.getQueue().getExpectation());
        boolean isReplaying = replayedInput.getQueue().isReplayingBelow(expectation.endOffset());
        long priorityOffset = expectation.order().offsetBeforeReplay();
        return input.equals(replayedInput)
                ? isReplaying && pollPriorityInputs(priorityOffset)
                : !isReplaying || input.getQueue().getFirstOffset() < priorityOffset;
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
