package dev.attest.payments;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.testkit.TestDriver;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RestoredTotalTest {
    private static final byte[] MERCHANT = "m".getBytes(UTF_8);
    private static final byte[] CURRENCY = "EUR".getBytes(UTF_8);
    private static final Total OPENING = new Total(1_000, 1);

    private final TestDriver driver =
            new TestDriver(Payments.createApplication("payments", "results", Duration.ofDays(7)));

    @Test
    void openingBalanceOfZeroReplacesThatOfALaterBackup() {
        importOpening(Total.ZERO);
        assertThat(readTotal()).isNull();

        restoreTotal(new RestoredTotal(0, new Total(1_050, 3), OPENING, true));

        assertThat(readTotal()).isEqualTo(new Total(50, 2));
    }

    @Test
    void tasksOfABackupAddTheirPaymentsAndShareOneOpeningBalance() {
        for (int round = 0; round < 2; round++) {
            restoreTotal(new RestoredTotal(0, new Total(1_050, 3), OPENING, true));
            restoreTotal(new RestoredTotal(1, OPENING, OPENING, true));
            restoreTotal(new RestoredTotal(2, new Total(7, 1), null, true));
            assertThat(readTotal()).isEqualTo(new Total(1_057, 4));
            driver.crashAndRebuild();
        }
        importOpening(Total.ZERO);
        restoreTotal(new RestoredTotal(1, OPENING, OPENING, true));

        assertThat(readTotal()).isEqualTo(new Total(57, 3));
        assertThat(readLedger().refusedOffset()).isNegative();
    }

    @Test
    void nextImportRemovesTheMerchantFromARefusalOfAnEarlierRelease() {
        ImportLedger ledger =
                ImportLedger.decodeValue(null).withRefusal(1, "the EUR total of merchant acme was not applied: cause");

        assertThat(ledger.withMarkerOffset(2).refusal()).contains("not applied").doesNotContain("acme");
    }

    @Test
    void differentOpeningBalancesAreRefusedUntilOneIsImported() {
        RestoredTotal corrected = new RestoredTotal(1, new Total(1_550, 3), new Total(1_500, 2), true);
        restoreTotal(new RestoredTotal(0, OPENING, OPENING, true));
        restoreTotal(corrected);
        assertThat(readLedger().refusal()).contains("different opening balances");

        importOpening(new Total(1_500, 2));
        restoreTotal(corrected);
        assertThat(readTotal()).isEqualTo(corrected.total());
        assertThat(readLedger().refusedOffset()).isOne();
    }

    @Test
    void unknownOpeningBalanceIsNeitherReplacedNorMerged() {
        restoreTotal(new RestoredTotal(0, new Total(1_050, 3), null, false));
        importOpening(OPENING);
        assertThat(readLedger().refusal()).contains("does not state the opening balance");
        restoreTotal(new RestoredTotal(1, OPENING, null, false));
        assertThat(readLedger().refusal()).contains("two tasks");
        restoreTotal(new RestoredTotal(0, OPENING, null, false));
        assertThat(readLedger().refusal()).contains("another backup");

        assertThat(readTotal()).isEqualTo(new Total(1_050, 3));
    }

    private void restoreTotal(RestoredTotal restored) {
        ImportBatch batch = new ImportBatch();
        batch.addRestoredTotal(MERCHANT, CURRENCY, restored);
        driver.send(Payments.IMPORTS, null, batch.toByteArray(), 0);
    }

    private void importOpening(Total opening) {
        ImportBatch batch = new ImportBatch();
        batch.addTotal(MERCHANT, CURRENCY, opening);
        driver.send(Payments.IMPORTS, null, batch.toByteArray(), 0);
    }

    private Total readTotal() {
        return driver.readCommitted(0, state -> Payments.readTotals(state, "m").get("EUR"));
    }

    private ImportLedger readLedger() {
        return driver.readCommitted(
                0,
                state -> ImportLedger.decodeValue(
                        state.getKeyValueStore(Payments.IMPORTED_TOTALS).get(ImportLedger.getStoreKey())));
    }
}
