package dev.attest.payments;

import dev.attest.api.ReadOnlyKeyValueStore;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Predicate;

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

    static int computeLength(int merchantLength) {
        return 1 + merchantLength + Identifiers.CURRENCY_LENGTH;
    }

    /** Like {@link #encodeKey}, for a merchant and a currency in either case that are ranges of {@code source}. */
    static void writeKey(
            byte[] source, int merchantStart, int merchantLength, int currencyStart, byte[] target, int start) {
        target[start] = (byte) (merchantLength - 1);
        Words.copyBytes(source, merchantStart, target, start + 1, merchantLength);
        Identifiers.copyCurrency(source, currencyStart, target, start + 1 + merchantLength);
    }

    static byte[] decodeMerchant(byte[] key) {
        return Arrays.copyOfRange(key, 1, key.length - Identifiers.CURRENCY_LENGTH);
    }

    /** Returns a test of whether {@code totals} has a total of a merchant. */
    static Predicate<byte[]> createMerchantTest(ReadOnlyKeyValueStore<byte[], Total> totals) {
        return merchant ->
                totals.scanPrefix(encodeKey(merchant, new byte[0])).findAny().isPresent();
    }

    static String decodeCurrency(byte[] key) {
        return new String(
                key, key.length - Identifiers.CURRENCY_LENGTH, Identifiers.CURRENCY_LENGTH, StandardCharsets.US_ASCII);
    }
}
