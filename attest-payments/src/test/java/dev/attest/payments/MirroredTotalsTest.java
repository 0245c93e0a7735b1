package dev.attest.payments;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.testkit.TestDriver;
import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The snapshot has an opening balance of 1,000. The other cluster corrects it to 5,000, and accepts a payment of 2. */
class MirroredTotalsTest {
    private static final byte[] MERCHANT = "m".getBytes(UTF_8);
    private static final byte[] CURRENCY = "EUR".getBytes(UTF_8);
    private static final Total CORRECTED = new Total(5_000, 10);

    private final TestDriver driver =
            new TestDriver(Payments.createApplication("payments", "results", Duration.ofDays(7)));

    @BeforeEach
    void importFirstBalance() {
        importOpening(new Total(1_000, 10));
    }

    @Test
    void amountOfThePaymentShowsTheLostImport() {
        importResult(new Total(5_002, 11), OptionalLong.of(2));
        importOpening(CORRECTED);

        assertThat(readTotal()).isEqualTo(new Total(5_002, 11));
        assertThat(readLedger().refusedOffset()).isNegative();
        assertThat(readLedger().properties()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"5002, true", "1002, false"})
    void totalWithoutThatAmountNeedsTheOperatorsStatement(long resultTotal, boolean isInTotal) {
        importResult(new Total(resultTotal, 11), OptionalLong.empty());
        importOpening(new Total(1_000, 10));
        assertThat(readLedger().refusedOffset()).isNegative();
        importOpening(CORRECTED);
        assertThat(readLedger().refusal()).contains("in_total");
        assertThat(readTotal()).isEqualTo(new Total(resultTotal, 11));

        for (int round = 0; round < 2; round++) {
            ImportBatch batch = new ImportBatch();
            batch.addStatedTotal(MERCHANT, CURRENCY, CORRECTED, isInTotal);
            sendBatch(batch);
            assertThat(readTotal()).isEqualTo(new Total(5_002, 11));
        }
        importOpening(new Total(6_000, 10));
        assertThat(readTotal()).isEqualTo(new Total(6_002, 11));
    }

    @Test
    void balanceWithAnotherCountCannotBeInTheTotal() {
        importResult(new Total(1_002, 11), OptionalLong.empty());
        importOpening(new Total(5_000, 20));
        assertThat(readTotal()).isEqualTo(new Total(5_002, 21));
    }

    @Test
    void exportOmitsAnOpeningBalanceThatIsInDoubt() {
        importResult(new Total(5_002, 11), OptionalLong.empty());

        RestoredTotal exported = driver.readCommitted(
                0,
                state -> RestoredTotal.fromState(
                        state, 0, MerchantTotal.scanTotals(state).findFirst().orElseThrow()));

        assertThat(exported).isEqualTo(new RestoredTotal(0, new Total(5_002, 11), null, /* isOpeningKnown= */ false));
    }

    @Test
    void restoredTotalWithAnUnknownOpeningNeedsTheOperatorsStatement() {
        byte[] merchant = "restored".getBytes(UTF_8);
        ImportBatch restore = new ImportBatch();
        restore.addRestoredTotal(
                merchant, CURRENCY, new RestoredTotal(0, new Total(5_002, 11), null, /* isOpeningKnown= */ false));
        restore.addTotal(merchant, CURRENCY, CORRECTED);
        sendBatch(restore);
        assertThat(readLedger().refusal()).contains("in_total");

        ImportBatch statement = new ImportBatch();
        statement.addStatedTotal(merchant, CURRENCY, CORRECTED, /* isInTotal= */ true);
        statement.addTotal(merchant, CURRENCY, new Total(6_000, 10));
        sendBatch(statement);

        Total actual = driver.readCommitted(
                0, state -> Payments.readTotals(state, "restored").get("EUR"));
        assertThat(actual).isEqualTo(new Total(6_002, 11));
    }

    @Test
    void refusalEndsWithItsImportTopic() {
        ImportLedger refused =
                ImportLedger.decodeValue(null).withMarkerOffset(7).withRefusal(9, "overflow");
        assertThat(refused.withMarkerOffset(10).refusedOffset()).isEqualTo(9);
        assertThat(refused.withMarkerOffset(9).refusedOffset()).isNegative();
        assertThat(refused.withMarkerOffset(20).withMarkerOffset(12).refusedOffset())
                .isNegative();
    }

    private void importResult(Total total, OptionalLong amountMinor) {
        ImportBatch batch = new ImportBatch();
        batch.addResult(MERCHANT, "p".getBytes(UTF_8), CURRENCY, total, amountMinor);
        sendBatch(batch);
    }

    private void importOpening(Total opening) {
        ImportBatch batch = new ImportBatch();
        batch.addTotal(MERCHANT, CURRENCY, opening);
        sendBatch(batch);
    }

    private void sendBatch(ImportBatch batch) {
        driver.send(Payments.IMPORTS, null, batch.toByteArray(), TestDriver.START_TIME.toEpochMilli());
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
