package dev.attest.payments;

import dev.attest.api.KeyValueStore;
import dev.attest.api.ReadOnlyKeyValueStore;
import java.util.Arrays;
import java.util.Objects;
import java.util.OptionalLong;

/**
 * Keeps an opening balance from counting twice after a failover. A total that is taken from a mirrored result can include an
 * import that was lost with the other cluster, and that the operator repeats.
 */
final class MirroredTotals {
    private static final byte[] MARK = {1};

    /** The mark of a total that certainly includes a lost opening balance, of which only the payment count is known. */
    private static final byte[] LOST_MARK = {2};

    private static final int LOWER_CASE_BIT = 0x20;

    private final KeyValueStore<byte[], byte[]> importedTotals;

    MirroredTotals(KeyValueStore<byte[], byte[]> importedTotals) {
        this.importedTotals = importedTotals;
    }

    void prefetchMark(byte[] key) {
        importedTotals.prefetch(encodeMarkKey(key));
    }

    /**
     * Records what {@code next} has beyond {@code current} and one payment as a change of the opening balance of {@code key}.
     * Without {@code amountMinor}, the total becomes {@linkplain #isUnverified unverified}.
     */
    void recordResult(byte[] key, Total current, Total next, OptionalLong amountMinor) {
        // The sum is exact whenever the other cluster's opening balance has 64 bits, even if a step overflows.
        Total change = new Total(
                amountMinor.isEmpty() ? 0 : next.totalMinor() - current.totalMinor() - amountMinor.getAsLong(),
                next.paymentCount() - current.paymentCount() - 1);
        if (!change.equals(Total.ZERO)) {
            Total opening = getOpening(key);
            setOpening(
                    key,
                    new Total(
                            opening.totalMinor() + change.totalMinor(),
                            opening.paymentCount() + change.paymentCount()));
        }
        if (amountMinor.isEmpty()) {
            importedTotals.put(
                    encodeMarkKey(key), change.equals(Total.ZERO) && !hasLostOpening(key) ? MARK : LOST_MARK);
        }
    }

    /**
     * Returns whether the total of {@code key} can already include {@code opening}, although its recorded one differs. The
     * results have shown the payment count of the other cluster's opening balance, but not its amount.
     */
    boolean isUnverified(byte[] key, Total opening) {
        if (importedTotals.get(encodeMarkKey(key)) == null) {
            return false;
        }
        Total recorded = getOpening(key);
        return (recorded.paymentCount() == opening.paymentCount() || hasLostOpening(key)) && !recorded.equals(opening);
    }

    private boolean hasLostOpening(byte[] key) {
        return Arrays.equals(importedTotals.get(encodeMarkKey(key)), LOST_MARK);
    }

    /** Returns whether {@code importedTotals} has a doubt about the opening balance of {@code key}. */
    static boolean isMarked(ReadOnlyKeyValueStore<byte[], byte[]> importedTotals, byte[] key) {
        return importedTotals.get(encodeMarkKey(key)) != null;
    }

    /**
     * Ends the doubt about {@code key} if the operator's statement does. Returns false if the total includes a later balance than
     * {@code opening}, which must then not apply.
     */
    boolean applyStatement(byte[] key, Total opening, boolean isInTotal) {
        ImportedTotal imported = ImportedTotal.decodeValue(importedTotals.get(key));
        if (isInTotal && !imported.isOpeningKnown()) {
            importedTotals.put(key, imported.withStatedOpening(opening).encodeValue());
        }
        if (hasLostOpening(key) && (!isInTotal || getOpening(key).paymentCount() != opening.paymentCount())) {
            return !isInTotal;
        }
        if (isInTotal && isUnverified(key, opening)) {
            setOpening(key, opening);
        }
        clearMark(key);
        return true;
    }

    void clearMark(byte[] key) {
        byte[] markKey = encodeMarkKey(key);
        if (importedTotals.get(markKey) != null) {
            importedTotals.put(markKey, null);
        }
    }

    private Total getOpening(byte[] key) {
        return Objects.requireNonNullElse(
                ImportedTotal.decodeValue(importedTotals.get(key)).findOpening(), Total.ZERO);
    }

    private void setOpening(byte[] key, Total opening) {
        importedTotals.put(
                key,
                ImportedTotal.decodeValue(importedTotals.get(key))
                        .withOpening(opening)
                        .encodeValue());
    }

    /** No total has a lower-case letter in its currency, and an erasure finds the merchant in this key too. */
    private static byte[] encodeMarkKey(byte[] key) {
        byte[] markKey = key.clone();
        markKey[key.length - 1] |= LOWER_CASE_BIT;
        return markKey;
    }
}
