package dev.attest.recovery;

import dev.attest.audit.ConfirmedPositionCheck;
import dev.attest.control.ControlRecord.ConfirmedPosition;
import dev.attest.control.RecoveryState.StateSource;
import dev.attest.plan.Loss;
import dev.attest.store.CommitHeader;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compares a halted task's state with the last import that a command has confirmed. */
final class ConfirmedImports {
    private ConfirmedImports() {}

    /** Adds the loss of an import that neither the state at {@code last} nor the import topic has. */
    static void checkState(DamagedLog log, int task, @Nullable CommitHeader last, ResultPolicy policy) {
        ConfirmedPosition confirmed = findLostPosition(log, task);
        if (confirmed != null && (last == null || !hasPosition(log, last, confirmed))) {
            log.addLoss(
                    Loss.Kind.MISSING_IMPORTS,
                    task,
                    policy.mayRepeat(),
                    "its state lacks a confirmed import before offset "
                            + confirmed.position().offset() + " of " + confirmed.getInput()
                            + ", which that topic can have lost too. Recover from a disk that has it. Otherwise the"
                            + " waiting payments are processed before you can import the rows again, unless you restore an export in a new application");
        }
    }

    /** Removes a position that the topic has lost, so that it halts the resumed task no more. */
    static void supersedeEvidence(DamagedLog log, int task) {
        ConfirmedPosition confirmed = findLostPosition(log, task);
        if (confirmed != null) {
            log.readBack(log.getControlWriter().appendTombstone(confirmed));
        }
    }

    private static @Nullable ConfirmedPosition findLostPosition(DamagedLog log, int task) {
        ConfirmedPosition confirmed = log.getControl().findConfirmedPosition(task);
        return confirmed != null
                        && log.runAudit(reader ->
                                ConfirmedPositionCheck.isLostFromTopic(reader, confirmed, log.getDescription()))
                ? confirmed
                : null;
    }

    /** An operator's commits can have moved the position since, without a change of the state. */
    private static boolean hasPosition(DamagedLog log, CommitHeader last, ConfirmedPosition confirmed) {
        int task = confirmed.partition();
        String topic = confirmed.topic();
        StateSource source = Objects.requireNonNullElse(
                log.findStateSource(task),
                StateOrder.describeSource(last, log.getSource().getIdentity(task)));
        return source.topicIds().getOrDefault(topic, confirmed.topicId()).equals(confirmed.topicId())
                && source.offsets().getOrDefault(topic, FormerPositions.getOffset(last.progress(), topic))
                        >= confirmed.position().offset();
    }
}
