package dev.attest.log.kafka;

import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.serialization.Deserializer;

/**
 * Limits the bytes that one {@code poll} of a consumer decodes. The consumer's own limits count compressed bytes and
 * records, and 2,048 records of 1 MiB can compress to less than one fetch. When a deserializer throws, the consumer
 * returns the records so far and starts the next poll with the same record.
 */
final class BoundedDeserializer implements Deserializer<byte[]> {
    private static final long MAX_BYTES_PER_POLL = 32 << 20;

    private long decodedBytes;

    void startPoll() {
        decodedBytes = 0;
    }

    @Override
    public byte[] deserialize(String topic, byte[] data) {
        if (decodedBytes > MAX_BYTES_PER_POLL) {
            throw new SerializationException("the poll has reached its size limit; the next poll continues here");
        }
        decodedBytes += data.length;
        return data;
    }
}
