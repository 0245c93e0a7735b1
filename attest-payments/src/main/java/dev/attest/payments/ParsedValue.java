package dev.attest.payments;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The outcome of parsing one input value. */
sealed interface ParsedValue {
    /** The valid payment of one record. */
    final class Payment implements ParsedValue {
        /** The unescaped payment ID in UTF-8. */
        final byte[] id;

        /** The payment ID as the content of a JSON string. */
        final byte[] escapedId;

        final long amountMinor;

        /** Three upper-case letters. */
        final byte[] currency;

        private byte @Nullable [] totalKey;

        Payment(byte[] id, byte[] escapedId, long amountMinor, byte[] currency) {
            this.id = id;
            this.escapedId = escapedId;
            this.amountMinor = amountMinor;
            this.currency = currency;
        }

        /** {@code merchant} is the record's key. */
        byte[] getTotalKey(byte[] merchant) {
            if (totalKey == null) {
                totalKey = TotalKeys.encodeKey(merchant, currency);
            }
            return totalKey;
        }
    }

    /** @param reason printable ASCII that needs no JSON escaping */
    record Invalid(String reason) implements ParsedValue {}

    /** A value that is {@code content}, a payment or not, if all its {@code formats} are accepted, and otherwise {@code plain}. */
    record Formatted(Set<InputFormat> formats, ParsedValue content, Invalid plain) implements ParsedValue {}
}
