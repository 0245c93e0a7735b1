package dev.attest.payments;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The value of a record on {@link Payments#IMPORTS}: seen IDs and opening totals of merchants of one partition. It is a
 * format version byte followed by entries. Integers are zigzag varints, and byte strings follow their length.
 *
 * <pre>
 * 0 merchant payment_id stamp_seconds_minus_the_previous_entry's
 * 1 merchant currency total_minor payment_count
 * </pre>
 */
public final class ImportBatch {
    /** Receives the entries of a batch. */
    interface Visitor {
        void visitId(byte[] merchant, byte[] paymentId, long stampMs);

        void visitTotal(byte[] merchant, byte[] currency, Total total);
    }

    private static final byte FORMAT_VERSION = 1;
    private static final byte ID_ENTRY = 0;
    private static final byte TOTAL_ENTRY = 1;
    private static final int MAX_ENTRY_BYTES = 2 * Payments.MAX_ID_BYTES + 32;

    private ByteBuffer buffer = ByteBuffer.allocate(2 * MAX_ENTRY_BYTES).put(FORMAT_VERSION);
    private long previousStampSeconds;
    private long maxStampMs;

    /** Adds an ID that was accepted at {@code stampMs}. The arrays are results of {@link Identifiers#encodeId}. */
    public void addId(byte[] merchant, byte[] paymentId, long stampMs) {
        startEntry(ID_ENTRY, merchant, paymentId);
        Varints.writeLong(stampMs / 1000 - previousStampSeconds, buffer);
        previousStampSeconds = stampMs / 1000;
        maxStampMs = Math.max(maxStampMs, stampMs);
    }

    /** Adds an opening total. {@code currency} is a result of {@link Identifiers#encodeCurrency}. */
    public void addTotal(byte[] merchant, byte[] currency, Total total) {
        startEntry(TOTAL_ENTRY, merchant, currency);
        Varints.writeLong(total.totalMinor(), buffer);
        Varints.writeLong(total.paymentCount(), buffer);
    }

    /** Removes the entries, and keeps the memory. */
    public void clear() {
        buffer.position(1);
        previousStampSeconds = 0;
        maxStampMs = 0;
    }

    public boolean isEmpty() {
        return buffer.position() == 1;
    }

    public int getSizeBytes() {
        return buffer.position();
    }

    /** Returns the timestamp that the record must have. */
    public long getTimestampMs() {
        return maxStampMs;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    /** Visits the entries of {@code value}, and throws {@link IllegalArgumentException} at the first malformed one. */
    static void visitEntries(byte[] value, Visitor visitor) {
        if (value.length == 0 || value[0] != FORMAT_VERSION) {
            throw new IllegalArgumentException("an import batch does not start with format version " + FORMAT_VERSION);
        }
        ByteBuffer input = ByteBuffer.wrap(value).position(1);
        long stampSeconds = 0;
        try {
            while (input.hasRemaining()) {
                byte type = input.get();
                byte[] merchant = readField(input);
                byte[] field = readField(input);
                if (type == ID_ENTRY) {
                    stampSeconds += Varints.readLong(input);
                    visitor.visitId(merchant, field, 1000 * stampSeconds);
                } else if (type == TOTAL_ENTRY && field.length == Identifiers.CURRENCY_LENGTH) {
                    visitor.visitTotal(merchant, field, new Total(Varints.readLong(input), Varints.readLong(input)));
                } else {
                    throw createMalformedError(input);
                }
            }
        } catch (BufferUnderflowException e) {
            throw createMalformedError(input);
        }
    }

    private void startEntry(byte type, byte[] merchant, byte[] field) {
        if (buffer.remaining() < MAX_ENTRY_BYTES) {
            buffer = ByteBuffer.allocate(2 * buffer.capacity()).put(buffer.flip());
        }
        buffer.put(type);
        Varints.writeLong(merchant.length, buffer);
        buffer.put(merchant);
        Varints.writeLong(field.length, buffer);
        buffer.put(field);
    }

    private static byte[] readField(ByteBuffer input) {
        long length = Varints.readLong(input);
        if (length < 1 || length > Payments.MAX_ID_BYTES) {
            throw createMalformedError(input);
        }
        byte[] field = new byte[(int) length];
        input.get(field);
        return field;
    }

    private static IllegalArgumentException createMalformedError(ByteBuffer input) {
        return new IllegalArgumentException("an import batch is malformed before byte " + input.position());
    }
}
