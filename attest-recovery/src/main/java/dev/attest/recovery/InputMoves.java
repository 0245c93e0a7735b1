package dev.attest.recovery;

import dev.attest.execution.HandoverState;
import dev.attest.execution.ReplayExpectation;
import dev.attest.log.InputGaps;
import dev.attest.plan.RefusalException;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Replaces an input position. The offsets in an input's attributes belong to the same topic ID and history as its
 * position, so they end where the new position leaves that history.
 */
final class InputMoves {
    private InputMoves() {}

    /**
     * Returns {@code progress} with the input partition {@code name} of {@code task} at {@code target}.
     *
     * @param keepsOffsets whether the current topic has the offsets of the former one
     * @throws IllegalStateException if an unfinished handover has offsets of a former topic
     */
    static InputProgress movePosition(
            InputProgress progress,
            String name,
            int task,
            InputPosition target,
            boolean keepsOffsets,
            ResultPolicy policy) {

        InputPosition position = Objects.requireNonNull(progress.positions().get(name));
        long offset = FormerPositions.getOriginalOffset(position);
        SortedMap<String, InputPosition> positions = new TreeMap<>(progress.positions());
        positions.put(name, target);
        InputProgress moved = progress.withPositions(positions);
        if ((FormerPositions.isFormer(position) && !keepsOffsets) || target.offset() < offset) {
            moved = FormerResults.removeSkippedRange(moved, name);
        }
        HandoverState handover = getHandover(progress, name);
        if (FormerPositions.isFormer(position) && !keepsOffsets) {
            ReplayExpectation expectation = ReplayExpectation.fromProgress(progress, name);
            boolean isVerified = expectation == null || expectation.describeDifference() == null;
            if (!policy.mayRepeat() && (!handover.isFinal() || offset < handover.endOffset() || !isVerified)) {
                throw new RefusalException("task " + task + " has not finished replaying the former topic "
                        + name + ": it is at offset " + offset + ", and results exist up to offset "
                        + handover.endOffset()
                        + " or beyond. Run 'move-input --keep-offsets' if the offsets are unchanged. Otherwise reset the"
                        + " application and repeat the cut-over, or pass --repeat-results");
            }
            moved = ReplayExpectation.replaceAttribute(moved, name, null);
            return InputGaps.limitGaps(HandoverState.NONE.replaceAttribute(moved, name), name, 0);
        }
        if (target.offset() >= offset) {
            return moved;
        }
        return InputGaps.limitGaps(
                handover.limitOffsets(target.offset()).replaceAttribute(moved, name), name, target.offset());
    }

    /** Returns the handover of {@code topic}, in the offsets that its position had before any mark. */
    static HandoverState getHandover(InputProgress progress, String topic) {
        SortedMap<String, InputPosition> positions = new TreeMap<>(progress.positions());
        positions.replaceAll((name, position) -> new InputPosition(FormerPositions.getOriginalOffset(position), -1));
        return HandoverState.fromProgress(progress.withPositions(positions), topic);
    }
}
