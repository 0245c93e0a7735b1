package dev.attest.recovery;

import dev.attest.control.ControlRecord;
import dev.attest.control.HaltCause;
import dev.attest.store.CommitHeader;
import dev.attest.store.SnapshotCatalog;
import java.util.List;
import java.util.stream.IntStream;

/** The actions that only a restore from snapshots needs. */
public final class SnapshotRestore {
    /** What the application's topics need before its tasks can be restored. */
    public enum TopicState {
        /** A starting worker creates a missing topic, and halts the tasks of empty ones. */
        AWAITS_WORKER,
        NEEDS_REPIN,
        PINNED
    }

    private SnapshotRestore() {}

    static TopicState getTopicState(DamagedLog log) {
        if (Repin.listLogChanges(log).isEmpty()) {
            return TopicState.PINNED;
        }
        boolean isEmpty = log.getControl().getIdentities().isEmpty()
                && IntStream.range(0, log.getSource().getPartitionCount())
                        .allMatch(task -> log.getSource().getOffsets(task).end() == 0);
        return isEmpty || !Repin.listMissingTopics(log).isEmpty() ? TopicState.AWAITS_WORKER : TopicState.NEEDS_REPIN;
    }

    /** Halts each of {@code tasks}, which no worker can load, if the snapshots that its last commit names are damaged. */
    static void haltUnloadableTasks(DamagedLog log, List<Integer> tasks) {
        for (int task : tasks) {
            CommitHeader last = log.findCause(task) == null ? log.findLastCommit(task) : null;
            if (last != null
                    && SnapshotCatalog.findNeeded(
                                    last, log.getSource().getOffsets(task).start())
                            != null
                    && !SetAside.isReplaceable(log, task)) {
                log.addHalt(new ControlRecord.Halt(
                        task,
                        "the snapshots that its changelog continues are damaged. Run 'attest restore'",
                        new HaltCause.BrokenChain()));
            }
        }
    }
}
