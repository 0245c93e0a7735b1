package dev.attest.migration;

import dev.attest.execution.ReplayDigest;
import dev.attest.log.OffsetRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The digests of the results that an application has committed since a snapshot, and the input offsets after them. */
final class ResultScan {
    private static final long MIN_CHUNK_OFFSETS = 1 << 10;
    private static final long MAX_CHUNK_OFFSETS = 1 << 17;
    private static final long END_SCAN_OFFSETS = 1 << 13;
    private static final long MAX_INPUT_READ_OFFSETS = 1 << 13;

    /** One task's results in one output partition. Of two results of an input record, the later one counts. */
    private static final class TaskResults {
        final ScannedResult last;
        ScannedResult first;
        ReplayDigest digest = ReplayDigest.EMPTY;
        long minInputOffset = Long.MAX_VALUE;
        boolean isOrdered = true;

        TaskResults(ScannedResult last) {
            this.last = last;
            first = last;
        }

        void addEarlierResult(ScannedResult result, long startOffset) {
            if (result.inputOffset() < minInputOffset && result.inputOffset() >= startOffset) {
                digest = digest.addResult(result.inputOffset(), result.hash());
            }
            if (minInputOffset > startOffset) {
                first = result;
                isOrdered &= result.inputOffset() < minInputOffset;
            }
            minInputOffset = Math.min(minInputOffset, result.inputOffset());
        }
    }

    private final TopicView input;
    private final long[] inputStarts;
    private final long[] inputEnds;
    private final Map<Integer, SnapshotPosition> positions;
    private final long[] groupOffsets;
    private final long[] endOffsets;
    private final Map<Integer, ReplayDigest> digests = new HashMap<>();
    private final Set<Integer> tasksWithLaterResults = new HashSet<>();
    private final Set<Integer> tasksWithResults = new HashSet<>();

    /** It covers only the tasks of {@code positions}. The application has committed at least {@code groupOffsets}. */
    ResultScan(TopicView input, List<SnapshotPosition> positions, long[] groupOffsets) {

        this.input = input;
        inputStarts = input.fetchOffsets(Cluster.Bound.LOG_START);
        inputEnds = input.fetchOffsets(Cluster.Bound.HIGH_WATERMARK);
        this.positions =
                positions.stream().collect(Collectors.toMap(SnapshotPosition::partition, position -> position));
        this.groupOffsets = groupOffsets;
        endOffsets = groupOffsets.clone();
    }

    /** Returns the group's offsets, each raised past its task's last result. */
    long[] getEndOffsets() {
        return endOffsets;
    }

    ReplayDigest getDigest(int task) {
        return digests.getOrDefault(task, ReplayDigest.EMPTY);
    }

    /** Returns whether {@code task} has a retained result, which can precede the snapshot. */
    boolean hasAnyResult(int task) {
        return tasksWithResults.contains(task);
    }

    /** Without {@code checksCompleteness}, which can read the input, no task counts as complete. */
    List<TakeoverPlanner.TaskResults> listResults(boolean checksCompleteness) {
        return positions.keySet().stream()
                .sorted()
                .map(task -> new TakeoverPlanner.TaskResults(
                        task,
                        getStartOffset(task),
                        endOffsets[task],
                        getDigest(task),
                        checksCompleteness && hasAllResults(task),
                        tasksWithLaterResults.contains(task)))
                .toList();
    }

    /** Call it after the fence of the application. */
    void scanTopic(String topic) {
        scanResults(topic, Long.MAX_VALUE, result -> true);
    }

    /** Reads only the end of each partition, because a topic without matching results would be read completely. */
    void scanTopicEnd(String topic) {
        scanResults(topic, END_SCAN_OFFSETS, result -> true);
    }

    /** Returns a first or last result in a partition of {@code topic} that no payment from the snapshot on has. */
    Optional<ScannedResult> findUnreplayedResult(String topic) {
        List<ScannedResult> samples = new ArrayList<>();
        input.cluster().findTopic(topic).ifPresent(output -> {
            long[] starts = output.fetchOffsets(Cluster.Bound.LOG_START);
            long[] ends = output.fetchOffsets(Cluster.Bound.STABLE_OFFSET);
            for (int index = 0; index < ends.length; index++) {
                long firstEnd = Math.min(ends[index], starts[index] + END_SCAN_OFFSETS);
                Deque<ScannedResult> results = new ArrayDeque<>();
                Consumer<ConsumerRecord<byte[], byte[]>> collect =
                        record -> ScannedResult.parseRecord(record).ifPresent(results::add);
                output.readRange(index, starts[index], firstEnd, collect);
                output.readRange(index, Math.max(firstEnd, ends[index] - END_SCAN_OFFSETS), ends[index], collect);
                if (!results.isEmpty()) {
                    samples.addAll(List.of(results.getFirst(), results.getLast()));
                }
            }
        });
        Predicate<ScannedResult> hasPayment = matchPayments(samples);
        return samples.stream()
                .filter(result -> result.inputOffset() < getStartOffset(result.task()) || !hasPayment.test(result))
                .findFirst();
    }

    /** Covers only the results of input offsets below {@code limitOffsets}, which is indexed by task. */
    void scanTopicBelow(String topic, long[] limitOffsets) {
        scanResults(
                topic,
                Long.MAX_VALUE,
                result -> result.task() < limitOffsets.length && result.inputOffset() < limitOffsets[result.task()]);
    }

    /** Returns whether each payment from the snapshot up to the last result of {@code task} has a result. */
    private boolean hasAllResults(int task) {
        OffsetRange range = new OffsetRange(getStartOffset(task), endOffsets[task]);
        long resultCount = getDigest(task).count();
        if (resultCount == range.end() - range.start()) {
            return true;
        }
        LongAdder paymentCount = new LongAdder();
        input.readRange(task, range.start(), range.end(), record -> paymentCount.increment());
        return resultCount == paymentCount.sum();
    }

    private void scanResults(String topic, long maxOffsetCount, Predicate<ScannedResult> filter) {
        TopicView output = input.cluster().findTopic(topic).orElse(null);
        if (output == null) {
            return;
        }
        long[] starts = output.fetchOffsets(Cluster.Bound.LOG_START);
        // The marker of a committed transaction can follow the fence, so the last stable offset is no bound.
        long[] ends = output.fetchOffsets(Cluster.Bound.HIGH_WATERMARK);
        long startTimeMs = positions.values().stream()
                .mapToLong(SnapshotPosition::streamTimeMs)
                .min()
                .orElse(0);
        long[] timeOffsets = input.cluster().fetchOffsetsAtTime(output.listPartitions(), startTimeMs);
        for (int index = 0; index < ends.length; index++) {
            OffsetRange range = new OffsetRange(Math.max(starts[index], ends[index] - maxOffsetCount), ends[index]);
            boolean isCopartitioned = ends.length == inputEnds.length;
            Map<Integer, TaskResults> tasks = scanPartition(
                    output, index, range, timeOffsets[index], isCopartitioned, filter, results -> result -> true);
            if (!tasks.values().stream().allMatch(this::hasSingleSource)) {
                tasks = scanPartition(
                        output, index, range, timeOffsets[index], isCopartitioned, filter, this::matchPayments);
            }
            tasks.values().forEach(this::addResults);
        }
    }

    /** The output can also hold the results of a former input topic or of another application. */
    private boolean hasSingleSource(TaskResults results) {
        List<ScannedResult> bounds = List.of(results.first, results.last);
        return results.isOrdered && bounds.stream().allMatch(matchPayments(bounds));
    }

    /** Reads the input, and returns the test of whether one of {@code results} belongs to it. */
    private Predicate<ScannedResult> matchPayments(Collection<ScannedResult> results) {
        Set<ScannedResult> matches = new HashSet<>();
        results.stream()
                .filter(result -> positions.containsKey(result.task())
                        && result.inputOffset() >= inputStarts[result.task()]
                        && result.inputOffset() < inputEnds[result.task()])
                .collect(Collectors.groupingBy(
                        ScannedResult::task,
                        Collectors.groupingBy(ScannedResult::inputOffset, TreeMap::new, Collectors.toList())))
                .forEach((task, resultsByOffset) -> collectMatches(task, resultsByOffset, matches));
        return result -> !positions.containsKey(result.task())
                || matches.contains(result)
                // Retention can have deleted a payment after its replay.
                || (result.inputOffset() >= getStartOffset(result.task())
                        && result.inputOffset() < Math.min(inputStarts[result.task()], groupOffsets[result.task()]));
    }

    private void collectMatches(
            int task, NavigableMap<Long, List<ScannedResult>> resultsByOffset, Set<ScannedResult> matches) {

        for (Long startOffset = resultsByOffset.firstKey(); startOffset != null; ) {
            long lastOffset = resultsByOffset
                    .headMap(startOffset + MAX_INPUT_READ_OFFSETS)
                    .lastKey();
            input.readRange(
                    task,
                    startOffset,
                    lastOffset + 1,
                    payment -> resultsByOffset.getOrDefault(payment.offset(), List.of()).stream()
                            .filter(result -> result.isResultOf(payment))
                            .forEach(matches::add));
            startOffset = resultsByOffset.higherKey(lastOffset);
        }
    }

    /**
     * Reads backwards, until each task that occurs has reached its snapshot. A partition that tasks share is read at least
     * back to {@code timeOffset}, its first offset at the snapshot's stream time.
     */
    private Map<Integer, TaskResults> scanPartition(
            TopicView output,
            int partition,
            OffsetRange range,
            long timeOffset,
            boolean isCopartitioned,
            Predicate<ScannedResult> filter,
            Function<Collection<ScannedResult>, Predicate<ScannedResult>> matcher) {
        Map<Integer, TaskResults> tasks = new HashMap<>();
        Map<Integer, Long> minForeignOffsets = new HashMap<>();
        long endOffset = range.end();
        for (long span = MIN_CHUNK_OFFSETS; endOffset > range.start(); span = Math.min(2 * span, MAX_CHUNK_OFFSETS)) {
            OffsetRange chunk = new OffsetRange(Math.max(range.start(), endOffset - span), endOffset);
            Deque<ScannedResult> results = new ArrayDeque<>();
            output.readRange(
                    partition,
                    chunk.start(),
                    chunk.end(),
                    record -> ScannedResult.parseRecord(record).filter(filter).ifPresent(results::push));
            Predicate<ScannedResult> hasPayment = matcher.apply(results);
            for (ScannedResult result : results) {
                TaskResults later = tasks.get(result.task());
                if (hasPayment.test(result)) {
                    tasks.computeIfAbsent(result.task(), task -> new TaskResults(result))
                            .addEarlierResult(result, getStartOffset(result.task()));
                } else if (later == null) {
                    minForeignOffsets.merge(result.task(), result.inputOffset(), Math::min);
                }
            }
            endOffset = chunk.start();
            boolean isExclusive = isCopartitioned && tasks.keySet().equals(Set.of(partition));
            if ((isExclusive || endOffset <= timeOffset)
                    && !tasks.isEmpty()
                    && tasks.entrySet().stream()
                            .allMatch(task -> task.getValue().minInputOffset <= getStartOffset(task.getKey()))) {
                break;
            }
        }
        tasks.forEach((task, results) -> {
            if (minForeignOffsets.getOrDefault(task, 0L) > results.last.inputOffset()) {
                tasksWithLaterResults.add(task);
            }
        });
        return tasks;
    }

    private long getStartOffset(int task) {
        SnapshotPosition position = positions.get(task);
        return position == null ? Long.MAX_VALUE : position.nextOffset();
    }

    private void addResults(TaskResults results) {
        ScannedResult last = results.last;
        int task = last.task();
        if (!positions.containsKey(task)) {
            return;
        }
        tasksWithResults.add(task);
        endOffsets[task] = Math.max(endOffsets[task], last.inputOffset() + 1);
        digests.merge(
                task,
                results.digest,
                (first, second) -> new ReplayDigest(
                        first.count() + second.count(),
                        first.decisions() + second.decisions(),
                        first.values() + second.values()));
    }
}
