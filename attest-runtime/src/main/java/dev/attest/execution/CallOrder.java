package dev.attest.execution;

import dev.attest.program.TimeReport;
import dev.attest.runtime.Stall;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides which call one task makes next. */
interface CallOrder {
    /** Runs a slice of each kind of work that is due, and returns whether there was any. */
    boolean runSlices();

    /** Returns the stages whose records the task does not process by offset. */
    List<StageInput> listStageInputs();

    /** Returns the waits for an answer. */
    List<Stall> listWaits(long nowMs);

    /** Returns why a call waits for time to advance, or null. */
    default @Nullable Stall findTimeStall() {
        return null;
    }

    /** Returns the lowest stream time of a further call. */
    long getMinCallTimeMs();

    /** Precedes a commit, and returns its report. The promises in it apply from now on. */
    @Nullable
    TimeReport prepareCommit(Map<String, String> attributes);
}
