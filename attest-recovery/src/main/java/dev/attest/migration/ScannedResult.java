package dev.attest.migration;

import dev.attest.execution.ReplayDigest;
import dev.attest.payments.PaymentResults;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Matcher;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/**
 * A result of any payments application. {@code keyHash}, {@code id} and {@code timestampMs} are those of its payment, or
 * null if the result lacks them, as a rejection can.
 */
record ScannedResult(
        int task,
        long inputOffset,
        ReplayDigest.ResultHash hash,
        @Nullable Integer keyHash,
        @Nullable String id,
        @Nullable Long timestampMs) {
    static Optional<ScannedResult> parseRecord(ConsumerRecord<byte[], byte[]> record) {
        return Optional.ofNullable(record.value())
                .map(value -> PaymentResults.RESULT_PATTERN.matcher(new String(value, StandardCharsets.UTF_8)))
                .filter(Matcher::matches)
                .map(fields -> new ScannedResult(
                        Integer.parseInt(fields.group("partition")),
                        Long.parseLong(fields.group("offset")),
                        ReplayDigest.ResultHash.fromResult(
                                PaymentResults.extractDecision(record.value()),
                                PaymentResults.extractTotal(record.value())),
                        Arrays.equals(record.key(), new byte[0]) ? null : Arrays.hashCode(record.key()),
                        fields.group("id"),
                        record.timestampType() == TimestampType.CREATE_TIME && fields.group("removed") == null
                                ? record.timestamp()
                                : null));
    }

    boolean isResultOf(ConsumerRecord<byte[], byte[]> payment) {
        return (timestampMs == null || payment.timestamp() < 0 || timestampMs == payment.timestamp())
                && (keyHash == null || keyHash == Arrays.hashCode(payment.key()))
                && (id == null
                        || (payment.value() != null && id.equals(PaymentResults.parsePaymentId(payment.value()))));
    }
}
