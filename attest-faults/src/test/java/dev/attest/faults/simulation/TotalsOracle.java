package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;

/** The results of one partition of the payments job, computed from its contract. Every payment is valid, and in euros. */
public final class TotalsOracle {
    /** One input record. */
    public record Payment(String merchant, String id, long amountMinor, long timestampMs) {
        public String formatValue() {
            return "{\"payment_id\":\"" + id + "\",\"amount_minor\":" + amountMinor + ",\"currency\":\"EUR\"}";
        }
    }

    private TotalsOracle() {}

    /**
     * Returns the results of {@code payments} from {@code startOffset} on. The IDs of all payments count.
     *
     * @param erasures by offset, the merchants that are erased before that payment
     */
    public static List<String> computeResults(
            int partition, List<Payment> payments, Duration window, long startOffset, Map<Long, Set<String>> erasures) {
        Map<String, Long> stampsMs = new HashMap<>();
        Map<String, long[]> totals = new HashMap<>();
        List<String> results = new ArrayList<>();
        long streamTimeMs = 0;
        for (int offset = 0; offset < payments.size(); offset++) {
            erasures.getOrDefault((long) offset, Set.of()).forEach(totals::remove);
            Payment payment = payments.get(offset);
            streamTimeMs = Math.max(streamTimeMs, payment.timestampMs);
            Long stampMs = stampsMs.get(payment.merchant + "/" + payment.id);
            boolean isDuplicate = stampMs != null && streamTimeMs / 1000 - stampMs / 1000 <= window.toSeconds();
            if (!isDuplicate) {
                stampsMs.put(payment.merchant + "/" + payment.id, streamTimeMs);
            }
            if (offset >= startOffset) {
                long[] total = totals.computeIfAbsent(payment.merchant, absent -> new long[2]);
                total[0] += isDuplicate ? 0 : payment.amountMinor;
                total[1] += isDuplicate ? 0 : 1;
                results.add(
                        "{\"status\":\"%s\",\"payment_id\":\"%s\",\"currency\":\"EUR\",\"total_minor\":%d,\"payment_count\":%d,\"partition\":%d,\"offset\":%d}"
                                .formatted(
                                        isDuplicate ? "duplicate" : "accepted",
                                        payment.id,
                                        total[0],
                                        total[1],
                                        partition,
                                        offset));
            }
        }
        return results;
    }

    /** Returns the merchant number {@code index} of those that the Java producer sends to {@code partition}. */
    public static String getMerchant(int partition, int partitionCount, int index) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "merchant-" + number + ".")
                .filter(merchant ->
                        BuiltInPartitioner.partitionForKey(merchant.getBytes(UTF_8), partitionCount) == partition)
                .skip(index)
                .findFirst()
                .orElseThrow();
    }
}
