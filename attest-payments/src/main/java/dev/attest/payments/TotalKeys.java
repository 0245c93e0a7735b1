package dev.attest.payments;

import java.nio.charset.StandardCharsets;

/** The key of a total: the merchant ID's length minus one in a byte, the merchant ID, and the currency. */
final class TotalKeys {
    private TotalKeys() {}

    static byte[] encodeKey(byte[] merchant, byte[] currency) {
        byte[] key = new byte[1 + merchant.length + currency.length];
        key[0] = (byte) (merchant.length - 1);
        System.arraycopy(merchant, 0, key, 1, merchant.length);
        System.arraycopy(currency, 0, key, 1 + merchant.length, currency.length);
        return key;
    }

    static String decodeCurrency(byte[] key) {
        return new String(
                key, key.length - Identifiers.CURRENCY_LENGTH, Identifiers.CURRENCY_LENGTH, StandardCharsets.US_ASCII);
    }
}
