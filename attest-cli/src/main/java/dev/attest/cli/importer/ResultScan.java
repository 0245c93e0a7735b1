package dev.attest.cli.importer;

import dev.attest.execution.ReplayDigest;
import dev.attest.log.OffsetRange;
import dev.attest.payments.PaymentResults;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.TimestampType;

/** The digests of the results that an application has committed since a snapshot, and the input offsets after them. */
final class ResultScan {
    private static final long MIN_CHUNK_OFFSETS = 1 << 10;
    private static final long MAX_CHUNK_OFFSETS = 1 << 17;

    private record Result(int task, long inputOffset, long outputOffset, ReplayDigest.ResultHash hash) {}

    /** One task's results in one output partition. Of two results of an input record, the later one counts. */
    private static final class TaskResults {
        final Result last;
        ReplayDigest digest = ReplayDigest.EMPTY;
        long minInputOffset = Long.MAX_VALUE;

        TaskResults(Result last) {
            this.last = last;
        }

        void addEarlierResult(Result result, long startOffset) {
            if (result.inputOffset() < minInputOffset && result.inputOffset() >= startOffset) {
                digest = digest.addResult(result.inputOffset(), result.hash());
            }
            minInputOffset = Math.min(minInputOffset, result.inputOffset());
        }
    }

    private final RangeReader reader;
    private final InputOffsets input;
    private final long[] inputEnds;
    private final Map<Integer, SnapshotPosition> positions;
    private final long[] groupOffsets;
    private final long[] endOffsets;
    private final Map<Integer, ReplayDigest> digests = new HashMap<>();

    /** It covers only the tasks of {@code positions}. The application has committed at least {@code groupOffsets}. */
    ResultScan(RangeReader reader, InputOffsets input, List<SnapshotPosition> positions, long[] groupOffsets) {
        this.reader = reader;
        this.input = input;
        inputEnds = input.fetchOffsets(OffsetSpec.latest());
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

    /** Call it after the fence of the application. */
    void scanTopic(String topic) throws ExecutionException, InterruptedException {
        scanResults(topic, result -> true);
    }

    /** Covers only the results of input offsets below {@code limitOffsets}, which is indexed by task. */
    void scanTopicBelow(String topic, long[] limitOffsets) throws ExecutionException, InterruptedException {
        scanResults(
                topic,
                result -> result.task() < limitOffsets.length && result.inputOffset() < limitOffsets[result.task()]);
    }

    /** Returns whether each payment from the snapshot up to the last result of {@code task} has a result. */
    boolean hasAllResults(int task) {
        OffsetRange range = new OffsetRange(getStartOffset(task), endOffsets[task]);
        long resultCount = getDigest(task).count();
        if (resultCount == range.end() - range.start()) {
            return true;
        }
        LongAdder paymentCount = new LongAdder();
        reader.readRange(
                new TopicPartition(input.description().name(), task), range, record -> paymentCount.increment());
        return resultCount == paymentCount.sum();
    }

    private void scanResults(String topic, Predicate<Result> filter) throws ExecutionException, InterruptedException {
        List<OffsetRange> ranges = reader.fetchRanges(topic);
        if (ranges.isEmpty()) {
            return;
        }
        InputOffsets output = InputOffsets.open(input.admin(), topic);
        // The marker of a committed transaction can follow the fence, so the last stable offset is no bound.
        long[] ends = output.fetchOffsets(OffsetSpec.latest());
        long startTimeMs = positions.values().stream()
                .mapToLong(SnapshotPosition::streamTimeMs)
                .min()
                .orElse(0);
        long[] timeOffsets = output.fetchOffsets(OffsetSpec.forTimestamp(startTimeMs));
        for (TopicPartition partition : output.listPartitions()) {
            int index = partition.partition();
            scanPartition(
                            partition,
                            new OffsetRange(ranges.get(index).start(), ends[index]),
                            timeOffsets[index],
                            ends.length == inputEnds.length,
                            filter)
                    .values()
                    .forEach(results -> addResults(partition, results));
        }
    }

    /**
     * Reads backwards, until each task that occurs has reached its snapshot. A partition that tasks share is read at least
     * back to {@code timeOffset}, its first offset at the snapshot's stream time.
     */
    private Map<Integer, TaskResults> scanPartition(
            TopicPartition partition,
            OffsetRange range,
            long timeOffset,
            boolean isCopartitioned,
            Predicate<Result> filter) {
        Map<Integer, TaskResults> tasks = new HashMap<>();
        long endOffset = range.end();
        for (long span = MIN_CHUNK_OFFSETS; endOffset > range.start(); span = Math.min(2 * span, MAX_CHUNK_OFFSETS)) {
            OffsetRange chunk = new OffsetRange(Math.max(range.start(), endOffset - span), endOffset);
            Deque<Result> results = new ArrayDeque<>();
            reader.readRange(
                    partition,
                    chunk,
                    record -> parseResult(record).filter(filter).ifPresent(results::push));
            results.forEach(result -> tasks.computeIfAbsent(result.task(), task -> new TaskResults(result))
                    .addEarlierResult(result, getStartOffset(result.task())));
            endOffset = chunk.start();
            boolean isExclusive = isCopartitioned && tasks.keySet().equals(Set.of(partition.partition()));
            if ((isExclusive || endOffset <= timeOffset)
                    && !tasks.isEmpty()
                    && tasks.entrySet().stream()
                            .allMatch(task -> task.getValue().minInputOffset <= getStartOffset(task.getKey()))) {
                break;
            }
        }
        return tasks;
    }

    private long getStartOffset(int task) {
        SnapshotPosition position = positions.get(task);
        return position == null ? Long.MAX_VALUE : position.nextOffset();
    }

    private void addResults(TopicPartition partition, TaskResults results) {
        Result last = results.last;
        int task = last.task();
        if (!positions.containsKey(task)
                || (last.inputOffset() >= groupOffsets[task] && !hasInputOf(partition, last))) {
            return;
        }
        endOffsets[task] = Math.max(endOffsets[task], last.inputOffset() + 1);
        digests.merge(
                task,
                results.digest,
                (first, second) -> new ReplayDigest(
                        first.count() + second.count(),
                        first.decisions() + second.decisions(),
                        first.values() + second.values()));
    }

    /** The output can also hold the results of a former input topic. */
    private boolean hasInputOf(TopicPartition partition, Result last) {
        return last.inputOffset() < inputEnds[last.task()]
                && reader.hasRecord(
                        partition,
                        new OffsetRange(last.outputOffset(), last.outputOffset() + 1),
                        result -> reader.hasRecord(
                                new TopicPartition(input.description().name(), last.task()),
                                new OffsetRange(last.inputOffset(), last.inputOffset() + 1),
                                payment -> isResultOf(result, payment)));
    }

    /** A rejection has no payment ID, and can lack the key or the timestamp. */
    private static boolean isResultOf(ConsumerRecord<byte[], byte[]> result, ConsumerRecord<byte[], byte[]> payment) {
        Matcher fields = matchFields(result).orElseThrow();
        String id = fields.group("id");
        boolean hasInputTimestamp = result.timestampType() == TimestampType.CREATE_TIME
                && payment.timestamp() >= 0
                && fields.group("removed") == null;
        return (!hasInputTimestamp || payment.timestamp() == result.timestamp())
                && (Arrays.equals(payment.key(), result.key()) || Arrays.equals(result.key(), new byte[0]))
                && (id == null
                        || (payment.value() != null && id.equals(PaymentResults.parsePaymentId(payment.value()))));
    }

    private static Optional<Result> parseResult(ConsumerRecord<byte[], byte[]> record) {
        return matchFields(record)
                .map(fields -> new Result(
                        Integer.parseInt(fields.group("partition")),
                        Long.parseLong(fields.group("offset")),
                        record.offset(),
                        ReplayDigest.ResultHash.fromResult(
                                PaymentResults.extractDecision(record.value()),
                                PaymentResults.extractTotal(record.value()))));
    }

    private static Optional<Matcher> matchFields(ConsumerRecord<byte[], byte[]> record) {
        return Optional.ofNullable(record.value())
                .map(value -> PaymentResults.RESULT_PATTERN.matcher(new String(value, StandardCharsets.UTF_8)))
                .filter(Matcher::matches);
    }
}
