package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.execution.ReplayExpectation;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.payments.ImportBatch;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.store.StoreDefinition;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After lost commits, a task writes a new result only if its replay has reproduced the committed ones. */
class ReplayComparisonTest extends PaymentRecoveryTestBase {
    @Test
    void importedIdsKeepTheirOrderWithThePayments() {
        importId("first", streamTimeMs);
        runWorker();
        appendPayment("first", 1);
        appendPayment("second", 10);
        assertThat(runWorker().get(0)).contains("duplicate");
        importId("second", streamTimeMs);
        runWorker();
        loseCommitsAndResume();

        assertNextTotal(110);
    }

    @Test
    void importThatAdvancesStreamTimeExpiresNoReplayedId() {
        appendPayment("first", 1);
        runWorker();
        keptEndOffset = changelog.getOffsets().end();
        appendPayment("first", 1);
        runWorker();
        importId("unrelated", streamTimeMs + 600_000);
        runWorker();
        loseCommitsAndResume();

        assertNextTotal(101);
    }

    /** Two copies give the replay a duplicate. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void replayedIdKeepsTheTimeOfAnEarlierImport(int copyCount) {
        importId("unrelated", streamTimeMs + 600_000);
        runWorker();
        for (int copy = 0; copy < copyCount; copy++) {
            appendPayment("first", 1);
        }
        runWorker();
        loseCommitsAndAcceptLateExpiry();

        assertExpiry("first", streamTimeMs + 600_000);
    }

    @Test
    void acceptedIdOfAnEarlierImportKeepsTheTimeOfThatImport() {
        ImportBatch batch = new ImportBatch();
        batch.addId(MERCHANT, "first".getBytes(UTF_8), streamTimeMs);
        batch.advanceStreamTime(streamTimeMs + 600_000);
        appendImport(null, batch);
        runWorker();
        appendPayment("first", 1);
        assertThat(runWorker()).singleElement().asString().contains("accepted");
        loseCommitsAndAcceptLateExpiry();

        assertExpiry("first", streamTimeMs + 600_000);
    }

    /** The input, the import and the output are those of the opposite order. */
    @Test
    void importAfterThePaymentsIsRefusedUntilTheOperatorAcceptsLateExpiry() {
        appendPayment("first", 1);
        runWorker();
        importId("unrelated", streamTimeMs + 600_000);
        runWorker();
        loseCommitsAndAcceptLateExpiry();
        // A halt during the replay needs no second statement.
        publishHalt();
        runAction(RecoveryTestBase::resumeTask);

        assertNextTotal(101);
        assertExpiry("first", streamTimeMs + 600_000);
    }

    @Test
    void importThatIsNoLaterThanThePaymentsLeavesTheirExpiryExact() {
        streamTimeMs += 600_000;
        importId("unrelated", streamTimeMs);
        runWorker();
        appendPayment("first", 1);
        appendPayment("first", 1);
        runWorker();
        loseCommitsAndResume();

        assertExpiry("first", streamTimeMs);
    }

    /** The import precedes the replay, in which the earlier entry of its ID is still present. */
    @Test
    void importedIdOutlivesAnEntryThatExpiresDuringTheReplay() {
        appendPayment("first", 1);
        runWorker();
        keptEndOffset = changelog.getOffsets().end();
        long importTimeMs = streamTimeMs + 1_000;
        streamTimeMs = importTimeMs + getWindowMs();
        appendPayment("second", 1);
        runWorker();
        importId("first", importTimeMs);
        runWorker();
        loseCommitsAndResume();

        assertExpiry("first", importTimeMs);
    }

    @Test
    void idWithANegativeTimestampThatRecursAfterTheWindowHaltsTheReplay() {
        long clockOffsetMs = streamTimeMs - scheduler.getEpochMs();
        environment.cluster().setBrokerClocks(broker -> scheduler.getEpochMs() + clockOffsetMs);
        appendPayment("first", 1, -1);
        runWorker();
        streamTimeMs = scheduler.getEpochMs() + clockOffsetMs + getWindowMs();
        appendPayment("first", 10);
        assertThat(runWorker()).singleElement().asString().contains("accepted");
        loseCommitsAndResume();

        // The replay stamps the ID with a later reading of the brokers' clock, so its second payment is a duplicate.
        assertHaltAndAcceptance("another status", 101);
    }

    @Test
    void idWithANegativeTimestampThatRecursInsideTheWindowIsReplayed() {
        appendPayment("first", 1, -1);
        appendPayment("first", 10);
        assertThat(runWorker()).last().asString().contains("duplicate");
        loseCommitsAndResume();

        assertNextTotal(101);
    }

    @Test
    void importedTotalPrecedesTheFirstNewResult() {
        importTotal(1_000);
        runWorker();
        appendPayment("first", 1);
        runWorker();
        loseCommitsAndResume();

        assertNextTotal(1_101);
    }

    @Test
    void lostImportHaltsUntilTheOperatorAcceptsTheState() {
        importTotal(1_000);
        runWorker();
        appendPayment("first", 1);
        runWorker();
        environment.getPartition(getImportTopic(), 0).loseTail(0);
        // 'set-aside' would refuse to move a copy that has the import.
        machine.replaceDisk(StateDisk.createEmpty(2));
        loseCommitsAndResume();

        assertHaltAndAcceptance("another total", 101);
    }

    @Test
    void paymentThatWasMisroutedHaltsUntilTheOperatorAcceptsTheState() {
        appendPayment("first", 1);
        runWorker();
        loseCommits();
        String result = "{\"status\":\"rejected\",\"reason\":\"the merchant is misrouted; expected partition 1\","
                + "\"partition\":0,\"offset\":"
                + environment.getPartition(input, 0).getOffsets().end() + "}";
        appendPayment("second", 10);
        environment.cluster().append(new ProducerRecord<>("totals", 0, streamTimeMs, MERCHANT, result.getBytes(UTF_8)));
        runAction(RecoveryTestBase::resumeTask);

        assertHaltAndAcceptance("another status", 111);
    }

    @Test
    void secondLossExtendsAnUnfinishedReplay() {
        appendPayment("first", 1);
        runWorker();
        loseCommitsAndResume();
        keptEndOffset = changelog.getOffsets().end();
        appendPayment("second", 10);
        assertThat(runWorker()).hasSize(1);
        loseCommitsAndResume();

        assertNextTotal(111);
    }

    @Test
    void readsAreRefusedUntilTheReplayHasMatched() {
        appendPayment("first", 1);
        runWorker();
        long expectedOffset = environment.getPartition(input, 0).getOffsets().end();
        loseCommitsAndResume();
        List<Long> readOffsets = new ArrayList<>();
        recorder.addInvariant(event -> {
            if (event instanceof Event.StateRead read) {
                readOffsets.add(
                        read.commit().header().progress().positions().get(input).offset());
            }
        });

        machine.setEnabled(true);
        for (int elapsedMs = 0; elapsedMs < 20_000; elapsedMs++) {
            fleet.listProcesses().forEach(process -> process.readCommitted(0));
            runFor(1);
        }

        assertThat(readOffsets.stream().distinct())
                .as("input offsets of the states that were read")
                .containsExactly(expectedOffset);
    }

    private void assertHaltAndAcceptance(String expectedCause, long expectedTotal) {
        appendPayment("next", 100);
        for (int attempt = 0; attempt < 2; attempt++) {
            runAction(RecoveryTestBase::resumeTask);
            assertThat(runWorker()).isEmpty();
            assertThat(readLastHaltReason()).contains(ReplayExpectation.HALT_PHRASE, expectedCause);
        }
        runAction(log -> Resume.clearHalts(log, PARTITIONS, REPEAT));
        assertThat(runWorker()).singleElement().asString().contains("\"total_minor\":" + expectedTotal + ",");
    }

    /** Requires {@code id} to be a duplicate until exactly one window after {@code timestampMs}. */
    private void assertExpiry(String id, long timestampMs) {
        streamTimeMs = timestampMs + getWindowMs();
        appendPayment(id, 1);
        streamTimeMs += 1_000;
        appendPayment(id, 1);

        assertThat(runWorker())
                .as("results of the retries at the end of the window and after it")
                .satisfiesExactly(
                        result -> assertThat(result).contains("duplicate"),
                        result -> assertThat(result).contains("accepted"));
    }

    private long getWindowMs() {
        return 1_000
                * environment.workload().getProgram().getStores().stream()
                        .mapToLong(StoreDefinition::windowSeconds)
                        .max()
                        .orElseThrow();
    }

    private void loseCommitsAndAcceptLateExpiry() {
        loseCommits();
        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask))
                .hasMessageContaining("pass --late-expiry to keep those IDs for up to 600 s longer");
        assertThat(runWorker()).isEmpty();
        runAction(log -> Resume.clearHalts(log, PARTITIONS, new ResultPolicy(false, false, false, true)));
    }

    private void loseCommitsAndResume() {
        loseCommits();
        runAction(RecoveryTestBase::resumeTask);
    }

    private void loseCommits() {
        changelog.loseTail(keptEndOffset);
        assertThat(runWorker()).isEmpty();
        runAction(RecoveryTestBase::setCopiesAside);
    }
}
