package dev.attest.recovery;

import dev.attest.control.ControlRecord;
import dev.attest.control.HaltCause;
import dev.attest.control.HaltNote;
import dev.attest.control.RecoveryState;
import dev.attest.plan.Loss;
import dev.attest.plan.RefusalException;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommittedRecord;
import dev.attest.store.Evidence;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.StateDirectory;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskReport;
import dev.attest.store.TaskStore;
import dev.attest.store.engine.TaskInspector;
import dev.attest.task.Verdict;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Writes a disk's state to the changelog as a new rebuild start. A disk is used only if nothing newer is known, so
 * running this on every disk, in any order, leaves the newest state in the log, or fails for states without a {@link StateOrder}.
 */
public final class Reseed {
    private static final int RECORD_BYTES = 4 << 20;

    private Reseed() {}

    /**
     * Halts each task without a commit of which the disk has a copy from another changelog, so that it can be reseeded. If the
     * control topic was lost together with the changelog, nothing else shows that the application is not new. Also
     * {@linkplain #haltAfterLostTail halts} each task whose changelog ends before the disk's commit.
     *
     * @param partitions the tasks to consider, or empty for all
     */
    public static void haltOrphanedTasks(DamagedLog log, List<Integer> partitions, Path path) {
        Repin.requirePinned(log);
        TaskInspector inspector = new TaskInspector(log.getEnvironment().getFileSystem(), path);
        for (int partition = 0; partition < log.getSource().getPartitionCount(); partition++) {
            if (!partitions.isEmpty() && !partitions.contains(partition)) {
                continue;
            }
            haltAfterLostTail(log, inspector, partition);
            if (log.getControl().getTask(partition).halt() != null
                    || inspector
                                    .verifyTask(log.getSource().getIdentity(partition))
                                    .evidence()
                                    .kind()
                            != Evidence.Kind.FOREIGN) {
                continue;
            }
            if (log.findLastCommit(partition) != null) {
                log.printLine(
                        "Task " + partition
                                + ": skipped, because the disk is from another changelog, and the task has already run without it");
                continue;
            }
            String reason = "a disk has the task's state from another changelog. Reseed the task, then resume it";
            ControlRecord halt = new ControlRecord.Halt(
                    partition, reason, new HaltCause.LostTopics(), RecoveryState.EMPTY.withFormerTopicIds(Map.of()));
            log.addAppend("halt task " + partition + ": " + reason, halt);
        }
    }

    /**
     * Halts a task without a halt if the disk has a later commit than its changelog. No worker may have read that disk since
     * the loss, or its halt was lost with the control topic. After a resume, such a disk can have missed that recovery.
     */
    static void haltAfterLostTail(DamagedLog log, TaskInspector inspector, int partition) {
        ControlRecord.Baseline baseline = log.getControl().getBaseline(partition);
        if (log.getControl().getTask(partition).halt() != null
                || (baseline != null && baseline.generation() > 0)
                || !Repin.listLogChanges(log).isEmpty()) {
            return;
        }
        TaskReport.Content content = inspector.inspectTask(partition).content();
        if (content == null || !content.identity().equals(log.getSource().getIdentity(partition))) {
            return;
        }
        Verdict verdict = CopyAudit.auditAfterMarkers(inspector, log.getSource(), partition, /* isDeep= */ false);
        CommitHeader last = log.findLastCommit(partition);
        if (verdict.kind() == Verdict.Kind.HALT
                && (last == null || content.commit().header().sequence() > last.sequence())) {
            var halt = new ControlRecord.Halt(partition, verdict.reason(), new HaltCause.LostCommits());
            log.addAppend("halt task " + partition + ": " + halt.reason(), halt);
        }
    }

    public static void writeCopies(DamagedLog log, List<Integer> partitions, Path path, ResultPolicy policy) {
        Repin.requirePinned(log);
        TaskInspector inspector = new TaskInspector(log.getEnvironment().getFileSystem(), path);
        List<Integer> unorderedTasks = new ArrayList<>();
        StateDirectory directory = log.lockDirectory(path);
        for (int partition : partitions) {
            completeInterruptedReseed(log, partition);
            TaskReport.Content content = inspector.inspectTask(partition).content();
            if (content == null || !content.isComplete()) {
                log.printLine("Task " + partition + ": skipped, because this disk has no complete, intact copy");
            } else {
                log.addObservation(
                        "copy of task " + partition, content.commit().header().hash());
                writeCopy(log, partition, directory, content, policy, unorderedTasks);
            }
        }
        if (!unorderedTasks.isEmpty()) {
            log.addRefusal(StateOrder.describeUnknownOrder(unorderedTasks));
        }
    }

    /** As {@link #writeCopies}, without the tasks whose changelog is intact and continues the disk's copy. */
    static void writeMissingStates(DamagedLog log, List<Integer> partitions, Path path, ResultPolicy policy) {
        TaskInspector inspector = new TaskInspector(log.getEnvironment().getFileSystem(), path);
        var unused = log.lockDirectory(path);
        writeCopies(
                log,
                partitions.stream()
                        .filter(partition -> log.findFinalCommit(partition) == null
                                || !SetAside.isReplaceable(log, partition)
                                || CopyAudit.auditCopy(inspector, log.getSource(), partition, /* isDeep= */ false)
                                                .kind()
                                        == Verdict.Kind.HALT)
                        .toList(),
                path,
                policy);
    }

    /** A command that ended between its commit and its note can have left a disk that the log no longer continues. */
    private static void completeInterruptedReseed(DamagedLog log, int partition) {
        CommitHeader last = Repin.needsReseed(log, partition) ? log.findFinalCommit(partition) : null;
        if (last != null && log.getRecovery(partition).reseedStart().equals(Optional.of(last.rebuildStart()))) {
            log.addStep(
                    "complete the interrupted reseed of task " + partition,
                    () -> log.updateNotes(partition, Set.of(HaltNote.RESEEDED, HaltNote.UNTRUNCATED), Set.of()));
        }
    }

    private static void writeCopy(
            DamagedLog log,
            int partition,
            StateDirectory directory,
            TaskReport.Content content,
            ResultPolicy policy,
            List<Integer> unorderedTasks) {
        log.getSource().useSchemaOf(partition, content.commit().header());
        CommitHeader last = log.findFinalCommit(partition);
        String missingSchema = policy.mayRepeat() ? null : log.describeMissingSchema(partition);
        if (missingSchema != null) {
            log.printLine("Task " + partition + ": skipped, because " + missingSchema);
            return;
        }
        Descendants descendants =
                new Descendants(log.getSource(), partition, content.commit().header());
        CommitHeader newest = descendants.getNewest();
        boolean isAtLastCommit = last != null && last.hash().equals(newest.hash());
        InputProgress progress = isAtLastCommit
                ? FormerPositions.markPositions(
                        log,
                        newest.progress(),
                        new AddedInputIds(log, partition, newest)::findPinnedId,
                        content.identity().equals(log.getSource().getIdentity(partition)))
                : markPositions(log, partition, content.identity(), newest.progress());
        RecoveryState.StateSource noted = log.findStateSource(partition);
        RecoveryState.StateSource source =
                isAtLastCommit && noted != null ? noted : StateOrder.describeSource(newest, content.identity());
        boolean hasLoggedState = isAtLastCommit
                || (last != null
                        && noted != null
                        && source.hash().equals(noted.hash())
                        && hasEqualProgress(progress, last.progress()));
        if (!isAtLastCommit
                && !policy.mayRepeat()
                && !checkNewestState(
                        log,
                        partition,
                        progress,
                        last == null ? null : new StateOrder(log, content.identity(), newest, progress, last),
                        unorderedTasks)) {
            return;
        }
        if (policy.mayRepeat() && last != null && !hasLoggedState) {
            log.addLoss(
                    Loss.Kind.UNVERIFIED_RESULTS,
                    partition,
                    /* isAccepted= */ true,
                    "the disk's state replaces the log's at " + DamagedLog.formatPositions(last.progress())
                            + ", even if it is older");
        }
        TaskResults task = TaskResults.findResults(log, partition, progress);
        InputPosition position =
                task == null ? null : progress.positions().get(task.input().topic());
        boolean isAheadOfResults = task != null
                && position != null
                && !FormerPositions.isFormer(position)
                && task.lacksResults(log, progress);
        if (isAheadOfResults && !isAtLastCommit && !policy.maySkip()) {
            log.printLine(
                    "Task " + partition + ": skipped, because the disk's input " + DamagedLog.formatPositions(progress)
                            + " is ahead of the results, which end at offset "
                            + Objects.requireNonNull(task).getEndOffset()
                            + ". Use an older disk, or the log with set-aside. If neither has the task, --skip-results accepts this disk");
            return;
        }
        boolean mayNeedRewind = isAheadOfResults
                || (task != null
                        && position != null
                        && FormerPositions.isUndecided(position)
                        && FormerPositions.getOriginalOffset(position) > task.getEndOffset());
        boolean isMirror =
                !content.identity().clusterId().equals(log.getDescription().clusterId());
        log.addStep(
                "write the state of task " + partition + " with input " + DamagedLog.formatPositions(progress)
                        + " to the changelog" + (mayNeedRewind ? "" : ", and delete the records before it"),
                () -> {
                    try (TaskStore store = directory.openTask(content.identity());
                            OperatorSession session = new OperatorSession(log, partition)) {
                        session.requireLastCommit(last);
                        if (!descendants
                                .readCommits(commit -> applyCommit(log, session, store, commit))
                                .hash()
                                .equals(newest.hash())) {
                            throw new RefusalException(
                                    "the changelog of task " + partition + " has changed; run the command again");
                        }
                        // The note precedes the commit, so that an interruption cannot leave the new state unchecked.
                        log.updateNotes(
                                partition,
                                Set.of(isMirror || !hasLoggedState ? HaltNote.DIVERGED : HaltNote.UNVERIFIED),
                                last != null
                                                && progress.positions()
                                                        .equals(last.progress().positions())
                                        ? Set.of()
                                        : Set.of(HaltNote.MOVED));
                        if (Repin.needsReseed(log, partition)) {
                            log.updateRecovery(
                                    partition,
                                    state -> state.withReseedStart(
                                            session.createChain(newest).getNextPosition()));
                        }
                        log.setStateSource(partition, source);
                        commitState(session, store, newest, progress);
                        if (!mayNeedRewind) {
                            session.deleteEarlierRecords();
                        }
                        log.updateNotes(
                                partition,
                                mayNeedRewind
                                        ? Set.of(HaltNote.RESEEDED, HaltNote.UNTRUNCATED)
                                        : Set.of(HaltNote.RESEEDED),
                                findResolvedNotes(log, partition, progress, policy));
                    }
                });
    }

    /** Returns whether nothing newer than {@code disk} is known. Otherwise prints why, or adds the task to {@code unorderedTasks}. */
    private static boolean checkNewestState(
            DamagedLog log,
            int partition,
            InputProgress disk,
            @Nullable StateOrder states,
            List<Integer> unorderedTasks) {
        StateOrder.Order order = states == null ? StateOrder.Order.LATER : states.compareStates();
        Map<String, Long> published = log.findLaterPublishedOffsets(partition, disk);
        // Kafka deletes a group's offsets with their topic, so they are not those of a former position.
        // Such an offset excludes the disk only if the task cannot read the records before it again.
        disk.positions().forEach((topic, position) -> {
            if (FormerPositions.isFormer(position)
                    && !FormerPositions.isUndecided(position)
                    && log.getDescription().topics().containsKey(topic)) {
                TopicPartition current = new TopicPartition(topic, partition);
                Long offset = log.findPublishedOffsetAfterDeletion(current);
                if (offset != null) {
                    published.put(topic, offset);
                } else if (published.containsKey(topic)
                        && published.get(topic)
                                <= InputProbe.getOffsets(log, current).end()) {
                    published.remove(topic);
                }
            }
        });
        String input = "the disk's input " + DamagedLog.formatPositions(disk);
        if (states != null && order == StateOrder.Order.UNKNOWN && published.isEmpty()) {
            unorderedTasks.add(partition);
            log.addStep(
                    "note for task " + partition + " that " + input + " is not comparable with "
                            + states.describeLoggedState(),
                    () -> log.updateNotes(partition, Set.of(HaltNote.UNORDERED), Set.of()));
            return false;
        }
        String newer = states != null && order == StateOrder.Order.EARLIER
                ? states.describeLoggedState()
                : published.isEmpty() ? null : "the consumer group's " + published;
        if (newer != null) {
            log.printLine("Task " + partition + ": skipped, because " + input + " is not ahead of " + newer
                    + ". If no disk is, --repeat-results accepts the newest one");
        }
        return newer == null;
    }

    /** Returns the notes that no longer apply after the commit of a state with {@code progress}. */
    private static Set<HaltNote> findResolvedNotes(
            DamagedLog log, int partition, InputProgress progress, ResultPolicy policy) {
        Set<HaltNote> notes = EnumSet.noneOf(HaltNote.class);
        LostImports imports = LostImports.forTask(log, partition);
        if (imports != null && imports.coversNotedImports(progress)) {
            notes.add(HaltNote.IMPORT_ON_DISK);
        }
        if (policy.mayRepeat()) {
            notes.add(HaltNote.UNORDERED);
        }
        return notes;
    }

    /** Commits the whole state of {@code store}, which is that at {@code source}, with {@code progress}. */
    static void commitState(OperatorSession session, TaskStore store, CommitHeader source, InputProgress progress) {
        session.commitRecords(records -> store.exportState(
                session.createChain(source), session.addTimeline(progress, source), RECORD_BYTES, records));
    }

    /** A position without a topic ID belongs to the inputs that were pinned together with its disk's changelog. */
    static InputProgress markPositions(DamagedLog log, int partition, TaskIdentity disk, InputProgress progress) {
        Function<String, @Nullable UUID> pinnedIds = getIdsBeforeHalt(log, partition);
        TaskIdentity current = log.getSource().getIdentity(partition);
        UUID changelogId = pinnedIds.apply(log.getTopics().getChangelog());
        boolean isPinned =
                changelogId != null && disk.equals(new TaskIdentity(disk.clusterId(), changelogId, partition));
        return FormerPositions.markPositions(
                log,
                progress,
                isPinned ? pinnedIds : topic -> null,
                disk.clusterId().equals(current.clusterId()));
    }

    /** Returns the ID of each topic when the task last ran, or null for one that is unknown. */
    static Function<String, @Nullable UUID> getIdsBeforeHalt(DamagedLog log, int partition) {
        return log.getRecovery(partition)
                .formerTopicIds()
                .<Function<String, @Nullable UUID>>map(ids -> topic -> ids.get(topic))
                .orElse(log::getTopicId);
    }

    private static boolean hasEqualProgress(InputProgress first, InputProgress second) {
        return first.streamTimeMs() == second.streamTimeMs()
                && Stream.concat(first.positions().keySet().stream(), second.positions().keySet().stream())
                        .allMatch(topic ->
                                FormerPositions.getOffset(first, topic) == FormerPositions.getOffset(second, topic));
    }

    private static void applyCommit(DamagedLog log, OperatorSession session, TaskStore store, CommittedRecord commit) {
        log.waitUntil("a checkpoint", () -> {
            store.runMaintenance(log.getScheduling().getNowMs());
            return !store.isBackpressured();
        });
        session.getBarrier().applyEarlierCommit(store, commit);
    }
}
