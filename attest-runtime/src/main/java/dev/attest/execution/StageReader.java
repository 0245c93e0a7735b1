package dev.attest.execution;

import dev.attest.runtime.Clock;
import dev.attest.runtime.Stall;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Moves the fetched records of a task's ordered stages into their {@link StageInput}s. */
final class StageReader {
    private final List<StageInput> inputs;
    private final Clock clock;
    private @Nullable PendingAnswerException wait;
    private long waitStartMs;

    StageReader(List<StageInput> inputs, Clock clock) {
        this.inputs = inputs;
        this.clock = clock;
    }

    List<StageInput> listInputs() {
        return inputs;
    }

    /** See {@link StageInput#readRecords}. */
    long runStep(long maxBytes, boolean maySpill) {
        if (wait != null && !wait.pollAnswer()) {
            return 0;
        }
        wait = null;
        long units = 0;
        try {
            for (StageInput input : inputs) {
                long readOffset = input.getReadOffset();
                long readUnits = input.readRecords(maxBytes, maySpill);
                // A transaction marker alone can release a watermark.
                units += readUnits == 0 && input.getReadOffset() != readOffset ? 1 : readUnits;
            }
        } catch (PendingAnswerException e) {
            wait = e;
            waitStartMs = clock.getMonotonicMs();
        }
        return units;
    }

    @Nullable
    Stall findStall(long nowMs) {
        return wait == null ? null : wait.toStall(nowMs - waitStartMs);
    }
}
