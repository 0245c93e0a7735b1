package dev.attest.log;

import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Keeps the bytes of a header key that is not UTF-8, which brokers accept and {@link Header#key} cannot represent. */
public final class HeaderKeys {
    private static final char REPLACEMENT_CHARACTER = 0xFFFD;

    private static final class EncodedKeyHeader extends RecordHeader {
        private final byte[] keyBytes;

        EncodedKeyHeader(String key, byte[] keyBytes, byte @Nullable [] value) {
            super(key, value);
            this.keyBytes = keyBytes;
        }
    }

    private HeaderKeys() {}

    static Header createHeader(byte[] keyBytes, byte @Nullable [] value) {
        String key = Utils.utf8(keyBytes);
        return key.indexOf(REPLACEMENT_CHARACTER) < 0
                ? new RecordHeader(key, value)
                : new EncodedKeyHeader(key, keyBytes, value);
    }

    /** Returns a header for many output records, none of which then encodes {@code key}. {@code keyBytes} is its UTF-8. */
    public static Header createEncodedHeader(String key, byte[] keyBytes, byte[] value) {
        return new EncodedKeyHeader(key, keyBytes, value);
    }

    static int computeKeyLength(Header header) {
        return header instanceof EncodedKeyHeader encoded ? encoded.keyBytes.length : Utils.utf8Length(header.key());
    }

    /** The result is never longer than the UTF-8 encoding of {@link Header#key}. */
    static byte[] encodeKey(Header header) {
        return header instanceof EncodedKeyHeader encoded ? encoded.keyBytes : Utils.utf8(header.key());
    }
}
