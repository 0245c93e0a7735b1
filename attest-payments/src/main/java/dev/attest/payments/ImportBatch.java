package dev.attest.payments;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.OptionalLong;

/**
 * The value of a record on {@link Payments#IMPORTS}: seen IDs and opening totals of merchants of one partition. It is a
 * format version byte followed by entries. Integers are zigzag varints, and byte strings follow their length.
 *
 * <pre>
 * 0 merchant payment_id timestamp_seconds_minus_the_previous_entry's
 * 1 merchant currency total_minor payment_count
 * 2 start_offset end_offset is_final
 * 3 as 0, for an ID of a backup
 * 4 merchant currency restored_total
 * 5 property_name property_value
 * 6 as 0, for an ID that is imported while a restore waits for its cut-over
 * 7 plan_id replay_end_offset
 * 8 partition, to which the later entries 2 and 7 apply instead of the task's own
 * 12 merchant payment_id currency total_minor payment_count
 * </pre>
 *
 * <p>Entries 3 to 6 need feature level 3, and the later ones need level 4. The property {@code @amount} gives the payment's
 * amount for the next entry 12, and {@code @in-total} the operator's statement for the next entry 1. Release 0.4.0 stores them
 * like any other property, without an effect.
 */
public final class ImportBatch {
    /** Receives the entries of a batch. */
    interface Visitor {
        void visitId(byte[] merchant, byte[] paymentId, long timestampMs);

        void visitTotal(byte[] merchant, byte[] currency, Total total);

        /** {@code isInTotal} states whether a total from mirrored results already includes this opening balance. */
        default void visitStatedTotal(byte[] merchant, byte[] currency, Total total, boolean isInTotal) {
            visitTotal(merchant, currency, total);
        }

        void visitRestoredId(byte[] merchant, byte[] paymentId, long timestampMs);

        default void visitDeferredId(byte[] merchant, byte[] paymentId, long timestampMs) {
            visitRestoredId(merchant, paymentId, timestampMs);
        }

        void visitRestoredTotal(byte[] merchant, byte[] currency, RestoredTotal restored);

        void visitProperty(String name, String value);

        default void visitResult(
                byte[] merchant, byte[] paymentId, byte[] currency, Total total, OptionalLong amountMinor) {}

        void visitHandover(long startOffset, long endOffset, boolean isFinal);

        default void visitPlan(String planId, long replayEndOffset) {}

        default void visitPartition(int partition) {}
    }

    private static final byte FORMAT_VERSION = 1;
    private static final byte ID_ENTRY = 0;
    private static final byte TOTAL_ENTRY = 1;
    private static final byte HANDOVER_ENTRY = 2;
    private static final byte RESTORED_ID_ENTRY = 3;
    private static final byte RESTORED_TOTAL_ENTRY = 4;
    private static final byte PROPERTY_ENTRY = 5;
    private static final byte DEFERRED_ID_ENTRY = 6;
    private static final byte PLAN_ENTRY = 7;
    private static final byte PARTITION_ENTRY = 8;
    private static final byte RESULT_ENTRY = 12;
    private static final String AMOUNT_PROPERTY = "@amount";
    private static final String IN_TOTAL_PROPERTY = "@in-total";
    private static final int MAX_ENTRY_BYTES = 2 * Payments.MAX_ID_BYTES + 32;

    private ByteBuffer buffer = ByteBuffer.allocate(2 * MAX_ENTRY_BYTES).put(FORMAT_VERSION);
    private long previousTimestampSeconds;
    private long maxTimestampMs;
    private int totalCount;

    /** Adds an ID that was accepted at {@code timestampMs}. The arrays are results of {@link Identifiers#encodeId}. */
    public void addId(byte[] merchant, byte[] paymentId, long timestampMs) {
        writeId(ID_ENTRY, merchant, paymentId, timestampMs);
        advanceStreamTime(timestampMs);
    }

    /** Adds an ID of a backup, which keeps {@code timestampMs} and does not advance stream time. */
    public void addRestoredId(byte[] merchant, byte[] paymentId, long timestampMs) {
        writeId(RESTORED_ID_ENTRY, merchant, paymentId, timestampMs);
    }

    /** Like {@link #addRestoredId}, but IDs that the task accepts later get at least {@code timestampMs}. */
    public void addDeferredId(byte[] merchant, byte[] paymentId, long timestampMs) {
        writeId(DEFERRED_ID_ENTRY, merchant, paymentId, timestampMs);
    }

    /** Adds a total of a backup. */
    public void addRestoredTotal(byte[] merchant, byte[] currency, RestoredTotal restored) {
        totalCount++;
        startEntry(RESTORED_TOTAL_ENTRY, merchant, currency);
        restored.writeFields(buffer);
    }

    /** Sets a property of the task's {@link ImportLedger}. Each argument has 1 to 256 bytes of UTF-8. */
    public void addProperty(String name, String value) {
        startEntry(
                PROPERTY_ENTRY,
                Objects.requireNonNull(Identifiers.encodeId(name), name),
                Objects.requireNonNull(Identifiers.encodeId(value), value));
    }

    /** Makes the batch advance the task's stream time to {@code streamTimeMs}. */
    public void advanceStreamTime(long streamTimeMs) {
        maxTimestampMs = Math.max(maxTimestampMs, streamTimeMs);
    }

    /** Adds an opening total. {@code currency} is a result of {@link Identifiers#encodeCurrency}. */
    public void addTotal(byte[] merchant, byte[] currency, Total total) {
        totalCount++;
        startEntry(TOTAL_ENTRY, merchant, currency);
        Varints.writeLong(total.totalMinor(), buffer);
        Varints.writeLong(total.paymentCount(), buffer);
    }

    /** Like {@link #addTotal}, and states whether a total that a failover has taken from results already includes it. */
    public void addStatedTotal(byte[] merchant, byte[] currency, Total total, boolean isInTotal) {
        addProperty(IN_TOTAL_PROPERTY, Boolean.toString(isInTotal));
        addTotal(merchant, currency, total);
    }

    /** Adds a payment that another cluster has accepted, with the total after it. It needs feature level 4. */
    void addResult(byte[] merchant, byte[] paymentId, byte[] currency, Total total, OptionalLong amountMinor) {
        amountMinor.ifPresent(amount -> addProperty(AMOUNT_PROPERTY, Long.toString(amount)));
        startEntry(RESULT_ENTRY, merchant, paymentId);
        writeField(currency);
        Varints.writeLong(total.totalMinor(), buffer);
        Varints.writeLong(total.paymentCount(), buffer);
    }

    /** Adds a step of the payments' {@link dev.attest.api.Handover}, which advances stream time to {@code streamTimeMs}. */
    public void addHandover(long startOffset, long endOffset, boolean isFinal, long streamTimeMs) {
        writeType(HANDOVER_ENTRY);
        Varints.writeLong(startOffset, buffer);
        Varints.writeLong(endOffset, buffer);
        Varints.writeLong(isFinal ? 1 : 0, buffer);
        advanceStreamTime(streamTimeMs);
    }

    /** Adds the {@linkplain dev.attest.api.Handover#setPlan plan} of the next handover step. */
    public void addPlan(String planId, long replayEndOffset) {
        writeType(PLAN_ENTRY);
        writeField(Objects.requireNonNull(Identifiers.encodeId(planId), planId));
        Varints.writeLong(replayEndOffset, buffer);
    }

    /** Makes the following handover steps and plans of this batch apply to the added input {@code partition}. */
    public void selectPartition(int partition) {
        writeType(PARTITION_ENTRY);
        Varints.writeLong(partition, buffer);
    }

    /** Removes the entries, and keeps the memory. */
    public void clear() {
        buffer.position(1);
        previousTimestampSeconds = 0;
        maxTimestampMs = 0;
        totalCount = 0;
    }

    /** Returns the number of totals that were added. */
    public int getTotalCount() {
        return totalCount;
    }

    public boolean isEmpty() {
        return buffer.position() == 1;
    }

    public int getSizeBytes() {
        return buffer.position();
    }

    /** Returns the timestamp that the record must have. */
    public long getTimestampMs() {
        return maxTimestampMs;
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
        long timestampSeconds = 0;
        OptionalLong amountMinor = OptionalLong.empty();
        Boolean isInTotal = null;
        try {
            while (input.hasRemaining()) {
                byte type = input.get();
                if (type == HANDOVER_ENTRY) {
                    visitor.visitHandover(
                            Varints.readLong(input), Varints.readLong(input), Varints.readLong(input) != 0);
                    continue;
                }
                if (type == PARTITION_ENTRY) {
                    visitor.visitPartition((int) Varints.readLong(input));
                    continue;
                }
                if (type == PLAN_ENTRY) {
                    visitor.visitPlan(new String(readField(input), UTF_8), Varints.readLong(input));
                    continue;
                }
                if (type == PROPERTY_ENTRY) {
                    String name = new String(readField(input), UTF_8);
                    String text = new String(readField(input), UTF_8);
                    switch (name) {
                        case AMOUNT_PROPERTY -> amountMinor = OptionalLong.of(Long.parseLong(text));
                        case IN_TOTAL_PROPERTY -> isInTotal = Boolean.valueOf(text);
                        default -> visitor.visitProperty(name, text);
                    }
                    continue;
                }
                byte[] merchant = readField(input);
                byte[] field = readField(input);
                if (type == ID_ENTRY) {
                    timestampSeconds += Varints.readLong(input);
                    visitor.visitId(merchant, field, 1000 * timestampSeconds);
                } else if (type == TOTAL_ENTRY && field.length == Identifiers.CURRENCY_LENGTH) {
                    if (isInTotal == null) {
                        visitor.visitTotal(merchant, field, Total.readFields(input));
                    } else {
                        visitor.visitStatedTotal(merchant, field, Total.readFields(input), isInTotal);
                    }
                    isInTotal = null;
                } else if (type == RESULT_ENTRY) {
                    visitor.visitResult(merchant, field, readField(input), Total.readFields(input), amountMinor);
                    amountMinor = OptionalLong.empty();
                } else if (type == RESTORED_ID_ENTRY) {
                    timestampSeconds += Varints.readLong(input);
                    visitor.visitRestoredId(merchant, field, 1000 * timestampSeconds);
                } else if (type == DEFERRED_ID_ENTRY) {
                    timestampSeconds += Varints.readLong(input);
                    visitor.visitDeferredId(merchant, field, 1000 * timestampSeconds);
                } else if (type == RESTORED_TOTAL_ENTRY && field.length == Identifiers.CURRENCY_LENGTH) {
                    visitor.visitRestoredTotal(merchant, field, RestoredTotal.readFields(input));
                } else {
                    throw createMalformedError(input);
                }
            }
        } catch (BufferUnderflowException e) {
            throw createMalformedError(input);
        }
    }

    private void writeId(byte type, byte[] merchant, byte[] paymentId, long timestampMs) {
        startEntry(type, merchant, paymentId);
        Varints.writeLong(timestampMs / 1000 - previousTimestampSeconds, buffer);
        previousTimestampSeconds = timestampMs / 1000;
    }

    private void writeType(byte type) {
        if (buffer.remaining() < MAX_ENTRY_BYTES) {
            buffer = ByteBuffer.allocate(2 * buffer.capacity()).put(buffer.flip());
        }
        buffer.put(type);
    }

    private void startEntry(byte type, byte[] merchant, byte[] field) {
        writeType(type);
        writeField(merchant);
        writeField(field);
    }

    private void writeField(byte[] field) {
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
