package dev.attest.payments;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The rules for merchant IDs, payment IDs and currencies. */
public final class Identifiers {
    static final int CURRENCY_LENGTH = 3;

    private static final int CASE_BIT = 0x20;

    private Identifiers() {}

    /** Returns the UTF-8 bytes of an ID, or null if it is empty, too long or has an unpaired surrogate. */
    public static byte @Nullable [] encodeId(String id) {
        if (id.isEmpty() || id.length() > Payments.MAX_ID_BYTES) {
            return null;
        }
        byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
        // getBytes() replaces an unpaired surrogate with '?', which would make distinct IDs equal.
        return bytes.length <= Payments.MAX_ID_BYTES && id.equals(new String(bytes, StandardCharsets.UTF_8))
                ? bytes
                : null;
    }

    /** Returns a currency in upper case, or null if it is not three ASCII letters. */
    public static byte @Nullable [] encodeCurrency(String currency) {
        byte[] bytes = currency.getBytes(StandardCharsets.US_ASCII);
        return normalizeCurrency(bytes, 0, bytes.length);
    }

    static byte @Nullable [] normalizeCurrency(byte[] text, int start, int end) {
        if (!isCurrency(text, start, end)) {
            return null;
        }
        byte[] currency = new byte[CURRENCY_LENGTH];
        copyCurrency(text, start, currency, 0);
        return currency;
    }

    static boolean isCurrency(byte[] text, int start, int end) {
        return end - start == CURRENCY_LENGTH
                && isLetter(text[start])
                && isLetter(text[start + 1])
                && isLetter(text[start + 2]);
    }

    private static boolean isLetter(byte character) {
        return (char) ((character & ~CASE_BIT) - 'A') <= 'Z' - 'A';
    }

    /** Copies a valid currency in upper case. */
    static void copyCurrency(byte[] text, int start, byte[] target, int targetStart) {
        for (int index = 0; index < CURRENCY_LENGTH; index++) {
            target[targetStart + index] = (byte) (text[start + index] & ~CASE_BIT);
        }
    }

    static boolean isValid(byte[] id) {
        return isValid(id, 0, id.length);
    }

    static boolean isValid(byte[] array, int start, int length) {
        if (length <= 0 || length > Payments.MAX_ID_BYTES) {
            return false;
        }
        return isAscii(array, start, length) || decodeUtf8(Arrays.copyOfRange(array, start, start + length)) != null;
    }

    private static boolean isAscii(byte[] array, int start, int length) {
        long combinedBits = 0;
        if (length < Long.BYTES) {
            for (int index = start; index < start + length; index++) {
                combinedBits |= array[index];
            }
        } else {
            for (int index = start + length - Long.BYTES; index > start; index -= Long.BYTES) {
                combinedBits |= Words.getWord(array, index);
            }
            combinedBits |= Words.getWord(array, start);
        }
        return (combinedBits & Words.HIGH_BITS) == 0;
    }

    /** Returns null for malformed UTF-8. */
    static @Nullable CharBuffer decodeUtf8(byte[] bytes) {
        try {
            return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes));
        } catch (CharacterCodingException e) {
            return null;
        }
    }

    /** Returns whether {@code key}, which is not empty, is a JSON object or string, or begins like a schema registry's prefix. */
    static boolean isWrapped(byte[] key) {
        byte last = key[key.length - 1];
        return key[0] == 0
                || (key.length > 1
                        && ((key[0] == '{' && last == '}' && key[1] == '"') || (key[0] == '"' && last == '"')));
    }
}
