package dev.attest.payments;

import dev.attest.api.CommittedState;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;

/** One entry of a task's totals. */
public record MerchantTotal(String merchant, String currency, Total total) {
    /** Returns all totals of {@code state}, lazily. */
    public static Stream<MerchantTotal> scanTotals(CommittedState state) {
        return state.getKeyValueStore(Payments.TOTALS)
                .scan(null, null)
                .map(entry -> new MerchantTotal(
                        new String(TotalKeys.decodeMerchant(entry.getKey()), StandardCharsets.UTF_8),
                        TotalKeys.decodeCurrency(entry.getKey()),
                        entry.getValue()));
    }
}
