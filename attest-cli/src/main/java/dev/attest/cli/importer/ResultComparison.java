package dev.attest.cli.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.CommittedState;
import dev.attest.cli.JobOptions;
import dev.attest.execution.ApplicationProgram;
import dev.attest.log.OffsetRange;
import dev.attest.payments.MerchantTotal;
import dev.attest.payments.PaymentResults;
import dev.attest.payments.RestoredTotal;
import dev.attest.payments.Total;
import dev.attest.recovery.ChangelogSource;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.store.CommittedRecord;
import dev.attest.store.engine.KeyValueReplay;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Compares replayed totals with the exported application's results. They differ if it decided on more than its input: a
 * later import, a skipped record, another window or partitioner, or the brokers' clock.
 */
final class ResultComparison {
    /** The end of a result that has a total. */
    private static final Pattern RESULT = Pattern.compile("\"currency\":\"([A-Z]{3})\",\"total_minor\":(-?\\d+),"
            + "\"payment_count\":(\\d+),\"partition\":(\\d+),\"offset\":(\\d+)}$");

    private record LastResult(long inputOffset, ConsumerRecord<byte[], byte[]> record) {}

    private record MerchantKey(int partition, String merchant) {}

    private record TotalKey(int partition, String merchant, String currency) {}

    private final KafkaConsumer<byte[], byte[]> consumer;
    private final ChangelogSource changelog;
    private final ApplicationProgram program;
    private final String inputTopic;
    /** By task, the result with the highest input offset. */
    private final Map<Integer, LastResult> lastResults = new HashMap<>();

    ResultComparison(KafkaConsumer<byte[], byte[]> consumer, TaskReports tasks, String inputTopic) {
        this.consumer = consumer;
        this.inputTopic = inputTopic;
        changelog = tasks.changelog();
        program = new ApplicationProgram(new JobOptions().createApplication(), tasks.applicationId());
    }

    /** With as many output partitions as tasks, the heap holds the totals of one task at a time. */
    void compareTasks(List<SnapshotPosition> positions, String outputTopic) {
        List<TopicPartition> outputs = IntStream.range(
                        0, consumer.partitionsFor(outputTopic).size())
                .mapToObj(index -> new TopicPartition(outputTopic, index))
                .toList();
        if (outputs.size() == positions.size()) {
            positions.forEach(position -> compareTotals(List.of(position), List.of(outputs.get(position.partition()))));
        } else {
            compareTotals(positions, outputs);
        }
    }

    /** Raises each of {@code offsets} past its task's last result, if the input has that result's record. Compare the tasks first. */
    void advanceOffsets(long[] offsets) {
        lastResults.forEach((partition, last) -> {
            if (partition < offsets.length && last.inputOffset() >= offsets[partition] && hasInputOf(partition, last)) {
                offsets[partition] = last.inputOffset() + 1;
            }
        });
    }

    /** The output can also hold the results of a former input topic. */
    private boolean hasInputOf(int partition, LastResult last) {
        TopicPartition input = new TopicPartition(inputTopic, partition);
        Matcher result =
                PaymentResults.RESULT_PATTERN.matcher(new String(last.record().value(), UTF_8));
        AtomicBoolean isMatch = new AtomicBoolean();
        consumer.assign(List.of(input));
        readRange(input, last.inputOffset(), last.inputOffset() + 1, record -> {
            if (record.offset() == last.inputOffset()) {
                isMatch.set(result.matches()
                        && record.timestamp() == last.record().timestamp()
                        && Arrays.equals(record.key(), last.record().key())
                        && Objects.equals(
                                result.group("id"),
                                record.value() == null ? null : PaymentResults.parsePaymentId(record.value())));
            }
        });
        return isMatch.get();
    }

    private void updateLastResult(int partition, long inputOffset, ConsumerRecord<byte[], byte[]> record) {
        lastResults.merge(
                partition,
                new LastResult(inputOffset, record),
                (current, next) -> next.inputOffset() >= current.inputOffset() ? next : current);
    }

    private void compareTotals(List<SnapshotPosition> positions, List<TopicPartition> outputs) {
        Map<TotalKey, Total> actual = new HashMap<>();
        // The last result of a merchant can precede an import that the restore has repeated.
        Map<TotalKey, Total> withoutImports = new HashMap<>();
        Map<Integer, OffsetRange> replayedRanges = new HashMap<>();
        for (SnapshotPosition position : positions) {
            int partition = position.partition();
            CommittedRecord last = Objects.requireNonNull(changelog.findConfirmedCommit(partition));
            KeyValueReplay replay = new KeyValueReplay();
            changelog.readCommits(
                    partition, KeyValueReplay.findStartOffset(last.record()), last.offset() + 1, replay::apply);
            CommittedState state = program.openCommittedState(replay, replay.getLastCommit());
            replayedRanges.put(
                    partition,
                    new OffsetRange(
                            position.nextOffset(), state.getInputOffsets().getOrDefault(inputTopic, 0L)));
            MerchantTotal.scanTotals(state).forEach(row -> {
                TotalKey key = new TotalKey(partition, row.merchant(), row.currency());
                actual.put(key, row.total());
                Total earlier = RestoredTotal.computeTotalWithoutImports(state, row);
                if (!earlier.equals(row.total())) {
                    withoutImports.put(key, earlier);
                }
            });
        }
        // The payment that set a task's stream time precedes its position.
        long startTimeMs = positions.stream()
                .mapToLong(SnapshotPosition::streamTimeMs)
                .min()
                .orElse(0);
        Map<TotalKey, Total> expected = new HashMap<>();
        Set<MerchantKey> misrouted = new HashSet<>();
        outputs.forEach(output ->
                readRecords(output, startTimeMs, record -> addResult(record, replayedRanges, expected, misrouted)));
        // A task rejects a merchant as misrouted only if it has no total of that merchant.
        actual.keySet().stream()
                .filter(key -> misrouted.contains(new MerchantKey(key.partition(), key.merchant())))
                .forEach(key -> expected.putIfAbsent(key, new Total(0, 0)));
        expected.forEach((key, total) -> {
            Total replayed = actual.getOrDefault(key, new Total(0, 0));
            if (!replayed.equals(total) && !total.equals(withoutImports.get(key))) {
                throw new IllegalStateException("The replay gives merchant " + key.merchant() + " the " + key.currency()
                        + " "
                        + replayed + ", but its last result has " + total + ". Restore into a new application with the"
                        + " window, the partitioner and the imports that the old one had after the backup. If it skipped a payment, or to"
                        + " accept the difference, repeat this command without --start-from-group");
            }
        });
    }

    private void addResult(
            ConsumerRecord<byte[], byte[]> record,
            Map<Integer, OffsetRange> replayedRanges,
            Map<TotalKey, Total> totals,
            Set<MerchantKey> misrouted) {
        String value = record.value() == null ? "" : new String(record.value(), UTF_8);
        Matcher result = RESULT.matcher(value);
        if (record.key() != null && result.find()) {
            int partition = Integer.parseInt(result.group(4));
            long offset = Long.parseLong(result.group(5));
            updateLastResult(partition, offset, record);
            if (isReplayed(replayedRanges, partition, offset)) {
                totals.put(
                        new TotalKey(partition, new String(record.key(), UTF_8), result.group(1)),
                        new Total(Long.parseLong(result.group(2)), Long.parseLong(result.group(3))));
            }
            return;
        }
        Matcher rejection = PaymentResults.RESULT_PATTERN.matcher(value);
        if (!rejection.matches()) {
            return;
        }
        int partition = Integer.parseInt(rejection.group("partition"));
        long offset = Long.parseLong(rejection.group("offset"));
        updateLastResult(partition, offset, record);
        if (rejection.group("misrouted") != null
                && record.key() != null
                && isReplayed(replayedRanges, partition, offset)) {
            misrouted.add(new MerchantKey(partition, new String(record.key(), UTF_8)));
        }
        if (rejection.group("removed") != null && isReplayed(replayedRanges, partition, offset)) {
            throw new IllegalStateException("An operator removed the payment at offset " + offset
                    + " of partition " + partition
                    + ", but the replay has processed it. Restore a later backup."
                    + " To accept the difference, repeat this command without --start-from-group");
        }
    }

    private static boolean isReplayed(Map<Integer, OffsetRange> replayedRanges, int partition, long offset) {
        OffsetRange range = replayedRanges.get(partition);
        return range != null && offset >= range.start() && offset < range.end();
    }

    private void readRecords(
            TopicPartition partition, long startTimeMs, Consumer<ConsumerRecord<byte[], byte[]>> action) {
        consumer.assign(List.of(partition));
        var start = consumer.offsetsForTimes(Map.of(partition, startTimeMs)).get(partition);
        if (start != null) {
            readRange(partition, start.offset(), Long.MAX_VALUE, action);
        }
    }

    /** {@code partition} is assigned. {@code action} can also receive records from {@code maxEndOffset} on. */
    private void readRange(
            TopicPartition partition,
            long startOffset,
            long maxEndOffset,
            Consumer<ConsumerRecord<byte[], byte[]>> action) {
        long endOffset =
                Math.min(maxEndOffset, consumer.endOffsets(List.of(partition)).getOrDefault(partition, 0L));
        consumer.seek(partition, Math.min(startOffset, endOffset));
        while (consumer.position(partition) < endOffset) {
            long position = consumer.position(partition);
            new BlockingScheduling().waitUntil("the next record of " + partition, () -> {
                consumer.poll(Duration.ofSeconds(1)).forEach(action);
                return consumer.position(partition) > position;
            });
        }
    }
}
