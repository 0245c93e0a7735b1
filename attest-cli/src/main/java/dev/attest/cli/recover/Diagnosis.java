package dev.attest.cli.recover;

import dev.attest.store.CommitHeader;
import java.util.List;
import java.util.Objects;

/** Prints what is halted, and the actions that apply. */
final class Diagnosis {
    private static final String OPTIONS = """

        Options (each takes --dry-run; docs/runbook.md says how to choose):
          set-aside --state-directory D   trust the log: move a stopped worker's contradicting copies away
          reseed --state-directory D      trust the disk: write a stopped worker's copies to the changelog
          move-input                      accept lost input: move positions into the range that the input has
          resume                          clear the halts, after one of the above or after restoring the log""";

    private Diagnosis() {}

    /** Returns whether anything is halted. */
    static boolean printFindings(DamagedLog log) {
        List<String> changes = Repin.listLogChanges(log);
        changes.forEach(change -> System.out.println("Every task: " + change));
        if (!changes.isEmpty()) {
            System.out.println(
                    "Option: create any missing topic, stop every worker, and run 'attest recover repin --dry-run'.");
        }
        List<Integer> halted = log.selectHalted(List.of());
        for (int partition : halted) {
            System.out.println("Task " + partition + ": "
                    + Objects.requireNonNull(log.getControl().getTask(partition).halt())
                            .reason());
            CommitHeader last = log.findLastCommit(partition);
            System.out.println(
                    last == null
                            ? "  The log has no readable last commit."
                            : "  The log ends with commit " + last.sequence() + ", input "
                                    + DamagedLog.formatPositions(last.progress()) + ".");
        }
        if (!halted.isEmpty()) {
            System.out.println(OPTIONS);
        } else if (changes.isEmpty()) {
            System.out.println("No halt is published, and the topics match the identity records.");
            System.out.println("A disk or a processor can still halt one copy: 'attest status' shows those halts.");
        }
        return !halted.isEmpty() || !changes.isEmpty();
    }
}
