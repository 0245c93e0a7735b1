package dev.attest.payments;

import static dev.attest.payments.Words.HIGH_BITS;
import static dev.attest.payments.Words.LOW_BITS;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The fast path for valid payments in plain form: a flat object whose values are ASCII strings without escapes or
 * integers of up to 18 digits. It never rejects: anything else is left to {@link PaymentParser}. See
 * journal/payment-parsing.md.
 */
final class PlainPaymentScanner {
    private static final int MAX_DIGITS = 18;
    private static final int NOT_PLAIN = -1;
    private static final byte[] PAYMENT_ID = "\"payment_id\"".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] AMOUNT_MINOR = "\"amount_minor\"".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] CURRENCY = "\"currency\"".getBytes(StandardCharsets.US_ASCII);

    // The result of the last successful scan.
    int idStart;
    int idLength;
    int currencyStart;
    long amountMinor;

    /** Returns null unless {@link #scanFields} succeeds. */
    static ParsedValue.@Nullable Payment scanValue(byte[] json, int valueStart, int valueEnd) {
        PlainPaymentScanner scanner = new PlainPaymentScanner();
        if (!scanner.scanFields(json, valueStart, valueEnd)) {
            return null;
        }
        byte[] id = Arrays.copyOfRange(json, scanner.idStart, scanner.idStart + scanner.idLength);
        byte[] currency = new byte[Identifiers.CURRENCY_LENGTH];
        Identifiers.copyCurrency(json, scanner.currencyStart, currency, 0);
        return new ParsedValue.Payment(id, id, scanner.amountMinor, currency);
    }

    /**
     * Returns whether the bytes from {@code valueStart} up to {@code valueEnd} are a valid payment in plain form. The
     * scan of a truncated value can pass {@code valueEnd}, and then does not end there.
     */
    boolean scanFields(byte[] json, int valueStart, int valueEnd) {
        boolean hasId = false;
        boolean hasCurrency = false;
        boolean hasAmount = false;
        int index = skipWhitespace(json, valueStart);
        for (char separator = '{'; getByte(json, index) == separator; separator = ',') {
            int nameStart = skipWhitespace(json, index + 1);
            // A predicted comparison yields the name's end at once, where the next field would have to wait for a scan.
            int knownLength = matchName(json, nameStart);
            int nameEnd = knownLength > 0 ? nameStart + knownLength : findStringEnd(json, nameStart);
            if (nameEnd == NOT_PLAIN) {
                return false;
            }
            int colon = skipWhitespace(json, nameEnd);
            int start = skipWhitespace(json, colon + 1);
            boolean isString = getByte(json, start) == '"';
            int end = isString ? findStringEnd(json, start) : findIntegerEnd(json, start);
            if (getByte(json, colon) != ':' || end == NOT_PLAIN) {
                return false;
            }
            if (knownLength == PAYMENT_ID.length) {
                int length = end - start - 2;
                if (hasId || !isString || length == 0 || length > Payments.MAX_ID_BYTES) {
                    return false;
                }
                hasId = true;
                idStart = start + 1;
                idLength = length;
            } else if (knownLength == AMOUNT_MINOR.length) {
                if (hasAmount || isString) {
                    return false;
                }
                hasAmount = true;
                amountMinor = parseInteger(json, start, end);
            } else if (knownLength == CURRENCY.length) {
                if (hasCurrency || !isString || !Identifiers.isCurrency(json, start + 1, end - 1)) {
                    return false;
                }
                hasCurrency = true;
                currencyStart = start + 1;
            }
            index = skipWhitespace(json, end);
        }
        boolean isClosed = index < valueEnd
                && json[index] == '}'
                && (index + 1 == valueEnd || skipWhitespace(json, index + 1) >= valueEnd);
        return isClosed && hasId && hasAmount && hasCurrency;
    }

    private static int getByte(byte[] json, int index) {
        return index < json.length ? json[index] : 0;
    }

    private static int skipWhitespace(byte[] json, int start) {
        int index = start;
        int value = getByte(json, index);
        while (value <= ' ' && (value == ' ' || value == '\n' || value == '\r' || value == '\t')) {
            value = getByte(json, ++index);
        }
        return index;
    }

    /** Returns the index after the closing quote of the string at {@code start}. */
    private static int findStringEnd(byte[] json, int start) {
        if (getByte(json, start) != '"') {
            return NOT_PLAIN;
        }
        int index = start + 1;
        for (; index + Long.BYTES <= json.length; index += Long.BYTES) {
            long word = Words.getWord(json, index);
            // The lowest set high bit marks the first byte that is above 127, below ' ', a quote or a backslash: a
            // borrow only ever sets bits above such a byte.
            long special = (word
                            | (word - ' ' * LOW_BITS)
                            | ((word ^ ('"' * LOW_BITS)) - LOW_BITS)
                            | ((word ^ ('\\' * LOW_BITS)) - LOW_BITS))
                    & HIGH_BITS;
            if (special != 0) {
                index += Long.numberOfTrailingZeros(special) / Byte.SIZE;
                return json[index] == '"' ? index + 1 : NOT_PLAIN;
            }
        }
        for (; index < json.length && json[index] >= ' ' && json[index] != '\\'; index++) {
            if (json[index] == '"') {
                return index + 1;
            }
        }
        return NOT_PLAIN;
    }

    private static int findIntegerEnd(byte[] json, int start) {
        int firstDigit = getByte(json, start) == '-' ? start + 1 : start;
        int end = firstDigit;
        if (end + Long.BYTES <= json.length) {
            long values = Words.getWord(json, end) ^ ('0' * LOW_BITS);
            end += Long.numberOfTrailingZeros((values | (values + (128 - 10) * LOW_BITS)) & HIGH_BITS) >>> 3;
        }
        while (end < json.length && json[end] >= '0' && json[end] <= '9') {
            end++;
        }
        int digitCount = end - firstDigit;
        return digitCount == 0 || digitCount > MAX_DIGITS || (digitCount > 1 && json[firstDigit] == '0')
                ? NOT_PLAIN
                : end;
    }

    private static long parseInteger(byte[] json, int start, int end) {
        boolean isNegative = json[start] == '-';
        int firstDigit = isNegative ? start + 1 : start;
        // The field's name precedes the number, so a whole word ends at each digit.
        int index = firstDigit + ((end - firstDigit - 1) & 7) + 1;
        long value = parseDigits(Words.getWord(json, index - Long.BYTES) & (-1L << (Byte.SIZE * (firstDigit - index))));
        for (; index < end; index += Long.BYTES) {
            value = 100_000_000 * value + parseDigits(Words.getWord(json, index));
        }
        return isNegative ? -value : value;
    }

    /** Combines 8 digits into 4, 2 and then 1 number, so that the length of an amount causes no branch. */
    private static long parseDigits(long word) {
        long digits = word & (0x0F * LOW_BITS);
        long pairs = (10 * digits + (digits >>> 8)) & 0x00FF_00FF_00FF_00FFL;
        long quads = (100 * pairs + (pairs >>> 16)) & 0x0000_FFFF_0000_FFFFL;
        return (10_000 * quads + (quads >>> 32)) & 0xFFFF_FFFFL;
    }

    /** Returns the length of the known, quoted name at {@code start}, which identifies it, or 0. */
    private static int matchName(byte[] json, int start) {
        if (isName(json, start, PAYMENT_ID)) {
            return PAYMENT_ID.length;
        }
        if (isName(json, start, AMOUNT_MINOR)) {
            return AMOUNT_MINOR.length;
        }
        return isName(json, start, CURRENCY) ? CURRENCY.length : 0;
    }

    /** Compares {@code name}, which has 8 to 16 bytes, as two overlapping words. */
    private static boolean isName(byte[] json, int start, byte[] name) {
        int lastWord = name.length - Long.BYTES;
        return start + name.length <= json.length
                && Words.getWord(json, start) == Words.getWord(name, 0)
                && Words.getWord(json, start + lastWord) == Words.getWord(name, lastWord);
    }
}
