package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.attest.control.ControlRecord;
import dev.attest.control.HaltNote;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.payments.ImportBatch;
import dev.attest.payments.Total;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.Repin;
import dev.attest.recovery.Reseed;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The recovered state has a position in a former input topic, and lost commits have read a later one. */
class RecreatedInputRecoveryTest extends PaymentRecoveryTestBase {
    private StateDisk keptDisk;

    @BeforeEach
    void copyDisk() {
        keptDisk = machine.getDisk().copy(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resultsOfTheCurrentTopicAreReplayed(boolean deletesChangelog) {
        recreateInputAndProcess("first", "second");
        if (deletesChangelog) {
            machine.replaceDisk(keptDisk);
            recreateTopic(environment.getTopics().getChangelog());
            runAction(Repin::replaceIdentity);
        } else {
            restoreKeptState();
        }
        runAction(RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);

        assertNextTotal(102);
    }

    @Test
    void currentTopicThatIsLongerThanTheFormerOneIsReplayedFromItsStart() {
        recreateInputAndProcess("first");
        keptDisk = machine.getDisk().copy(3);
        keptEndOffset = changelog.getOffsets().end();
        recreateInputAndProcess("second", "third", "fourth");
        restoreKeptState();
        runAction(RecoveryTestBase::resumeTask);

        assertNextTotal(104);
    }

    @Test
    void stateThatTheChangelogHasDeletedIsNotComparedWithTheResults() {
        recreateTopic(input);
        changelog.deleteBefore(readDiskCommit().rebuildStart().offset() + 1);
        publishHalt(new ControlRecord.Halt(0, "a worker's finding").withNotes(Set.of(HaltNote.DIVERGED)));
        runAction(Repin::replaceIdentity);

        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask))
                .hasMessageContaining("has deleted a part of the state");
    }

    @Test
    void secondLossExtendsTheReplay() {
        recreateInputAndProcess("first");
        restoreKeptState();
        runAction(RecoveryTestBase::resumeTask);
        keptEndOffset = changelog.getOffsets().end();
        appendPayment("second", 1);
        assertThat(runWorker()).hasSize(1);
        restoreKeptState();
        runAction(RecoveryTestBase::resumeTask);

        assertNextTotal(102);
    }

    @Test
    void moveToTheEndOfTheResultsReplaysThem() {
        recreateInputAndProcess("first", "second");
        restoreKeptState();
        runAction(log -> MoveInput.movePositions(log, PARTITIONS, Map.of(input, 2L), false, ResultPolicy.EXACT));
        runAction(RecoveryTestBase::resumeTask);

        assertNextTotal(102);
    }

    @Test
    void resultsAreReplayedIfTheHaltNamesNoLoss() {
        recreateInputAndProcess("first", "second");
        machine.replaceDisk(keptDisk);
        changelog.loseTail(keptEndOffset);
        environment.cluster().getGroupOffsets().clear();
        publishHalt();
        runAction(RecoveryTestBase::resumeTask);

        assertNextTotal(102);
    }

    @Test
    void stateThatLacksResultsOfTheFormerTopicIsRefused() {
        appendPayment("former", 1);
        runWorker();
        recreateInputAndProcess("first");

        assertRefusalAfterLoss();
    }

    @Test
    void stateThatLacksResultsOfAnIntermediateTopicIsRefused() {
        recreateInputAndProcess("first");
        recreateInputAndProcess();

        assertRefusalAfterLoss();
    }

    @Test
    void intermediateTopicIsNoticedAfterItsFirstResultHasExpired() {
        recreateInputAndProcess("first");
        output.deleteBefore(output.getOffsets().end());
        appendPayment("second", 1);
        runWorker();
        recreateInputAndProcess();

        assertRefusalAfterLoss();
    }

    @Test
    void intermediateTopicIsNoticedBehindAMillionResults() {
        recreateInputAndProcess("first");
        var results = output.readCommitted(0);
        String firstResult = new String(results.get(results.size() - 1).value(), UTF_8);
        assertThat(firstResult).contains("offset\":0");
        recreateInputAndProcess();
        restoreKeptState();
        for (int offset = 1; offset <= 1_000_000; offset++) {
            byte[] value =
                    firstResult.replace("offset\":0", "offset\":" + offset).getBytes(UTF_8);
            environment.cluster().append(new ProducerRecord<>(output.getName().topic(), 0, MERCHANT, value));
        }

        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask))
                .hasMessageContaining("its results start again at offset 0");
    }

    @Test
    void completeStateContinuesAfterExpiredResultsAreConfirmed() {
        output.deleteBefore(output.getOffsets().end() / 2);
        recreateInputAndProcess("first", "second");
        restoreKeptState();

        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask))
                .hasMessageContainingAll("has deleted earlier results", "--results-match");
        runAction(log ->
                Resume.clearHalts(log, PARTITIONS, new ResultPolicy(false, false, /* isMatchConfirmed= */ true)));

        assertNextTotal(102);
    }

    @Test
    void expiredResultsBeforeTheTopicOfTheStateNeedNoConfirmation() {
        output.deleteBefore(output.getOffsets().end() / 2);

        currentTopicThatIsLongerThanTheFormerOneIsReplayedFromItsStart();
    }

    @Test
    void mirrorIsRefusedIfAllRetainedResultsAreLaterThanTheState() {
        streamTimeMs += 1;

        assertThat(moveToMirrorAfterExpiredRestart(/* expiresBeforeMirroring= */ false))
                .hasMessageContaining("has deleted earlier results");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mirrorIsRefusedIfTheRecreatedInputHasEarlierTimestamps(boolean expiresBeforeMirroring) {
        assertThat(moveToMirrorAfterExpiredRestart(expiresBeforeMirroring))
                .hasMessageContainingAll("a lower count than the result for offset 1", "Reseed from a newer disk");

        runAction(log -> Reseed.writeCopies(log, PARTITIONS, StateDisk.DIRECTORY, REPEAT));
        runAction(RecoveryTestBase::setCopiesAside);
        // The last result of the former topic has expired.
        var policy = new ResultPolicy(false, false, /* isMatchConfirmed= */ true);
        runAction(log -> MoveInput.movePositions(log, PARTITIONS, Map.of(input, 2L), false, policy));
        runAction(RecoveryTestBase::resumeTask);
        assertNextTotal(102);
    }

    /** Returns the refusal of the move, or null. */
    private Throwable moveToMirrorAfterExpiredRestart(boolean expiresBeforeMirroring) {
        recreateInputAndProcess("first", "second");
        if (expiresBeforeMirroring) {
            var results = output.readCommitted(0);
            output.deleteBefore(results.get(results.size() - 1).offset());
        }
        failOverToMirror();
        output.deleteBefore(output.getOffsets().end() - 1);
        runAction(Repin::replaceIdentity);
        runAction(keptDisk, RecoveryTestBase::reseedTask);
        return catchThrowable(() -> runAction(
                log -> MoveInput.movePositions(log, PARTITIONS, Map.of(input, 2L), false, ResultPolicy.EXACT)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"escaped\\n", "0f8fad5b-d9cb-469f-a165-70867728950e"})
    void mirrorIsAcceptedAfterAnImportHasLoweredTheCount(String paymentId) {
        importPaymentCount(50);
        appendPayment(paymentId, 1);
        assertThat(runWorker()).singleElement().asString().contains("\"payment_count\":51,");
        importPaymentCount(40);
        failOverToMirror();
        runAction(Repin::replaceIdentity);
        runAction(RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::setCopiesAside);
        var offsets =
                Map.of(input, environment.getPartition(input, 0).getOffsets().end(), getImportTopic(), 0L);

        runAction(log -> MoveInput.movePositions(log, PARTITIONS, offsets, false, ResultPolicy.EXACT));
        runAction(RecoveryTestBase::resumeTask);

        assertNextTotal(101);
    }

    @Test
    void mirrorIsRefusedIfAStateWithAnImportedTotalLacksThePayment() {
        importPaymentCount(50);
        copyDisk();

        assertThat(moveToMirrorAfterExpiredRestart(/* expiresBeforeMirroring= */ false))
                .hasMessageContaining("a lower count than the result for offset 1");
    }

    private void importPaymentCount(long paymentCount) {
        ImportBatch batch = new ImportBatch();
        batch.addTotal(MERCHANT, "EUR".getBytes(UTF_8), new Total(0, paymentCount));
        appendImport(null, batch);
        runWorker();
    }

    private void failOverToMirror() {
        environment.cluster().setClusterId("mirror");
        recreateTopic(environment.getTopics().getChangelog());
        recreateTopic(getImportTopic());
        for (String topic : List.of(input, output.getName().topic())) {
            var records = environment.getPartition(topic, 0).readCommitted(0);
            recreateTopic(topic);
            records.forEach(record -> environment
                    .cluster()
                    .append(new ProducerRecord<>(
                            topic, 0, Math.max(0, record.timestamp()), record.key(), record.value())));
        }
        output = environment.getPartition(output.getName().topic(), 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void resultsWhoseInputHasExpiredAreRefused(int startOffset) {
        recreateInputAndProcess("first", "second");
        environment.getPartition(input, 0).deleteBefore(startOffset);

        assertRefusalAfterLoss();
    }

    @Test
    void currentTopicThatHasLostItsEndIsRefused() {
        recreateInputAndProcess("first", "second");
        environment.getPartition(input, 0).loseTail(1);

        assertRefusalAfterLoss();
    }

    @Test
    void paymentThatIsSentAgainAtItsFormerOffsetGetsAResult() {
        recreateInputAndProcess("first");
        recreateTopic(input);
        recreateTopic(environment.getTopics().getChangelog());
        streamTimeMs += 1;
        appendPayment("first", 1);
        runAction(Repin::replaceIdentity);
        runAction(RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);

        assertThat(runWorker()).singleElement().asString().contains("duplicate");
    }

    private void assertRefusalAfterLoss() {
        restoreKeptState();

        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask))
                .hasMessageContainingAll("Reseed from a newer disk", "--repeat-results");

        runAction(log -> Resume.clearHalts(log, PARTITIONS, REPEAT));
        appendPayment("next", 100);
        assertThat(runWorker()).last().asString().contains("\"next\"", "accepted");
    }

    private void recreateInputAndProcess(String... paymentIds) {
        recreateTopic(input);
        runAction(Repin::replaceIdentity);
        runAction(RecoveryTestBase::resumeTask);
        List.of(paymentIds).forEach(id -> appendPayment(id, 1));
        assertThat(runWorker()).hasSize(paymentIds.length);
    }

    private void restoreKeptState() {
        machine.replaceDisk(keptDisk.copy(4));
        changelog.loseTail(keptEndOffset);
        assertThat(runWorker()).isEmpty();
    }
}
