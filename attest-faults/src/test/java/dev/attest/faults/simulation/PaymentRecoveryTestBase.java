package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.execution.ReplayExpectation;
import dev.attest.log.ProducerRecords;
import dev.attest.payments.ImportBatch;
import dev.attest.payments.Total;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** Adds single payments and imports of one merchant, whose total shows what the state has. */
abstract class PaymentRecoveryTestBase extends RecoveryTestBase {
    static final byte[] MERCHANT = "merchant".getBytes(UTF_8);

    SimulatedPartition changelog;
    SimulatedPartition output;
    long keptEndOffset;
    long streamTimeMs;

    @BeforeEach
    void recordKeptCommit() {
        changelog = environment.getPartition(environment.getTopics().getChangelog(), 0);
        output = environment.getPartition("totals", 0);
        keptEndOffset = changelog.getOffsets().end();
        streamTimeMs = readDiskCommit().progress().streamTimeMs();
    }

    void assertNextTotal(long expectedTotal) {
        appendPayment("next", 100);
        assertThat(runWorker()).singleElement().asString().contains("\"total_minor\":" + expectedTotal + ",");
        assertThat(ReplayExpectation.isPending(readDiskCommit().progress())).isFalse();
    }

    /** Returns the new results. */
    List<String> runWorker() {
        long endOffset = output.getOffsets().end();
        machine.setEnabled(true);
        runFor(20_000);
        stopWorker();
        return output.readCommitted(endOffset).stream()
                .map(record -> new String(record.value(), UTF_8))
                .toList();
    }

    void appendPayment(String id, long amountMinor) {
        appendPayment(id, amountMinor, streamTimeMs);
    }

    void appendPayment(String id, long amountMinor, long timestampMs) {
        String value = "{\"payment_id\":\"" + id + "\",\"amount_minor\":" + amountMinor + ",\"currency\":\"EUR\"}";
        environment
                .cluster()
                .append(ProducerRecords.createRecord(
                        input, 0, timestampMs, MERCHANT, value.getBytes(UTF_8), List.of()));
    }

    void importId(String id, long timestampMs) {
        ImportBatch batch = new ImportBatch();
        batch.addId(MERCHANT, id.getBytes(UTF_8), timestampMs);
        appendImport(null, batch);
    }

    void importTotal(long totalMinor) {
        ImportBatch batch = new ImportBatch();
        batch.addTotal(MERCHANT, "EUR".getBytes(UTF_8), new Total(totalMinor, 1));
        appendImport(null, batch);
    }
}
