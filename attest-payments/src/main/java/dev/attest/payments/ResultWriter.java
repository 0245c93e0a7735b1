package dev.attest.payments;

import dev.attest.api.ByteSlice;
import java.nio.charset.StandardCharsets;

/** Encodes the results of one partition as JSON, from the end, as {@link Decimals} needs. A result is valid until the next call. */
final class ResultWriter {
    private static final byte[] ACCEPTED = encodeAscii("{\"status\":\"accepted\",\"payment_id\":\"");
    private static final byte[] DUPLICATE = encodeAscii("{\"status\":\"duplicate\",\"payment_id\":\"");
    private static final byte[] REJECTED = encodeAscii("{\"status\":\"rejected\",\"reason\":\"");
    private static final byte[] CURRENCY = encodeAscii("\",\"currency\":\"");
    private static final byte[] TOTAL = encodeAscii("\",\"total_minor\":");
    private static final byte[] COUNT = encodeAscii(",\"payment_count\":");

    /** A result without its payment ID or reason is shorter. */
    private static final int MAX_FIXED_BYTES = 256;

    private final byte[] partitionField;
    private final ByteSlice result = new ByteSlice();
    private byte[] buffer = {};

    ResultWriter(int partition) {
        partitionField = encodeAscii(",\"partition\":" + partition + ",\"offset\":");
    }

    ByteSlice writeAccepted(PaymentView payment, long totalMinor, long paymentCount, long offset) {
        return finishResult(prependBytes(ACCEPTED, writePayment(payment, totalMinor, paymentCount, offset)));
    }

    ByteSlice writeDuplicate(PaymentView payment, long totalMinor, long paymentCount, long offset) {
        return finishResult(prependBytes(DUPLICATE, writePayment(payment, totalMinor, paymentCount, offset)));
    }

    ByteSlice writeRejected(String reason, long offset) {
        byte[] text = encodeAscii(reason + '"');
        return finishResult(prependBytes(REJECTED, prependBytes(text, startResult(text.length, offset))));
    }

    /** Returns the start of the payment ID. */
    private int writePayment(PaymentView payment, long totalMinor, long paymentCount, long offset) {
        ByteSlice id = payment.escapedId;
        int start = prependBytes(COUNT, prependNumber(paymentCount, startResult(id.getLength(), offset)));
        start = prependBytes(TOTAL, prependNumber(totalMinor, start));
        int keyEnd = payment.totalKey.getStart() + payment.totalKey.getLength();
        for (int distance = 1; distance <= Identifiers.CURRENCY_LENGTH; distance++) {
            buffer[start - distance] = payment.totalKey.getArray()[keyEnd - distance];
        }
        start = prependBytes(CURRENCY, start - Identifiers.CURRENCY_LENGTH) - id.getLength();
        Words.copyBytes(id.getArray(), id.getStart(), buffer, start, id.getLength());
        return start;
    }

    /** Writes the last fields, and returns their start. */
    private int startResult(int textLength, long offset) {
        if (buffer.length < MAX_FIXED_BYTES + textLength) {
            buffer = new byte[MAX_FIXED_BYTES + textLength];
        }
        buffer[buffer.length - 1] = '}';
        return prependBytes(partitionField, prependNumber(offset, buffer.length - 1));
    }

    private ByteSlice finishResult(int start) {
        return result.setRange(buffer, start, buffer.length - start);
    }

    private int prependNumber(long value, int end) {
        int start = end - Decimals.computeLength(value);
        Decimals.writeLong(value, buffer, start, end);
        return start;
    }

    private int prependBytes(byte[] bytes, int end) {
        Words.copyBytes(bytes, 0, buffer, end - bytes.length, bytes.length);
        return end - bytes.length;
    }

    private static byte[] encodeAscii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
