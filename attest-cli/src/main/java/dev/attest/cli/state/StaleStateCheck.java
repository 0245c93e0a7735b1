package dev.attest.cli.state;

import dev.attest.cli.common.ControlSnapshot;
import dev.attest.control.ControlRecord.Halt;
import dev.attest.control.HaltCause;
import dev.attest.control.HaltNote;
import dev.attest.log.InputNames;
import dev.attest.recovery.ChangelogSource;
import dev.attest.store.CommittedRecord;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import org.jspecify.annotations.Nullable;

/** Keeps a command from answering out of a changelog that has lost commits. */
final class StaleStateCheck {
    private StaleStateCheck() {}

    /** Throws if the task is halted, and that halt or the consumer group shows that its changelog can lack commits. */
    static void requireLastCommit(ChangelogSource source, ControlSnapshot control, int partition) {
        String haltReason = control.findHaltReason(partition);
        if (haltReason == null) {
            return;
        }
        var offsets = source.getLog()
                .fetchPublishedOffsets(control.listPinnedTopics().stream()
                        .flatMap(topic -> InputNames.listPartitions(
                                topic, partition, source.getPartitionCount(), control.getPartitionCount(topic))
                                .stream())
                        .toList())
                .join();
        CommittedRecord last = source.findConfirmedCommit(partition);
        InputProgress progress =
                last == null ? InputProgress.INITIAL : last.record().getHeader().progress();
        offsets.forEach((input, published) -> {
            InputPosition position = progress.positions().get(InputNames.formatName(input, partition));
            if (published.offset() > (position == null ? 0 : Math.max(0, position.offset()))) {
                throw new IllegalStateException("the changelog lacks the commit of offset " + published.offset()
                        + " of " + input + ", and the task is halted, because " + haltReason + ". See docs/runbook.md");
            }
        });
        if (mayLackCommits(control.getView().getTask(partition).halt(), last != null)) {
            throw new IllegalStateException("the changelog can lack commits of task " + partition
                    + ", which is halted, because " + haltReason + ". See docs/runbook.md");
        }
    }

    /** {@code halt} is null if the task halts for a changed topic. */
    static boolean mayLackCommits(@Nullable Halt halt, boolean hasCommit) {
        return !hasCommit
                || (halt != null
                        && (halt.hasNote(HaltNote.DIVERGED)
                                || halt.hasNote(HaltNote.RESEEDED)
                                || halt.cause() instanceof HaltCause.LostTopics
                                || halt.cause() instanceof HaltCause.Failover));
    }
}
