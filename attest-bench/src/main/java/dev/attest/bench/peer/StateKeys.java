package dev.attest.bench.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** Binary store keys. */
public final class StateKeys {
    private static final int UUID_TEXT_LENGTH = 36;
    private static final int[] UUID_BYTE_INDEXES = {0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34};
    // Neither separator occurs in valid UTF-8, so the merchant ID needs no length prefix.
    private static final byte UUID_SEPARATOR = (byte) 0xfe;
    private static final byte TEXT_SEPARATOR = (byte) 0xff;
    private static final byte[] HEX_VALUES = new byte[256];

    static {
        Arrays.fill(HEX_VALUES, (byte) -1);
        for (byte digit = 0; digit < 16; digit++) {
            HEX_VALUES[Character.forDigit(digit, 16)] = digit;
        }
    }

    private StateKeys() {}

    /** A total's key has at least 4 bytes, so this key cannot collide with one. */
    public static byte[] createStreamTimeKey() {
        return new byte[] {0};
    }

    public static byte[] encodeTotalKey(byte[] merchant, byte[] currency) {
        byte[] key = Arrays.copyOf(merchant, merchant.length + currency.length);
        System.arraycopy(currency, 0, key, merchant.length, currency.length);
        return key;
    }

    /** Returns the merchant ID and the payment ID of a result of {@link #encodeSeenKey}. */
    public static List<String> decodeSeenKey(byte[] key) {
        int index = 0;
        while (key[index] != UUID_SEPARATOR && key[index] != TEXT_SEPARATOR) {
            index++;
        }
        ByteBuffer id = ByteBuffer.wrap(key).position(index + 1);
        return List.of(
                new String(key, 0, index, UTF_8),
                key[index] == UUID_SEPARATOR
                        ? new UUID(id.getLong(), id.getLong()).toString()
                        : UTF_8.decode(id).toString());
    }

    /** Packs a lower-case UUID into 16 bytes and stores any other {@code paymentId} unchanged. */
    public static byte[] encodeSeenKey(byte[] merchant, byte[] paymentId) {
        if (paymentId.length == UUID_TEXT_LENGTH
                && paymentId[8] == '-'
                && paymentId[13] == '-'
                && paymentId[18] == '-'
                && paymentId[23] == '-') {
            byte[] key = Arrays.copyOf(merchant, merchant.length + 1 + UUID_BYTE_INDEXES.length);
            int keyIndex = merchant.length;
            key[keyIndex++] = UUID_SEPARATOR;
            int signBits = 0;
            for (int index : UUID_BYTE_INDEXES) {
                int value = (HEX_VALUES[paymentId[index] & 0xff] << 4) | HEX_VALUES[paymentId[index + 1] & 0xff];
                signBits |= value;
                key[keyIndex++] = (byte) value;
            }
            if (signBits >= 0) {
                return key;
            }
        }
        byte[] key = Arrays.copyOf(merchant, merchant.length + 1 + paymentId.length);
        key[merchant.length] = TEXT_SEPARATOR;
        System.arraycopy(paymentId, 0, key, merchant.length + 1, paymentId.length);
        return key;
    }
}
