package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.Repin;
import dev.attest.recovery.Reseed;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.recovery.SetAside;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The import topic has lost a processed import, so that only a state has its rows. */
class LostImportRecoveryTest extends PaymentRecoveryTestBase {
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void diskWithTheImportIsReseeded(int keptImportCount) {
        importTotal(500);
        importId("unrelated", streamTimeMs);
        importTotal(1_000);
        runWorker();
        loseCommitsAndImports(keptImportCount);

        runAction(RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);

        assertNextTotal(1_100);
    }

    @Test
    void importAfterTheLossIsProcessedToo() {
        importTotal(1_000);
        runWorker();
        loseCommitsAndImports(0);
        importId("later", streamTimeMs);

        runAction(RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);

        assertNextTotal(1_100);
        appendPayment("later", 1);
        assertThat(runWorker()).singleElement().asString().contains("duplicate");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void diskWithMoreImportsPrevailsInEitherOrder(boolean isNewerFirst) {
        importId("unrelated", streamTimeMs);
        runWorker();
        StateDisk older = machine.getDisk().copy(2);
        importTotal(1_000);
        runWorker();
        loseCommitsAndImports(0);

        for (StateDisk disk : isNewerFirst ? List.of(machine.getDisk(), older) : List.of(older, machine.getDisk())) {
            runAction(disk, RecoveryTestBase::reseedTask);
            runAction(log -> MoveInput.movePositions(log, PARTITIONS, Map.of(), false, ResultPolicy.EXACT));
        }
        runAction(older, RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);

        assertNextTotal(1_100);
    }

    @Test
    void setAsideAndResumeAreRefusedUntilTheReseed() {
        importTotal(1_000);
        runWorker();
        loseCommitsAndImports(0);

        assertThatThrownBy(() -> runAction(RecoveryTestBase::setCopiesAside)).hasMessageContaining("have imports");
        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask)).hasMessageContaining("only a disk");

        runAction(RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);
        assertNextTotal(1_100);
    }

    @Test
    void diskThatIsAheadOfTheResultsIsKeptUntilTheOperatorAcceptsTheLoss() {
        long outputEndOffset = output.getOffsets().end();
        importTotal(1_000);
        runWorker();
        appendPayment("first", 1);
        runWorker();
        output.loseTail(outputEndOffset);
        loseCommitsAndImports(0);
        runAction(RecoveryTestBase::reseedTask);

        assertThatThrownBy(() -> runAction(RecoveryTestBase::setCopiesAside)).hasMessageContaining("have imports");

        runAction(log -> SetAside.moveCopies(log, PARTITIONS, StateDisk.DIRECTORY, true));
        runAction(log -> Resume.clearHalts(log, PARTITIONS, REPEAT));
        assertThat(runWorker()).singleElement().asString().contains("\"total_minor\":1,");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skippedDiskWithTheImportsOfADeletedTopicIsKept(boolean importsAgain) {
        long outputEndOffset = output.getOffsets().end();
        importTotal(1_000);
        runWorker();
        var offsets = Map.copyOf(environment.cluster().getGroupOffsets());
        appendPayment("first", 1);
        runWorker();
        output.loseTail(outputEndOffset);
        changelog.loseTail(keptEndOffset);
        environment.cluster().getGroupOffsets().clear();
        environment.cluster().getGroupOffsets().putAll(offsets);
        recreateTopic(getImportTopic());
        runAction(Repin::replaceIdentity);

        // The reseed skips the disk, because it is ahead of the results.
        assertThatThrownBy(() -> followRunbook(List.of(machine.getDisk()))).hasMessageContaining("have imports");
        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask)).hasMessageContaining("only a disk");

        if (importsAgain) {
            runAction(log -> SetAside.moveCopies(log, PARTITIONS, StateDisk.DIRECTORY, true));
            runAction(log -> Resume.clearHalts(log, PARTITIONS, REPEAT));
            importTotal(1_000);
            // An import has no priority over an earlier payment, so either could be processed first.
            environment.getPartition(input, 0).beginOutage();
            assertThat(runWorker()).isEmpty();
            environment.getPartition(input, 0).endOutage();
            assertThat(runWorker()).singleElement().asString().contains("\"total_minor\":1001,");
        } else {
            runAction(log -> Reseed.writeCopies(log, PARTITIONS, StateDisk.DIRECTORY, SKIP));
            runAction(RecoveryTestBase::setCopiesAside);
            runAction(log -> Resume.clearHalts(log, PARTITIONS, SKIP));
        }
        assertNextTotal(1_101);
    }

    @Test
    void diskThatHasLeftTheDeletedTopicIsKeptUntilTheReseed() {
        importTotal(1_000);
        runWorker();
        recreateTopic(getImportTopic());
        runAction(Repin::replaceIdentity);
        runAction(RecoveryTestBase::resumeTask);
        runWorker();
        changelog.loseTail(keptEndOffset);
        publishHalt();

        assertThatThrownBy(() -> runAction(RecoveryTestBase::setCopiesAside)).hasMessageContaining("have imports");

        followRunbook(List.of(machine.getDisk()));
        assertNextTotal(1_100);
    }

    @Test
    void diskWithTheImportsOfADeletedTopicIsKeptAfterAResume() {
        importId("unrelated", streamTimeMs);
        runWorker();
        keptEndOffset = changelog.getOffsets().end();
        importTotal(1_000);
        runWorker();
        changelog.loseTail(keptEndOffset);
        recreateTopic(getImportTopic());
        runAction(Repin::replaceIdentity);
        runAction(RecoveryTestBase::resumeTask);
        assertThat(runWorker()).isEmpty();

        assertThatThrownBy(() -> followRunbook(List.of(machine.getDisk()))).hasMessageContaining("have imports");

        runAction(log -> Reseed.writeCopies(log, PARTITIONS, StateDisk.DIRECTORY, REPEAT));
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);
        assertNextTotal(1_100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newestDiskIsReseededIfTheHaltIsLostWithTheControlTopic(boolean isSetAsideFirst) {
        importTotal(1_000);
        runWorker();
        loseCommitsAndImports(0);
        recreateTopic(environment.getTopics().getControl().topic());
        runAction(Repin::replaceIdentity);

        if (isSetAsideFirst) {
            assertThatThrownBy(() -> runAction(RecoveryTestBase::setCopiesAside))
                    .hasMessageContaining("have imports");
        } else {
            runAction(log -> Reseed.haltOrphanedTasks(log, List.of(), StateDisk.DIRECTORY));
        }
        runAction(log -> Reseed.writeCopies(log, log.selectHalted(List.of()), StateDisk.DIRECTORY, ResultPolicy.EXACT));
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);

        assertNextTotal(1_100);
    }

    @Test
    void importThatOnlyTheConsumerGroupShowsIsRefused() {
        importTotal(1_000);
        runWorker();
        machine.replaceDisk(StateDisk.createEmpty(2));
        loseCommitsAndImports(0);
        RecoverProcess process = new RecoverProcess(environment, fleet, history, machine.getDisk());
        process.setPublishedOffsets(Map.of(new TopicPartition(getImportTopic(), 0), 1L));

        assertThatThrownBy(() -> process.runAction(RecoveryTestBase::resumeTask))
                .hasMessageContaining("up to offset 1, which now ends at offset 0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void importThatOnlyItsConfirmationShowsGivesNoWrongTotal(boolean isTopicRefilled) {
        StateDisk older = machine.getDisk().copy(2);
        var offsets = Map.copyOf(environment.cluster().getGroupOffsets());
        importTotal(1_000);
        runWorker();
        confirmImport();
        machine.replaceDisk(older);
        environment.cluster().getGroupOffsets().clear();
        environment.cluster().getGroupOffsets().putAll(offsets);
        environment.getPartition(getImportTopic(), 0).loseTail(0);
        changelog.loseTail(keptEndOffset);
        if (isTopicRefilled) {
            importId("later", streamTimeMs);
        }
        appendPayment("waiting", 10);

        assertThat(runWorker()).isEmpty();
        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask))
                .hasMessageContaining("lacks a confirmed import");
        importTotal(1_000);
        runAction(log -> Resume.clearHalts(log, PARTITIONS, REPEAT));
        assertThat(runWorker()).singleElement().asString().contains("\"total_minor\":1010,");
    }

    @Test
    void confirmedImportThatItsTopicStillHasIsReadAgainWithoutAHalt() {
        StateDisk older = machine.getDisk().copy(2);
        long groupEnd = environment.cluster().getOffsetLog().getEndOffset();
        importTotal(1_000);
        runWorker();
        confirmImport();
        machine.replaceDisk(older);
        environment.cluster().getOffsetLog().truncateTo(groupEnd);
        changelog.loseTail(keptEndOffset);
        runWorker();

        assertNextTotal(1_100);
    }

    @Test
    void diskWithAConfirmedImportIsReseededWithoutALoss() {
        importTotal(1_000);
        runWorker();
        confirmImport();
        loseCommitsAndImports(0);

        runAction(RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);

        assertNextTotal(1_100);
    }

    @Test
    void rewindBeforeTheImportIsRefused() {
        long outputEndOffset = output.getOffsets().end();
        appendPayment("first", 1);
        runWorker();
        importTotal(1_000);
        runWorker();
        keptEndOffset = changelog.getOffsets().end();
        appendPayment("second", 1);
        runWorker();
        output.loseTail(outputEndOffset);
        loseCommitsAndImports(0);
        runAction(RecoveryTestBase::setCopiesAside);

        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask))
                .hasMessageContaining("the later imports cannot be read again");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void secondLossAtReusedOffsetsIsRefusedUntilTheReseed(int firstImportCount) {
        recoverLostImports(firstImportCount);
        importTotal(1_000);
        runWorker();
        loseCommitsAndImports(0);
        RecoverProcess process = new RecoverProcess(environment, fleet, history, machine.getDisk());
        process.setPublishedOffsets(Map.of(new TopicPartition(getImportTopic(), 0), 1L));

        assertThatThrownBy(() -> process.runAction(RecoveryTestBase::resumeTask))
                .hasMessageContaining("up to offset 1, which now ends at offset 0");
        assertThatThrownBy(() -> runAction(RecoveryTestBase::setCopiesAside)).hasMessageContaining("have imports");

        followRunbook(List.of(machine.getDisk()));
        assertNextTotal(1_100);
        appendPayment("lost-0", 1);
        assertThat(runWorker()).singleElement().asString().contains("duplicate");
    }

    @Test
    void reseedWithSomeOfTheImportsKeepsTheRefusal() {
        importId("unrelated", streamTimeMs);
        runWorker();
        StateDisk older = machine.getDisk().copy(2);
        importTotal(1_000);
        runWorker();
        loseCommitsAndImports(0);
        assertThatThrownBy(() -> runAction(RecoveryTestBase::setCopiesAside)).hasMessageContaining("have imports");

        runAction(older, RecoveryTestBase::reseedTask);

        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask)).hasMessageContaining("only a disk");
        followRunbook(List.of(machine.getDisk(), older));
        assertNextTotal(1_100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void diskOfTheLaterDeletedTopicWinsInEitherOrder(boolean isNewerFirst) {
        importId("first", streamTimeMs);
        importId("second", streamTimeMs);
        runWorker();
        StateDisk older = machine.getDisk().copy(2);
        recreateTopic(getImportTopic());
        runAction(Repin::replaceIdentity);
        runAction(RecoveryTestBase::resumeTask);
        importTotal(1_000);
        runWorker();
        recreateChangelogAndImportTopic();

        followRunbook(isNewerFirst ? List.of(machine.getDisk(), older) : List.of(older, machine.getDisk()));

        assertNextTotal(1_100);
    }

    @Test
    void newerDiskReplacesAStateThatWasMovedToTheRecreatedTopic() {
        importId("unrelated", streamTimeMs);
        runWorker();
        StateDisk older = machine.getDisk().copy(2);
        importTotal(1_000);
        runWorker();
        recreateChangelogAndImportTopic();
        runAction(older, RecoveryTestBase::reseedTask);
        runAction(log -> MoveInput.movePositions(log, PARTITIONS, Map.of(), false, ResultPolicy.EXACT));

        followRunbook(List.of(machine.getDisk(), older));

        assertNextTotal(1_100);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void groupOffsetAfterDeletedImportsExcludesADiskOfTheFormerTopic(int formerImportCount) {
        RecoverProcess process = publishOffsetOfRecreatedTopic(formerImportCount);
        environment.getPartition(getImportTopic(), 0).deleteBefore(1);

        process.runAction(RecoveryTestBase::reseedTask);

        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask)).hasMessageContaining("Reseed them first");
    }

    @Test
    void groupOffsetAfterALostTailExcludesADiskOfTheFormerTopic() {
        RecoverProcess process = publishOffsetOfRecreatedTopic(1);
        environment.getPartition(getImportTopic(), 0).loseTail(1);

        process.runAction(RecoveryTestBase::reseedTask);

        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask)).hasMessageContaining("Reseed them first");
    }

    @Test
    void resumeSkipsDeletedImportsOfTheRecreatedTopicOnlyWithRepeatResults() {
        RecoverProcess process = publishOffsetOfRecreatedTopic(1);
        runAction(RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::setCopiesAside);
        environment.getPartition(getImportTopic(), 0).deleteBefore(2);

        assertThatThrownBy(() -> process.runAction(RecoveryTestBase::resumeTask))
                .hasMessageContaining("up to offset 2, and Kafka has deleted");

        assertThat(createProcessWithImportOffset(2).runAction(log -> Resume.clearHalts(log, PARTITIONS, REPEAT)))
                .isTrue();
        importTotal(1_000);
        runWorker();
        assertNextTotal(1_100);
    }

    private RecoverProcess publishOffsetOfRecreatedTopic(int formerImportCount) {
        for (int index = 0; index < formerImportCount; index++) {
            importId("former-" + index, streamTimeMs);
        }
        runWorker();
        recreateChangelogAndImportTopic();
        importId("first", streamTimeMs);
        importId("second", streamTimeMs);
        return createProcessWithImportOffset(2);
    }

    private RecoverProcess createProcessWithImportOffset(long publishedOffset) {
        RecoverProcess process = new RecoverProcess(environment, fleet, history, machine.getDisk());
        process.setPublishedOffsets(Map.of(new TopicPartition(getImportTopic(), 0), publishedOffset));
        return process;
    }

    @Test
    void groupOffsetOfTheRecreatedTopicDoesNotExcludeADisk() {
        importTotal(1_000);
        runWorker();
        recreateChangelogAndImportTopic();
        importId("first", streamTimeMs);
        importId("second", streamTimeMs);
        RecoverProcess process = new RecoverProcess(environment, fleet, history, machine.getDisk());
        process.setPublishedOffsets(Map.of(new TopicPartition(getImportTopic(), 0), 2L));

        assertThat(process.runAction(RecoveryTestBase::reseedTask)).isTrue();

        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);
        assertNextTotal(1_100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void higherOffsetFromBeforeARecoveredLossIsRefused(boolean isNewerFirst) {
        StateDisk older = recoverLostImports(3);
        importTotal(1_000);
        runWorker();
        environment.getPartition(getImportTopic(), 0).loseTail(0);
        publishHalt();
        runAction(RecoveryTestBase::resumeTask);
        runWorker();
        deleteChangelogRecords();

        assertThatThrownBy(() -> followRunbook(
                        isNewerFirst ? List.of(machine.getDisk(), older) : List.of(older, machine.getDisk())))
                .hasMessageContaining("the newer state");

        runAction(log -> Reseed.writeCopies(log, PARTITIONS, StateDisk.DIRECTORY, REPEAT));
        runAction(older, log -> SetAside.moveCopies(log, PARTITIONS, StateDisk.DIRECTORY, true));
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);
        assertNextTotal(1_100);
    }

    /** Returns a disk that has missed the recovery. */
    private StateDisk recoverLostImports(int importCount) {
        for (int index = 0; index < importCount; index++) {
            importId("lost-" + index, streamTimeMs);
        }
        runWorker();
        loseCommitsAndImports(0);
        StateDisk staleDisk = machine.getDisk().copy(2);
        followRunbook(List.of(machine.getDisk()));
        keptEndOffset = changelog.getOffsets().end();
        return staleDisk;
    }

    private void recreateChangelogAndImportTopic() {
        recreateTopic(getImportTopic());
        recreateTopic(environment.getTopics().getChangelog());
        runAction(Repin::replaceIdentity);
    }

    private void followRunbook(List<StateDisk> disks) {
        disks.forEach(disk -> runAction(disk, RecoveryTestBase::reseedTask));
        disks.forEach(disk -> runAction(disk, RecoveryTestBase::setCopiesAside));
        runAction(RecoveryTestBase::resumeTask);
    }

    private void loseCommitsAndImports(long importEndOffset) {
        environment.getPartition(getImportTopic(), 0).loseTail(importEndOffset);
        changelog.loseTail(keptEndOffset);
        assertThat(runWorker()).isEmpty();
    }

    /** Appends the record with which {@code attest import} ends. */
    private void confirmImport() {
        InputProgress progress = readDiskCommit().progress();
        String topic = getImportTopic();
        var append = new ControlWriter(
                        environment.cluster().connect(), environment.getTopics().getControl())
                .append(new ControlRecord.ConfirmedPosition(
                        0,
                        topic,
                        progress.topicIds().get(topic),
                        progress.positions().get(topic)));
        assertThat(scheduler.runUntil(append::isDone, 1_000)).isTrue();
    }
}
