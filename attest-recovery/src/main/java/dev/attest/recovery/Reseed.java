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
import dev.attest.store.SnapshotCatalog;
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
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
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
        StateContext.restoreBefore(
                log,
                partitions,
                new DiskCopies(log, path),
                policy,
                next -> writeCopies(next, partitions, new DiskCopies(next, path), policy, /* isLastResort= */ false));
    }

    private static void writeCopies(
            DamagedLog log, List<Integer> partitions, CopySource copies, ResultPolicy policy, boolean isLastResort) {
        Repin.requirePinned(log);
        List<Integer> unorderedTasks = new ArrayList<>();
        for (int partition : partitions) {
            completeInterruptedReseed(log, partition);
            CopySource.Copy copy = copies.findCopy(partition);
            if (copy == null) {
                log.printLine("Task " + partition + ": skipped, because "
                        + (copies.isBackup()
                                ? "the store has no intact snapshot"
                                : "this disk has no complete, intact copy"));
            } else {
                log.addObservation("copy of task " + partition, copy.commit().hash());
                writeCopy(
                        log,
                        partition,
                        copies,
                        copy,
                        new CopySelection(log, partition, policy, isLastResort, unorderedTasks));
            }
        }
        if (!unorderedTasks.isEmpty() && log.isNamedAction()) {
            log.addRefusal(StateOrder.describeUnknownOrder(unorderedTasks));
        }
    }

    /** As {@link #writeCopies}, without the tasks whose changelog is intact and continues the disk's copy. */
    static void writeMissingStates(DamagedLog log, List<Integer> partitions, CopySource copies, ResultPolicy policy) {
        writeCopies(
                log,
                partitions.stream()
                        .filter(partition -> log.findFinalCommit(partition) == null
                                || log.hasNote(partition, HaltNote.RESEEDED)
                                || copies.contradictsLog(partition)
                                || !SetAside.isReplaceable(log, partition))
                        .toList(),
                copies,
                policy,
                /* isLastResort= */ false);
    }

    /**
     * Follows {@link #writeMissingStates} for every disk. Writes the copies that it has skipped, with their losses, if the log
     * cannot rebuild the task or nothing orders the two states.
     */
    static void writeLastCopies(DamagedLog log, List<Integer> partitions, CopySource copies, ResultPolicy policy) {
        writeCopies(
                log,
                partitions.stream()
                        .filter(copies.listTasks()::contains)
                        .filter(partition -> log.findFinalCommit(partition) == null
                                || log.hasNote(partition, HaltNote.UNORDERED)
                                || log.hasNote(partition, HaltNote.IMPORT_ON_DISK)
                                || !SetAside.isReplaceable(log, partition))
                        .toList(),
                copies,
                policy,
                /* isLastResort= */ true);
    }

    /** Writes the copy of each task that the log cannot rebuild, with its losses. */
    static void writeBackups(DamagedLog log, List<Integer> partitions, CopySource copies, ResultPolicy policy) {
        writeCopies(
                log,
                partitions.stream()
                        .filter(partition ->
                                log.findFinalCommit(partition) == null || !SetAside.isReplaceable(log, partition))
                        .toList(),
                copies,
                policy,
                /* isLastResort= */ true);
    }

    /** Follows {@link #writeLastCopies} for every disk. Gives each task that the log cannot rebuild an empty state. */
    static void writeEmptyStates(DamagedLog log, List<Integer> partitions, ResultPolicy policy) {
        Repin.requirePinned(log);
        for (int partition : partitions) {
            CommitHeader last = log.findFinalCommit(partition);
            if (!lacksState(log, partition, last)) {
                continue;
            }
            Resume.addLossOfState(log, partition, policy);
            log.addStep(
                    "write an empty state of task " + partition + " to the changelog, and delete the records before it",
                    () -> log.getEnvironment().useScratchDirectory(directory -> {
                        try (TaskStore store =
                                        directory.openTask(log.getSource().getIdentity(partition));
                                OperatorSession session = new OperatorSession(log, partition)) {
                            session.requireLastCommit(last);
                            log.updateNotes(
                                    partition, Set.of(HaltNote.DIVERGED), Set.of(HaltNote.MOVED, HaltNote.UNORDERED));
                            session.commitRecords(records -> store.exportState(
                                    session.getChain(), InputProgress.INITIAL, RECORD_BYTES, records));
                            session.deleteEarlierRecords();
                            log.updateNotes(partition, Set.of(HaltNote.RESEEDED), Set.of());
                        }
                    }));
        }
    }

    /** Reads the whole chain only if the halt gives a reason to. A task without any record needs no commit to start. */
    private static boolean lacksState(DamagedLog log, int partition, @Nullable CommitHeader last) {
        long logStart = log.getSource().getOffsets(partition).start();
        if (last == null) {
            return logStart > 0;
        }
        return (logStart > SnapshotCatalog.findMaxLogStart(last)
                        || (!log.hasNote(partition, HaltNote.RESEEDED)
                                && (log.findCause(partition) instanceof HaltCause.BrokenChain
                                        || log.hasNote(partition, HaltNote.DIVERGED)))
                        || Repin.needsReseed(log, partition))
                && !SetAside.isReplaceable(log, partition);
    }

    /** A command that ended between its commit and its note can have left a disk that the log no longer continues, and foreign records before that commit. */
    private static void completeInterruptedReseed(DamagedLog log, int partition) {
        CommitHeader last = log.hasNote(partition, HaltNote.RESEEDED)
                        || log.getRecovery(partition).reseedStart().isEmpty()
                ? null
                : log.findFinalCommit(partition);
        if (last != null && log.getRecovery(partition).reseedStart().equals(Optional.of(last.rebuildStart()))) {
            log.addStep(
                    "complete the interrupted reseed of task " + partition,
                    () -> log.updateNotes(partition, Set.of(HaltNote.RESEEDED, HaltNote.UNTRUNCATED), Set.of()));
        }
    }

    private static void writeCopy(
            DamagedLog log, int partition, CopySource copies, CopySource.Copy copy, CopySelection selection) {
        ResultPolicy policy = selection.policy();
        StateContext.requireTaskCount(log, copy);
        log.getSource().useSchemaOf(partition, copy.commit());
        CommitHeader last = log.findFinalCommit(partition);
        String missingSchema = policy.mayRepeat() ? null : log.describeMissingSchema(partition);
        if (missingSchema != null && !selection.acceptLoss(Loss.Kind.REPEATED_RESULTS, List.of(), missingSchema)) {
            return;
        }
        Descendants descendants = new Descendants(log.getSource(), partition, copy.commit());
        CommitHeader newest = descendants.getNewest();
        boolean isAtLastCommit = last != null && last.hash().equals(newest.hash());
        InputProgress progress = isAtLastCommit
                ? FormerPositions.markPositions(
                        log,
                        newest.progress(),
                        new AddedInputIds(log, partition, newest)::findPinnedId,
                        copy.identity().equals(log.getSource().getIdentity(partition)))
                : markPositions(log, partition, copy.identity(), newest.progress());
        RecoveryState.StateSource noted = log.findStateSource(partition);
        RecoveryState.StateSource source =
                isAtLastCommit && noted != null ? noted : StateOrder.describeSource(newest, copy.identity());
        boolean hasLoggedState = isAtLastCommit
                || (last != null
                        && log.hasNote(partition, HaltNote.RESEEDED)
                        && StateOrder.hasEqualContent(newest, progress, last))
                || (last != null
                        && noted != null
                        && source.hash().equals(noted.hash())
                        // The note precedes the reseed's commit, which an interruption can have prevented.
                        && hasEqualProgress(progress, last.progress())
                        && (newest.getStateDigest() == CommitHeader.NO_DIGEST
                                || newest.getStateDigest() == last.getStateDigest()));
        if (!isAtLastCommit
                && !policy.mayRepeat()
                && !copies.isBackup()
                && !selection.checkNewestState(
                        progress, last == null ? null : new StateOrder(log, copy.identity(), newest, progress, last))) {
            return;
        }
        if (hasLoggedState && !log.isNamedAction() && SetAside.isReplaceable(log, partition)) {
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
        List<TaskResults> results = TaskResults.listResults(log, partition, progress);
        TaskResults missing = TaskResults.findMissingResults(log, results, progress);
        if (missing != null
                && !isAtLastCommit
                && !policy.maySkip()
                && !selection.acceptMissingResults(missing, progress)) {
            return;
        }
        if (results.isEmpty() && copies.isBackup()) {
            log.addLoss(
                    Loss.Kind.REPEATED_RESULTS,
                    partition,
                    policy.mayRepeat(),
                    "its results cannot be compared with its input, so it writes those of all input after "
                            + DamagedLog.formatPositions(progress) + " again");
        }
        String damage = copies.findDamage(copy);
        if (damage != null) {
            log.printLine("Task " + partition + ": skipped, because " + damage);
            return;
        }
        ControlRestoration.restoreFeatureLevel(log, partition, newest);
        if (log.followsLostControlTopic(partition)) {
            copies.addTombstones(copy, policy);
        }
        boolean mayNeedRewind = missing != null
                || !log.findLostResults(partition).isEmpty()
                || results.stream().anyMatch(task -> {
                    InputPosition position = progress.positions().get(task.getName());
                    return position != null
                            && FormerPositions.isUndecided(position)
                            && FormerPositions.getOriginalOffset(position) > task.getEndOffset();
                });
        boolean isMirror =
                !copy.identity().clusterId().equals(log.getDescription().clusterId());
        boolean isAdopted = copies.isBackup()
                && !mayNeedRewind
                && newest.hash().equals(copy.commit().hash())
                && !Repin.needsReseed(log, partition);
        log.addStep(
                (isAdopted ? "commit the snapshot" : "write the state") + " of task " + partition + " with input "
                        + DamagedLog.formatPositions(progress) + " to the changelog"
                        + (mayNeedRewind ? "" : ", and delete the records before it"),
                () -> {
                    try (TaskStore store = isAdopted ? null : copies.openCopy(copy);
                            OperatorSession session = new OperatorSession(log, partition)) {
                        session.requireLastCommit(last);
                        if (store != null
                                && !descendants
                                        .readCommits(commit -> applyCommit(log, session, store, commit))
                                        .hash()
                                        .equals(newest.hash())) {
                            throw new RefusalException(
                                    "the changelog of task " + partition + " has changed; run the command again");
                        }
                        if (selection.isLastResort()) {
                            log.updateNotes(partition, Set.of(), Set.of(HaltNote.UNORDERED));
                        }
                        // The note precedes the commit, so that an interruption cannot leave the new state unchecked.
                        log.updateNotes(
                                partition,
                                Set.of(
                                        isMirror || !hasLoggedState || LostCommits.mayHaveLostCommits(log, partition)
                                                ? HaltNote.DIVERGED
                                                : HaltNote.UNVERIFIED),
                                last != null
                                                && log.hasCommittedMove(partition, last)
                                                && progress.positions()
                                                        .equals(last.progress().positions())
                                        ? Set.of()
                                        : Set.of(HaltNote.MOVED));
                        if (store != null) {
                            log.updateRecovery(
                                    partition,
                                    state -> state.withReseedStart(
                                            session.createChain(newest).getNextPosition()));
                        }
                        log.setStateSource(partition, source);
                        if (store == null) {
                            copies.adoptCopy(copy, session, progress);
                        } else {
                            commitState(session, store, newest, progress);
                        }
                        if (store != null && !mayNeedRewind) {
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
