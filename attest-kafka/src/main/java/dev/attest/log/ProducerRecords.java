package dev.attest.log;

import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Creates records with any timestamp that Kafka can store. The constructor of {@link ProducerRecord} refuses -1. */
public final class ProducerRecords {
    private ProducerRecords() {}

    /** A negative {@code timestampMs} becomes -1, which means no timestamp. */
    public static ProducerRecord<byte[], byte[]> createRecord(
            String topic,
            @Nullable Integer partition,
            long timestampMs,
            byte @Nullable [] key,
            byte @Nullable [] value,
            Iterable<Header> headers) {
        if (timestampMs >= 0) {
            return new ProducerRecord<>(topic, partition, timestampMs, key, value, headers);
        }
        return new ProducerRecord<>(topic, partition, key, value, headers) {
            @Override
            public Long timestamp() {
                return -1L;
            }
        };
    }
}
