package dev.attest.payments;

import dev.attest.api.ByteSlice;

/** A reusable view of one valid payment. */
final class PaymentView {
    final ByteSlice merchant = new ByteSlice();
    final ByteSlice id = new ByteSlice();

    /** The payment ID as the content of a JSON string. */
    final ByteSlice escapedId = new ByteSlice();

    /** Ends with the currency; see {@link TotalKeys}. */
    final ByteSlice totalKey = new ByteSlice();

    long amountMinor;

    /** Makes this a view of {@code payment}, whose record has the key {@code merchantId}, and returns it. */
    PaymentView selectPayment(byte[] merchantId, ParsedValue.Payment payment) {
        byte[] key = payment.getTotalKey(merchantId);
        merchant.setRange(merchantId, 0, merchantId.length);
        id.setRange(payment.id, 0, payment.id.length);
        escapedId.setRange(payment.escapedId, 0, payment.escapedId.length);
        totalKey.setRange(key, 0, key.length);
        amountMinor = payment.amountMinor;
        return this;
    }
}
