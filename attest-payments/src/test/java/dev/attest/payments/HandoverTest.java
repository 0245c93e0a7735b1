package dev.attest.payments;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.InputRecord;
import dev.attest.api.Partitioner;
import dev.attest.api.Topic;
import dev.attest.testkit.TestDriver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

class HandoverTest {
    private static final Topic<String, String> INPUT = Topic.of("payments", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("results", Serdes.String(), Serdes.String());

    private static final String PAYMENT = "{\"payment_id\":\"p\",\"amount_minor\":1,\"currency\":\"EUR\"}";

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

    @Test
    void importWaitsForTheEndOfAPlannedReplay() {
        sendPayments(0, 3);
        driver.send(Payments.IMPORTS, null, encodePlannedHandover(0, true, 3), 0);
        ImportBatch ids = new ImportBatch();
        ids.addId("m".getBytes(UTF_8), "p2".getBytes(UTF_8), 0);
        ids.addId("m".getBytes(UTF_8), "p3".getBytes(UTF_8), 0);
        driver.send(Payments.IMPORTS, ImportMarker.createOpening(1, 0).encodeKey(), ids.toByteArray(), 0);
        driver.processInput();
        sendPayments(3, 4);

        assertThat(readStatuses(driver)).containsExactly("accepted", "accepted", "accepted", "duplicate");
    }

    @Test
    void longerWindowAppliesExactlyFromTheEndOfAPlannedReplay() {
        for (int day : List.of(0, 8, 16)) {
            driver.send(
                    INPUT,
                    "m",
                    PAYMENT,
                    Payments.MIN_PLAUSIBLE_TIMESTAMP_MS + Duration.ofDays(day).toMillis());
        }
        driver.send(Payments.IMPORTS, null, encodePlannedHandover(0, false, 0), 0);
        driver.processInput();
        driver.crashAndUpgrade(Payments.createApplication(INPUT.name(), OUTPUT.name(), Duration.ofDays(30)));
        driver.send(Payments.IMPORTS, null, encodePlannedHandover(0, true, 2), 0);

        assertThat(readStatuses(driver)).containsExactly("accepted", "accepted", "duplicate");
    }

    @Test
    void otherPartitionerAppliesExactlyFromTheEndOfAPlannedReplay() {
        Function<Partitioner, Application> versions = partitioner ->
                Payments.createApplication(INPUT.name(), OUTPUT.name(), Duration.ofDays(7), partitioner, true);
        TestDriver partitioned = new TestDriver(versions.apply(Partitioner.MURMUR2), 2);
        int wrongPartition = 1 - Partitioner.MURMUR2.selectPartition("m".getBytes(UTF_8), 2);
        partitioned.sendToPartition(INPUT, wrongPartition, "m", PAYMENT, 0);
        partitioned.sendToPartition(INPUT, wrongPartition, "m", PAYMENT, 0);
        partitioned.sendToPartition(Payments.IMPORTS, wrongPartition, null, encodePlannedHandover(0, false, 0), 0);
        partitioned.processInput();
        partitioned.crashAndUpgrade(versions.apply(Partitioner.ANY));
        partitioned.sendToPartition(Payments.IMPORTS, wrongPartition, null, encodePlannedHandover(0, true, 1), 0);

        assertThat(readStatuses(partitioned)).containsExactly("rejected", "accepted");
    }

    private static List<String> readStatuses(TestDriver source) {
        return source.readOutput(OUTPUT).stream()
                .map(result -> result.requireValue().split("\"", -1)[3])
                .toList();
    }

    private static byte[] encodePlannedHandover(long endOffset, boolean isFinal, long replayEndOffset) {
        ImportBatch batch = new ImportBatch();
        batch.addPlan("plan", replayEndOffset);
        batch.addHandover(0, endOffset, isFinal, 0);
        return batch.toByteArray();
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
