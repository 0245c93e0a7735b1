package dev.attest.payments;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Lets a tool inspect an {@link ImportBatch} value without applying it. It reads up to the first malformed entry. */
public final class ImportContent {
    private ImportContent() {}

    /** Returns whether {@code value} has a step of a handover. */
    public static boolean hasHandover(byte[] value) {
        return scanEntries(value, (merchant, paymentId) -> {}).hasHandover;
    }

    /** Returns, by input partition, the end offset of each handover of {@code task} whose last step is in {@code value}. */
    public static Map<Integer, Long> findTakeoverOffsets(byte[] value, int task) {
        Map<Integer, Long> offsets = new TreeMap<>();
        scanEntries(value, (merchant, paymentId) -> {})
                .takeoverOffsets
                .forEach((partition, offset) -> offsets.putIfAbsent(partition < 0 ? task : partition, offset));
        return offsets;
    }

    /** Returns whether {@code value} has a seen ID or a total. */
    public static boolean hasRows(byte[] value) {
        return scanEntries(value, (merchant, paymentId) -> {}).hasRows;
    }

    /** Returns whether {@code value} has a mirrored result. */
    static boolean hasResult(byte[] value) {
        return scanEntries(value, (merchant, paymentId) -> {}).hasResult;
    }

    /** Returns whether {@code value} has a total. */
    public static boolean hasTotals(byte[] value) {
        return scanEntries(value, (merchant, paymentId) -> {}).hasTotals;
    }

    /** Passes the merchant and the payment ID of each seen ID in {@code value} to {@code action}. */
    public static void visitIds(byte[] value, BiConsumer<byte[], byte[]> action) {
        var unused = scanEntries(value, action);
    }

    /** Returns the offset and the key of the last processed opening marker, or null. {@code values} maps a store name and a key to the value. */
    public static Map.@Nullable Entry<Long, byte[]> readLastOpening(
            BiFunction<String, byte[], byte @Nullable []> values) {
        return LastOpening.decodeValue(values.apply(ImportLedger.STORE_NAME, LastOpening.getStoreKey()));
    }

    private static Scan scanEntries(byte[] value, BiConsumer<byte[], byte[]> idAction) {
        Scan scan = new Scan(idAction);
        try {
            ImportBatch.visitEntries(value, scan);
        } catch (IllegalArgumentException expected) {
            // The task reports the malformed batch when it reads it.
        }
        return scan;
    }

    private static final class Scan implements ImportBatch.Visitor {
        private final BiConsumer<byte[], byte[]> idAction;
        private boolean hasRows;
        private boolean hasTotals;
        private boolean hasResult;
        private boolean hasHandover;
        private final Map<Integer, Long> takeoverOffsets = new LinkedHashMap<>();

        /** Negative for the task's own. */
        private int partition = -1;

        Scan(BiConsumer<byte[], byte[]> idAction) {
            this.idAction = idAction;
        }

        @Override
        public void visitId(byte[] merchant, byte[] paymentId, long timestampMs) {
            hasRows = true;
            idAction.accept(merchant, paymentId);
        }

        @Override
        public void visitRestoredId(byte[] merchant, byte[] paymentId, long timestampMs) {
            hasRows = true;
            idAction.accept(merchant, paymentId);
        }

        @Override
        public void visitHandover(long startOffset, long endOffset, boolean isFinal) {
            hasHandover = true;
            if (isFinal) {
                takeoverOffsets.putIfAbsent(partition, endOffset);
            }
        }

        @Override
        public void visitPartition(int partition) {
            this.partition = partition;
        }

        @Override
        public void visitTotal(byte[] merchant, byte[] currency, Total total) {
            hasRows = true;
            hasTotals = true;
        }

        @Override
        public void visitRestoredTotal(byte[] merchant, byte[] currency, RestoredTotal restored) {
            hasRows = true;
            hasTotals = true;
        }

        @Override
        public void visitResult(
                byte[] merchant, byte[] paymentId, byte[] currency, Total total, OptionalLong amountMinor) {
            hasResult = true;
        }

        @Override
        public void visitProperty(String name, String value) {}
    }
}
