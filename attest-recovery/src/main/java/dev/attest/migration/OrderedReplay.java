package dev.attest.migration;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Replays a grown input with each merchant's payments in the order of the old application's results. A task merges its
 * partitions by timestamp, but that application has passed an idle one. So the payments are admitted in steps, within which
 * both orders agree.
 */
final class OrderedReplay {
    private static final long SCAN_OFFSETS = 1 << 13;

    /** A merchant's last payment, with the highest timestamp of its partition up to it, by which a task merges. */
    private record MergePosition(int partition, long timeMs) {}

    private final Replay replay;
    private final int taskCount;
    private final @Nullable TopicView output;
    private long[] admittedOffsets;

    /** {@code oldOutput} is null if no application's results are known, or if each task has one partition. */
    OrderedReplay(Replay replay, @Nullable String oldOutput) {
        this.replay = replay;
        taskCount = replay.tasks().getSession().getPartitionCount();
        output = oldOutput == null
                ? null
                : replay.input()
                        .cluster()
                        .findTopic(oldOutput)
                        .filter(topic -> topic.partitionCount() == taskCount)
                        .orElse(null);
        admittedOffsets = replay.getStartOffsets();
    }

    /** Lets the tasks process the payments below {@code endOffsets}, without results. It waits for all steps but the last. */
    void admitPayments(long[] endOffsets) {
        if (output != null) {
            replay.waitForOffsets(admittedOffsets);
            replaySteps(output, endOffsets);
            admittedOffsets = endOffsets.clone();
        }
        replay.admitPayments(endOffsets);
    }

    private void replaySteps(TopicView topic, long[] endOffsets) {
        long[] logStarts = topic.fetchOffsets(Cluster.Bound.LOG_START);
        long[] logEnds = topic.fetchOffsets(Cluster.Bound.HIGH_WATERMARK);
        List<List<Map<Integer, Long>>> stepsByTask = IntStream.range(0, taskCount)
                .mapToObj(task -> planSteps(topic, task, logStarts[task], logEnds[task], endOffsets))
                .toList();
        int stepCount = stepsByTask.stream().mapToInt(List::size).max().orElse(0);
        if (stepCount > 0) {
            replay.output().println("Replaying in " + (stepCount + 1) + " steps, to keep the order of the old results");
        }
        long[] offsets = admittedOffsets.clone();
        for (int index = 0; index < stepCount; index++) {
            for (List<Map<Integer, Long>> steps : stepsByTask) {
                if (index < steps.size()) {
                    steps.get(index).forEach((partition, offset) -> offsets[partition] = offset);
                }
            }
            replay.admitPayments(offsets);
            replay.waitForOffsets(offsets);
        }
    }

    /** Returns, for each step but the last, the end offsets of the partitions that have payments in it. */
    private List<Map<Integer, Long>> planSteps(
            TopicView topic, int task, long logStart, long logEnd, long[] endOffsets) {
        List<Map<Integer, Long>> steps = new ArrayList<>();
        Map<Integer, Long> stepEnds = new HashMap<>();
        Map<Integer, Long> mergeTimesMs = new HashMap<>();
        Map<Integer, MergePosition> lastByMerchant = new HashMap<>();
        topic.readRange(task, findScanStart(topic, task, logStart, logEnd), logEnd, record -> {
            ScannedResult result = ScannedResult.parseRecord(record).orElse(null);
            if (result == null
                    || !isOfTask(result, task)
                    || isAdmitted(result)
                    || result.inputOffset() >= endOffsets[result.task()]) {
                return;
            }
            int partition = result.task();
            int merchant = Arrays.hashCode(record.key());
            Long timestampMs = result.timestampMs();
            long timeMs = timestampMs == null ? Long.MIN_VALUE : timestampMs;
            MergePosition earlier = lastByMerchant.get(merchant);
            if (earlier != null
                    && earlier.partition() != partition
                    && earlier.timeMs() >= Math.max(timeMs, mergeTimesMs.getOrDefault(partition, timeMs))) {
                steps.add(Map.copyOf(stepEnds));
                List.of(stepEnds, mergeTimesMs, lastByMerchant).forEach(Map::clear);
            }
            stepEnds.put(partition, result.inputOffset() + 1);
            lastByMerchant.put(
                    merchant, new MergePosition(partition, mergeTimesMs.merge(partition, timeMs, Math::max)));
        });
        return steps;
    }

    /** Returns an offset of the output that precedes the results of all payments that are not admitted. */
    private long findScanStart(TopicView topic, int task, long logStart, long logEnd) {
        AtomicBoolean isFound = new AtomicBoolean();
        long offset = logEnd;
        while (offset > logStart && !isFound.get()) {
            long endOffset = offset;
            offset = Math.max(logStart, offset - SCAN_OFFSETS);
            topic.readRange(
                    task,
                    offset,
                    endOffset,
                    record -> ScannedResult.parseRecord(record)
                            .filter(result -> isOfTask(result, task) && isAdmitted(result))
                            .ifPresent(result -> isFound.set(true)));
        }
        return offset;
    }

    private boolean isOfTask(ScannedResult result, int task) {
        return result.task() < admittedOffsets.length && result.task() % taskCount == task;
    }

    private boolean isAdmitted(ScannedResult result) {
        return result.inputOffset() < admittedOffsets[result.task()];
    }
}
