package dev.attest.log;

import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Keeps the bytes of a header key that is not UTF-8, which brokers accept and {@link Header#key} cannot represent. */
final class HeaderKeys {
    private static final char REPLACEMENT_CHARACTER = 0xFFFD;

    private static final class MalformedKeyHeader extends RecordHeader {
        private final byte[] keyBytes;

        MalformedKeyHeader(String key, byte[] keyBytes, byte @Nullable [] value) {
            super(key, value);
            this.keyBytes = keyBytes;
        }
    }

    private HeaderKeys() {}

    static Header createHeader(byte[] keyBytes, byte @Nullable [] value) {
        String key = Utils.utf8(keyBytes);
        return key.indexOf(REPLACEMENT_CHARACTER) < 0
                ? new RecordHeader(key, value)
                : new MalformedKeyHeader(key, keyBytes, value);
    }

    /** The result is never longer than the UTF-8 encoding of {@link Header#key}. */
    static byte[] encodeKey(Header header) {
        return header instanceof MalformedKeyHeader malformed ? malformed.keyBytes : Utils.utf8(header.key());
    }
}
