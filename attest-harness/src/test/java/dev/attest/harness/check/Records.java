package dev.attest.harness.check;

import java.nio.charset.StandardCharsets;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;

final class Records {
    private Records() {}

    static ConsumerRecord<byte[], byte[]> createRecord(long offset, long timestampMs, String key, String value) {
        return createRecord(
                offset, timestampMs, key.getBytes(StandardCharsets.UTF_8), value.getBytes(StandardCharsets.UTF_8));
    }

    static ConsumerRecord<byte[], byte[]> createRecord(long offset, long timestampMs, byte[] key, byte[] value) {
        return new ConsumerRecord<>(
                "topic",
                0,
                offset,
                timestampMs,
                TimestampType.CREATE_TIME,
                0,
                0,
                key,
                value,
                new RecordHeaders(),
                Optional.empty());
    }

    static String formatPayment(String paymentId, long amountMinor, String currency) {
        return "{\"payment_id\":\"%s\",\"amount_minor\":%d,\"currency\":\"%s\"}"
                .formatted(paymentId, amountMinor, currency);
    }
}
