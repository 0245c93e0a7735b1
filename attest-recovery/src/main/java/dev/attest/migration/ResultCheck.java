package dev.attest.migration;

import dev.attest.control.InputRange;
import dev.attest.plan.Loss;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the results of the {@link Predecessors} for the {@link TakeoverPlanner}, and finds those that are lost. */
final class ResultCheck {
    private final Replay replay;
    private final RestoreState restore;
    private final Predecessors predecessors;
    private final TopicView input;
    private final PlanReview review;
    private final long[] startOffsets;

    ResultCheck(Replay replay, RestoreState restore, Predecessors predecessors) {
        this.replay = replay;
        this.restore = restore;
        this.predecessors = predecessors;
        input = replay.input();
        review = replay.review();
        startOffsets = replay.getStartOffsets();
    }

    /** Returns the takeover of {@code tasks}, once its losses are accepted. {@code groupOffsets} is null without a group. */
    TakeoverPlanner.Takeover planTakeover(List<Integer> tasks, long @Nullable [] groupOffsets) {
        List<SnapshotPosition> positions =
                tasks.stream().map(replay.positions()::get).toList();
        review.checkTasks(
                Risk.SKIPPED_RESULTS,
                () -> predecessors
                        .findReplacedSource()
                        .map(id -> findLostResults(id, positions))
                        .orElse(List.of()));
        TakeoverPlanner.Takeover takeover =
                groupOffsets == null ? planWithoutGroup(positions) : planWithGroup(positions, groupOffsets);
        long[] firstOffsets =
                input.fillOffsets(takeover.resultOffsets(), groupOffsets == null ? startOffsets : groupOffsets);
        review.checkRisk(Risk.REPEATED_RESULTS, () -> describeRepeats(positions, firstOffsets));
        review.requireAcceptance();
        review.checkTasks(Risk.DIFFERENT_RESULTS, takeover::lostPayments);
        review.requireEqualResults();
        return takeover;
    }

    /** Finds results from {@code offsets} on in the own output: those of an unknown writer, or those after a gap. */
    private Optional<String> describeRepeats(List<SnapshotPosition> positions, long[] offsets) {
        String output = predecessors.getOwnOutput();
        ResultScan scan = new ResultScan(input, positions, offsets);
        scan.scanTopicEnd(output);
        return positions.stream()
                .map(SnapshotPosition::partition)
                .filter(task -> scan.getEndOffsets()[task] > offsets[task])
                .findFirst()
                .map(task ->
                        "Topic " + output + " already has results of payments that would get new ones, such as offset "
                                + (scan.getEndOffsets()[task] - 1) + " of " + input.getPartition(task)
                                + ", which starts at offset " + offsets[task]
                                + ". Give the positions after those results, or use another output");
    }

    private TakeoverPlanner.Takeover planWithGroup(List<SnapshotPosition> positions, long[] groupOffsets) {
        Set<String> oldOutputs = predecessors.listOutputTopics();
        if (oldOutputs.isEmpty()) {
            return TakeoverPlanner.Takeover.UNCOMPARED;
        }
        return compareResults(positions, groupOffsets, oldOutputs, /* followsGroup= */ true);
    }

    private TakeoverPlanner.Takeover planWithoutGroup(List<SnapshotPosition> positions) {
        String newOutput = predecessors.getOwnOutput();
        String oldOutput = predecessors.findOldOutput().orElse(null);
        if (oldOutput == null) {
            if (!restore.isOtherInput() && needsAllResults()) {
                review.checkTasks(
                        Risk.DIFFERENT_RESULTS,
                        () -> findUncomparedPayments(
                                positions, startOffsets, task -> Long.MAX_VALUE, "No known output has the"));
            }
            // A backup of 0.2.0 names no application, whose results can be in this one's output even after its reset.
            return restore.mayReflectTopic(input.id().toString())
                    ? TakeoverPlanner.planTakeover(
                            scanResults(positions, startOffsets, Set.of(newOutput))
                                    .listResults(true),
                            false)
                    : TakeoverPlanner.Takeover.UNCOMPARED;
        }
        if (!oldOutput.equals(newOutput) && !needsAllResults()) {
            return TakeoverPlanner.Takeover.UNCOMPARED;
        }
        TakeoverPlanner.Takeover takeover =
                compareResults(positions, startOffsets, Set.of(oldOutput), /* followsGroup= */ false);
        if (oldOutput.equals(newOutput)) {
            return takeover;
        }
        if (!takeover.expectedDigests().isEmpty()) {
            review.addLoss(
                    Risk.PROVISIONAL_RESULTS,
                    "A repeated import or a longer window can turn accepted payments into duplicates, and the results in "
                            + newOutput + " can be compared with those in " + oldOutput
                            + " only after they are committed. To compare first and continue after the old results, name the old application in --start-from-group."
                            + " To write the results since the backup again, start no reader until this command has exited with 0");
        }
        return TakeoverPlanner.Takeover.UNCOMPARED;
    }

    private TakeoverPlanner.Takeover compareResults(
            List<SnapshotPosition> positions, long[] minOffsets, Set<String> oldOutputs, boolean followsGroup) {
        replay.output().println("Comparing the replay with the results in " + String.join(" and ", oldOutputs));
        ResultScan scan = scanResults(positions, minOffsets, oldOutputs);
        TakeoverPlanner.Takeover takeover = TakeoverPlanner.planTakeover(scan.listResults(!followsGroup), followsGroup);
        if (needsAllResults()) {
            review.checkTasks(
                    Risk.DIFFERENT_RESULTS,
                    () -> findMissingResults(
                            positions, scan, input.fillOffsets(takeover.resultOffsets(), minOffsets), oldOutputs));
        }
        return takeover;
    }

    /** A new output needs the results since the backup, so they are compared with the old ones after they are written. */
    void compareNewOutput() {
        String newOutput = predecessors.getOwnOutput();
        String oldOutput = predecessors.findOldOutput().orElse(newOutput);
        if (oldOutput.equals(newOutput) || !needsAllResults()) {
            return;
        }
        // An earlier run with a group has compared the results that it suppressed.
        TaskPhases phases = replay.readPhases();
        List<SnapshotPosition> positions = replay.positions().stream()
                .filter(position -> phases.getHandover(position.partition()).endOffset() == position.nextOffset())
                .toList();
        var expected = TakeoverPlanner.planTakeover(
                scanResults(positions, startOffsets, Set.of(oldOutput)).listResults(true), false);
        long[] endOffsets = input.fillOffsets(expected.resultOffsets(), startOffsets);
        replay.waitForOffsets(endOffsets);
        ResultScan actual = new ResultScan(input, positions, startOffsets);
        actual.scanTopicBelow(newOutput, endOffsets);
        review.checkTasks(
                Risk.DIFFERENT_RESULTS,
                () -> PlanReview.appendRemedy(
                        TakeoverPlanner.findDifferences(
                                expected.expectedDigests(), actual::getDigest, restore.hasOriginalTotals())
                                .stream(),
                        "This application has written its results to " + newOutput + "; stop it and discard them"));
    }

    private boolean needsAllResults() {
        return !review.isWaived(Risk.DIFFERENT_RESULTS) && predecessors.mayReplayDiffer();
    }

    private ResultScan scanResults(List<SnapshotPosition> positions, long[] minOffsets, Set<String> topics) {
        ResultScan scan = new ResultScan(input, positions, minOffsets);
        topics.forEach(scan::scanTopic);
        return scan;
    }

    /**
     * Finds a backup that is ahead of both the group and the results of the exported application. Kafka has then lost
     * results that the restored state cannot give again. Without either, its changelog must reach the backup.
     */
    private List<Loss> findLostResults(String sourceId, List<SnapshotPosition> positions) {
        boolean isMirrored = predecessors.isMirrored(sourceId);
        Map<Integer, Long> committed = isMirrored ? Map.of() : predecessors.fetchGroupOffsets(sourceId);
        long[] groupOffsets = IntStream.range(0, startOffsets.length)
                .mapToLong(task -> committed.getOrDefault(task, -1L))
                .toArray();
        long[] logStarts = input.fetchOffsets(Cluster.Bound.LOG_START);
        List<SnapshotPosition> unconfirmed = positions.stream()
                .filter(position -> Math.max(groupOffsets[position.partition()], logStarts[position.partition()])
                        < position.nextOffset())
                .toList();
        if (unconfirmed.isEmpty()) {
            return List.of();
        }
        String oldOutput = predecessors.findOutputTopic(sourceId);
        long[] endOffsets =
                scanResults(unconfirmed, groupOffsets, Set.of(oldOutput)).getEndOffsets();
        return PlanReview.appendRemedy(
                unconfirmed.stream()
                        .map(SnapshotPosition::partition)
                        .filter(task ->
                                input.hasRecord(task, Math.max(endOffsets[task], logStarts[task]), startOffsets[task]))
                        .filter(task -> endOffsets[task] >= 0
                                || isMirrored
                                || predecessors.readChangelogOffset(sourceId, task) < startOffsets[task])
                        .map(task -> Risk.SKIPPED_RESULTS.createLoss(
                                task,
                                "The backup reflects " + input.getPartition(task) + " up to offset "
                                        + startOffsets[task] + ", but "
                                        + (endOffsets[task] >= 0
                                                ? "the results " + (isMirrored ? "" : "and the consumer group ")
                                                        + "of application " + sourceId + " end at offset "
                                                        + endOffsets[task]
                                                        + ", so results would be lost"
                                                : "topic " + oldOutput + " has no result of task " + task
                                                        + ", so results can be lost"),
                                new InputRange(
                                        input.name(),
                                        task,
                                        Math.max(endOffsets[task], logStarts[task]),
                                        startOffsets[task]))),
                "Let a mirror of the output catch up, or restore an earlier backup, unless those results were deleted after their readers had them");
    }

    /**
     * Finds payments from {@code comparedOffsets} on, unless no predecessor has processed them. Only its changelog or the
     * end of its results shows that, and neither does on a mirror.
     */
    private List<Loss> findMissingResults(
            List<SnapshotPosition> positions, ResultScan scan, long[] comparedOffsets, Set<String> oldOutputs) {
        String subject = "Topic " + String.join(" or ", oldOutputs);
        boolean isOutputComplete = predecessors.includesCompleteOutput(oldOutputs);
        List<Loss> missing = findUncomparedPayments(
                positions, comparedOffsets, task -> scan.getEndOffsets()[task], subject + " lacks");
        for (String id : predecessors.listImporterIds(startOffsets)) {
            Map<Integer, Long> groupOffsets = predecessors.fetchGroupOffsets(id);
            boolean isMirrored = predecessors.isMirrored(id);
            IntToLongFunction maxOffsets = task -> {
                if (!isMirrored && (isOutputComplete || scan.hasAnyResult(task))) {
                    return comparedOffsets[task];
                }
                // It is read last, because a restore can follow an outage of that changelog.
                long offset = isMirrored ? -1 : predecessors.readChangelogOffset(id, task);
                return offset >= startOffsets[task] ? offset : Long.MAX_VALUE;
            };
            String mirrorNote =
                    isMirrored ? "The mirror does not show the last input offsets of application " + id + ". " : "";
            if (missing.isEmpty()) {
                missing = findUncomparedPayments(
                        positions, comparedOffsets, task -> groupOffsets.getOrDefault(task, -1L), subject + " lacks");
            }
            if (missing.isEmpty()) {
                missing = findUncomparedPayments(
                        positions, comparedOffsets, maxOffsets, mirrorNote + subject + " can lack");
            }
        }
        return missing;
    }

    /** Finds the tasks with a payment from {@code comparedOffsets} to below {@code processedOffsets}. */
    private List<Loss> findUncomparedPayments(
            List<SnapshotPosition> positions,
            long[] comparedOffsets,
            IntToLongFunction processedOffsets,
            String messagePrefix) {
        long[] logEnds = input.fetchOffsets(Cluster.Bound.HIGH_WATERMARK);
        return PlanReview.appendRemedy(
                positions.stream()
                        .map(SnapshotPosition::partition)
                        .filter(task -> comparedOffsets[task] < logEnds[task]
                                && input.hasRecord(
                                        task,
                                        comparedOffsets[task],
                                        Math.min(processedOffsets.applyAsLong(task), logEnds[task])))
                        .map(task -> Risk.DIFFERENT_RESULTS.createLoss(
                                task, messagePrefix + " results of task " + task + " since the backup")),
                "So the replay cannot be verified, and a repeated import or a longer window can turn accepted payments into duplicates. If the old application is running, stop it and repeat this command."
                        + " Otherwise restore a later backup, or restore into a new application and apply the import or the window after its cut-over");
    }
}
