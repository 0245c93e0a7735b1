package dev.attest.harness.load;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Computes the events of a {@link Workload} by index. Thread-safe. */
public final class PaymentSource {
    /** The key and value of one input record. */
    @SuppressWarnings("ArrayRecordComponent") // Events are never compared.
    public record Event(byte[] key, byte @Nullable [] value) {}

    private enum Draw {
        ID,
        MERCHANT,
        AMOUNT,
        IS_DUPLICATE,
        ORIGINAL,
        IS_MALFORMED,
        OPENING_TOTAL
    }

    private static final String MERCHANT_PREFIX = "merchant-";
    private static final int RECENT_EVENT_COUNT = 10_000;
    private static final int STORM_PERIOD = 100_000;
    private static final int STORM_ORIGINAL_COUNT = 100;
    private static final List<String> CURRENCIES = List.of("EUR", "USD", "GBP", "jpy");

    private final Workload workload;
    private final long[] salts;
    private final long stormStart;
    private final double rankExponent;
    private final double rankRange;

    public PaymentSource(Workload workload) {
        this.workload = workload;
        salts = new SplittableRandom(workload.seed())
                .longs(Draw.values().length)
                .toArray();
        stormStart = Math.max(STORM_ORIGINAL_COUNT, Math.round(STORM_PERIOD * (1 - workload.stormShare())));
        // The inverse distribution function has a removable singularity at skew 1.
        rankExponent = workload.skew() == 1 ? 1e-6 : 1 - workload.skew();
        rankRange = Math.pow(workload.merchantCount() + 1.0, rankExponent) - 1;
    }

    public Event createEvent(long index) {
        long original = findOriginal(index);
        int merchant = drawMerchant(original);
        long random = drawBits(Draw.AMOUNT, original);
        long amountMinor = (1 + (random >>> 32) % 50_000) * (random % 50 == 0 ? -1 : 1);
        // A merchant uses one currency, apart from 1 payment in 16.
        String currency = CURRENCIES.get((merchant + ((random & 0xf00) == 0 ? 1 : 0)) % CURRENCIES.size());
        String paymentId = getPaymentId(original);
        String value = "{\"payment_id\":\"" + paymentId + "\",\"amount_minor\":" + amountMinor + ",\"currency\":\""
                + currency + "\"}";
        byte[] key = formatMerchantId(merchant).getBytes(StandardCharsets.UTF_8);
        return drawFraction(Draw.IS_MALFORMED, index) < workload.malformedShare()
                ? new Event(key, MalformedValues.createValue(value, drawBits(Draw.IS_MALFORMED, index)))
                : new Event(key, value.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the ID that event {@code index} has unless it repeats an earlier event. */
    public String getPaymentId(long index) {
        return workload.idStyle().formatId(drawBits(Draw.ID, index));
    }

    /** Returns the merchant that event {@code index} has unless it repeats an earlier event. */
    public String getMerchantId(long index) {
        return formatMerchantId(drawMerchant(index));
    }

    /**
     * Returns whether the pair is {@link #getMerchantId} and {@link #getPaymentId} of an index below {@code
     * eventCount}, in constant time and memory. Recognizes only {@link IdStyle#UUID}.
     */
    @SuppressWarnings("EnumOrdinal")
    public boolean containsPayment(long eventCount, String merchantId, String paymentId) {
        OptionalLong token = IdStyle.parseUuidToken(paymentId);
        long index = token.isPresent() ? Mixer.unmix(token.getAsLong()) - salts[Draw.ID.ordinal()] : -1;
        return index >= 0
                && index < eventCount
                && getPaymentId(index).equals(paymentId)
                && getMerchantId(index).equals(merchantId);
    }

    /** Returns a total to import for the merchant with index {@code merchant}, in its main currency. */
    public OpeningTotal getOpeningTotal(int merchant) {
        long random = drawBits(Draw.OPENING_TOTAL, merchant);
        long paymentCount = 1 + (random & 0xfff);
        return new OpeningTotal(
                formatMerchantId(merchant),
                CURRENCIES.get(merchant % CURRENCIES.size()).toUpperCase(Locale.ROOT),
                (random >>> 32) % (50_000 * paymentCount),
                paymentCount);
    }

    /** Like {@link #getOpeningTotal(int)}, for the merchant ID of an event. */
    public OpeningTotal getOpeningTotal(String merchantId) {
        return getOpeningTotal(Integer.parseInt(merchantId.substring(MERCHANT_PREFIX.length())));
    }

    private long findOriginal(long index) {
        long current = index;
        while (current > 0) {
            long random = drawBits(Draw.ORIGINAL, current) >>> 1;
            long indexInPeriod = current % STORM_PERIOD;
            if (indexInPeriod >= stormStart) {
                current += stormStart - indexInPeriod - 1 - random % STORM_ORIGINAL_COUNT;
            } else if (drawFraction(Draw.IS_DUPLICATE, current) < workload.duplicateShare()) {
                current -= 1 + (random >>> 1) % (random % 2 == 0 ? Math.min(current, RECENT_EVENT_COUNT) : current);
            } else {
                break;
            }
        }
        return current;
    }

    private int drawMerchant(long index) {
        double rank = Math.pow(1 + drawFraction(Draw.MERCHANT, index) * rankRange, 1 / rankExponent);
        return Math.min((int) rank, workload.merchantCount()) - 1;
    }

    private static String formatMerchantId(int merchant) {
        return MERCHANT_PREFIX + merchant;
    }

    @SuppressWarnings("EnumOrdinal")
    private long drawBits(Draw draw, long index) {
        return Mixer.mix(salts[draw.ordinal()] + index);
    }

    private double drawFraction(Draw draw, long index) {
        return (drawBits(draw, index) >>> 11) * 0x1.0p-53;
    }
}
