package dev.attest.payments;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The rules for merchant IDs, payment IDs and currencies. */
public final class Identifiers {
    static final int CURRENCY_LENGTH = 3;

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
        if (end - start != CURRENCY_LENGTH) {
            return null;
        }
        byte[] currency = new byte[CURRENCY_LENGTH];
        for (int index = 0; index < CURRENCY_LENGTH; index++) {
            int letter = text[start + index] & ~0x20;
            if (letter < 'A' || letter > 'Z') {
                return null;
            }
            currency[index] = (byte) letter;
        }
        return currency;
    }

    static boolean isValid(byte[] id) {
        if (id.length == 0 || id.length > Payments.MAX_ID_BYTES) {
            return false;
        }
        return isAscii(id) || decodeUtf8(id) != null;
    }

    private static boolean isAscii(byte[] bytes) {
        long combinedBits = 0;
        if (bytes.length < Long.BYTES) {
            for (byte value : bytes) {
                combinedBits |= value;
            }
        } else {
            for (int index = bytes.length - Long.BYTES; index > 0; index -= Long.BYTES) {
                combinedBits |= Words.getWord(bytes, index);
            }
            combinedBits |= Words.getWord(bytes, 0);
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
}
