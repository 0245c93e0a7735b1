package dev.attest.harness.check;

import java.time.Duration;
import java.util.Arrays;
import java.util.function.BiPredicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The payments contract for one partition, in memory. Shares no code with the processor. */
public final class PaymentModel {
    private static final long MAX_CLOCK_LEAD_MS = Duration.ofHours(1).toMillis();

    private final long windowSeconds;
    private final BiPredicate<String, String> isPreloaded;
    /** From (merchant, payment ID) to the stamp in seconds plus 1. */
    private final FingerprintMap stamps = new FingerprintMap();
    /** From (merchant, currency) to the index in {@link #totals} of its total, which its count follows. */
    private final FingerprintMap totalIndexes = new FingerprintMap();
    /** Indexes 0 and 1 stay zero, for pairs without a payment. */
    private long[] totals = new long[16];

    private int totalsLength = 2;
    private long streamTimeMs;

    /** {@code isPreloaded} tells whether a (merchant, payment ID) pair was imported; such a pair never expires. */
    public PaymentModel(Duration window, BiPredicate<String, String> isPreloaded) {
        this.windowSeconds = window.toSeconds();
        this.isPreloaded = isPreloaded;
    }

    /** Applies the partition's next committed input and returns the result that the contract requires. */
    public Result apply(ConsumerRecord<byte[], byte[]> input, long nowMs) {
        if (input.timestamp() <= nowMs + MAX_CLOCK_LEAD_MS) {
            streamTimeMs = Math.max(streamTimeMs, input.timestamp());
        }
        Payment payment = Payment.parse(input.key(), input.value());
        if (payment == null) {
            return Result.createRejection(input.partition(), input.offset());
        }
        int totalIndex = (int) totalIndexes.select(payment.merchantId(), payment.currency());
        long newStamp = streamTimeMs / 1000 + 1;
        long oldStamp = stamps.select(payment.merchantId(), payment.paymentId());
        boolean isDuplicate = (oldStamp != 0 && newStamp - oldStamp <= windowSeconds)
                || isPreloaded.test(payment.merchantId(), payment.paymentId());
        if (!isDuplicate) {
            long total;
            try {
                total = Math.addExact(totals[totalIndex], payment.amountMinor());
            } catch (ArithmeticException e) {
                return Result.createRejection(input.partition(), input.offset());
            }
            totalIndex = totalIndex == 0 ? allocateTotal() : totalIndex;
            totals[totalIndex] = total;
            totals[totalIndex + 1]++;
            stamps.setSelected(newStamp);
        }
        return new Result(
                isDuplicate ? Result.DUPLICATE : Result.ACCEPTED,
                payment.paymentId(),
                payment.currency(),
                totals[totalIndex],
                totals[totalIndex + 1],
                input.partition(),
                input.offset());
    }

    private int allocateTotal() {
        if (totalsLength == totals.length) {
            totals = Arrays.copyOf(totals, 2 * totalsLength);
        }
        totalIndexes.setSelected(totalsLength);
        totalsLength += 2;
        return totalsLength - 2;
    }
}
