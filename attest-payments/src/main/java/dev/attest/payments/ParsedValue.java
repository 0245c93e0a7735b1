package dev.attest.payments;

/** The outcome of parsing one input value. */
sealed interface ParsedValue {
    /**
     * A valid payment.
     *
     * @param id the unescaped payment ID in UTF-8
     * @param escapedId the payment ID as the content of a JSON string
     * @param currency three upper-case letters
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared, and copies would be on the hot path.
    record Payment(byte[] id, byte[] escapedId, long amountMinor, byte[] currency) implements ParsedValue {}

    /** @param reason printable ASCII that needs no JSON escaping */
    record Invalid(String reason) implements ParsedValue {}
}
