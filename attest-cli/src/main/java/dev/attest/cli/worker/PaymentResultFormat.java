package dev.attest.cli.worker;

import dev.attest.control.ResultFormat;
import dev.attest.payments.PaymentResults;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Matcher;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** The results of the payments job. */
final class PaymentResultFormat implements ResultFormat {
    @Override
    public @Nullable Origin findOrigin(ConsumerRecord<byte[], byte[]> result) {
        Matcher fields = matchResult(result);
        return fields == null
                ? null
                : new Origin(Integer.parseInt(fields.group("partition")), Long.parseLong(fields.group("offset")));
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
