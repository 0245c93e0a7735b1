package dev.attest.migration;

import dev.attest.payments.ImportBatch;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Moves the tasks of one cut-over through their {@link InputPhase}s. Every request can be repeated.
 *
 * @param stalledTask describes a task that is not running or is stalled
 */
record Replay(
        ApplicationTasks tasks,
        TopicView input,
        List<SnapshotPosition> positions,
        PlanReview review,
        Supplier<Optional<String>> stalledTask,
        PrintWriter output) {
    static final long POLL_INTERVAL_MS = 500;
    static final int POLLS_PER_REPORT = 6;

    long[] getStartOffsets() {
        return positions.stream().mapToLong(SnapshotPosition::nextOffset).toArray();
    }

    /** Returns the phases after all earlier requests. */
    TaskPhases readPhases() {
        return new TaskPhases(input, tasks.readProgress());
    }

    /** Lets the tasks process the payments below {@code endOffsets}, without results. */
    void admitPayments(long[] endOffsets) {
        sendHandovers(
                positions.stream().map(SnapshotPosition::partition).toList(),
                endOffsets,
                endOffsets,
                /* isFinal= */ false);
        tasks.getSession().flushBatches();
    }

    /** Returns the phases once the tasks have committed all payments below {@code endOffsets}. */
    TaskPhases replayPayments(long[] endOffsets) {
        admitPayments(endOffsets);
        waitForOffsets(endOffsets);
        // The commit of this second request follows the replay.
        admitPayments(endOffsets);
        return readPhases();
    }

    /** Lets the payments of {@code pendingPartitions} get results from {@code resultOffsets} on. Each becomes live at its element of {@code replayEnds}. */
    void takeOver(List<Integer> pendingPartitions, long[] resultOffsets, long[] replayEnds) {
        sendHandovers(pendingPartitions, resultOffsets, replayEnds, /* isFinal= */ true);
        var unused = readPhases();
    }

    long measureLag(long[] expectedOffsets) {
        // A task waits for the handover of an added partition.
        input.requireSamePartitions();
        return input.measureLag(
                input.fillOffsets(input.fetchGroupOffsets(tasks.getApplicationId()), getStartOffsets()),
                expectedOffsets);
    }

    void waitForOffsets(long[] offsets) {
        waitUntil(input.cluster(), () -> measureLag(offsets) == 0, stalledTask, output);
    }

    /** Has no timeout, because a replay can last for hours. */
    static void waitUntil(
            Cluster cluster, BooleanSupplier isReplayed, Supplier<Optional<String>> stalledTask, PrintWriter output) {
        for (long pollCount = 1; !isReplayed.getAsBoolean(); pollCount++) {
            if (pollCount % POLLS_PER_REPORT == 0) {
                output.println(stalledTask.get().orElse("Replaying the last payments"));
            }
            cluster.sleepMs(POLL_INTERVAL_MS);
        }
    }

    private void sendHandovers(List<Integer> partitions, long[] endOffsets, long[] replayEnds, boolean isFinal) {
        HandoverBatches batches = new HandoverBatches(tasks.getSession());
        for (int partition : partitions) {
            ImportBatch batch = batches.selectBatch(partition);
            batch.addPlan(review.getPlanId(), replayEnds[partition]);
            batch.addHandover(
                    positions.get(partition).nextOffset(),
                    endOffsets[partition],
                    isFinal,
                    positions.get(partition).streamTimeMs());
        }
        batches.sendBatches();
    }
}
