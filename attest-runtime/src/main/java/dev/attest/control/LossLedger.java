package dev.attest.control;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What the operator has accepted since a task has halted. The final check of its resume prints all that this lacks.
 *
 * @param moveCheck empty unless the task's results were checked before the move of {@link HaltNote#MOVED}, which hides
 *     the state's positions
 */
public record LossLedger(List<Entry> losses, Optional<MoveCheck> moveCheck) {
    public static final LossLedger EMPTY = new LossLedger(List.of(), Optional.empty());

    /** A printed loss. {@code inputs} is empty if nothing bounds it. */
    public record Entry(String kind, List<InputRange> inputs) {}

    /** The options with which the operator has moved the positions. */
    public record MoveCheck(boolean mayRepeat, boolean maySkip, boolean isMatchConfirmed) {}

    public LossLedger withLosses(List<Entry> added) {
        return new LossLedger(
                Stream.concat(losses.stream(), added.stream()).distinct().toList(), moveCheck);
    }

    public LossLedger withMoveCheck(Optional<MoveCheck> value) {
        return new LossLedger(losses, value);
    }
}
