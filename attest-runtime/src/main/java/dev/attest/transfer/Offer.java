package dev.attest.transfer;

import dev.attest.control.WireWriter;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * A pinned checkpoint's manifest, and the changelog offset of its <em>anchor</em>: a record outside any transaction with
 * the manifest's hash. A commit's digests prove the entries, but not the manifest's fields that decide on later rebuild
 * starts. With the anchor, these too rest on the log and not on a message.
 */
@SuppressWarnings("ArrayRecordComponent") // Offers are never compared.
record Offer(long anchorOffset, byte[] manifest) {
    private static final int ANCHOR_VERSION = 1;

    static byte[] encodeAnchorKey() {
        return "anchor".getBytes(StandardCharsets.UTF_8);
    }

    static byte[] encodeAnchorValue(byte[] manifest) {
        try {
            return new WireWriter(ANCHOR_VERSION)
                    .writeBytes(MessageDigest.getInstance("SHA-256").digest(manifest))
                    .toByteArray();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    static Offer decode(byte[] bytes) {
        ByteReader input = new ByteReader(bytes);
        return new Offer(input.readLong(), input.readBytes(input.getRemaining()));
    }

    byte[] encode() {
        ByteWriter output = new ByteWriter(Long.BYTES + manifest.length);
        output.writeLong(anchorOffset);
        output.writeBytes(manifest, 0, manifest.length);
        return output.toByteArray();
    }

    boolean isAnchoredBy(ConsumerRecord<byte[], byte[]> record) {
        return Arrays.equals(record.key(), encodeAnchorKey())
                && Arrays.equals(record.value(), encodeAnchorValue(manifest));
    }
}
