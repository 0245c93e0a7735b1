package dev.attest.faults.simulation.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.CommittedState;
import dev.attest.api.WindowedSetSpec;
import dev.attest.faults.simulation.workload.PaymentsWorkload.Payment;
import dev.attest.payments.ImportContent;
import dev.attest.payments.Payments;
import dev.attest.payments.Total;
import dev.attest.testkit.simulation.Scheduler;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;

/** The payments contract on plain maps. */
final class PaymentsModel implements TaskModel {
    private record SeenId(String merchant, String id) {}

    static final String IMPORTED_CURRENCY = "EUR";
    static final Total IMPORTED_TOTAL = new Total(500, 2);

    private static final String PARTITION_FIELD = "\"partition\":";
    private static final Pattern REASON = Pattern.compile("\"reason\":\".*\",(?=\"partition\")");

    private static final String OFFSET_FIELD = ",\"offset\":";

    private final Duration window;
    private final List<Payment> payments;

    private final ResultRanks resultRanks;

    private final List<String> importedMerchants;
    private final ToIntFunction<ConsumerRecord<byte[], byte[]>> outputPartitioner;
    private final Map<SeenId, Long> timestampsMs = new HashMap<>();
    private final Map<String, SortedMap<String, Total>> totals = new HashMap<>();
    private long streamTimeMs;

    /** {@code payments} has every payment generated for the partition, aborted and unprocessed ones included. */
    PaymentsModel(
            Duration window,
            List<Payment> payments,
            ResultRanks resultRanks,
            List<String> importedMerchants,
            ToIntFunction<ConsumerRecord<byte[], byte[]>> outputPartitioner) {
        this.importedMerchants = importedMerchants;
        this.outputPartitioner = outputPartitioner;
        this.window = window;
        this.payments = payments;
        this.resultRanks = resultRanks;
    }

    @Override
    public void applyCommit(
            SortedMap<String, List<ConsumerRecord<byte[], byte[]>>> inputs,
            List<ConsumerRecord<byte[], byte[]>> outputs) {
        TaskModel.checkEqual(computeResults(inputs, outputs).size(), outputs.size(), () -> "the result count");
    }

    @Override
    public List<Result> computeResults(
            SortedMap<String, List<ConsumerRecord<byte[], byte[]>>> inputs,
            List<ConsumerRecord<byte[], byte[]>> outputs) {
        int paymentCount = (int) inputs.values().stream()
                .flatMap(List::stream)
                .filter(PaymentsWorkload::isPayment)
                .count();
        TaskModel.checkEqual(Math.min(paymentCount, outputs.size()), outputs.size(), () -> "the result count");
        List<Result> results = new ArrayList<>();
        Map<Integer, Deque<ConsumerRecord<byte[], byte[]>>> queues = outputs.stream()
                .collect(Collectors.groupingBy(ConsumerRecord::partition, Collectors.toCollection(ArrayDeque::new)));
        for (ConsumerRecord<byte[], byte[]> input : orderInputs(inputs, outputs)) {
            if (!PaymentsWorkload.isPayment(input)) {
                if (input.value() != null && ImportContent.hasTotals(input.value())) {
                    String batch = new String(input.value(), ISO_8859_1);
                    importedMerchants.stream()
                            .filter(batch::contains)
                            .forEach(merchant -> getTotals(merchant).put(IMPORTED_CURRENCY, IMPORTED_TOTAL));
                }
                continue;
            }
            String value = "{" + processPayment(input) + PARTITION_FIELD + input.partition();
            int outputPartition = outputPartitioner.applyAsInt(input);
            var remaining = queues.getOrDefault(outputPartition, new ArrayDeque<>(0));
            boolean isWritten = !remaining.isEmpty()
                    && PaymentsWorkload.getIndex(remaining.element()) == PaymentsWorkload.getIndex(input);
            if (isWritten) {
                ConsumerRecord<byte[], byte[]> output = remaining.remove();
                TaskModel.checkEqual(
                        describeRecord(input, value + OFFSET_FIELD + input.offset() + "}"),
                        describeRecord(output, removeReason(output)),
                        () -> "the result of input offset " + input.offset());
            }
            results.add(new Result(
                    new TopicPartition(PaymentsWorkload.OUTPUT_TOPIC, outputPartition),
                    describeRecord(input, value),
                    List.of(input),
                    isWritten));
        }
        TaskModel.checkEqual(
                0,
                queues.values().stream().mapToInt(Deque::size).sum(),
                () -> "the number of results without an input");
        return results;
    }

    /**
     * Follows the results where a commit has payments of several partitions, since their order depends on the fetches. Each
     * partition keeps its own order, and a replay without results must have the order of the original ones.
     */
    private List<ConsumerRecord<byte[], byte[]>> orderInputs(
            SortedMap<String, List<ConsumerRecord<byte[], byte[]>>> inputs,
            List<ConsumerRecord<byte[], byte[]>> outputs) {
        List<ConsumerRecord<byte[], byte[]>> ordered = new ArrayList<>();
        Map<Integer, Deque<ConsumerRecord<byte[], byte[]>>> queues = new TreeMap<>();
        for (ConsumerRecord<byte[], byte[]> input :
                inputs.values().stream().flatMap(List::stream).toList()) {
            if (PaymentsWorkload.isPayment(input)) {
                queues.computeIfAbsent(input.partition(), absent -> new ArrayDeque<>())
                        .add(input);
            } else {
                ordered.add(input);
            }
        }
        for (ConsumerRecord<byte[], byte[]> output : outputs) {
            resultRanks.addResult(output);
        }
        ToLongFunction<Deque<ConsumerRecord<byte[], byte[]>>> rank = queue -> resultRanks.getRank(queue.element());
        while (!queues.isEmpty()) {
            ordered.add(Collections.min(queues.values(), Comparator.comparingLong(rank))
                    .remove());
            queues.values().removeIf(Deque::isEmpty);
        }
        return ordered;
    }

    /** Omits the input offset, which differs on a mirror. */
    static String describeResult(ConsumerRecord<byte[], byte[]> output) {
        String value = removeReason(output);
        return describeRecord(output, value.substring(0, value.lastIndexOf(OFFSET_FIELD)));
    }

    static int parseSourcePartition(ConsumerRecord<byte[], byte[]> output) {
        String value = new String(output.value(), UTF_8);
        return Integer.parseInt(value.substring(
                value.lastIndexOf(PARTITION_FIELD) + PARTITION_FIELD.length(), value.lastIndexOf(OFFSET_FIELD)));
    }

    private static String removeReason(ConsumerRecord<byte[], byte[]> output) {
        String value = new String(output.value(), UTF_8);
        return value.contains("rejected") ? REASON.matcher(value).replaceFirst("") : value;
    }

    @Override
    public void checkState(CommittedState state) {
        TaskModel.checkEqual(streamTimeMs, state.getStreamTimeMs(), () -> "the stream time");
        var seenIds = WindowedSetSpec.of("seen-ids", Serdes.String(), Serdes.String(), window);
        Set<String> merchants = new LinkedHashSet<>(importedMerchants);
        for (Payment payment : payments) {
            merchants.add(payment.merchant());
            TaskModel.checkEqual(
                    isSeen(payment),
                    state.containsMember(seenIds, payment.merchant(), payment.id()),
                    () -> "the presence of " + payment);
        }
        for (String merchant : merchants) {
            TaskModel.checkEqual(
                    getTotals(merchant), Payments.readTotals(state, merchant), () -> "the total of " + merchant);
        }
    }

    private static String describeRecord(ConsumerRecord<byte[], byte[]> record, String value) {
        return "payment " + PaymentsWorkload.getIndex(record) + " at " + record.timestamp() + ", "
                + new String(record.key(), UTF_8) + "=" + value;
    }

    private String processPayment(ConsumerRecord<byte[], byte[]> input) {
        boolean isTimestampValid = input.timestamp() >= 0 && input.timestamp() < Scheduler.START_EPOCH_MS;
        if (isTimestampValid) {
            streamTimeMs = Math.max(streamTimeMs, input.timestamp());
        }
        Payment payment = payments.get(PaymentsWorkload.getIndex(input));
        String currency = payment.currency().toUpperCase(Locale.ROOT);
        Total total = getTotals(payment.merchant()).getOrDefault(currency, new Total(0, 0));
        BigInteger sum = BigInteger.valueOf(total.totalMinor()).add(BigInteger.valueOf(payment.amountMinor()));
        boolean isDuplicate = isSeen(payment);
        if (payment.isMalformed()
                || streamTimeMs < payment.minTimeMs()
                || (!isDuplicate && sum.bitLength() >= Long.SIZE)) {
            return "\"status\":\"rejected\",";
        }
        if (!isDuplicate) {
            total = new Total(sum.longValue(), total.paymentCount() + 1);
            getTotals(payment.merchant()).put(currency, total);
            // Event time never reaches the brokers' clock, so any reading of it gives the same results.
            timestampsMs.put(
                    new SeenId(payment.merchant(), payment.id()),
                    isTimestampValid && input.timestamp() >= 100_000_000_000L
                            ? streamTimeMs
                            : Scheduler.START_EPOCH_MS);
        }
        return "\"status\":\"" + (isDuplicate ? "duplicate" : "accepted") + "\",\"payment_id\":\"" + payment.id()
                + "\",\"currency\":\"" + currency + "\",\"total_minor\":" + total.totalMinor() + ",\"payment_count\":"
                + total.paymentCount() + ",";
    }

    private boolean isSeen(Payment payment) {
        Long timestampMs = timestampsMs.get(new SeenId(payment.merchant(), payment.id()));
        return timestampMs != null && streamTimeMs / 1000 - timestampMs / 1000 <= window.toSeconds();
    }

    private SortedMap<String, Total> getTotals(String merchant) {
        return totals.computeIfAbsent(merchant, key -> new TreeMap<>());
    }
}
