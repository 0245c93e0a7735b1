package dev.attest.cli.worker;

import dev.attest.control.ResultFormat;
import dev.attest.payments.PaymentResults;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.regex.Matcher;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** The results of the payments job. */
final class PaymentResultFormat implements ResultFormat {
    private final @Nullable IntToLongFunction startOffsets;

    /** For an application that starts at the oldest payment. */
    PaymentResultFormat() {
        startOffsets = null;
    }

    /**
     * For a takeover at {@code startOffsets}, by partition. The old system's results are those of earlier payments, and those outside
     * transactions.
     */
    PaymentResultFormat(IntToLongFunction startOffsets) {
        this.startOffsets = startOffsets;
    }

    @Override
    public @Nullable Origin findOrigin(ConsumerRecord<byte[], byte[]> result, boolean isTransactional) {
        Matcher fields = matchResult(result);
        if (fields == null) {
            return null;
        }
        Origin origin = new Origin(Integer.parseInt(fields.group("partition")), Long.parseLong(fields.group("offset")));
        return startOffsets == null
                        || (isTransactional && origin.offset() >= startOffsets.applyAsLong(origin.partition()))
                ? origin
                : null;
    }

    /** A rejection has no payment ID, so its timestamp is compared instead. */
    @Override
    public boolean isResultOf(ConsumerRecord<byte[], byte[]> result, ConsumerRecord<byte[], byte[]> input) {
        Matcher fields = matchResult(result);
        if (fields == null || !Arrays.equals(result.key(), input.key())) {
            return false;
        }
        String paymentId = fields.group("id");
        return paymentId == null
                ? result.timestamp() == input.timestamp()
                : input.value() != null && paymentId.equals(PaymentResults.parsePaymentId(input.value()));
    }

    private static @Nullable Matcher matchResult(ConsumerRecord<byte[], byte[]> result) {
        if (result.value() == null) {
            return null;
        }
        Matcher fields = PaymentResults.RESULT_PATTERN.matcher(new String(result.value(), StandardCharsets.UTF_8));
        return fields.matches() ? fields : null;
    }
}
