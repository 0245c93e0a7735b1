package dev.attest.recovery;

import dev.attest.control.ControlRecord;
import dev.attest.control.HaltCause;
import dev.attest.control.HaltNote;
import dev.attest.plan.Loss;
import dev.attest.store.CommitHeader;
import dev.attest.store.Evidence;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.TaskReport;
import dev.attest.store.engine.TaskInspector;
import dev.attest.store.io.FileSystem;
import dev.attest.task.Verdict;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Moves copies that contradict the log out of a worker's way, so that it rebuilds them. Deletes nothing. */
public final class SetAside {
    private SetAside() {}

    /** Considers every copy on the disk if {@code partitions} is empty. Returns false if the plan keeps a copy that the log cannot rebuild. */
    public static boolean moveCopies(DamagedLog log, List<Integer> partitions, Path path, boolean mayRepeatResults) {
        RecoveryEnvironment environment = log.getEnvironment();
        TaskInspector inspector = new TaskInspector(environment.getFileSystem(), path);
        Path targetDirectory = path.resolve("set-aside")
                .resolve(Long.toString(environment.getClock().getEpochMs()));
        List<Integer> tasksWithLostImports = new ArrayList<>();
        List<Integer> unorderedTasks = new ArrayList<>();
        boolean isComplete = true;
        for (int partition : log.lockDirectory(path).listPartitions()) {
            if (!partitions.isEmpty() && !partitions.contains(partition)) {
                continue;
            }
            if (partition < log.getSource().getPartitionCount()) {
                log.requireReadable(new TopicPartition(log.getTopics().getChangelog(), partition));
            }
            Verdict verdict = CopyAudit.auditCopy(inspector, log.getSource(), partition, false);
            if (verdict.kind() != Verdict.Kind.HALT) {
                continue;
            }
            if (partition < log.getSource().getPartitionCount()) {
                Reseed.haltAfterLostTail(log, inspector, partition);
            }
            InputPosition lostImport = mayRepeatResults ? null : findOnlyCopyOfImport(log, inspector, partition);
            // The default recovery has offered such a copy to the reseed, which only a halted task can have.
            if (lostImport != null
                    && !log.isNamedAction()
                    && (log.findCause(partition) == null
                            || log.getRecovery(partition).lostImports().contains(lostImport))
                    && (isReplaceable(log, partition) || isDamaged(inspector, partition))) {
                log.addLoss(
                        Loss.Kind.MISSING_IMPORTS,
                        partition,
                        /* isAccepted= */ false,
                        "a copy that is damaged or not ahead of the log has imports that the changelog and the import topic have lost. Import the rows again afterwards");
                lostImport = null;
            }
            if (!mayRepeatResults
                    && partition < log.getSource().getPartitionCount()
                    && log.hasNote(partition, HaltNote.UNORDERED)) {
                unorderedTasks.add(partition);
            } else if (lostImport != null) {
                tasksWithLostImports.add(partition);
                InputPosition position = lostImport;
                log.addStep(
                        "note that task " + partition + " needs the imports on this disk",
                        () -> log.updateRecovery(partition, state -> state.withLostImport(position)));
            } else if (!mayRepeatResults && log.isNamedAction() && isOnlyExactState(log, inspector, partition)) {
                isComplete = false;
                log.printLine("Task " + partition
                        + ": kept, because it can be newer than the log, and its results cannot be replayed."
                        + " Reseed it first, or pass --repeat-results");
            } else if (mayRepeatResults || isReplaceable(log, partition) || isDamaged(inspector, partition)) {
                checkLostInput(log, inspector, partition);
                Path copy = path.resolve(Integer.toString(partition));
                Path target = targetDirectory.resolve(copy.getFileName());
                log.addStep("move " + copy + " to " + target + ", because " + verdict.reason(), () -> {
                    recordLostCommits(log, inspector, partition);
                    moveDirectory(environment.getFileSystem(), path, copy, target);
                });
            } else {
                isComplete = false;
                // Only a halted task can be reseeded, and the control topic can have lost its halt.
                if (!log.isNamedAction() && partition < log.getSource().getPartitionCount()) {
                    log.addHalt(new ControlRecord.Halt(partition, verdict.reason(), new HaltCause.BrokenChain()));
                }
                log.printLine("Task " + partition
                        + ": kept, because the log cannot rebuild it. Reseed it first, or pass --repeat-results");
            }
        }
        if (!log.isNamedAction() && !(unorderedTasks.isEmpty() && tasksWithLostImports.isEmpty())) {
            log.printLine("Kept the copies of tasks "
                    + Stream.concat(unorderedTasks.stream(), tasksWithLostImports.stream())
                            .sorted()
                            .toList() + ", which can have data that the log lacks");
            return false;
        }
        if (!unorderedTasks.isEmpty()) {
            log.addRefusal(StateOrder.describeUnknownOrder(unorderedTasks));
        }
        if (!tasksWithLostImports.isEmpty()) {
            log.addRefusal(
                    "kept the copies of tasks " + tasksWithLostImports
                            + ", because they have imports that the changelog and the import topic have lost. Reseed those tasks"
                            + " from this disk, with --skip-results if it is ahead of the results, or pass --repeat-results and import the rows again");
        }
        return isComplete;
    }

    /** Returns whether only a reseed from this copy can keep the task from repeating results. */
    private static boolean isOnlyExactState(DamagedLog log, TaskInspector inspector, int partition) {
        TaskReport.Content content = inspector.inspectTask(partition).content();
        CommitHeader last = content == null || partition >= log.getSource().getPartitionCount()
                ? null
                : log.findLastCommit(partition);
        if (content == null
                || last == null
                || !content.identity().equals(log.getSource().getIdentity(partition))
                || log.findCause(partition) == null) {
            return false;
        }
        CommitHeader commit = content.commit().header();
        InputProgress disk = Reseed.markPositions(log, partition, content.identity(), commit.progress());
        StateOrder.Order order = new StateOrder(log, content.identity(), commit, disk, last).compareStates();
        return (order == StateOrder.Order.LATER
                        || (order == StateOrder.Order.UNKNOWN && !log.hasNote(partition, HaltNote.RESEEDED)))
                && TaskResults.listResults(log, partition, disk).isEmpty()
                && !isDamaged(inspector, partition);
    }

    private static void checkLostInput(DamagedLog log, TaskInspector inspector, int partition) {
        TaskReport.Content content = inspector.inspectTask(partition).content();
        CommitHeader last = content == null || partition >= log.getSource().getPartitionCount()
                ? null
                : log.findLastCommit(partition);
        if (content != null && last != null) {
            LostInput.checkCopy(log, partition, content.commit().header().progress(), last);
        }
    }

    /** No reseed can use such a copy. */
    private static boolean isDamaged(TaskInspector inspector, int partition) {
        TaskReport.Content content = inspector.inspectTask(partition).content();
        return content == null
                || !content.isComplete()
                || inspector.verifyTaskContent(content.identity()).evidence().kind() == Evidence.Kind.DAMAGED;
    }

    private static @Nullable InputPosition findOnlyCopyOfImport(
            DamagedLog log, TaskInspector inspector, int partition) {
        LostImports imports =
                partition < log.getSource().getPartitionCount() ? LostImports.forTask(log, partition) : null;
        TaskReport.Content content =
                imports == null ? null : inspector.inspectTask(partition).content();
        if (imports == null || content == null) {
            return null;
        }
        CommitHeader commit = content.commit().header();
        InputPosition position = imports.findUncommittedPosition(
                commit.progress(), content.identity().equals(log.getSource().getIdentity(partition)));
        return position != null ? position : imports.findPositionAfterDeletedImports(content.identity(), commit);
    }

    /** A foreign copy can be the last one of a mirrored task, or of one that has lost its changelog and not run since. */
    static boolean isReplaceable(DamagedLog log, int partition) {
        if (partition >= log.getSource().getPartitionCount()) {
            return Repin.listLogChanges(log).isEmpty();
        }
        // The search for the last commit could fail on the mirrored commits that a reseed has kept.
        return log.hasNote(partition, HaltNote.UNTRUNCATED)
                || (!Repin.needsReseed(log, partition) && log.canRebuild(partition));
    }

    /** The halt can name another cause, so the copy can be the only evidence that commits were lost. */
    private static void recordLostCommits(DamagedLog log, TaskInspector inspector, int partition) {
        TaskReport.Content content = inspector.inspectTask(partition).content();
        if (content == null
                || partition >= log.getSource().getPartitionCount()
                || !content.identity().equals(log.getSource().getIdentity(partition))
                || log.hasNote(partition, HaltNote.DIVERGED)) {
            return;
        }
        CommitHeader last = log.findLastCommit(partition);
        InputProgress disk = content.commit().header().progress();
        if (last == null
                || content.commit().header().sequence() > last.sequence()
                || disk.positions().keySet().stream()
                        .anyMatch(topic -> FormerPositions.getOffset(disk, topic)
                                > FormerPositions.getOffset(last.progress(), topic))) {
            log.updateNotes(partition, Set.of(HaltNote.DIVERGED), Set.of(HaltNote.MOVED));
        }
    }

    /** The target's parents are durable first, so that a power loss leaves the copy under one of its two names. */
    private static void moveDirectory(FileSystem fileSystem, Path root, Path source, Path target) {
        Path parent = Objects.requireNonNull(target.getParent());
        try {
            fileSystem.createDirectories(parent);
            fileSystem.syncDirectory(Objects.requireNonNull(parent.getParent()));
            fileSystem.syncDirectory(root);
            fileSystem.rename(source, target);
            fileSystem.syncDirectory(parent);
            fileSystem.syncDirectory(root);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
