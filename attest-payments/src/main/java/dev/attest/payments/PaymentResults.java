package dev.attest.payments;

import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Lets a tool match the results of the payments job with their input records. */
public final class PaymentResults {
    /** The stores by which an application is recognised as the payments job. */
    public static final Set<String> STORE_NAMES =
            Set.of("seen-ids", Payments.TOTALS.name(), Payments.IMPORTED_TOTALS.name());

    /** Matches each value of {@link ResultWriter}. The group {@code removed} matches an operator's rejection, {@code misrouted} a partitioner's. */
    public static final Pattern RESULT_PATTERN = Pattern.compile(
            "\\{\"status\":\"\\w+\",(?:\"payment_id\":\"(?<id>.*)\",\"currency\":\"\\w+\",\"total_minor\":-?\\d+,\"payment_count\":-?\\d+"
                    + "|\"reason\":\"(?:(?<removed>.*by an operator)|(?<misrouted>the merchant is misrouted.*)|.*)\"),\"partition\":(?<partition>\\d{1,9}),\"offset\":(?<offset>\\d{1,18})}",
            Pattern.DOTALL);

    private PaymentResults() {}

    /** Returns the payment ID of an input's {@code value} with the escapes that its result has, or null if it is invalid. */
    public static @Nullable String parsePaymentId(byte[] value) {
        return PaymentParser.parseValue(value, 0, value.length) instanceof ParsedValue.Payment payment
                ? new String(payment.escapedId, StandardCharsets.UTF_8)
                : null;
    }
}
