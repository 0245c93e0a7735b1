package dev.attest.faults.simulation.life;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.internals.RecordHeader;

/**
 * One committed input record. Both jobs read it as a payment.
 *
 * @param number its index among the records of all topics and regions. A header has it, which the product never reads
 * @param erasureCount the number of erasures of {@code key} that precede it
 */
public record SentRecord(
        int number, String topic, String key, String id, long amountMinor, long timestampMs, int erasureCount) {
    private static final String NUMBER_HEADER = "number";

    public ProducerRecord<byte[], byte[]> toProducerRecord() {
        String value = "{\"payment_id\":\"" + id + "\",\"amount_minor\":" + amountMinor + ",\"currency\":\"EUR\"}";
        return new ProducerRecord<>(
                topic,
                null,
                timestampMs,
                key.getBytes(UTF_8),
                value.getBytes(UTF_8),
                List.of(new RecordHeader(NUMBER_HEADER, Integer.toString(number).getBytes(UTF_8))));
    }

    /** {@code record} is an input record or a result of the payments job, in any region. */
    public static int readNumber(ConsumerRecord<byte[], byte[]> record) {
        return Integer.parseInt(
                new String(record.headers().lastHeader(NUMBER_HEADER).value(), UTF_8));
    }
}
