package dev.attest.payments;

import java.nio.charset.StandardCharsets;

/** Encodes the results of one partition as JSON. A result is valid until the next call. */
final class ResultWriter {
    private static final byte[] ACCEPTED = encodeAscii("{\"status\":\"accepted\",\"payment_id\":\"");
    private static final byte[] DUPLICATE = encodeAscii("{\"status\":\"duplicate\",\"payment_id\":\"");
    private static final byte[] REJECTED = encodeAscii("{\"status\":\"rejected\",\"reason\":\"");
    private static final byte[] CURRENCY = encodeAscii("\",\"currency\":\"");
    private static final byte[] TOTAL = encodeAscii("\",\"total_minor\":");
    private static final byte[] COUNT = encodeAscii(",\"payment_count\":");

    private final byte[] partitionField;
    /** The last result of each length, modulo the size. New arrays were a tenth of a worker's allocation. */
    private final byte[][] results = new byte[16][];

    ResultWriter(int partition) {
        partitionField = encodeAscii(",\"partition\":" + partition + ",\"offset\":");
    }

    byte[] writeAccepted(ParsedValue.Payment payment, Total total, long offset) {
        return writePayment(ACCEPTED, payment, total, offset);
    }

    byte[] writeDuplicate(ParsedValue.Payment payment, Total total, long offset) {
        return writePayment(DUPLICATE, payment, total, offset);
    }

    byte[] writeRejected(String reason, long offset) {
        byte[] text = encodeAscii(reason + '"');
        int end = REJECTED.length + text.length;
        byte[] result = startResult(end, offset);
        prependBytes(REJECTED, result, prependBytes(text, result, end));
        return result;
    }

    private byte[] writePayment(byte[] status, ParsedValue.Payment payment, Total total, long offset) {
        int currencyStart = status.length + payment.escapedId.length + CURRENCY.length;
        int totalStart = currencyStart + Identifiers.CURRENCY_LENGTH + TOTAL.length;
        int countStart = totalStart + Decimals.computeLength(total.totalMinor()) + COUNT.length;
        int countEnd = countStart + Decimals.computeLength(total.paymentCount());
        byte[] result = startResult(countEnd, offset);
        Decimals.writeLong(total.paymentCount(), result, countStart, countEnd);
        Decimals.writeLong(total.totalMinor(), result, totalStart, prependBytes(COUNT, result, countStart));
        prependBytes(TOTAL, result, totalStart);
        System.arraycopy(payment.currency, 0, result, currencyStart, Identifiers.CURRENCY_LENGTH);
        int idEnd = prependBytes(CURRENCY, result, currencyStart);
        prependBytes(status, result, prependBytes(payment.escapedId, result, idEnd));
        return result;
    }

    /** Returns an array with the last fields from index {@code start} on. {@link Decimals} needs this reverse order. */
    private byte[] startResult(int start, long offset) {
        int offsetStart = start + partitionField.length;
        int end = offsetStart + Decimals.computeLength(offset);
        int slot = end & (results.length - 1);
        byte[] result = results[slot];
        if (result == null || result.length != end + 1) {
            result = new byte[end + 1];
            results[slot] = result;
        }
        result[end] = '}';
        Decimals.writeLong(offset, result, offsetStart, end);
        prependBytes(partitionField, result, offsetStart);
        return result;
    }

    private static int prependBytes(byte[] bytes, byte[] target, int end) {
        System.arraycopy(bytes, 0, target, end - bytes.length, bytes.length);
        return end - bytes.length;
    }

    private static byte[] encodeAscii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
