package dev.attest.execution;

import dev.attest.api.InputMode;
import dev.attest.log.OffsetRange;
import dev.attest.runtime.Request;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the records of one input behind the earlier records of an {@link InputMode#PRIORITY} input. The end offset in a
 * fetch response cannot do that, because the response can be older than the record that waits (journal/import.md).
 */
final class PriorityGate {
    private final InputRunner<?, ?> priorityInput;
    private final InputRunner<?, ?> gatedInput;

    private @Nullable Request<OffsetRange> lookup;
    /** The records of {@link #gatedInput} below this offset were written before {@link #lookup} started. */
    private long coveredEndOffset;

    PriorityGate(InputRunner<?, ?> priorityInput, InputRunner<?, ?> gatedInput) {
        this.priorityInput = priorityInput;
        this.gatedInput = gatedInput;
    }

    /** Returns whether the first record of {@code input}, whose queue is not empty, may be processed now. */
    boolean admitFirstRecord(InputRunner<?, ?> input) {
        if (!input.equals(gatedInput) || !priorityInput.hasPriority()) {
            return true;
        }
        if (lookup == null || input.getQueue().getFirstOffset() >= coveredEndOffset) {
            coveredEndOffset = input.getQueue().getEndOffset();
            lookup = priorityInput.getQueue().requestOffsets();
        }
        // Batches without records move the position but cause no further step.
        priorityInput.getQueue().fill();
        return lookup.poll()
                && priorityInput.getQueue().getPosition().offset()
                        >= lookup.getResult().end();
    }
}
