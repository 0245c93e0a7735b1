package dev.attest.payments;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.CommittedState;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A total of one task of a backup.
 *
 * @param opening the imported opening balance that {@code total} includes, or null if it has none or that is unknown
 * @param isOpeningKnown false for a backup of export version 1, and for a total that a failover has left in doubt
 */
public record RestoredTotal(
        int sourcePartition, Total total, @Nullable Total opening, boolean isOpeningKnown) {
    static final int MAX_SIZE_BYTES = 48;

    private static final byte UNKNOWN_OPENING = 0;
    private static final byte NO_OPENING = 1;
    private static final byte KNOWN_OPENING = 2;

    /** Returns {@code row}, which is one of {@code state}, with its opening balance. */
    public static RestoredTotal fromState(CommittedState state, int partition, MerchantTotal row) {
        var importedTotals = state.getKeyValueStore(Payments.IMPORTED_TOTALS);
        byte[] key = TotalKeys.encodeKey(
                row.merchant().getBytes(UTF_8), row.currency().getBytes(UTF_8));
        ImportedTotal imported = ImportedTotal.decodeValue(importedTotals.get(key));
        return MirroredTotals.isMarked(importedTotals, key)
                ? new RestoredTotal(partition, row.total(), null, /* isOpeningKnown= */ false)
                : new RestoredTotal(partition, row.total(), imported.findOpening(), imported.isOpeningKnown());
    }

    void writeFields(ByteBuffer output) {
        Varints.writeLong(sourcePartition, output);
        output.put(total.encode());
        if (opening == null) {
            output.put(isOpeningKnown ? NO_OPENING : UNKNOWN_OPENING);
        } else {
            output.put(KNOWN_OPENING).put(opening.encode());
        }
    }

    static RestoredTotal readFields(ByteBuffer input) {
        int sourcePartition = (int) Varints.readLong(input);
        Total total = Total.readFields(input);
        byte kind = input.get();
        return new RestoredTotal(
                sourcePartition,
                total,
                kind == KNOWN_OPENING ? Total.readFields(input) : null,
                kind != UNKNOWN_OPENING);
    }
}
