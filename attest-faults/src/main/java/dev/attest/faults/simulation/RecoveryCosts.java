package dev.attest.faults.simulation;

import dev.attest.control.ControlRecord;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.oracle.PrintedLosses;
import dev.attest.faults.simulation.oracle.ResultOracle;
import java.util.Set;
import java.util.TreeSet;

/** Counts the runs in which a halt or an acceptance has cost an operator's time although no result was at risk. */
final class RecoveryCosts {
    /** These delete only evidence. A halt without any damage fails the run instead. */
    private static final Set<String> LOSSLESS_KINDS = Set.of("TRIM_OUTPUT", "TRIM_HEARTBEAT", "TRUNCATE_HEARTBEAT");

    private final Set<String> acceptedKinds = new TreeSet<>();
    private boolean hasHalt;
    private boolean hasLoss;

    void observeEvent(Event event) {
        if (event instanceof Event.LogDamaged damaged) {
            hasLoss |= !LOSSLESS_KINDS.contains(damaged.kind());
        } else if (event instanceof Event.ControlAppended appended) {
            hasHalt |= appended.record() instanceof ControlRecord.Halt;
        } else if (event instanceof Event.Noted noted && noted.name().equals(RecoverProcess.PRINTED_LINE)) {
            PrintedLosses.describeKind(noted.detail()).ifPresent(acceptedKinds::add);
        }
    }

    /** Adds the counts of a run that has ended. An acceptance is needless if the results are exact without any. */
    void recordCounts(Recorder recorder, ResultOracle oracle) {
        recorder.note("runs: recovered or intact", "");
        if (hasHalt) {
            recorder.note(hasLoss ? "runs: halt after a loss" : "runs: halt after a loss of evidence only", "");
        }
        if (!acceptedKinds.isEmpty()) {
            boolean isNeedless = oracle.findInexactTasks().isEmpty();
            recorder.note(isNeedless ? "runs: needless acceptance" : "runs: needed acceptance", "");
            if (isNeedless) {
                acceptedKinds.forEach(kind -> recorder.note("runs: needless acceptance of " + kind, ""));
            }
        }
    }
}
