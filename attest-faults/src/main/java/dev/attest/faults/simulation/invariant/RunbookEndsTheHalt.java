package dev.attest.faults.simulation.invariant;

import dev.attest.control.ControlRecord;
import dev.attest.faults.simulation.history.Event;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** After the runbook's steps, no copy finds damage again. */
public final class RunbookEndsTheHalt implements Invariant {
    /** The resume adds these notes to a halt before it clears it. */
    private static final String NOTE_PATTERN = " \\[(input moved|state of commit \\d+, hash \\w+, changelog [\\w-]+)]";

    private final Map<String, String> reasons = new HashMap<>();
    private boolean isRepaired;

    @Override
    public void check(Event event) {
        isRepaired |= event instanceof Event.LogRepaired;
        if (event instanceof Event.ControlAppended appended) {
            String previous = reasons.remove(appended.key());
            if (appended.record() instanceof ControlRecord.Halt halt) {
                reasons.put(appended.key(), halt.reason());
                boolean isNote = previous != null && halt.reason().matches(Pattern.quote(previous) + NOTE_PATTERN);
                Invariant.require(!isRepaired || isNote, () -> "the operator has followed the runbook");
            }
        }
    }
}
