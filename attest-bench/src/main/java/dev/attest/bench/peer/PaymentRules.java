package dev.attest.bench.peer;

import dev.attest.check.PartitioningModel;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Deduplicates the payments of one partition and keeps a running total per merchant and currency. */
public final class PaymentRules {
    public static final long MIN_PLAUSIBLE_TIMESTAMP_MS = 100_000_000_000L;

    private static final long MAX_CLOCK_SKEW_MS = 3_600_000;

    private static final byte[] STREAM_TIME_KEY = StateKeys.createStreamTimeKey();

    /** The merchants that the partitioner was learned from, each after its length minus 1. */
    private static final byte[] FIRST_MERCHANTS_KEY = {1};

    private final PaymentParser payment = new PaymentParser();
    private final ResultWriter writer = new ResultWriter();
    private final PaymentState state;
    private final int partition;
    private final long windowSeconds;
    private final PartitioningModel partitioning;
    private long streamTimeSeconds;
    private long timestampSeconds;

    public PaymentRules(PaymentState state, int partition, long windowSeconds, PartitioningModel partitioning) {
        this.partitioning = partitioning;
        this.state = state;
        this.partition = partition;
        this.windowSeconds = windowSeconds;
        byte[] storedTime = state.getTotal(STREAM_TIME_KEY);
        streamTimeSeconds = storedTime == null ? 0 : ByteBuffer.wrap(storedTime).getLong();
        for (ByteBuffer merchants = ByteBuffer.wrap(getFirstMerchants()); merchants.hasRemaining(); ) {
            byte[] merchant = new byte[Byte.toUnsignedInt(merchants.get()) + 1];
            merchants.get(merchant);
            partitioning.addMerchant(merchant);
        }
    }

    /** Advances stream time to {@code timestampMs}, unless that is more than 1 hour after {@code clockMs}. */
    public void advanceStreamTime(long timestampMs, long clockMs) {
        long seconds = timestampMs / 1000;
        boolean isValid = timestampMs >= 0 && timestampMs <= clockMs + MAX_CLOCK_SKEW_MS;
        if (seconds > streamTimeSeconds && isValid) {
            streamTimeSeconds = seconds;
            state.putTotal(
                    STREAM_TIME_KEY, ByteBuffer.allocate(8).putLong(seconds).array());
        }
        timestampSeconds = isValid && timestampMs >= MIN_PLAUSIBLE_TIMESTAMP_MS
                ? streamTimeSeconds
                : Math.max(streamTimeSeconds, clockMs / 1000);
    }

    /** Applies the input record at {@code offset} to the state and returns its result as JSON. */
    public byte[] applyRecord(byte @Nullable [] key, byte @Nullable [] value, long offset) {
        String reason = payment.parseRecord(key, value);
        return reason == null
                ? applyPayment(Objects.requireNonNull(key), offset)
                : writer.writeRejection(partition, offset, reason);
    }

    public static byte[] encodeTotal(long totalMinor, long paymentCount) {
        return ByteBuffer.allocate(16).putLong(totalMinor).putLong(paymentCount).array();
    }

    private byte[] applyPayment(byte[] merchant, long offset) {
        byte[] totalKey = StateKeys.encodeTotalKey(merchant, payment.currency);
        byte[] stored = state.getTotal(totalKey);
        if (stored == null && partitioning.isMisrouted(merchant)) {
            if (partitioning.isLearned()) {
                throw new IllegalStateException("the record at offset " + offset + " of partition " + partition
                        + " is misrouted; set payments.partitioner");
            }
            return writer.writeRejection(
                    partition,
                    offset,
                    "the merchant is misrouted; expected partition " + partitioning.getExpectedPartition(merchant));
        }
        long total = stored == null ? 0 : ByteBuffer.wrap(stored).getLong(0);
        long count = stored == null ? 0 : ByteBuffer.wrap(stored).getLong(8);
        byte[] seenKey = StateKeys.encodeSeenKey(merchant, payment.paymentId);
        if (state.getTimestamp(seenKey) >= streamTimeSeconds - windowSeconds) {
            return writer.writePayment(partition, offset, true, payment, total, count);
        }
        try {
            total = Math.addExact(total, payment.amountMinor);
        } catch (ArithmeticException e) {
            return writer.writeRejection(partition, offset, "total_minor would overflow 64 bits");
        }
        count++;
        state.putTimestamp(seenKey, timestampSeconds, streamTimeSeconds);
        if (stored == null && partitioning.addMerchant(merchant)) {
            byte[] earlier = getFirstMerchants();
            state.putTotal(
                    FIRST_MERCHANTS_KEY,
                    ByteBuffer.allocate(earlier.length + 1 + merchant.length)
                            .put(earlier)
                            .put((byte) (merchant.length - 1))
                            .put(merchant)
                            .array());
        }
        state.putTotal(totalKey, encodeTotal(total, count));
        return writer.writePayment(partition, offset, false, payment, total, count);
    }

    private byte[] getFirstMerchants() {
        return Objects.requireNonNullElse(state.getTotal(FIRST_MERCHANTS_KEY), new byte[0]);
    }
}
