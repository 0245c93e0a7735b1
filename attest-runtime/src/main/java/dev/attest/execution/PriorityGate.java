package dev.attest.execution;

import dev.attest.api.InputMode;

/**
 * Keeps the records of one input behind the earlier records of an {@link InputMode#PRIORITY} input, or of a merged input
 * that seems idle. The end offset in a fetch response cannot do that, because the response can be older than the record that waits (journal/import.md).
 */
final class PriorityGate {
    private final InputRunner<?, ?> priorityInput;
    private final boolean isMerged;

    private final CoveringRequest<Long> endOffset;

    /** {@code isMerged} says that both inputs are in one {@link MergeGroup}. */
    PriorityGate(InputRunner<?, ?> priorityInput, InputRunner<?, ?> gatedInput, boolean isMerged) {
        this.priorityInput = priorityInput;
        this.isMerged = isMerged;
        endOffset = new CoveringRequest<>(
                gatedInput.getQueue(),
                "the end of "
                        + (priorityInput.isAdded()
                                ? priorityInput.getQueue().getPartition()
                                : "topic " + priorityInput.getTopic()),
                isMerged ? () -> priorityInput.getQueue().requestEndOffset(null) : priorityInput::requestEndOffset);
    }

    /** Returns whether the first record of the gated input, whose queue is not empty, may be processed now. */
    boolean admitFirstRecord() {
        if (!isActive()) {
            return true;
        }
        long end = endOffset.requireAnswer();
        // Batches without records move the position but cause no further step.
        if (!isMerged) {
            priorityInput.getQueue().fill();
            if (priorityInput.getBinding().isTable()) {
                // The record that has replaced a compacted one can follow that end.
                end = Math.max(
                        end, priorityInput.getQueue().getFreshness().getGaps().getEndOffset());
            }
        }
        return Math.max(0, priorityInput.getQueue().getPosition().offset()) >= end;
    }

    boolean isMerged() {
        return isMerged;
    }

    private boolean isActive() {
        return isMerged ? priorityInput.getQueue().isEmpty() : priorityInput.hasPriority();
    }
}
