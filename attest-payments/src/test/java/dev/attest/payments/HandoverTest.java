package dev.attest.payments;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.InputRecord;
import dev.attest.api.Partitioner;
import dev.attest.api.Topic;
import dev.attest.testkit.TestDriver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

class HandoverTest {
    private static final Topic<String, String> INPUT = Topic.of("payments", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("results", Serdes.String(), Serdes.String());

    private final TestDriver driver = new TestDriver(createApplication(true));

    @Test
    void writesResultsExactlyFromTheFinalOffsetAcrossCrashes() {
        sendPayments(0, 10);
        assertThat(driver.readOutput(OUTPUT)).isEmpty();
        driver.crashAndUpgrade(createApplication(false));
        assertThat(driver.readOutput(OUTPUT)).isEmpty();

        assertThat(sendHandover(2, 5, false)).isEmpty();
        assertThat(readTotals()).isEqualTo(Map.of("EUR", new Total(3, 3)));
        driver.crashAndRebuild();
        assertThat(sendHandover(0, 4, false)).isEmpty();
        assertThat(readTotals()).isEqualTo(Map.of("EUR", new Total(3, 3)));

        assertThat(sendHandover(2, 12, true)).isEmpty();
        driver.crashAndRecover();
        sendPayments(10, 13);
        assertThat(driver.readOutput(OUTPUT))
                .extracting(InputRecord::getValue)
                .singleElement()
                .asString()
                .endsWith("\"payment_count\":11,\"partition\":0,\"offset\":12}");
    }

    @Test
    void finalOffsetNeverMoves() {
        sendHandover(0, 0, true);
        sendHandover(5, 5, true);
        sendHandover(5, 6, false);
        sendPayments(0, 10);

        assertThat(driver.readOutput(OUTPUT)).hasSize(10);
    }

    @Test
    void replayDoesNotStartDuringAnImport() {
        sendPayments(0, 10);
        driver.send(Payments.IMPORTS, ImportMarker.createOpening(1, 0).encodeKey(), new ImportBatch().toByteArray(), 0);
        sendHandover(0, 5, false);

        assertThat(readTotals()).isEmpty();
    }

    @Test
    void taskWithAPositionIsNeitherHeldNorMoved() {
        TestDriver started = new TestDriver(createApplication(false));
        started.send(INPUT, "m", "{}", 0);
        assertThat(started.readOutput(OUTPUT)).hasSize(1);
        started.crashAndUpgrade(createApplication(true));
        started.send(Payments.IMPORTS, null, encodeHandover(5, 5, true), 0);
        started.processInput();
        started.send(INPUT, "m", "{}", 0);

        assertThat(started.readOutput(OUTPUT)).hasSize(1);
    }

    private static Application createApplication(boolean awaitsHandover) {
        return Payments.createApplication(
                INPUT.name(), OUTPUT.name(), Duration.ofDays(7), Partitioner.LEARNED, awaitsHandover);
    }

    private void sendPayments(int firstIndex, int endIndex) {
        for (int index = firstIndex; index < endIndex; index++) {
            driver.send(INPUT, "m", "{\"payment_id\":\"p" + index + "\",\"amount_minor\":1,\"currency\":\"EUR\"}", 0);
        }
    }

    private List<InputRecord<String, String>> sendHandover(long startOffset, long endOffset, boolean isFinal) {
        driver.send(Payments.IMPORTS, null, encodeHandover(startOffset, endOffset, isFinal), 0);
        return driver.readOutput(OUTPUT);
    }

    private static byte[] encodeHandover(long startOffset, long endOffset, boolean isFinal) {
        ImportBatch batch = new ImportBatch();
        batch.addHandover(startOffset, endOffset, isFinal, 0);
        return batch.toByteArray();
    }

    private Map<String, Total> readTotals() {
        return driver.readCommitted(0, state -> Payments.readTotals(state, "m"));
    }
}
