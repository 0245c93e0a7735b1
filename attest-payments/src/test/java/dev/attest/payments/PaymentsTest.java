package dev.attest.payments;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.CommittedState;
import dev.attest.api.InputRecord;
import dev.attest.api.Topic;
import dev.attest.testkit.TestDriver;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PaymentsTest {
    private static final Topic<String, String> INPUT = Topic.of("payments", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("results", Serdes.String(), Serdes.String());

    private static final long START_MS = 1_700_000_000_000L;

    private final TestDriver driver = new TestDriver(createApplication(100));

    @Test
    void resultsCarryTheKeyTimestampAndHeaders() {
        Header trace = new RecordHeader("traceparent", new byte[] {1});
        driver.send(INPUT, "m", formatPayment("a", 5, "eur"), 7_000, trace);
        driver.send(INPUT, "m", formatPayment("a", 9, "USD"), 6_000);
        driver.send(INPUT, "m", "{\"payment_id\":\"b\"}", 8_000);

        List<InputRecord<String, String>> results = driver.readOutput(OUTPUT);

        assertThat(results).extracting(InputRecord::getValue).containsExactlyElementsOf("""
                {"status":"accepted","payment_id":"a","currency":"EUR","total_minor":5,"payment_count":1,"partition":0,"offset":0}
                {"status":"duplicate","payment_id":"a","currency":"USD","total_minor":0,"payment_count":0,"partition":0,"offset":1}
                {"status":"rejected","reason":"amount_minor is missing","partition":0,"offset":2}
                """.lines()
                .toList());
        assertThat(results).extracting(InputRecord::getKey).containsOnly("m");
        assertThat(results).extracting(InputRecord::getTimestampMs).containsExactly(7_000L, 6_000L, 8_000L);
        assertThat(results.get(0).getHeaders()).containsExactly(trace);
    }

    @Test
    void idsAreScopedToTheirMerchant() {
        assertThat(sendPayment("m", "ab", 1, 0)).contains("accepted");
        assertThat(sendPayment("ma", "b", 1, 0)).contains("accepted");
        assertThat(sendPayment("n", "ab", 1, 0)).contains("accepted");
        assertThat(sendPayment("m", "AB", 1, 0)).contains("accepted");
        assertThat(readTotals("m")).isEqualTo(Map.of("EUR", new Total(2, 2)));
    }

    @Test
    void windowCountsWholeSecondsOfStreamTimeFromTheFirstAcceptance() {
        sendPayment("other", "x", 1, 10_999);
        assertThat(sendPayment("m", "a", 1, 0)).contains("accepted");
        assertThat(sendPayment("m", "a", 1, 110_999)).contains("duplicate");
        driver.send(INPUT, null, null, START_MS + 111_000);
        assertThat(driver.readOutput(OUTPUT).get(0).getValue()).contains("key is null");
        assertThat(sendPayment("m", "a", 1, 0)).contains("accepted");
    }

    @Test
    void timestampFarInTheFutureExpiresNothing() {
        driver.setWallClock(Instant.ofEpochMilli(START_MS + 1_000));
        sendPayment("m", "a", 1, 1_000);
        assertThat(sendPayment("m", "b", 1, 3_601_001)).contains("accepted");
        driver.crashAndRebuild();
        assertThat(sendPayment("m", "a", 1, 1_000)).contains("duplicate");
        assertThat(sendPayment("m", "a", 1, 3_601_000)).contains("accepted");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idWithATimestampInSecondsCountsFromTheBrokersClock(boolean hasEarlierPayment) {
        long nowMs = 1_000_000;
        driver.setWallClock(Instant.ofEpochMilli(START_MS + nowMs));
        if (hasEarlierPayment) {
            sendPayment("m", "earlier", 1, 0);
        }
        driver.send(INPUT, "m", formatPayment("a", 1, "EUR"), (START_MS + nowMs) / 1000);
        assertThat(driver.readOutput(OUTPUT).get(0).getValue()).contains("accepted");
        driver.crashAndRebuild();

        assertThat(sendPayment("m", "a", 1, nowMs + 100_999)).contains("duplicate");
        assertThat(sendPayment("m", "a", 1, nowMs + 101_000)).contains("accepted");
    }

    @Test
    void longerWindowRevivesNoExpiredId() {
        sendPayment("m", "expired", 1, 0);
        sendPayment("m", "live", 1, 101_000);
        driver.crashAndUpgrade(createApplication(1_000));
        assertThat(sendPayment("m", "expired", 1, 500_000)).contains("accepted");
        assertThat(sendPayment("m", "live", 1, 500_000)).contains("duplicate");
    }

    @Test
    void importRefusesAnIdThatOnlyAFormerWindowHasExpired() {
        sendPayment("m", "live", 1, 2_000_000);
        driver.crashAndUpgrade(createApplication(1_000));

        assertThat(importId("outside", 999_999).refusedOffset()).isEqualTo(-1);
        assertThat(importId("live", 1_500_000).refusedOffset()).isEqualTo(-1);
        assertThat(importId("inside", 1_900_000).refusedOffset()).isEqualTo(-1);
        ImportLedger refused = importId("old", 1_899_999);
        assertThat(refused.refusal()).contains("2023-11-14T22:44:59Z", "shorter window");

        assertThat(importId("old", 1_950_000)).isEqualTo(refused);
        assertThat(sendPayment("m", "old", 1, 2_000_000)).contains("duplicate");
        assertThat(sendPayment("m", "inside", 1, 2_000_000)).contains("duplicate");
    }

    @Test
    void overflowIsTestedAfterTheDuplicateAndRemembersNoId() {
        sendPayment("m", "a", Long.MAX_VALUE, 0);
        assertThat(sendPayment("m", "a", 1, 0)).contains("duplicate");
        assertThat(sendPayment("m", "b", 1, 0)).contains("rejected", "overflow");
        assertThat(sendPayment("m", "b", Long.MIN_VALUE, 0)).contains("accepted", "\"total_minor\":-1,");
        assertThat(sendPayment("m", "c", Long.MIN_VALUE, 0)).contains("rejected", "overflow");
    }

    @Test
    void invalidKeysAndHugeRecordsNeverBlockThePartition() {
        driver.send(INPUT, "", formatPayment("a", 1, "EUR"), 0);
        driver.send(INPUT, "m", null, 0);
        driver.send(
                Topic.of("payments", Serdes.ByteArray(), Serdes.String()),
                new byte[] {-1},
                formatPayment("a", 1, "EUR"),
                0);
        driver.send(INPUT, "m".repeat((1 << 20) - 2), "{}", 0);
        assertThat(driver.readOutput(OUTPUT))
                .hasSize(4)
                .allMatch(result -> result.getValue().contains("rejected"));

        driver.send(INPUT, "m", formatPayment("a", 1, "EUR"), 0, new RecordHeader("h", new byte[(1 << 20) - 60]));
        assertThat(driver.readOutput(OUTPUT)).singleElement().satisfies(result -> {
            assertThat(result.getKey()).isEqualTo("m");
            assertThat(result.getValue()).contains("accepted", "\"payment_count\":1");
        });
    }

    @Test
    void importIsIdempotentAndAddsToLiveTraffic() {
        sendPayment("m", "live", 5, 150_000);
        ImportBatch batch = new ImportBatch();
        batch.addId(toBytes("m"), toBytes("expired"), START_MS + 99_000);
        batch.addId(toBytes("m"), toBytes("old"), START_MS + 100_000);
        batch.addId(toBytes("m"), toBytes("new"), START_MS + 200_000);
        batch.addId(toBytes("m"), toBytes("new"), START_MS + 200_000);
        batch.addTotal(toBytes("m"), toBytes("EUR"), new Total(1_000, 10));
        sendImport(batch);
        assertThat(sendPayment("m", "old", 1, 0)).contains("duplicate", "\"total_minor\":1005,\"payment_count\":11");
        assertThat(sendPayment("m", "expired", 1, 0)).contains("accepted");
        sendImport(batch);
        driver.crashAndRebuild();
        assertThat(sendPayment("m", "new", 1, 201_000)).contains("duplicate");
        assertThat(sendPayment("m", "old", 1, 201_000)).contains("accepted");
        assertThat(readTotals("m")).isEqualTo(Map.of("EUR", new Total(1_007, 13)));

        ImportBatch correction = new ImportBatch();
        correction.addTotal(toBytes("m"), toBytes("EUR"), new Total(2_000, 20));
        sendImport(correction);
        assertThat(readTotals("m")).isEqualTo(Map.of("EUR", new Total(2_007, 23)));
    }

    @Test
    void paymentWaitsForEarlierRowsWhileAnyImportIsOpen() {
        assertThat(sendPaymentBehindBacklog("before")).contains("accepted");
        sendMarker(ImportMarker.createOpening(1, START_MS));
        sendMarker(ImportMarker.createOpening(2, START_MS));
        assertThat(sendPaymentBehindBacklog("open")).contains("duplicate");
        driver.crashAndRecover();
        assertThat(sendPaymentBehindBacklog("recovered")).contains("duplicate");
        sendMarker(ImportMarker.createClosing(1));
        driver.crashAndRebuild();
        assertThat(sendPaymentBehindBacklog("rebuilt")).contains("duplicate");
        sendMarker(ImportMarker.createClosing(2));
        assertThat(sendPaymentBehindBacklog("closed")).contains("accepted");
    }

    @Test
    void abandonedImportClosesAfterSevenDays() {
        sendMarker(ImportMarker.createOpening(1, START_MS));
        sendPayment("m", "a", 1, Duration.ofDays(7).toMillis() - 1);
        assertThat(sendPaymentBehindBacklog("open")).contains("duplicate");
        sendPayment("m", "b", 1, Duration.ofDays(7).toMillis());
        assertThat(sendPaymentBehindBacklog("closed")).contains("accepted");
    }

    @Test
    void importOfACommandWithASlowClockIsOpen() {
        sendPayment("m", "a", 1, 100_000_000_000L);
        sendMarker(ImportMarker.createOpening(1, START_MS));
        assertThat(sendPaymentBehindBacklog("open")).contains("duplicate");
    }

    @Test
    void malformedImportHaltsWithItsOffset() {
        driver.send(Payments.IMPORTS, null, new byte[] {1, 0, 2}, 0);
        assertThatThrownBy(driver::processInput).hasMessageContainingAll("test-import", "offset 0", "malformed");
    }

    private static Application createApplication(long windowSeconds) {
        return Payments.createApplication(INPUT.name(), OUTPUT.name(), Duration.ofSeconds(windowSeconds));
    }

    private String sendPayment(String merchant, String id, long amount, long elapsedMs) {
        driver.send(INPUT, merchant, formatPayment(id, amount, "EUR"), START_MS + elapsedMs);
        List<InputRecord<String, String>> results = driver.readOutput(OUTPUT);
        assertThat(results).hasSize(1);
        return results.get(0).getValue();
    }

    private void sendMarker(ImportMarker marker) {
        driver.send(Payments.IMPORTS, marker.encodeKey(), new ImportBatch().toByteArray(), 0);
        driver.processInput();
    }

    /** Writes a backlog of batches, of which the last has {@code id}, and then a payment with that ID. */
    private String sendPaymentBehindBacklog(String id) {
        long nowMs = Math.max(START_MS, driver.readCommitted(0, CommittedState::getStreamTimeMs));
        for (int remainingCount = 5_000; remainingCount >= 0; remainingCount--) {
            ImportBatch batch = new ImportBatch();
            batch.addId(toBytes("m"), toBytes(remainingCount == 0 ? id : "filler"), nowMs);
            driver.send(Payments.IMPORTS, null, batch.toByteArray(), nowMs);
        }
        return sendPayment("m", id, 1, nowMs - START_MS);
    }

    private void sendImport(ImportBatch batch) {
        driver.send(Payments.IMPORTS, null, batch.toByteArray(), batch.getTimestampMs());
        assertThat(driver.readOutput(OUTPUT)).isEmpty();
    }

    private ImportLedger importId(String id, long elapsedMs) {
        ImportBatch batch = new ImportBatch();
        batch.addId(toBytes("m"), toBytes(id), START_MS + elapsedMs);
        sendImport(batch);
        return driver.readCommitted(
                0,
                state -> ImportLedger.decodeValue(
                        state.getKeyValueStore(Payments.IMPORTED_TOTALS).get(ImportLedger.getStoreKey())));
    }

    private Map<String, Total> readTotals(String merchant) {
        return driver.readCommitted(0, state -> Payments.readTotals(state, merchant));
    }

    private static String formatPayment(String id, long amount, String currency) {
        return "{\"payment_id\":\"" + id + "\",\"amount_minor\":" + amount + ",\"currency\":\"" + currency + "\"}";
    }

    private static byte[] toBytes(String text) {
        return text.getBytes(UTF_8);
    }
}
