package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.payments.ImportBatch;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** {@code resume} refuses a replay that can decide a payment otherwise than its lost commit did. */
class ReplayRefusalTest extends RecoveryTestBase {
    @Test
    void replayBesideAnImportOfAnotherIdIsRefused() {
        byte[] merchant = "unrelated".getBytes(StandardCharsets.UTF_8);
        loseCommits();
        ImportBatch batch = new ImportBatch();
        batch.addId(merchant, "imported".getBytes(StandardCharsets.UTF_8), scheduler.getEpochMs());
        appendImport(null, batch);

        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask))
                .hasMessageContaining("imported IDs can advance stream time");
    }

    @Test
    void replayOfAMisroutedPaymentIsRefused() {
        var payment = environment.getPartition(input, 0).readCommitted(0).get(0);
        long offset = environment.getPartition(input, 0).getOffsets().end();
        String result = "{\"status\":\"rejected\",\"reason\":\"the merchant is misrouted; expected partition 1\","
                + "\"partition\":0,\"offset\":" + offset + "}";
        loseCommits();
        environment
                .cluster()
                .append(new ProducerRecord<>(input, 0, payment.timestamp(), payment.key(), payment.value()));
        environment
                .cluster()
                .append(new ProducerRecord<>(
                        "totals", 0, payment.timestamp(), payment.key(), result.getBytes(StandardCharsets.UTF_8)));

        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask)).hasMessageContaining("rejected as misrouted");
    }

    /** Truncates the changelog after the first transaction marker of its second half. */
    private void loseCommits() {
        var changelog = environment.getPartition(environment.getTopics().getChangelog(), 0);
        var records = changelog.readCommitted(0);
        int index = records.size() / 2;
        while (records.get(index).offset() == records.get(index - 1).offset() + 1) {
            index++;
        }
        changelog.loseTail(records.get(index).offset());
        machine.setEnabled(true);
        stopWorker();
    }
}
