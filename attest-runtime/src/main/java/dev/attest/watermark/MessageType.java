package dev.attest.watermark;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.log.Log;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.RecordCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A kind of record in the heartbeat topic, which its key distinguishes from heartbeats and notifications. */
final class MessageType<T extends Record> {
    private static final Logger LOGGER = LoggerFactory.getLogger(MessageType.class);

    private static final byte FORMAT_VERSION = 2;

    private final byte[] key;
    private final RecordCodec<T> codec;

    MessageType(String key, Class<T> type) {
        this.key = key.getBytes(UTF_8);
        codec = new RecordCodec<>(type);
    }

    CompletableFuture<Long> appendMessage(Log log, TopicPartition partition, T message) {
        byte[] body = codec.encode(message);
        return log.append(
                partition,
                key,
                ByteBuffer.allocate(1 + body.length)
                        .put(FORMAT_VERSION)
                        .put(body)
                        .array());
    }

    /** Returns empty if {@code record} has another key or format version, or is malformed. */
    Optional<T> decodeMessage(ConsumerRecord<byte[], byte[]> record) {
        try {
            return Optional.ofNullable(record.value())
                    .filter(value -> Arrays.equals(key, record.key()) && value.length > 0 && value[0] == FORMAT_VERSION)
                    .map(value -> codec.decode(Arrays.copyOfRange(value, 1, value.length)));
        } catch (CorruptionException e) {
            LOGGER.warn(
                    "Skipping offset {} of {}-{}: {}",
                    record.offset(),
                    record.topic(),
                    record.partition(),
                    e.getMessage());
            return Optional.empty();
        }
    }
}
