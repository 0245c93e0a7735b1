package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.testkit.simulation.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.internals.RecordHeader;

/**
 * Generates payments for any cluster, and checks results against the contract. A header numbers each record, and its result and
 * its copies keep it. The product never reads it.
 */
public final class PaymentLedger {
    private static final String NUMBER_HEADER = "number";

    private record Payment(String merchant, String id, long amountMinor, long timestampMs, boolean isMalformed) {}

    private final Scheduler scheduler;
    private final LongSupplier clockMs;
    private final long windowSeconds;
    private final List<Payment> payments = new ArrayList<>();
    private final Set<Long> timestampsMs = new HashSet<>();

    /** {@code scheduler} only draws the random values. */
    public PaymentLedger(Scheduler scheduler, LongSupplier clockMs, long windowSeconds) {
        this.clockMs = clockMs;
        this.scheduler = scheduler;
        this.windowSeconds = windowSeconds;
    }

    /** Returns a new payment or the retry of an earlier one. Each has a timestamp of its own, which can be late. */
    public ProducerRecord<byte[], byte[]> createPayment() {
        long timestampMs = clockMs.getAsLong() - scheduler.drawLogUniform(3_000);
        while (!timestampsMs.add(timestampMs)) {
            timestampMs--;
        }
        Payment original = payments.isEmpty() || scheduler.drawChance(0.7)
                ? null
                : payments.get(payments.size() - 1 - (int) scheduler.drawLogUniform(payments.size() - 1));
        Payment payment = new Payment(
                original == null ? "merchant-" + scheduler.drawLogUniform(40) : original.merchant(),
                original == null ? "id\\\"" + payments.size() : original.id(),
                scheduler.getRandom().nextLong(-100, 10_000),
                timestampMs,
                scheduler.drawChance(0.03));
        return addPayment(payment);
    }

    /**
     * Returns a payment with the merchant and the timestamp of the one with {@code number}. It is a retry if that one is valid,
     * and else a new valid payment.
     */
    ProducerRecord<byte[], byte[]> createCoincidentPayment(int number) {
        Payment original = payments.get(number);
        return addPayment(new Payment(
                original.merchant(),
                original.isMalformed() ? "id" + payments.size() : original.id(),
                original.amountMinor(),
                original.timestampMs(),
                false));
    }

    /** Returns the payment with {@code number} again, with the current time. */
    ProducerRecord<byte[], byte[]> createRetry(int number) {
        Payment original = payments.get(number);
        return addPayment(new Payment(
                original.merchant(),
                original.id(),
                original.amountMinor(),
                clockMs.getAsLong(),
                original.isMalformed()));
    }

    int getPaymentCount() {
        return payments.size();
    }

    boolean isMalformed(int number) {
        return payments.get(number).isMalformed();
    }

    private ProducerRecord<byte[], byte[]> addPayment(Payment payment) {
        payments.add(payment);
        String value = "{\"payment_id\":\"" + payment.id() + "\",\"amount_minor\":" + payment.amountMinor()
                + (payment.isMalformed() ? "}" : ",\"currency\":\"eur\"}");
        return new ProducerRecord<>(
                "payments",
                null,
                payment.timestampMs(),
                payment.merchant().getBytes(UTF_8),
                value.getBytes(UTF_8),
                List.of(new RecordHeader(
                        NUMBER_HEADER, Integer.toString(payments.size() - 1).getBytes(UTF_8))));
    }

    /** Returns the numbers of the mirrored results, and then those of the {@code inputs} without one. */
    public static List<Integer> listExpectedNumbers(
            List<Integer> mirroredNumbers, List<ConsumerRecord<byte[], byte[]>> inputs) {
        Set<Integer> mirrored = Set.copyOf(mirroredNumbers);
        return Stream.concat(
                        mirroredNumbers.stream(),
                        listNumbers(inputs).stream().filter(number -> !mirrored.contains(number)))
                .toList();
    }

    public static List<Integer> listNumbers(List<ConsumerRecord<byte[], byte[]>> records) {
        return records.stream()
                .map(record -> Integer.valueOf(
                        new String(record.headers().lastHeader(NUMBER_HEADER).value(), UTF_8)))
                .toList();
    }

    /** Checks that {@code results}, which are all of one task, are those of their payments in that order. */
    public void checkResults(List<ConsumerRecord<byte[], byte[]>> results) {
        Map<String, Long> stampsMs = new HashMap<>();
        Map<String, long[]> totals = new HashMap<>();
        long streamTimeMs = 0;
        List<Integer> numbers = listNumbers(results);
        for (int index = 0; index < results.size(); index++) {
            Payment payment = payments.get(numbers.get(index));
            streamTimeMs = Math.max(streamTimeMs, payment.timestampMs());
            Long stampMs = stampsMs.get(payment.merchant() + "/" + payment.id());
            boolean isDuplicate = stampMs != null && streamTimeMs / 1000 - stampMs / 1000 <= windowSeconds;
            long[] total = totals.computeIfAbsent(payment.merchant(), merchant -> new long[2]);
            if (!payment.isMalformed() && !isDuplicate) {
                stampsMs.put(payment.merchant() + "/" + payment.id(), streamTimeMs);
                total[0] += payment.amountMinor();
                total[1]++;
            }
            assertThat(new String(results.get(index).value(), UTF_8))
                    .as("result %d of %d", index, results.size())
                    .startsWith(
                            payment.isMalformed()
                                    ? "{\"status\":\"rejected\""
                                    : "{\"status\":\"%s\",\"payment_id\":\"%s\",\"currency\":\"EUR\",\"total_minor\":%d,\"payment_count\":%d,"
                                            .formatted(
                                                    isDuplicate ? "duplicate" : "accepted",
                                                    payment.id(),
                                                    total[0],
                                                    total[1]));
        }
    }
}
