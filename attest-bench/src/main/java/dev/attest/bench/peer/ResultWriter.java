package dev.attest.bench.peer;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Encodes results as JSON in a reused buffer. {@code partition} is the first field of every result. */
public final class ResultWriter {
    private static final byte[] PARTITION = toBytes("{\"partition\":");
    private static final byte[] OFFSET = toBytes(",\"offset\":");
    private static final byte[] ACCEPTED = toBytes(",\"status\":\"accepted\",\"payment_id\":\"");
    private static final byte[] DUPLICATE = toBytes(",\"status\":\"duplicate\",\"payment_id\":\"");
    private static final byte[] REJECTED = toBytes(",\"status\":\"rejected\",\"reason\":\"");
    private static final byte[] CURRENCY = toBytes("\",\"currency\":\"");
    private static final byte[] TOTAL = toBytes("\",\"total_minor\":");
    private static final byte[] COUNT = toBytes(",\"payment_count\":");

    // A 256-byte payment ID needs at most 1,536 bytes after escaping.
    private final byte[] buffer = new byte[2048];
    private int length;

    /** Returns the input partition that {@code result} names. */
    public static int readPartition(byte[] result) {
        int partition = 0;
        for (int index = PARTITION.length; result[index] != ','; index++) {
            partition = partition * 10 + result[index] - '0';
        }
        return partition;
    }

    byte[] writePayment(int partition, long offset, boolean duplicate, PaymentParser payment, long total, long count) {
        startResult(partition, offset);
        appendBytes(duplicate ? DUPLICATE : ACCEPTED);
        appendEscaped(payment.paymentId);
        appendBytes(CURRENCY);
        appendBytes(payment.currency);
        appendBytes(TOTAL);
        appendLong(total);
        appendBytes(COUNT);
        appendLong(count);
        return finishResult();
    }

    byte[] writeRejection(int partition, long offset, String reason) {
        startResult(partition, offset);
        appendBytes(REJECTED);
        appendEscaped(toBytes(reason));
        buffer[length++] = '"';
        return finishResult();
    }

    private void startResult(int partition, long offset) {
        length = 0;
        appendBytes(PARTITION);
        appendLong(partition);
        appendBytes(OFFSET);
        appendLong(offset);
    }

    private byte[] finishResult() {
        buffer[length++] = '}';
        return Arrays.copyOf(buffer, length);
    }

    private void appendBytes(byte[] bytes) {
        System.arraycopy(bytes, 0, buffer, length, bytes.length);
        length += bytes.length;
    }

    private void appendLong(long value) {
        appendBytes(toBytes(Long.toString(value)));
    }

    private void appendEscaped(byte[] text) {
        for (byte value : text) {
            if (value == '"' || value == '\\' || (value >= 0 && value < 0x20)) {
                appendBytes(toBytes(String.format("\\u%04x", value)));
            } else {
                buffer[length++] = value;
            }
        }
    }

    private static byte[] toBytes(String text) {
        return text.getBytes(StandardCharsets.ISO_8859_1);
    }
}
