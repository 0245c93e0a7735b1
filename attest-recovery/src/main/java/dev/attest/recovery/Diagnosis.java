package dev.attest.recovery;

import dev.attest.audit.Tear;
import dev.attest.changelog.LogDamageException;
import dev.attest.control.ControlRecord.Halt;
import dev.attest.control.HaltCause;
import dev.attest.control.InputGrowth;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommittedRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Finds and prints what is halted. */
public final class Diagnosis {

    private Diagnosis() {}

    /** Returns whether anything is halted. */
    public static boolean printFindings(DamagedLog log) {
        List<String> changes = new ArrayList<>(Repin.listLogChanges(log));
        if (changes.isEmpty()) {
            Repin.listGrowthObjections(log)
                    .forEach(objection -> changes.add(objection + ". " + InputGrowth.ACCEPTANCE_ADVICE));
        }
        Repin.findGrownImportTopic(log).ifPresent(changes::add);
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
            log.printLine("If it shows a task that cannot load its snapshots, see 'attest restore'.");
        }
        return !halted.isEmpty() || !changes.isEmpty();
    }

    /**
     * Halts each of {@code tasks} that its next owner would halt, so that one recovery covers all damage. No worker may run,
     * because an owner repairs some of it without a halt.
     */
    static void haltDamagedTasks(DamagedLog log, List<Integer> tasks) {
        try (LogAudit audit = new LogAudit(log.getSource(), log.getControl(), log.getDescription())) {
            for (int task : tasks) {
                if (log.findCause(task) == null) {
                    findChangelogDamage(log, task)
                            .or(() -> Optional.ofNullable(audit.findHalt(task)))
                            .or(() -> findOutputDamage(log, task))
                            .ifPresent(log::addHalt);
                }
            }
        }
    }

    /** Reads only the changelog's end. A gap or a fork before that shows at the next rebuild. */
    private static Optional<Halt> findChangelogDamage(DamagedLog log, int task) {
        ChangelogSource source = log.getSource();
        try {
            long logStart = source.getOffsets(task).start();
            CommittedRecord last = source.findConfirmedCommit(task);
            source.openChangelog(task)
                    .checkLogStart(logStart, last == null ? null : last.record().getHeader());
            return Optional.empty();
        } catch (LogDamageException e) {
            return Optional.of(new Halt(task, String.valueOf(e.getMessage()), new HaltCause.BrokenChain()));
        }
    }

    private static Optional<Halt> findOutputDamage(DamagedLog log, int task) {
        Tear tear = log.findTear(task, log.getSource().getOffsets(task).end());
        return tear != null
                ? Optional.of(new Halt(task, tear.description(), new HaltCause.TornTransaction()))
                : log.findLostResults(task).stream()
                        .findFirst()
                        .map(loss -> loss.createException(task))
                        .map(finding -> new Halt(task, String.valueOf(finding.getMessage()), finding.getHaltCause()));
    }
}
