package dev.attest.recovery;

import dev.attest.control.ControlRecord;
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
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Writes a disk's state to the changelog as a new rebuild start. A disk is used only if nothing newer is known, so
 * running this on every disk, in any order, leaves the newest state in the log.
 */
public final class Reseed {
    private static final int RECORD_BYTES = 4 << 20;

    private Reseed() {}

    /**
     * Halts each task without a commit of which the disk has a copy from another changelog, so that it can be reseeded. If the
     * control topic was lost together with the changelog, nothing else shows that the application is not new.
     *
     * @param partitions the tasks to consider, or empty for all
     */
    public static void haltOrphanedTasks(DamagedLog log, List<Integer> partitions, Path path) {
        Repin.requirePinned(log);
        TaskInspector inspector = new TaskInspector(log.getEnvironment().getFileSystem(), path);
        for (int partition = 0; partition < log.getSource().getPartitionCount(); partition++) {
            if ((!partitions.isEmpty() && !partitions.contains(partition))
                    || log.getControl().getTask(partition).halt() != null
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
            ControlRecord halt = new ControlRecord.Halt(partition, FormerTopicIds.appendIds(reason, Map.of()));
            log.applyChange(
                    "halt task " + partition + ": " + reason,
                    () -> log.readBack(log.getControlWriter().append(halt)));
        }
    }

    public static void writeCopies(DamagedLog log, List<Integer> partitions, Path path, ResultPolicy policy) {
        Repin.requirePinned(log);
        TaskInspector inspector = new TaskInspector(log.getEnvironment().getFileSystem(), path);
        try (StateDirectory directory = log.getEnvironment().lockDirectory(path)) {
            for (int partition : partitions) {
                completeInterruptedReseed(log, partition);
                TaskReport.Content content = inspector.inspectTask(partition).content();
                if (content == null || !content.isComplete()) {
                    log.printLine("Task " + partition + ": skipped, because this disk has no complete, intact copy");
                } else {
                    writeCopy(log, partition, directory, content, policy);
                }
            }
        }
    }

    /** A command that ended between its commit and its note can have left a disk that the log no longer continues. */
    private static void completeInterruptedReseed(DamagedLog log, int partition) {
        CommitHeader last = Repin.needsReseed(log, partition) ? log.findFinalCommit(partition) : null;
        if (last != null && HaltNote.isReseedStart(log, partition, last.rebuildStart())) {
            log.applyChange(
                    "complete the interrupted reseed of task " + partition,
                    () -> HaltNote.updateNotes(
                            log, partition, Set.of(HaltNote.RESEEDED, HaltNote.UNTRUNCATED), Set.of()));
        }
    }

    private static void writeCopy(
            DamagedLog log, int partition, StateDirectory directory, TaskReport.Content content, ResultPolicy policy) {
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
        HaltNote.StateSource noted = HaltNote.findStateSource(log, partition);
        HaltNote.StateSource source =
                isAtLastCommit && noted != null ? noted : new HaltNote.StateSource(newest, content.identity());
        boolean hasLoggedState = isAtLastCommit
                || (last != null
                        && noted != null
                        && source.hash().equals(noted.hash())
                        && hasEqualProgress(progress, last.progress()));
        String newer =
                isAtLastCommit || policy.mayRepeat() ? null : findNewerProgress(log, partition, progress, source, last);
        if (newer != null) {
            log.printLine(
                    "Task " + partition + ": skipped, because the disk's input " + DamagedLog.formatPositions(progress)
                            + " is not ahead of " + newer + ". If no disk is, --repeat-results accepts the newest one");
            return;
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
        log.applyChange(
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
                            throw new IllegalStateException(
                                    "the changelog of task " + partition + " has changed; run the command again");
                        }
                        // The note precedes the commit, so that an interruption cannot leave the new state unchecked.
                        HaltNote.updateNotes(
                                log,
                                partition,
                                Set.of(isMirror || !hasLoggedState ? HaltNote.DIVERGED : HaltNote.UNVERIFIED),
                                last != null
                                                && progress.positions()
                                                        .equals(last.progress().positions())
                                        ? Set.of()
                                        : Set.of(HaltNote.MOVED));
                        if (Repin.needsReseed(log, partition)) {
                            HaltNote.setReseedStart(
                                    log, partition, session.createChain(newest).getNextPosition());
                        }
                        HaltNote.setStateSource(log, partition, source);
                        commitState(session, store, newest, progress);
                        if (!mayNeedRewind) {
                            session.deleteEarlierRecords();
                        }
                        HaltNote.updateNotes(
                                log,
                                partition,
                                mayNeedRewind
                                        ? Set.of(HaltNote.RESEEDED, HaltNote.UNTRUNCATED)
                                        : Set.of(HaltNote.RESEEDED),
                                hasLostImports(log, partition, progress) ? Set.of(HaltNote.IMPORT_ON_DISK) : Set.of());
                    }
                });
    }

    private static boolean hasLostImports(DamagedLog log, int partition, InputProgress progress) {
        LostImports imports = LostImports.forTask(log, partition);
        return imports != null && imports.findLostPosition(progress, true) != null;
    }

    /** Commits the whole state of {@code store}, which is that at {@code source}, with {@code progress}. */
    static void commitState(OperatorSession session, TaskStore store, CommitHeader source, InputProgress progress) {
        session.commitRecords(
                records -> store.exportState(session.createChain(source), progress, RECORD_BYTES, records));
    }

    /** A position without a topic ID belongs to the inputs that were pinned together with its disk's changelog. */
    private static InputProgress markPositions(
            DamagedLog log, int partition, TaskIdentity disk, InputProgress progress) {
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

    /** Describes the evidence that the task has committed input which {@code disk} does not cover, or returns null. */
    private static @Nullable String findNewerProgress(
            DamagedLog log,
            int partition,
            InputProgress disk,
            HaltNote.StateSource diskSource,
            @Nullable CommitHeader last) {
        InputProgress logged = last == null ? null : FormerPositions.getProgress(log, partition, last);
        if (logged != null
                && (disk.streamTimeMs() < logged.streamTimeMs()
                        || !logged.positions().entrySet().stream()
                                .allMatch(entry -> coversPosition(
                                        log,
                                        new TopicPartition(entry.getKey(), partition),
                                        disk.positions().get(entry.getKey()),
                                        entry.getValue())))) {
            return "the log's " + DamagedLog.formatPositions(logged);
        }
        // Timers, windows and buffered stage records give results without a change of positions or stream time.
        if (last != null && hasEqualProgress(disk, last.progress())) {
            String order = describeEarlierCommit(log, partition, diskSource, last);
            if (order != null) {
                return "the log's, and its commit " + diskSource.sequence() + " " + order;
            }
        }
        Map<String, Long> published = log.findLaterPublishedOffsets(partition, disk);
        return published.isEmpty() ? null : "the consumer group's " + published;
    }

    /** Describes why {@code disk} may not replace the state at {@code last}, which has equal progress, or returns null. */
    private static @Nullable String describeEarlierCommit(
            DamagedLog log, int partition, HaltNote.StateSource disk, CommitHeader last) {
        TaskIdentity current = log.getSource().getIdentity(partition);
        HaltNote.StateSource logged = Objects.requireNonNullElse(
                HaltNote.findStateSource(log, partition), new HaltNote.StateSource(last, current));
        if (!disk.changelogId().equals(logged.changelogId())
                && !disk.changelogId().equals(current.changelogTopicId())) {
            UUID latestId =
                    getIdsBeforeHalt(log, partition).apply(log.getTopics().getChangelog());
            boolean isLatest = disk.changelogId().equals(latestId);
            if (!logged.changelogId().equals(current.changelogTopicId())) {
                return isLatest ? null : "is of another changelog, which is not known to be the later one";
            }
            if (latestId != null && !isLatest) {
                return "is of an earlier changelog";
            }
            // The current changelog can be a mirror of the disk's, with the same sequence numbers.
        }
        return disk.sequence() < logged.sequence() ? "precedes commit " + logged.sequence() : null;
    }

    /** Returns the ID of each topic when the task last ran, or null for one that is unknown. */
    private static Function<String, @Nullable UUID> getIdsBeforeHalt(DamagedLog log, int partition) {
        return FormerTopicIds.parseIds(log.getControl().getTask(partition).halt())
                .<Function<String, @Nullable UUID>>map(ids -> ids::get)
                .orElse(log::getTopicId);
    }

    private static boolean hasEqualProgress(InputProgress first, InputProgress second) {
        return first.streamTimeMs() == second.streamTimeMs()
                && Stream.concat(first.positions().keySet().stream(), second.positions().keySet().stream())
                        .allMatch(topic ->
                                FormerPositions.getOffset(first, topic) == FormerPositions.getOffset(second, topic));
    }

    /** A higher offset covers more only if the input still has the history in which the disk read it, or it has lost imports. */
    private static boolean coversPosition(
            DamagedLog log, TopicPartition input, @Nullable InputPosition disk, InputPosition logged) {
        if (disk == null) {
            return logged.offset() <= 0;
        }
        if (FormerPositions.isFormer(disk) != FormerPositions.isFormer(logged)) {
            return FormerPositions.isFormer(logged);
        }
        long lead = FormerPositions.getOriginalOffset(disk) - FormerPositions.getOriginalOffset(logged);
        if (lead <= 0 || log.isRemoved(input.topic()) || FormerPositions.isFormer(disk)) {
            return lead >= 0;
        }
        LostImports imports = LostImports.forTask(log, input.partition());
        if (imports != null && imports.partition().equals(input) && InputProbe.hasLostRecords(log, input, disk)) {
            return imports.continuesPosition(disk, logged);
        }
        InputPosition unread = InputProbe.findFirstUnread(log, input, disk);
        return unread != null && unread.offset() > logged.offset();
    }

    private static void applyCommit(DamagedLog log, OperatorSession session, TaskStore store, CommittedRecord commit) {
        log.waitUntil("a checkpoint", () -> {
            store.runMaintenance(log.getScheduling().getNowMs());
            return !store.isBackpressured();
        });
        session.getBarrier().applyEarlierCommit(store, commit);
    }
}
