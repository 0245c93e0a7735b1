package dev.attest.execution;

import dev.attest.api.InputMode;

/**
 * Keeps the records of one input behind the earlier records of an {@link InputMode#PRIORITY} input, or of a merged input
 * that seems idle. The end offset in a fetch response cannot do that, because the response can be older than the record that waits (journal/import.md).
 */
final class PriorityGate {
    private final InputRunner<?, ?> priorityInput;
    private final InputRunner<?, ?> gatedInput;

    private final CoveringRequest<Long> endOffset;

    PriorityGate(InputRunner<?, ?> priorityInput, InputRunner<?, ?> gatedInput) {
        this.priorityInput = priorityInput;
        this.gatedInput = gatedInput;
        endOffset = new CoveringRequest<>(
                gatedInput.getQueue(), "the end of topic " + priorityInput.getTopic(), priorityInput::requestEndOffset);
    }

    /** Returns whether the first record of {@code input}, whose queue is not empty, may be processed now. */
    boolean admitFirstRecord(InputRunner<?, ?> input) {
        if (!input.equals(gatedInput) || !isActive()) {
            return true;
        }
        long end = endOffset.requireAnswer();
        // Batches without records move the position but cause no further step.
        if (priorityInput.getMode() == InputMode.PRIORITY) {
            priorityInput.getQueue().fill();
        }
        return Math.max(0, priorityInput.getQueue().getPosition().offset()) >= end;
    }

    private boolean isActive() {
        return priorityInput.getMode() == InputMode.PRIORITY
                ? priorityInput.hasPriority()
                : priorityInput.getQueue().isEmpty();
    }
}
