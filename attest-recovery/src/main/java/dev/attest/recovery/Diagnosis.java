package dev.attest.recovery;

import dev.attest.store.CommitHeader;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Prints what is halted. */
public final class Diagnosis {

    private Diagnosis() {}

    /** Returns whether anything is halted. */
    public static boolean printFindings(DamagedLog log) {
        List<String> changes = Repin.listLogChanges(log);
        changes.forEach(change -> log.printLine("Every task: " + change));

        List<Integer> halted = log.selectHalted(List.of());
        for (int partition : halted) {
            log.printLine("Task " + partition + ": "
                    + Objects.requireNonNull(log.getControl().getTask(partition).halt())
                            .reason());
            CommitHeader last = log.findLastCommit(partition);
            log.printLine(
                    last == null
                            ? "  The log has no readable last commit."
                            : "  The log ends with commit " + last.sequence() + ", input "
                                    + DamagedLog.formatPositions(last.progress()) + ".");
            var published = last == null ? Map.of() : log.findLaterPublishedOffsets(partition, last.progress());
            if (!published.isEmpty()) {
                log.printLine("  The task has once committed the later input positions " + published + ".");
            }
        }
        if (halted.isEmpty() && changes.isEmpty()) {
            log.printLine("No halt is published, and the topics match the identity records.");
            log.printLine("A disk or a processor can still halt one copy: 'attest status' shows those halts.");
        }
        return !halted.isEmpty() || !changes.isEmpty();
    }
}
