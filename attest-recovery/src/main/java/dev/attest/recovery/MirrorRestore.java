package dev.attest.recovery;

import dev.attest.api.Partitioner;
import dev.attest.control.Agreement;
import dev.attest.control.ControlAttributes;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlView;
import dev.attest.control.HaltCause;
import dev.attest.control.HaltNote;
import dev.attest.control.RecoveryState;
import dev.attest.execution.InputPhase;
import dev.attest.plan.Loss;
import dev.attest.plan.RefusalException;
import dev.attest.program.Erasure;
import dev.attest.runtime.RandomIds;
import dev.attest.snapshot.ChangelogIndex;
import dev.attest.snapshot.StoredChangelog;
import dev.attest.snapshot.StoredErasure;
import dev.attest.snapshot.StoredSnapshot;
import dev.attest.snapshot.StoredTask;
import dev.attest.store.CommitHeader;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputProgress;
import dev.attest.store.SnapshotCatalog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Fails over: gives each waiting task a snapshot of another changelog, and its position in topics that are mirrors. No task runs
 * before all have their commits.
 */
final class MirrorRestore {
    private static final String HALT_REASON = "a failover to this cluster has not ended. Run 'attest restore' again";
    private static final String RESET_ADVICE =
            "Stop the workers, run 'attest reset', and start each with --await-cutover."
                    + " Mirror none of the application's own topics";
    private static final long POLL_INTERVAL_MS = 200;
    private static final long WORKER_TIMEOUT_MS = 90_000;

    private final DamagedLog log;
    private final SnapshotSource source;
    private final boolean isSourceStopped;
    private final boolean isMirrorFirst;
    private final SnapshotLineage lineage;
    private @Nullable Set<Long> mirrorIds;
    private @Nullable List<StoredErasure> erasures;

    MirrorRestore(DamagedLog log, SnapshotSource source, boolean isSourceStopped, boolean isMirrorFirst) {
        this.isMirrorFirst = isMirrorFirst;
        this.log = log;
        this.source = source;
        this.isSourceStopped = isSourceStopped;
        lineage = new SnapshotLineage(log, source, isSourceStopped);
    }

    void planTasks() {
        UUID changelogId = log.getTopicId(log.getTopics().getChangelog());
        if (source.tasks().stream().allMatch(task -> task.changelogId().equals(changelogId))) {
            return;
        }
        List<MirroredTask> tasks = ParallelTasks.mapEach(
                        log,
                        IntStream.range(0, log.getSource().getPartitionCount())
                                .boxed()
                                .toList(),
                        this::planTask)
                .stream()
                .flatMap(Optional::stream)
                .toList();
        if (tasks.isEmpty()) {
            checkForeignHeads();
            return;
        }
        Repin.requirePinned(log);
        if (!log.getControl().getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4)) {
            MirroredTask first = tasks.get(0);
            if (!log.followsLostControlTopic(first.getPartition())) {
                throw new RefusalException("a failover needs feature level 4 on this cluster; see 'attest upgrade'");
            }
            // Workers that find evidence of an earlier run halt at the lowest level.
            ControlRestoration.restoreFeatureLevel(
                    log, first.getPartition(), first.getSnapshot().getCommit());
        }
        for (MirroredTask task : tasks) {
            log.printLine(task.describePlan());
            log.addObservation(
                    "snapshot of task " + task.getPartition(),
                    task.getSnapshot().entry().manifestSha256());
            task.listLosses().forEach(loss -> log.addLoss(loss, /* isAccepted= */ false));
        }
        lineage.addStaleStoreLoss();
        List<UUID> sourceIds = tasks.stream()
                .map(task -> task.getSnapshot().task().changelogId())
                .distinct()
                .toList();
        // The new takeover replaces the one that names the cluster of a predecessor without snapshots.
        lineage.addSteps(tasks.stream().map(MirroredTask::getPartition).toList());
        log.addStep(
                "record in the store that this cluster takes over from " + sourceIds,
                () -> sourceIds.forEach(this::writeTakeover));
        removeErasureRequests(tasks.size());
        tasks.stream()
                .map(MirroredTask::getPartition)
                .filter(task -> hasOrphanedCommits(log, task))
                .forEach(this::deleteOrphanedCommits);
        log.addStep("halt " + tasks.size() + " waiting task(s)", () -> haltTasks(tasks));
        new StateContext(
                        log,
                        tasks.stream()
                                .map(task -> CopySource.Copy.fromSnapshot(task.getSnapshot()))
                                .toList(),
                        lineage.listReplacedIds(),
                        ResultPolicy.EXACT)
                .adoptHistory(hasOtherState(tasks));
        log.addStep(
                "commit their snapshots and input positions",
                () -> ParallelTasks.runEach(log, tasks, this::commitTask));
        log.addStep(
                "check that the mirror has stopped",
                () -> ParallelTasks.runEach(log, tasks, MirrorRestore::requireStoppedMirror));
        log.addStep("make every task report its partitioners again", this::resetCandidates);
        log.addStep("clear their halts", () -> ParallelTasks.runEach(log, tasks, MirrorRestore::releaseTask));
    }

    /** A task that a restore in place will give a snapshot of this cluster has no state yet. */
    private boolean hasOtherState(List<MirroredTask> tasks) {
        Set<Integer> partitions = tasks.stream().map(MirroredTask::getPartition).collect(Collectors.toSet());
        return IntStream.range(0, log.getSource().getPartitionCount())
                .filter(task -> !partitions.contains(task) && !hasOrphanedCommits(log, task))
                .mapToObj(log::findLastCommit)
                .anyMatch(last -> last != null && !isWaiting(last));
    }

    /** A running worker can commit to a recreated changelog, which lacks the state that those commits continue. */
    static boolean hasOrphanedCommits(DamagedLog own, int task) {
        CommitHeader last = own.findCause(task) == null ? null : own.findLastCommit(task);
        return last != null
                && !isReplaceable(last)
                && Repin.hasCurrentId(own, last)
                && !SetAside.isReplaceable(own, task);
    }

    private void deleteOrphanedCommits(int task) {
        TopicPartition changelog = new TopicPartition(log.getTopics().getChangelog(), task);
        log.addStep(
                "delete the commits of task " + task + ", from which no worker can rebuild it",
                () -> log.waitForResult(
                        "the truncation of " + changelog,
                        log.getWritingLog()
                                .deleteRecords(
                                        changelog,
                                        log.getSource().getOffsets(task).end())));
    }

    /** A request to the waiting tasks would follow their replay, and so delete later entries. A caller that still waits repeats it. */
    private void removeErasureRequests(int waitingCount) {
        if (waitingCount < log.getSource().getPartitionCount()) {
            return;
        }
        for (Erasure request : log.getControl().getErasures().listRequests()) {
            log.addLoss(
                    Loss.Kind.INCOMPLETE_STATE,
                    Loss.ALL_TASKS,
                    /* isAccepted= */ false,
                    "the erasure " + request.id()
                            + " was requested on this cluster while it waited, and is not applied. Repeat"
                            + " it afterwards, unless the other cluster has erased that subject");
            log.addStep(
                    "remove the request of erasure " + request.id(),
                    () -> log.readBack(
                            log.getControlWriter().appendTombstone(new ControlRecord.ErasureRequest(request))));
        }
    }

    /** No task waits, so the snapshots of another cluster are another environment's, or the operator has made a mistake. */
    private void checkForeignHeads() {
        List<StoredChangelog> heads = lineage.listForeignHeads();
        if (!heads.isEmpty() && isSourceStopped && !lineage.hasFailedOver()) {
            throw new RefusalException("the tasks have already read input or imports on this cluster. " + RESET_ADVICE);
        }
        heads.forEach(
                head -> log.printLine(
                        "Ignoring changelog " + head
                                + ", from which this application does not descend. A failover needs workers that wait with --await-cutover"));
    }

    /** Returns nothing for a task that has its state, or that a restore in place handles. */
    private Optional<MirroredTask> planTask(DamagedLog own, int task) {
        List<StoredSnapshot> snapshots = SnapshotCopies.readLatestChangelog(own, lineage.listStoredTasks(task));
        boolean isForeign = !snapshots.isEmpty()
                && !snapshots
                        .get(0)
                        .checkpoint()
                        .identity()
                        .clusterId()
                        .equals(own.getDescription().clusterId());
        CommitHeader last = isForeign || isSourceStopped ? waitForWorker(own, task) : own.findLastCommit(task);
        boolean isReplaced = isForeign
                && own.getControl()
                        .getReplacedChangelogs()
                        .contains(snapshots.get(0).task().changelogId());
        HaltCause cause = own.findCause(task);
        boolean isUnloadable =
                cause instanceof HaltCause.BrokenChain && last != null && SnapshotCatalog.isAdoption(last);
        if (!isWaiting(last)
                && !(cause instanceof HaltCause.Failover && isReplaceable(last))
                && !(isForeign && (last == null || isUnloadable || hasOrphanedCommits(own, task)))) {
            if (isForeign && !isReplaced && cause == null) {
                throw new RefusalException(
                        "task " + task + " has already read input or imports on this cluster. " + RESET_ADVICE);
            }
            return Optional.empty();
        }
        if (snapshots.isEmpty()) {
            lineage.requireDecided(task);
        }
        if (!isSourceStopped) {
            throw new RefusalException(
                    "this is a failover from another cluster's snapshots. Stop that cluster's workers and the mirror, and"
                            + " state that with --source-stopped. Otherwise both clusters write results."
                            + lineage.describeChoice());
        }
        InputWriters writers = new InputWriters(own, findMirrorIds(own), isMirrorFirst);
        return Optional.of(MirroredTask.planTask(
                        own,
                        snapshots.stream()
                                .map(snapshot -> new MirroredSnapshot(own, snapshot, writers))
                                .toList(),
                        listErasures(),
                        snapshot -> findLatestProgress(snapshot.task()),
                        // The workers verify what they load, in parallel.
                        snapshot -> !isUnloadable || SnapshotCopies.hasIntactObjects(own, snapshot))
                .orElseThrow(() -> new RefusalException(
                        "task " + task + " has no intact snapshot from after the start of its input. Check --from"
                                + " with 'attest snapshot verify'")));
    }

    /** Returns the last progress of a task on the other cluster that the store shows, or nothing if that is unreadable. */
    private Optional<InputProgress> findLatestProgress(StoredTask task) {
        try {
            return lineage.hasSuccessor(task.changelogId())
                    ? Optional.empty()
                    : task.findLatestCommit().map(CommitHeader::progress);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The threads that plan the tasks share one lookup. */
    private synchronized Set<Long> findMirrorIds(DamagedLog own) {
        if (mirrorIds == null) {
            mirrorIds = InputWriters.findMirrorIds(own);
        }
        return mirrorIds;
    }

    private synchronized List<StoredErasure> listErasures() {
        if (erasures == null) {
            erasures = lineage.listErasures();
        }
        return erasures;
    }

    /** A task's first commit shows whether it waits. */
    static @Nullable CommitHeader waitForWorker(DamagedLog own, int task) {
        long deadlineMs = own.getScheduling().getNowMs() + WORKER_TIMEOUT_MS;
        CommitHeader last;
        while ((last = own.findLastCommit(task)) == null && own.findCause(task) == null) {
            long nextPollMs = own.getScheduling().getNowMs() + POLL_INTERVAL_MS;
            if (nextPollMs > deadlineMs) {
                throw new RefusalException(
                        "no worker has started task " + task + ". Start the workers with --await-cutover");
            }
            own.waitUntil("the next poll", () -> own.getScheduling().getNowMs() >= nextPollMs);
        }
        return last;
    }

    /**
     * After a lost control topic, the workers that a repin has stopped define and pin the application's topics when they restart.
     * Returns whether it has had to wait for that.
     */
    static boolean waitForDefinition(DamagedLog log) {
        if (hasPinnedDefinition(log.getControl())
                || log.selectHalted(List.of()).stream().noneMatch(log::followsLostControlTopic)) {
            return false;
        }
        long deadlineMs = log.getScheduling().getNowMs() + WORKER_TIMEOUT_MS;
        log.waitUntil(
                "the workers' definition",
                () -> hasPinnedDefinition(log.getControl())
                        || log.getScheduling().getNowMs() > deadlineMs);
        return true;
    }

    private static boolean hasPinnedDefinition(ControlView control) {
        Agreement agreement = control.getAgreement();
        return agreement != null
                && control.getIdentities().stream()
                        .anyMatch(identity ->
                                identity.topics().keySet().stream().anyMatch(agreement.getDefinition()::isInput));
    }

    static boolean isWaiting(@Nullable CommitHeader last) {
        return last != null && InputPhase.isAwaitingInput(last.progress());
    }

    /** Returns whether no worker has committed a state or a result that a new adoption would discard. */
    private static boolean isReplaceable(@Nullable CommitHeader last) {
        return last == null || isWaiting(last) || SnapshotCatalog.isAdoption(last);
    }

    private void writeTakeover(UUID sourceId) {
        try {
            new ChangelogIndex(source.store(), log.getTopics().applicationId())
                    .writeTakeover(
                            sourceId,
                            new ChangelogIndex.Takeover(
                                    log.getDescription().clusterId(),
                                    Optional.of(lineage.listWithdrawnIds().stream()
                                            .limit(ChangelogIndex.Takeover.MAX_WITHDRAWN_COUNT)
                                            .toList())));
        } catch (IOException e) {
            log.printLine("Cannot write to the store, so no worker of the other cluster will halt by itself: "
                    + e.getMessage());
        }
    }

    private void haltTasks(List<MirroredTask> tasks) {
        tasks.stream()
                .map(task -> log.getControlWriter()
                        .append(new ControlRecord.Halt(task.getPartition(), HALT_REASON, new HaltCause.Failover())))
                .toList()
                .forEach(log::readBack);
    }

    private void commitTask(DamagedLog own, MirroredTask task) {
        try (OperatorSession session = new OperatorSession(own, task.getPartition())) {
            if (!isReplaceable(session.getLastCommit())) {
                throw new RefusalException(
                        "task " + task.getPartition() + " has started during this command, by another one or by"
                                + " a cut-over. 'attest recover resume' lets it continue");
            }
            long claimOffset = session.getChain().claimOffset();
            session.adoptSnapshot(
                    task.getSnapshot(),
                    source.uri(),
                    ControlAttributes.moveDefinitions(
                            task.prepareProgress(own), task.getSnapshot().getCommit(), claimOffset),
                    claimOffset);
        }
    }

    private static void requireStoppedMirror(DamagedLog own, MirroredTask task) {
        task.findGrownOutput(own).ifPresent(output -> {
            throw new RefusalException(
                    output + " has got records during this command. Stop the mirror, and run the command again");
        });
    }

    /** The waiting tasks have reported empty states, which fit every partitioner. */
    private void resetCandidates() {
        int epoch = Objects.requireNonNull(log.getControl().getAgreement()).getCandidateEpoch();
        log.readBack(log.getControlWriter()
                .append(new ControlRecord.CandidateUpdate(
                        RandomIds.createId(log.getEnvironment().getRandom()),
                        epoch,
                        ControlRecord.CandidateUpdate.Kind.RESET,
                        log.getControl().getCandidateSet(epoch).getRound().resetCount(),
                        log.getControl().getFeatureLevel(),
                        Partitioner.HASHES)));
    }

    private static void releaseTask(DamagedLog own, MirroredTask task) {
        int partition = task.getPartition();
        ControlRecord.Halt halt = own.getControl().getTask(partition).halt();
        CommitHeader last = Objects.requireNonNull(own.findLastCommit(partition));
        if (!task.isLocated() || !FinalCheck.isFailoverAccounted(own, partition, last.progress(), task.listLosses())) {
            own.readBack(own.getControlWriter()
                    .append(new ControlRecord.Halt(
                            partition,
                            task.isLocated()
                                    ? "its output has results that the failover has not accounted for. Stop the mirror, and run 'attest recover apply'"
                                    : "an input position is of another topic ID. Move the task's input, then resume it",
                            new HaltCause.Unspecified(),
                            RecoveryState.EMPTY.withNotes(Set.of(HaltNote.DIVERGED, HaltNote.RESEEDED), Set.of()))));
        } else if (halt != null) {
            LostCommits.supersedeEvidence(own, partition);
            own.readBack(own.getControlWriter().appendTombstone(halt));
        }
    }
}
