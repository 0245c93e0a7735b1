package dev.attest.payments;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Lets a tool match the results of the payments job with their input records. */
public final class PaymentResults {
    /** The stores by which an application is recognised as the payments job. */
    public static final Set<String> STORE_NAMES =
            Set.of("seen-ids", Payments.TOTALS.name(), Payments.IMPORTED_TOTALS.name());

    /** The store that every accepted payment changes. */
    public static final String TOTALS_STORE_NAME = Payments.TOTALS.name();

    /** Matches each value of {@link ResultWriter}. The group {@code removed} matches an operator's rejection. */
    public static final Pattern RESULT_PATTERN = Pattern.compile(
            "\\{\"status\":\"(?:(?<duplicate>duplicate)|\\w+)\",(?:\"payment_id\":\"(?<id>.*)\",\"currency\":\"\\w+\",\"total_minor\":-?\\d+,\"payment_count\":-?\\d+"
                    + "|\"reason\":\"(?:(?<removed>.*by an operator)|.*)\"),\"partition\":(?<partition>\\d{1,9}),\"offset\":(?<offset>\\d{1,18})}",
            Pattern.DOTALL);

    private static final String TOTAL_FIELD = ",\"total_minor\":";

    private static final Pattern COUNT_PATTERN = Pattern.compile(
            "\"currency\":\"(?<currency>\\w+)\",\"total_minor\":-?\\d+,\"payment_count\":(?<count>-?\\d+),");

    private static final Pattern ACCEPTED_PATTERN = Pattern.compile(
            "\\{\"status\":\"accepted\",.*\"currency\":\"(?<currency>\\w+)\",\"total_minor\":(?<total>-?\\d+),\"payment_count\":(?<count>-?\\d+),.*",
            Pattern.DOTALL);

    private PaymentResults() {}

    /**
     * Compares the payment count in {@code values}, by store name and key, with that of {@code result}. Returns nothing if
     * either lacks it.
     */
    public static OptionalInt compareCount(
            BiFunction<String, byte[], byte @Nullable []> values, byte[] merchant, byte[] result) {
        Matcher matcher = COUNT_PATTERN.matcher(new String(result, StandardCharsets.ISO_8859_1));
        if (!matcher.find()) {
            return OptionalInt.empty();
        }
        byte[] currency = matcher.group("currency").getBytes(StandardCharsets.US_ASCII);
        byte[] stored = values.apply(Payments.TOTALS.name(), TotalKeys.encodeKey(merchant, currency));
        return stored == null
                ? OptionalInt.empty()
                : OptionalInt.of(
                        Long.compare(Total.decode(stored).paymentCount(), Long.parseLong(matcher.group("count"))));
    }

    /** Returns the unescaped payment ID of {@code result} if {@code values} has an import of its total, or else null. */
    public static byte @Nullable [] findIdIfImported(
            BiFunction<String, byte[], byte @Nullable []> values, byte[] merchant, byte[] result) {
        return parseDecision(result) instanceof ParsedValue.Payment payment
                        && values.apply(Payments.IMPORTED_TOTALS.name(), payment.getTotalKey(merchant)) != null
                ? payment.id
                : null;
    }

    private static ParsedValue parseDecision(byte[] result) {
        String decision = new String(extractDecision(result), StandardCharsets.UTF_8);
        byte[] value = (decision + ",\"amount_minor\":1}").getBytes(StandardCharsets.UTF_8);
        return PaymentParser.parseValue(value, 0, value.length);
    }

    /** Returns the {@link ImportBatch} value that changes the state as the payment of {@code result} has. {@code input} is that payment's value, if known. */
    public static byte[] encodeImport(byte @Nullable [] merchant, byte[] result, byte @Nullable [] input) {
        ImportBatch batch = new ImportBatch();
        Matcher matcher = ACCEPTED_PATTERN.matcher(new String(result, StandardCharsets.ISO_8859_1));
        if (merchant != null && matcher.matches() && parseDecision(result) instanceof ParsedValue.Payment payment) {
            batch.addResult(
                    merchant,
                    payment.id,
                    matcher.group("currency").getBytes(StandardCharsets.US_ASCII),
                    new Total(Long.parseLong(matcher.group("total")), Long.parseLong(matcher.group("count"))),
                    input != null && parseContent(input) instanceof ParsedValue.Payment record
                            ? OptionalLong.of(record.amountMinor)
                            : OptionalLong.empty());
        }
        return batch.toByteArray();
    }

    /** Returns the status, the payment ID and the currency of {@code result}. A rejection has only its status, since it changes no state. */
    public static byte[] extractDecision(byte[] result) {
        String text = new String(result, StandardCharsets.ISO_8859_1);
        int totalIndex = text.lastIndexOf(TOTAL_FIELD);
        return Arrays.copyOf(result, totalIndex >= 0 ? totalIndex : Math.max(0, text.indexOf(',')));
    }

    /** Returns the total and the payment count of {@code result}, or no bytes for a rejection. */
    public static byte[] extractTotal(byte[] result) {
        String text = new String(result, StandardCharsets.ISO_8859_1);
        int totalIndex = text.lastIndexOf(TOTAL_FIELD);
        int endIndex = text.indexOf(",\"partition\":", totalIndex);
        return totalIndex < 0 || endIndex < 0 ? new byte[0] : Arrays.copyOfRange(result, totalIndex, endIndex);
    }

    /** Returns the payment ID of an input's {@code value} with the escapes that its result has, or null if no format makes it valid. */
    public static @Nullable String parsePaymentId(byte[] value) {
        return parseContent(value) instanceof ParsedValue.Payment payment
                ? new String(payment.escapedId, StandardCharsets.UTF_8)
                : null;
    }

    private static ParsedValue parseContent(byte[] value) {
        ParsedValue parsed = PaymentParser.parseValue(value, 0, value.length);
        return parsed instanceof ParsedValue.Formatted formatted ? formatted.content() : parsed;
    }
}
