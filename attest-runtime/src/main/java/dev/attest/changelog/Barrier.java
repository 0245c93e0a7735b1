package dev.attest.changelog;

import dev.attest.control.WireReader;
import dev.attest.control.WireWriter;
import dev.attest.store.error.StoreException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * A changelog record outside any transaction. A {@code read_committed} reader that reaches it has seen every earlier
 * transaction that committed. Its key is {@code barrier}; its value is a format version byte, a 16-byte nonce and the
 * offset of its writer's claim, so that the changelog alone shows which commits it excludes. The fields for {@link
 * RecentWriters} follow. Parts of commit records have no key.
 */
public record Barrier(UUID nonce, long claimOffset, UUID sessionId, int controlEpoch) {
    private static final int FORMAT_VERSION = 1;
    private static final byte[] KEY = "barrier".getBytes(StandardCharsets.UTF_8);
    static final int KEY_LENGTH = KEY.length;

    public byte[] encodeKey() {
        return KEY.clone();
    }

    public byte[] encodeValue() {
        return new WireWriter(FORMAT_VERSION)
                .writeUuid(nonce)
                .writeLong(claimOffset)
                .writeUuid(sessionId)
                .writeLong(controlEpoch)
                .toByteArray();
    }

    /** Returns null for any other record, and for a barrier of 0.1.0 or 0.2.0, which ends after {@code claimOffset}. */
    public static @Nullable Barrier decodeRecord(ConsumerRecord<byte[], byte[]> record) {
        if (!isBarrier(record) || record.value() == null) {
            return null;
        }
        try {
            WireReader reader = new WireReader("barrier", record.value(), FORMAT_VERSION);
            return new Barrier(reader.readUuid(), reader.readLong(), reader.readUuid(), reader.readCount());
        } catch (StoreException e) {
            return null;
        }
    }

    public static boolean isBarrier(ConsumerRecord<byte[], byte[]> record) {
        return Arrays.equals(record.key(), KEY);
    }

    boolean matches(ConsumerRecord<byte[], byte[]> record) {
        return record.key() != null && Arrays.equals(record.value(), encodeValue());
    }
}
