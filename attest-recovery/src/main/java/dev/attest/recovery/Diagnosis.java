package dev.attest.recovery;

import dev.attest.store.CommitHeader;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Prints what is halted, and the actions that apply. */
public final class Diagnosis {
    private static final String OPTIONS = """

        Options (each takes --dry-run; docs/runbook.md says how to choose):
          set-aside --state-directory D   trust the log: move a stopped worker's contradicting copies away
          reseed --state-directory D      trust the disk: write a stopped worker's copies to the changelog
          move-input                      accept lost input: move positions to the first unread record that remains
          complete-transaction            accept lost results: commit what remains of a torn transaction
          resume                          clear the halts, after one of the above or after restoring the log""";

    private Diagnosis() {}

    /** Returns whether anything is halted. */
    public static boolean printFindings(DamagedLog log) {
        List<String> changes = Repin.listLogChanges(log);
        changes.forEach(change -> log.printLine("Every task: " + change));
        if (!changes.isEmpty()) {
            log.printLine(
                    Repin.findRefusal(log)
                            .map(refusal -> "No action applies: " + refusal + ".")
                            .orElse(
                                    "Option: create any missing topic, stop every worker, and run 'attest recover repin --dry-run'."));
        }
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
        if (!halted.isEmpty()) {
            log.printLine(OPTIONS);
        } else if (changes.isEmpty()) {
            log.printLine("No halt is published, and the topics match the identity records.");
            log.printLine("A disk or a processor can still halt one copy: 'attest status' shows those halts.");
        }
        return !halted.isEmpty() || !changes.isEmpty();
    }
}
