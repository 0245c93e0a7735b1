package dev.attest.cli.recover;

import dev.attest.changelog.LogDamageException;
import dev.attest.cli.state.ApplicationDirectory;
import dev.attest.cli.state.ChangelogSource;
import dev.attest.log.OffsetRange;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.StateDirectory;
import dev.attest.store.TaskReport;
import dev.attest.store.TaskStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes a disk's state to the changelog as a new rebuild start. A disk is used only if the log has nothing newer, so
 * running this on every disk, in any order, leaves the newest state in the log.
 */
final class Reseed {
    private static final int RECORD_BYTES = 4 << 20;

    private Reseed() {}

    static void writeCopies(DamagedLog log, List<Integer> partitions, Path path, boolean mayRepeatResults) {
        try (StateDirectory directory = LockedDisk.openDirectory(path)) {
            for (int partition : partitions) {
                TaskReport.Content content = new ApplicationDirectory(path)
                        .createInspector()
                        .inspectTask(partition)
                        .content();
                if (content == null || !content.isComplete()) {
                    System.out.println(
                            "Task " + partition + ": skipped, because this disk has no complete, intact copy");
                    continue;
                }
                try (TaskStore store = directory.openTask(content.identity())) {
                    writeCopy(log, partition, store, content, mayRepeatResults);
                }
            }
        }
    }

    private static void writeCopy(
            DamagedLog log, int partition, TaskStore store, TaskReport.Content content, boolean mayRepeatResults) {
        CommitHeader last = log.findLastCommit(partition);
        InputProgress onDisk = content.commit().header().progress();
        boolean isAncestor = last != null && isAncestor(log, partition, content);
        if (last != null && !isAncestor && !mayRepeatResults && !isAhead(onDisk, last.progress())) {
            System.out.println(
                    "Task " + partition + ": skipped, because the disk's input " + DamagedLog.formatPositions(onDisk)
                            + " is not ahead of the log's " + DamagedLog.formatPositions(last.progress()));
            return;
        }
        InputProgress progress = last != null && isAncestor ? last.progress() : onDisk;
        log.applyChange(
                "write the state of task " + partition + " with input " + DamagedLog.formatPositions(progress)
                        + " to the changelog, and delete the records before it",
                () -> {
                    try (OperatorSession session = new OperatorSession(log, partition)) {
                        session.requireLastCommit(last);
                        if (isAncestor) {
                            replayLog(log, partition, content.commit(), commit -> applyCommit(log, store, commit));
                        }
                        List<CommitRecord> records = new ArrayList<>();
                        store.exportState(session.getChain(), progress, RECORD_BYTES, records::add);
                        session.commit(records);
                        session.deleteEarlierRecords();
                    }
                });
    }

    /** Returns whether the log continues the disk's commit without a break, so that the disk can catch up first. */
    private static boolean isAncestor(DamagedLog log, int partition, TaskReport.Content content) {
        OffsetRange range = ChangelogSource.getOffsets(log.getSource().openChangelog(partition));
        long offset = content.commit().offset();
        if (!content.identity().equals(log.getSource().getIdentity(partition))
                || offset < range.start()
                || offset >= range.end()) {
            return false;
        }
        try {
            replayLog(log, partition, content.commit(), commit -> {});
            return true;
        } catch (LogDamageException e) {
            return false;
        }
    }

    private static void replayLog(DamagedLog log, int partition, CommitPoint anchor, Consumer<CommittedRecord> action) {
        ChangelogSource.readDescendants(log.getSource().openChangelog(partition), anchor, action);
    }

    private static void applyCommit(DamagedLog log, TaskStore store, CommittedRecord commit) {
        log.waitUntil("a checkpoint", () -> {
            store.runMaintenance(log.getScheduling().getNowMs());
            return !store.isBackpressured();
        });
        store.apply(commit);
    }

    private static boolean isAhead(InputProgress disk, InputProgress log) {
        return !disk.positions().equals(log.positions())
                && log.positions().entrySet().stream()
                        .allMatch(entry -> disk.positions()
                                        .getOrDefault(entry.getKey(), new InputPosition(0, -1))
                                        .offset()
                                >= entry.getValue().offset());
    }
}
