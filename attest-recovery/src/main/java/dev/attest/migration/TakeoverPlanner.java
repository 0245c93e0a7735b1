package dev.attest.migration;

import dev.attest.control.InputRange;
import dev.attest.execution.HandoverState;
import dev.attest.execution.ReplayDigest;
import dev.attest.plan.Loss;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decides from observed results where each task's own results begin, and what its replay must reproduce. It does no I/O. */
final class TakeoverPlanner {
    /**
     * The old system's results of one task since the snapshot.
     *
     * @param endOffset the input offset after the last result, and at least the offset that the old group has committed
     * @param isComplete whether each payment from {@code startOffset} to {@code endOffset} has a result
     * @param mayHaveLostPayments whether results without a payment continue the task's offsets
     */
    record TaskResults(
            int task,
            long startOffset,
            long endOffset,
            ReplayDigest digest,
            boolean isComplete,
            boolean mayHaveLostPayments) {}

    /**
     * @param resultOffsets by task, the offset of the first payment that gets a new result
     * @param expectedDigests by task, what the replay below that offset must reproduce
     * @param lostPayments old results that the replay cannot reproduce, because the input lacks their payments
     */
    record Takeover(
            SortedMap<Integer, Long> resultOffsets,
            SortedMap<Integer, ReplayDigest> expectedDigests,
            List<Loss> lostPayments) {
        /** No result is compared, and the old group or the snapshot gives the offsets. */
        static final Takeover UNCOMPARED = planTakeover(List.of(), false);
    }

    private TakeoverPlanner() {}

    /**
     * With a group, every task continues after its old results. Without one, only a task whose results are complete does,
     * and any other task writes them again.
     */
    static Takeover planTakeover(List<TaskResults> tasks, boolean followsGroup) {
        SortedMap<Integer, Long> offsets = new TreeMap<>();
        SortedMap<Integer, ReplayDigest> digests = new TreeMap<>();
        List<Loss> losses = new ArrayList<>();
        for (TaskResults results : tasks) {
            boolean isContinued = followsGroup || (results.digest().count() > 0 && results.isComplete());
            offsets.put(results.task(), isContinued ? results.endOffset() : results.startOffset());
            if (isContinued) {
                digests.put(results.task(), results.digest());
            }
            if (isContinued && results.mayHaveLostPayments()) {
                losses.add(Risk.DIFFERENT_RESULTS.createLoss(
                        results.task(),
                        "The output ends with results from offset " + results.endOffset()
                                + " on whose payments the input lacks"));
            }
        }
        return new Takeover(
                offsets,
                digests,
                PlanReview.appendRemedy(
                        losses.stream(),
                        "They are another application's, or the input has lost payments, which the restored totals would lack"));
    }

    /** Returns a loss for each task whose {@code actual} results differ from the {@code expected} ones. */
    static List<Loss> findDifferences(
            SortedMap<Integer, ReplayDigest> expected, IntFunction<ReplayDigest> actual, boolean comparesTotals) {
        return PlanReview.appendRemedy(
                expected.entrySet().stream()
                        .flatMap(task -> Stream.ofNullable(
                                        task.getValue().describeDifference(actual.apply(task.getKey()), comparesTotals))
                                .map(difference -> Risk.DIFFERENT_RESULTS.createLoss(task.getKey(), difference))),
                "Restore a later backup, or into a new application with the window, the partitioner and the imports that the old one had at those payments."
                        + " Apply a later import or window after the cut-over, which then needs "
                        + Risk.MISSING_IMPORTS.getOption() + " or " + Risk.SHORTER_WINDOW.getOption());
    }

    /** Returns a loss for each pending task that replays past {@code offsets}, because an earlier run has followed another group. */
    static List<Loss> findOverruns(String topic, List<HandoverState> handovers, long[] offsets) {
        return PlanReview.appendRemedy(
                IntStream.range(0, offsets.length)
                        .filter(task -> !handovers.get(task).isFinal()
                                && handovers.get(task).endOffset() > offsets[task])
                        .mapToObj(task -> Risk.SKIPPED_RESULTS.createLoss(
                                task,
                                "An earlier run has let task " + task + " replay without results up to offset "
                                        + handovers.get(task).endOffset()
                                        + ", but the old system is only known to have reached " + offsets[task],
                                new InputRange(
                                        topic,
                                        task,
                                        offsets[task],
                                        handovers.get(task).endOffset()))),
                "Let the old system run past the replay, and name its group in --start-from-group; or import the dump into a new application");
    }
}
