package dev.attest.migration;

import dev.attest.payments.Identifiers;
import dev.attest.payments.ImportBatch;
import dev.attest.payments.Payments;
import dev.attest.payments.RestoredTotal;
import dev.attest.payments.Total;
import java.time.DateTimeException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Validates a row, and adds it to the batch of its partition. */
final class RowDecoder {
    /** Selects the batch for a valid row. */
    interface Router {
        /** {@code partition} is the row's own, or null if it has none. */
        ImportBatch selectBatch(byte[] merchant, @Nullable Long partition) throws InvalidRowException;

        default boolean hasPartitionCount(long partitionCount) {
            return true;
        }

        /** Returns whether payments that are older than the rows have yet to be checked against a backup's IDs. */
        default boolean isRestorePending() {
            return false;
        }

        /** Returns whether {@code merchant} was erased before a restored backup. The tasks know only later erasures. */
        default boolean isErased(byte[] merchant) {
            return false;
        }
    }

    /** The format of {@code attest export}, whose values are exact, however unusual. */
    static final String EXPORT_VERSION = "2";

    /** The opening balance of a total that was restored from export version 1. */
    static final String UNKNOWN_OPENING = "unknown";

    private static final List<String> READABLE_VERSIONS = List.of("1", EXPORT_VERSION);

    private static final long MAX_CLOCK_SKEW_MS = 3_600_000;
    private static final int MAX_QUOTED_LENGTH = 80;

    private final Router router;
    private final long maxTimestampMs = System.currentTimeMillis() + MAX_CLOCK_SKEW_MS;
    private long idCount;
    private long totalCount;

    RowDecoder(Router router) {
        this.router = router;
    }

    /** Returns a decoder that discards the rows. */
    static RowDecoder createValidator() {
        ImportBatch discarded = new ImportBatch();
        return new RowDecoder((merchant, partition) -> {
            discarded.clear();
            return discarded;
        });
    }

    void decodeRow(Map<Field, String> row) throws InvalidRowException {
        byte[] merchant = decodeId(row, Field.MERCHANT_ID);
        Long partition = decodePartition(row);
        if (!READABLE_VERSIONS.contains(row.getOrDefault(Field.EXPORT_VERSION, EXPORT_VERSION))) {
            throw createError(
                    row,
                    Field.EXPORT_VERSION,
                    "one of " + READABLE_VERSIONS + "; use the release that wrote this file");
        }
        if (row.containsKey(Field.PAYMENT_ID) == row.containsKey(Field.TOTAL_MINOR)) {
            throw new InvalidRowException("expected exactly one of " + Field.PAYMENT_ID + " and " + Field.TOTAL_MINOR
                    + ", but " + describeKindError(row));
        }
        if (row.containsKey(Field.PAYMENT_ID)) {
            byte[] paymentId = decodeId(row, Field.PAYMENT_ID);
            long timestampMs = decodeTimestampMs(row);
            ImportBatch batch = router.selectBatch(merchant, partition);
            if (isBackupRow(row)) {
                batch.addRestoredId(merchant, paymentId, timestampMs);
            } else if (router.isRestorePending()) {
                batch.addDeferredId(merchant, paymentId, timestampMs);
            } else {
                batch.addId(merchant, paymentId, timestampMs);
            }
            idCount++;
        } else {
            byte[] currency =
                    Identifiers.encodeCurrency(getValue(row, Field.CURRENCY).strip());
            if (currency == null) {
                throw createError(row, Field.CURRENCY, "three ASCII letters");
            }
            Total total = decodeTotal(row, Field.TOTAL_MINOR, Field.PAYMENT_COUNT);
            if (isBackupRow(row)) {
                RestoredTotal restored = decodeRestoredTotal(row, total);
                router.selectBatch(merchant, partition).addRestoredTotal(merchant, currency, restored);
            } else if (router.isErased(merchant)) {
                throw new InvalidRowException(
                        "this is a total of an erased merchant, which could undo the erasure. Remove the rows of"
                                + " erased merchants, and run the import again. Send a new opening balance as a payment");
            } else if (row.containsKey(Field.IN_TOTAL)) {
                boolean isInTotal = decodeBoolean(row, Field.IN_TOTAL);
                router.selectBatch(merchant, partition).addStatedTotal(merchant, currency, total, isInTotal);
            } else {
                router.selectBatch(merchant, partition).addTotal(merchant, currency, total);
            }
            totalCount++;
        }
    }

    private static String describeKindError(Map<Field, String> row) {
        if (row.containsKey(Field.PAYMENT_ID)) {
            return "the row has both";
        }
        boolean hasTimestamp = row.containsKey(Field.TIMESTAMP) || row.containsKey(Field.TIMESTAMP_MS);
        return (hasTimestamp ? Field.PAYMENT_ID : Field.TOTAL_MINOR) + " is missing or empty";
    }

    /** Returns whether {@code attest export} has written {@code row}. */
    static boolean isBackupRow(Map<Field, String> row) {
        return row.containsKey(Field.EXPORT_VERSION)
                && row.containsKey(Field.PARTITION)
                && row.containsKey(Field.PARTITION_COUNT);
    }

    private static Total decodeTotal(Map<Field, String> row, Field amount, Field count) throws InvalidRowException {
        return new Total(decodeInteger(row, amount, Long.MIN_VALUE), decodeInteger(row, count, 0));
    }

    private static RestoredTotal decodeRestoredTotal(Map<Field, String> row, Total total) throws InvalidRowException {
        String opening = row.get(Field.OPENING_TOTAL_MINOR);
        boolean isKnown = EXPORT_VERSION.equals(row.get(Field.EXPORT_VERSION)) && !UNKNOWN_OPENING.equals(opening);
        return new RestoredTotal(
                (int) decodeInteger(row, Field.PARTITION, 0),
                total,
                isKnown && opening != null
                        ? decodeTotal(row, Field.OPENING_TOTAL_MINOR, Field.OPENING_PAYMENT_COUNT)
                        : null,
                isKnown);
    }

    String describeCounts() {
        return String.format(Locale.ROOT, "%,d payment IDs and %,d totals", idCount, totalCount);
    }

    /** Returns null if the row names no partition, or one of another partition count. */
    private @Nullable Long decodePartition(Map<Field, String> row) throws InvalidRowException {
        boolean isForeign = row.containsKey(Field.PARTITION_COUNT)
                && !router.hasPartitionCount(decodeInteger(row, Field.PARTITION_COUNT, 1));
        return row.containsKey(Field.PARTITION) && !isForeign ? decodeInteger(row, Field.PARTITION, 0) : null;
    }

    private long decodeTimestampMs(Map<Field, String> row) throws InvalidRowException {
        if (row.containsKey(Field.TIMESTAMP) == row.containsKey(Field.TIMESTAMP_MS)) {
            throw new InvalidRowException("expected exactly one of " + Field.TIMESTAMP + " and " + Field.TIMESTAMP_MS);
        }
        Field field = row.containsKey(Field.TIMESTAMP) ? Field.TIMESTAMP : Field.TIMESTAMP_MS;
        long timestampMs = field == Field.TIMESTAMP ? decodeDateTime(row) : decodeInteger(row, field, 0);
        if ((timestampMs < Payments.MIN_PLAUSIBLE_TIMESTAMP_MS || timestampMs > maxTimestampMs)
                && !row.containsKey(Field.EXPORT_VERSION)) {
            throw createError(
                    row,
                    field,
                    (field == Field.TIMESTAMP ? "a time" : "milliseconds since 1970,")
                            + " between 1973 and one hour from now");
        }
        return timestampMs;
    }

    private static long decodeDateTime(Map<Field, String> row) throws InvalidRowException {
        try {
            return Timestamps.parseEpochMs(getValue(row, Field.TIMESTAMP));
        } catch (DateTimeException | ArithmeticException e) {
            throw createError(
                    row,
                    Field.TIMESTAMP,
                    "ISO 8601 with an offset, such as 2027-01-31T09:30:00Z, or a " + Field.TIMESTAMP_MS + " field");
        }
    }

    private static byte[] decodeId(Map<Field, String> row, Field field) throws InvalidRowException {
        byte[] id = Identifiers.encodeId(getValue(row, field));
        if (id == null) {
            throw createError(row, field, "1 to " + Payments.MAX_ID_BYTES + " bytes of UTF-8");
        }
        return id;
    }

    static long decodeInteger(Map<Field, String> row, Field field, long minimum) throws InvalidRowException {
        long value;
        try {
            value = Long.parseLong(getValue(row, field).strip());
        } catch (NumberFormatException e) {
            throw createError(row, field, "a 64-bit integer without separators or decimals");
        }
        if (value < minimum) {
            throw createError(row, field, minimum + " or more");
        }
        return value;
    }

    private static boolean decodeBoolean(Map<Field, String> row, Field field) throws InvalidRowException {
        return switch (getValue(row, field).strip().toLowerCase(Locale.ROOT)) {
            case "true" -> true;
            case "false" -> false;
            default -> throw createError(row, field, "true or false");
        };
    }

    private static String getValue(Map<Field, String> row, Field field) throws InvalidRowException {
        String value = row.get(field);
        if (value == null) {
            throw new InvalidRowException(field + " is missing or empty");
        }
        return value;
    }

    static InvalidRowException createError(Map<Field, String> row, Field field, String expected) {
        String value = String.valueOf(row.get(field));
        String quoted = value.length() > MAX_QUOTED_LENGTH ? value.substring(0, MAX_QUOTED_LENGTH) + "..." : value;
        return new InvalidRowException(
                field + " is \"" + quoted.replaceAll("\\p{Cntrl}", "?") + "\"; expected " + expected);
    }
}
