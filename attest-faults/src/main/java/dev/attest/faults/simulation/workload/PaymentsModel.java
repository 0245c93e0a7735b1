package dev.attest.faults.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.CommittedState;
import dev.attest.api.WindowedSetSpec;
import dev.attest.faults.simulation.workload.PaymentsWorkload.Payment;
import dev.attest.payments.Payments;
import dev.attest.payments.Total;
import dev.attest.testkit.simulation.Scheduler;
import java.math.BigInteger;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.serialization.Serdes;

/** The payments contract on plain maps. */
final class PaymentsModel implements TaskModel {
    private record SeenId(String merchant, String id) {}

    private static final Pattern REASON = Pattern.compile("\"reason\":\".*\",(?=\"partition\")");

    private final Duration window;
    private final List<Payment> payments;
    private final Map<SeenId, Long> timestampsMs = new HashMap<>();
    private final Map<String, SortedMap<String, Total>> totals = new HashMap<>();
    private long streamTimeMs;

    /** {@code payments} has every payment generated for the partition, aborted and unprocessed ones included. */
    PaymentsModel(Duration window, List<Payment> payments) {
        this.window = window;
        this.payments = payments;
    }

    @Override
    public void applyCommit(
            SortedMap<String, List<ConsumerRecord<byte[], byte[]>>> inputs,
            List<ConsumerRecord<byte[], byte[]>> outputs) {
        List<ConsumerRecord<byte[], byte[]>> records =
                inputs.values().stream().flatMap(List::stream).toList();
        TaskModel.checkEqual(records.size(), outputs.size(), () -> "the result count");
        for (int index = 0; index < records.size(); index++) {
            ConsumerRecord<byte[], byte[]> input = records.get(index);
            ConsumerRecord<byte[], byte[]> output = outputs.get(index);
            String expected = "{" + processPayment(input) + "\"partition\":" + input.partition() + ",\"offset\":"
                    + input.offset() + "}";
            String actual = new String(output.value(), UTF_8);
            TaskModel.checkEqual(
                    describeRecord(input, expected),
                    describeRecord(
                            output,
                            actual.contains("rejected") ? REASON.matcher(actual).replaceFirst("") : actual),
                    () -> "the result of input offset " + input.offset());
        }
    }

    @Override
    public void checkState(CommittedState state) {
        TaskModel.checkEqual(streamTimeMs, state.getStreamTimeMs(), () -> "the stream time");
        var seenIds = WindowedSetSpec.of("seen-ids", Serdes.String(), Serdes.String(), window);
        Set<String> merchants = new LinkedHashSet<>();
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

    private static List<Object> describeRecord(ConsumerRecord<byte[], byte[]> record, String value) {
        return List.of(new String(record.key(), UTF_8), record.timestamp(), PaymentsWorkload.getIndex(record), value);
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
        if (payment.isMalformed() || (!isDuplicate && sum.bitLength() >= Long.SIZE)) {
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
