package dev.attest.harness.check;

import dev.attest.check.PartitioningModel;
import dev.attest.harness.load.OpeningTotal;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** The payments contract for one task, in memory. Shares no code with the processor. */
public final class PaymentModel {
    /** The status of an input for which every result is wrong. */
    static final String HALT = "no result, because the record is misrouted (see --partitioner)";

    private static final long MAX_CLOCK_LEAD_MS = Duration.ofHours(1).toMillis();

    private static final long MIN_PLAUSIBLE_TIMESTAMP_MS = 100_000_000_000L;

    private static final Pattern WRAPPED_KEY = Pattern.compile("\\x00.*|\".*\"|\\{\".*}", Pattern.DOTALL);
    private static final Set<String> WRAPPING_FORMATS = Set.of("schema-registry", "connect", "json-string");

    private final Set<String> wrappedMerchants = new HashSet<>();
    private final long windowSeconds;
    private final PartitioningModel partitioning;
    private final BiPredicate<String, String> isPreloaded;
    private final Function<String, @Nullable OpeningTotal> openingTotals;
    /** From (merchant, payment ID) to the timestamp in seconds plus 1. */
    private final FingerprintMap timestamps = new FingerprintMap();
    /** From (merchant, currency) to the index in {@link #totals} of its total, which its count follows. */
    private final FingerprintMap totalIndexes = new FingerprintMap();
    /** Indexes 0 and 1 stay zero, for pairs without a payment. */
    private long[] totals = new long[16];

    private Map<String, Instant> formatStartTimes = Map.of();
    private TotalGenerations generations = TotalGenerations.NONE;
    private int totalsLength = 2;
    private long streamTimeMs;

    /**
     * {@code isPreloaded} tells whether a (merchant, payment ID) pair was imported; such a pair never expires.
     * {@code openingTotals} returns the imported total of a merchant, or null.
     */
    public PaymentModel(
            Duration window,
            PartitioningModel partitioning,
            BiPredicate<String, String> isPreloaded,
            Function<String, @Nullable OpeningTotal> openingTotals) {
        this.windowSeconds = window.toSeconds();
        this.partitioning = partitioning;
        this.isPreloaded = isPreloaded;
        this.openingTotals = openingTotals;
    }

    /** What the model needs of an input record. {@code payment} is null if the record is no plain payment, and else {@code value} is. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Input(
            int partition,
            long offset,
            long timestamp,
            byte @Nullable [] key,
            byte @Nullable [] value,
            @Nullable Payment payment) {
        Input(ConsumerRecord<byte[], byte[]> record) {
            this(record, Payment.parse(record.key(), record.value()));
        }

        private Input(ConsumerRecord<byte[], byte[]> record, @Nullable Payment payment) {
            this(
                    record.partition(),
                    record.offset(),
                    record.timestamp(),
                    record.key(),
                    payment == null ? record.value() : null,
                    payment);
        }
    }

    /** Sets, for the name of each accepted input format, the stream time from which it is accepted. */
    public PaymentModel setFormatStartTimes(Map<String, Instant> startTimes) {
        formatStartTimes = startTimes;
        return this;
    }

    public PaymentModel setGenerations(TotalGenerations value) {
        generations = value;
        return this;
    }

    private Set<String> listAcceptedFormats() {
        Set<String> formats = new HashSet<>(formatStartTimes.keySet());
        formats.removeIf(format -> Instant.ofEpochMilli(streamTimeMs).isBefore(formatStartTimes.get(format)));
        return formats;
    }

    private boolean isRefusedKey(String merchantId) {
        if (!WRAPPED_KEY.matcher(merchantId).matches()
                || wrappedMerchants.contains(merchantId)
                || openingTotals.apply(merchantId) != null) {
            return false;
        }
        Set<String> formats = listAcceptedFormats();
        return !formats.contains("wrapped-key") && WRAPPING_FORMATS.stream().anyMatch(formats::contains);
    }

    private @Nullable Payment parseFormatted(Input input) {
        Set<String> formats = listAcceptedFormats();
        return formats.isEmpty() ? null : Payment.parse(input.key(), input.value(), formats);
    }

    /** Applies the task's next committed input and returns the result that the contract requires. {@code nowMs} stands for the brokers' clock. */
    public Result apply(ConsumerRecord<byte[], byte[]> input, long nowMs) {
        return apply(new Input(input), nowMs);
    }

    Result apply(Input input, long nowMs) {
        int generation = generations.getGeneration(input.partition(), input.offset(), input.key());
        if (generation == TotalGenerations.UNREAD) {
            return Result.createRejection(input.partition(), input.offset());
        }
        boolean isTimestampValid = input.timestamp() >= 0 && input.timestamp() <= nowMs + MAX_CLOCK_LEAD_MS;
        if (isTimestampValid) {
            streamTimeMs = Math.max(streamTimeMs, input.timestamp());
        }
        Payment payment = input.payment() == null ? parseFormatted(input) : input.payment();
        byte[] merchant = input.key();
        if (payment == null || merchant == null) {
            return Result.createRejection(input.partition(), input.offset());
        }
        if (generation == TotalGenerations.EXTENSION) {
            long timestamp = streamTimeMs / 1000 + 1;
            if (input.timestamp() >= MIN_PLAUSIBLE_TIMESTAMP_MS && !selectId(payment, timestamp)) {
                timestamps.setSelected(timestamp);
            }
            return Result.createRejection(input.partition(), input.offset());
        }
        int totalIndex = (int) totalIndexes.select(
                payment.merchantId(), generation == 0 ? payment.currency() : payment.currency() + generation);
        totalIndex = totalIndex == 0 && generation == 0 ? loadOpeningTotal(payment) : totalIndex;
        boolean hasTotal = totalIndex != 0;
        if (!hasTotal && generation >= 0 && isRefusedKey(payment.merchantId())) {
            return Result.createRejection(input.partition(), input.offset());
        }
        if (!hasTotal && partitioning.isMisrouted(merchant)) {
            return partitioning.isLearned()
                    ? new Result(HALT, "", "", 0, 0, input.partition(), input.offset())
                    : Result.createRejection(input.partition(), input.offset());
        }
        long newTimestamp = streamTimeMs / 1000 + 1;
        boolean isDuplicate = selectId(payment, newTimestamp);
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
            boolean isPlausible = isTimestampValid && input.timestamp() >= MIN_PLAUSIBLE_TIMESTAMP_MS;
            timestamps.setSelected(isPlausible ? newTimestamp : Math.max(newTimestamp, nowMs / 1000 + 1));
            if (!hasTotal) {
                partitioning.addMerchant(merchant);
                if (generation >= 0 && WRAPPED_KEY.matcher(payment.merchantId()).matches()) {
                    wrappedMerchants.add(payment.merchantId());
                }
            }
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

    /** Selects the ID of {@code payment} in {@link #timestamps}, and returns whether it is a duplicate at {@code timestamp}. */
    private boolean selectId(Payment payment, long timestamp) {
        long oldTimestamp = timestamps.select(payment.merchantId(), payment.paymentId());
        return (oldTimestamp != 0 && timestamp - oldTimestamp <= windowSeconds)
                || isPreloaded.test(payment.merchantId(), payment.paymentId());
    }

    /** Returns the index of the total, or 0 if none was imported. */
    private int loadOpeningTotal(Payment payment) {
        OpeningTotal opening = openingTotals.apply(payment.merchantId());
        if (opening == null || !opening.currency().equals(payment.currency())) {
            return 0;
        }
        int totalIndex = allocateTotal();
        totals[totalIndex] = opening.totalMinor();
        totals[totalIndex + 1] = opening.paymentCount();
        return totalIndex;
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
