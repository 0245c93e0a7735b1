package dev.attest.payments;

import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The refusal of a total in the {@link ImportLedger}. No erasure deletes that, so it has the merchant's hash and no amount. */
public final class RefusalText {
    private static final Pattern HASHED_MERCHANT =
            Pattern.compile("(?<=total of merchant )hash:[0-9a-f-]{36}(?= was not applied)");
    private static final String MERCHANT_PREFIX = " total of merchant ";

    private RefusalText() {}

    static String formatRefusal(String currency, String merchant, String cause) {
        return "the " + currency + MERCHANT_PREFIX + merchant + " was not applied: " + cause;
    }

    /** Returns what stands for {@code merchant} in the ledger. */
    public static String hashMerchant(String merchant) {
        return "hash:" + UUID.nameUUIDFromBytes(merchant.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the result of {@link #hashMerchant} that {@code refusal} has. */
    public static Optional<String> findHash(String refusal) {
        Matcher matcher = HASHED_MERCHANT.matcher(refusal);
        return matcher.find() ? Optional.of(matcher.group()) : Optional.empty();
    }

    /** Replaces a refusal in which release 0.4.0 has named the merchant. */
    static String removeMerchant(String refusal) {
        return refusal.contains(MERCHANT_PREFIX) && findHash(refusal).isEmpty()
                ? "a total was not applied. Run the import again"
                : refusal;
    }
}
