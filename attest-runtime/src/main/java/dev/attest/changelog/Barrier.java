package dev.attest.changelog;

import dev.attest.control.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * A changelog record outside any transaction. A {@code read_committed} reader that reaches it has seen every earlier
 * transaction that committed. Its key is {@code barrier}; its value is a format version byte, a 16-byte nonce and the
 * offset of its writer's claim, so that the changelog alone shows which commits it excludes. Parts of commit records
 * have no key.
 */
public record Barrier(UUID nonce, long claimOffset) {
    private static final int FORMAT_VERSION = 1;

    public byte[] encodeKey() {
        return "barrier".getBytes(StandardCharsets.UTF_8);
    }

    public byte[] encodeValue() {
        return new WireWriter(FORMAT_VERSION)
                .writeUuid(nonce)
                .writeLong(claimOffset)
                .toByteArray();
    }

    boolean matches(ConsumerRecord<byte[], byte[]> record) {
        return record.key() != null && Arrays.equals(record.value(), encodeValue());
    }
}
