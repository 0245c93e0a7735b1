package dev.attest.payments;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.nio.charset.StandardCharsets;

/** Encodes the results of one partition as JSON. A result is valid until the next call. */
final class ResultWriter {
    private static final byte[] ACCEPTED = encodeAscii("{\"status\":\"accepted\",\"payment_id\":\"");
    private static final byte[] DUPLICATE = encodeAscii("{\"status\":\"duplicate\",\"payment_id\":\"");
    private static final byte[] REJECTED = encodeAscii("{\"status\":\"rejected\",\"reason\":\"");
    private static final byte[] CURRENCY = encodeAscii("\",\"currency\":\"");
    private static final byte[] TOTAL = encodeAscii("\",\"total_minor\":");
    private static final byte[] COUNT = encodeAscii(",\"payment_count\":");

    // Escaping makes at most 6 bytes of each byte of a payment ID. The other fields need less than 256.
    private final byte[] buffer = new byte[6 * Payments.MAX_ID_BYTES + 256];
    private final byte[] partitionField;
    /** The last result of each length, modulo the size. New arrays were a tenth of a worker's allocation. */
    private final byte[][] results = new byte[16][];

    ResultWriter(int partition) {
        partitionField = encodeAscii(",\"partition\":" + partition + ",\"offset\":");
    }

    byte[] writeAccepted(ParsedValue.Payment payment, Total total, long offset) {
        return writePayment(appendBytes(ACCEPTED, 0), payment, total, offset);
    }

    byte[] writeDuplicate(ParsedValue.Payment payment, Total total, long offset) {
        return writePayment(appendBytes(DUPLICATE, 0), payment, total, offset);
    }

    byte[] writeRejected(String reason, long offset) {
        return finishResult(appendBytes(encodeAscii(reason + '"'), appendBytes(REJECTED, 0)), offset);
    }

    private byte[] writePayment(int start, ParsedValue.Payment payment, Total total, long offset) {
        int end = appendBytes(payment.escapedId(), start);
        end = appendBytes(payment.currency(), appendBytes(CURRENCY, end));
        end = NumberOutput.outputLong(total.totalMinor(), buffer, appendBytes(TOTAL, end));
        end = NumberOutput.outputLong(total.paymentCount(), buffer, appendBytes(COUNT, end));
        return finishResult(end, offset);
    }

    private byte[] finishResult(int start, long offset) {
        int end = NumberOutput.outputLong(offset, buffer, appendBytes(partitionField, start));
        buffer[end] = '}';
        int slot = (end + 1) % results.length;
        byte[] result = results[slot];
        if (result == null || result.length != end + 1) {
            result = new byte[end + 1];
            results[slot] = result;
        }
        System.arraycopy(buffer, 0, result, 0, result.length);
        return result;
    }

    private int appendBytes(byte[] bytes, int start) {
        System.arraycopy(bytes, 0, buffer, start, bytes.length);
        return start + bytes.length;
    }

    private static byte[] encodeAscii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
