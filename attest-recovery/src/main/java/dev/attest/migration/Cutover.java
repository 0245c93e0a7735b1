package dev.attest.migration;

import dev.attest.execution.ReplayDigest;
import dev.attest.plan.Plan;
import dev.attest.store.FeatureLevel;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts the tasks of an application at a snapshot's positions, and takes the input over. The tasks commit each step as their
 * {@link InputPhase}, so the command keeps no state and can be repeated.
 */
public final class Cutover {
    private static final Duration FEATURE_LEVEL_TIMEOUT = Duration.ofSeconds(10);

    private final CutoverRequest request;
    private final @Nullable OldSystem oldSystem;
    private final Replay replay;
    private final ApplicationTasks tasks;
    private final TopicView input;
    private final PlanReview review;
    private final RestoreState restore;

    private Cutover(CutoverRequest request, @Nullable OldSystem oldSystem, Replay replay, RestoreState restore) {
        this.request = request;
        this.oldSystem = oldSystem;
        this.replay = replay;
        this.restore = restore;
        tasks = replay.tasks();
        input = replay.input();
        review = replay.review();
    }

    /**
     * Returns once every task is live.
     *
     * @param oldSystem null if no consumer group is followed
     * @param stalledTask describes a task that is not running or is stalled
     */
    public static void runCutover(
            Cluster cluster,
            CutoverRequest request,
            @Nullable OldSystem oldSystem,
            Supplier<Optional<String>> stalledTask,
            PrintWriter output) {
        while (true) {
            try {
                attemptCutover(cluster, request, oldSystem, stalledTask, output);
                return;
            } catch (TopicView.GrownException e) {
                output.println("Topic " + request.inputTopic() + " has gained partitions; starting again.");
            }
        }
    }

    private static void attemptCutover(
            Cluster cluster,
            CutoverRequest request,
            @Nullable OldSystem oldSystem,
            Supplier<Optional<String>> stalledTask,
            PrintWriter output) {
        try (var tasks =
                new ApplicationTasks(cluster, request.applicationId(), ImportSession.DEFAULT_TIMEOUT, output)) {
            TopicView input = tasks.requireInput(request.inputTopic());
            List<SnapshotPosition> stated = StartCheck.readPositions(
                    request.positionsFile(), input, tasks.getSession().getPartitionCount());
            tasks.requireFeatureLevel(FeatureLevel.LEVEL_3, ImportSession.DEFAULT_TIMEOUT);
            Supplier<TaskPhases> lastPhases = () -> new TaskPhases(input, tasks.readLastProgress());
            // A task that an earlier run has let take over answers no request before it is live.
            Replay.waitUntil(
                    cluster, () -> lastPhases.get().describeDeferringTask().isEmpty(), stalledTask, output);
            try (var recorder = new RunRecorder(tasks, List.of(), /* hasBackup= */ false)) {
                RestoreState restore = new RestoreState(tasks.readProperties());
                tasks.requireFeatureLevel(FeatureLevel.LEVEL_4, FEATURE_LEVEL_TIMEOUT);
                TaskPhases phases = new TaskPhases(input, tasks.readProgress());
                List<SnapshotPosition> positions = InputCopy.translatePositions(stated, restore, phases);
                PlanReview review = new PlanReview(request, tasks.getImportTopic(), input, positions, output);
                new Cutover(
                                request,
                                oldSystem,
                                new Replay(tasks, input, positions, review, stalledTask, output),
                                restore)
                        .runSteps(phases);
                recorder.markSucceeded(List.of());
            }
        }
        output.println(
                "Application " + request.applicationId() + " has taken over topic " + request.inputTopic() + ".");
    }

    private void runSteps(TaskPhases initialPhases) {
        GroupFollower follower = oldSystem == null ? null : new GroupFollower(oldSystem, replay);
        new StartCheck(request, replay, restore, initialPhases)
                .checkStart(this::observePredecessors, oldSystem != null);
        replay.admitPayments(replay.getStartOffsets());
        TaskPhases phases = replay.readPhases();
        if (phases.isAnyHeld()) {
            throw new IllegalStateException(
                    "An import is running or was killed. Let it finish or run it again, then repeat this command");
        }
        boolean isGrown = input.partitionCount() > tasks.getSession().getPartitionCount();
        OrderedReplay ordered = new OrderedReplay(
                replay,
                isGrown && !phases.hasAnyTakenOver()
                        ? observePredecessors().findOldOutput().orElse(null)
                        : null);
        long[] groupOffsets = follower == null
                ? replay.getStartOffsets()
                : follower.followGroup(
                        ordered, phases, restore.getProperties(), request.isOldSystemStopped(), replay.output());
        if (!phases.listPendingPartitions().isEmpty()) {
            takeOver(ordered, phases.listPendingPartitions(), groupOffsets);
        }
        Replay.waitUntil(input.cluster(), this::areAllTasksLive, replay.stalledTask(), replay.output());
        // The answer to this request publishes the offsets at the end of the replay.
        tasks.getSession().requestLedgers();
        input.requireSamePartitions();
        if (oldSystem == null) {
            new ResultCheck(replay, restore, observePredecessors()).compareNewOutput();
            review.requireEqualResults();
        }
    }

    private void takeOver(OrderedReplay ordered, List<Integer> pendingPartitions, long[] groupOffsets) {
        Predecessors fenced = observePredecessors();
        fenced.fenceApplications(replay.output());
        // They could commit payments and import rows until the fence.
        Predecessors predecessors = observePredecessors();
        review.checkRisk(Risk.MISSING_IMPORTS, () -> predecessors.describeMissingImports(replay.getStartOffsets()));
        if (restore.hasBackup()) {
            new StartCheck(request, replay, restore, replay.readPhases())
                    .checkErasures()
                    .run();
        }
        TakeoverPlanner.Takeover takeover = new ResultCheck(replay, restore, predecessors)
                .planTakeover(pendingPartitions, oldSystem == null ? null : groupOffsets);
        long[] offsets = input.fillOffsets(takeover.resultOffsets(), groupOffsets);
        if (!takeover.expectedDigests().isEmpty()) {
            ordered.admitPayments(offsets);
        }
        // A concurrent run can have extended the replay.
        TaskPhases phases = takeover.expectedDigests().isEmpty() ? replay.readPhases() : replay.replayPayments(offsets);
        review.checkTasks(
                Risk.DIFFERENT_RESULTS,
                () -> TakeoverPlanner.findDifferences(
                        takeover.expectedDigests(),
                        partition -> ReplayDigest.fromProgress(phases.getCommit(partition), phases.getName(partition)),
                        restore.hasOriginalTotals()));
        review.requireEqualResults();
        review.checkTasks(
                Risk.SKIPPED_RESULTS,
                () -> TakeoverPlanner.findOverruns(
                        input.name(), phases.streamHandovers().toList(), offsets));
        review.requireAcceptance(
                new Plan.Step("record the replaced applications", fenced::recordSuccessor),
                new Plan.Step(
                        "let the tasks take over",
                        () -> replay.takeOver(phases.listPendingPartitions(), offsets, fetchReplayEnds(offsets))));
    }

    /** Returns an upper bound of the old system's offsets. Its results can have expired, and a mirror of them can lag. */
    private long[] fetchReplayEnds(long[] resultOffsets) {
        boolean isNewInput = Arrays.stream(resultOffsets).allMatch(offset -> offset == 0);
        // The new input of a restore can have copies of the payments since the backup.
        boolean areOffsetsExact = !restore.hasBackup() && (oldSystem != null || isNewInput);
        return areOffsetsExact ? resultOffsets : input.fetchOffsets(Cluster.Bound.STABLE_OFFSET);
    }

    private boolean areAllTasksLive() {
        input.requireSamePartitions();
        TaskPhases phases = new TaskPhases(input, tasks.readLastProgress());
        return phases.describeDeferringTask()
                .or(() -> phases.describeUnplannedReplay(restore))
                .isEmpty();
    }

    private Predecessors observePredecessors() {
        return new Predecessors(tasks, input, restore, oldSystem == null ? null : oldSystem.getGroupId());
    }
}
