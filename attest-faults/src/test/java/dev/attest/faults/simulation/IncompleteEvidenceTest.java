package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.control.ControlAttributes;
import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.control.HaltNote;
import dev.attest.control.InputRange;
import dev.attest.control.RecoveryState;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.log.BatchHeader;
import dev.attest.plan.AcceptanceRequiredException;
import dev.attest.plan.Loss;
import dev.attest.recovery.ChangelogSource;
import dev.attest.recovery.CompleteTransaction;
import dev.attest.recovery.Recovery;
import dev.attest.store.CommitChain;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommittedRecord;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.commit.MetadataCommits;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedTransactionLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A plan takes missing evidence for no proof. */
class IncompleteEvidenceTest extends PlanTestBase {
    @Test
    void lastCommitDoesNotBoundTheRepeatsOfARewindAfterLostCommits() {
        isLibraryJob = true;
        long outputOffset = output.getOffsets().end();
        processPayment("lost", 1);
        output.truncateTo(outputOffset);
        publishHaltForLostCommits();

        assertThat(acceptEveryPlan(Recovery::resumeTasks))
                .filteredOn(loss -> loss.kind() == Loss.Kind.REPEATED_RESULTS)
                .singleElement()
                .satisfies(loss -> assertThat(loss.inputs()).isEmpty());
    }

    @Test
    void emptyOutputProvesNothingForAStateThatHasNotUsedIt() {
        recreateTopic(output.getName().topic());
        acceptEveryPlan(Recovery::pinTopics);
        commitProgress(progress -> {
            var positions = new TreeMap<>(progress.positions());
            positions.replaceAll((topic, position) -> new InputPosition(0, -1));
            return InputProgress.INITIAL.withPositions(positions).withTopicIds(progress.topicIds());
        });
        publishHaltForLostCommits();

        assertThat(acceptEveryPlan(Recovery::resumeTasks))
                .extracting(Loss::kind)
                .contains(Loss.Kind.REPEATED_RESULTS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forkWithEqualPositionsDoesNotReplaceTheDisk(boolean wasReseedInterrupted) {
        processPayment("forked", 1);
        List<CommittedRecord> commits = new ArrayList<>();
        UUID changelogId;
        try (ChangelogSource source = createProcess().openChangelog()) {
            changelogId = source.getIdentity(0).changelogTopicId();
            source.readCommits(0, 0, 0, commits::add);
        }
        CommittedRecord last = commits.get(commits.size() - 1);
        CommitHeader header = last.record().getHeader();
        changelog.truncateTo(last.offset());
        MetadataCommits.createProgressCommit(
                        new CommitChain(
                                commits.get(commits.size() - 2).record().getHeader(),
                                last.offset(),
                                header.sessionId(),
                                header.claimOffset()),
                        header.progress())
                .encodeParts(1 << 20)
                .forEach(part -> environment
                        .cluster()
                        .append(new ProducerRecord<>(changelog.getName().topic(), 0, null, part)));
        publishHaltForLostCommits();
        if (wasReseedInterrupted) {
            ControlRecord.Halt halt = readPublishedHalt();
            var source = new RecoveryState.StateSource(
                    header.sequence(),
                    header.hash().toString(),
                    changelogId,
                    header.claimOffset(),
                    header.rebuildStart().sequence(),
                    new TreeMap<>(),
                    new TreeMap<>(),
                    Optional.empty(),
                    Optional.empty());
            publishHalt(halt.withRecovery(halt.recovery().withStateSource(source)));
        }

        recoverDisk();
        acceptEveryPlan(Recovery::resumeTasks);

        assertNextTotal(101);
    }

    @Test
    void setAsideKeepsTheOnlyStateThatCoversTheResults() {
        isLibraryJob = true;
        processPayment("lost", 1);
        changelog.truncateTo(keptEndOffset);
        publishHaltForLostCommits();

        assertThat(createProcess().runAction(RecoveryTestBase::setCopiesAside)).isTrue();
        recoverDisk();
        acceptEveryPlan(Recovery::resumeTasks);

        assertNextTotal(101);
    }

    @Test
    void disksWithEqualContentDoNotReplaceEachOther() {
        StateDisk first = machine.getDisk().copy(2);
        commitProgress(progress -> progress);
        runWorker();
        StateDisk second = machine.getDisk().copy(3);
        deleteChangelogRecords();
        machine.replaceDisk(first);
        recoverDisk();
        long endOffset = changelog.getOffsets().end();

        machine.replaceDisk(second);
        recoverDisk();

        assertThat(changelog.getOffsets().end()).isEqualTo(endOffset);
    }

    @Test
    void resultsOfALaterHistoryDoNotCoverTheLostTailThatADiskHasRead() {
        SimulatedPartition payments = environment.getPartition(input, 0);
        long inputOffset = payments.getOffsets().end();
        long outputOffset = output.getOffsets().end();
        StateDisk older = machine.getDisk().copy(2);
        processPayment("lost", 1);
        StateDisk fork = machine.getDisk().copy(3);
        payments.truncateTo(inputOffset);
        output.truncateTo(outputOffset);
        changelog.truncateTo(keptEndOffset);
        environment.cluster().getGroupOffsets().clear();
        machine.replaceDisk(older);
        processPayment("replacement", 10);
        recreateTopic(changelog.getName().topic());
        machine.replaceDisk(fork);
        recoverDisk();

        assertThat(acceptEveryPlan(Recovery::resumeTasks))
                .filteredOn(loss -> loss.kind() == Loss.Kind.MISSING_RESULTS)
                .flatExtracting(Loss::inputs)
                .contains(new InputRange(input, 0, inputOffset, inputOffset + 1));
    }

    @Test
    void hangingTransactionIsEndedInAnOutputThatOnlyADiskNames() {
        processPayment("hanging", 1);
        var unused = output.loseLastMarker();
        changelog.truncateTo(0);
        recreateTopic(environment.getTopics().getControl().topic());
        environment.cluster().expireTransactionalIds();

        recoverDisk();

        assertThat(output.getLastStableOffset()).isEqualTo(output.getOffsets().end());
    }

    @Test
    void moveThatIsInterruptedBeforeItsCommitIsComparedWithTheResultsAgain() {
        SimulatedPartition payments = environment.getPartition(input, 0);
        StateDisk older = machine.getDisk().copy(2);
        processPayment("expired", 1);
        long startOffset = payments.getOffsets().end();
        processPayment("retained", 10);
        payments.deleteBefore(startOffset);
        changelog.truncateTo(keptEndOffset);
        machine.replaceDisk(older);
        publishHaltForLostCommits();
        for (long pauseCount = 0; !readPublishedHalt().hasNote(HaltNote.MOVED); pauseCount++) {
            RecoverProcess process = createProcess();
            process.scheduleCrash(pauseCount);
            try {
                assertThat(process.runCommand(acceptedHashes, Recovery::resumeTasks))
                        .isFalse();
            } catch (AcceptanceRequiredException e) {
                acceptedHashes.add(e.getPlan().computeHash());
            }
        }
        acceptedHashes.clear();

        assertThat(acceptEveryPlan(Recovery::resumeTasks))
                .extracting(Loss::kind)
                .contains(Loss.Kind.REPEATED_RESULTS);
    }

    /** The search for the last commit reads further back after each command's barrier. */
    @Test
    void reseedThatIsInterruptedAfterItsCommitDeletesTheEarlierRecords() {
        changelog.truncateTo(0);
        environment
                .cluster()
                .append(new ProducerRecord<>(
                        changelog.getName().topic(), 0, null, DamageGenerator.FOREIGN_TEXT.getBytes(UTF_8)));
        var aborted = environment.cluster().beginTransaction();
        for (int index = 0; index < 100; index++) {
            aborted.append(new ProducerRecord<>(changelog.getName().topic(), 0, null, new byte[1]));
        }
        aborted.abort();
        publishHaltForLostCommits();
        AtomicBoolean interruptsDeletion = new AtomicBoolean(true);
        environment.cluster().addListener(new SimulatedCluster.Listener() {
            @Override
            public void onCommit(UUID sessionId, List<ConsumerRecord<byte[], byte[]>> records) {}

            @Override
            public void beforeDeletion(SimulatedPartition partition, long endOffset) {
                if (interruptsDeletion.get()) {
                    throw new IllegalStateException("the command is interrupted");
                }
            }
        });
        assertThatThrownBy(() -> createProcess()
                        .runCommand(acceptedHashes, recovery -> recovery.recoverDisk(StateDisk.DIRECTORY)))
                .hasStackTraceContaining("the command is interrupted");
        interruptsDeletion.set(false);
        assertThat(changelog.getOffsets().start()).isZero();

        recoverDisk();

        assertThat(acceptEveryPlan(Recovery::resumeTasks)).isEmpty();
        assertThat(changelog.getOffsets().start()).isPositive();
    }

    @Test
    void resumeCommitsTheIdOfARecreatedInputWhoseStartIsThePosition() {
        recreateTopic(getImportTopic());
        acceptEveryPlan(Recovery::pinTopics);
        changelog.truncateTo(keptEndOffset);

        acceptEveryPlan(Recovery::resumeTasks);

        assertNextTotal(100);
    }

    @Test
    void repinHaltsATaskThatCanHaveLostEveryCommit() {
        changelog.truncateTo(0);
        recreateTopic(getImportTopic());

        acceptEveryPlan(Recovery::pinTopics);

        assertThat(environment.readHalts()).containsKey(0);
    }

    @Test
    void repairWritesNoResultAfterALaterOne() {
        long outputOffset = output.getOffsets().end();
        environment
                .cluster()
                .getTransactionLog()
                .tearTransaction(new SimulatedTransactionLog.Conflict(true, output.getName()::equals));
        appendPayment("torn", 1);
        machine.setEnabled(true);
        assertThat(scheduler.runUntil(
                        () -> output.listBatchHeaders(outputOffset).stream().anyMatch(BatchHeader::isMarker), 20_000))
                .isTrue();
        machine.setEnabled(false);
        fleet.crashAll(false);
        runFor(1_000);
        long changelogEnd = changelog.getOffsets().end();
        long outputEnd = output.getOffsets().end();
        assertThat(runWorker()).as("results of the first repair").hasSize(1);
        changelog.truncateTo(changelogEnd);
        output.truncateTo(outputEnd);
        var later = environment.cluster().beginTransaction();
        later.append(new ProducerRecord<>(output.getName().topic(), 0, MERCHANT, new byte[1]));
        later.commit();
        publishHaltForLostCommits();

        runAction(log -> CompleteTransaction.commitRemainders(log, PARTITIONS));

        assertThat(output.readCommitted(outputOffset)).hasSize(1);
        acceptEveryPlan(Recovery::resumeTasks);
        assertThat(runWorker()).as("results after the rewind").hasSize(1);
    }

    @Test
    void abortedResultOfAFormerInputIsPrintedAsMissing() {
        processPayment("aborted", 1);
        output.loseLastMarker().run();
        ConsumerRecord<byte[], byte[]> aborted = output.readUncommitted(0).stream()
                .reduce((earlier, later) -> later)
                .orElseThrow();
        long inputEnd = environment.getPartition(input, 0).getOffsets().end();
        String later =
                new String(aborted.value(), UTF_8).replace("\"offset\":" + (inputEnd - 1), "\"offset\":" + inputEnd);
        environment.cluster().append(new ProducerRecord<>(aborted.topic(), 0, aborted.key(), later.getBytes(UTF_8)));
        recreateTopic(input);
        recreateTopic(changelog.getName().topic());
        recoverDisk();

        assertThat(acceptEveryPlan(Recovery::resumeTasks))
                .anyMatch(loss -> loss.kind() == Loss.Kind.MISSING_RESULTS
                        && loss.inputs().contains(new InputRange(input, 0, inputEnd - 1, inputEnd)));
    }

    @Test
    void lossWhoseStartIsDeletedHasNoRangeAfterALostInputTail() {
        SimulatedPartition payments = environment.getPartition(input, 0);
        long inputOffset = payments.getOffsets().end();
        long outputOffset = output.getOffsets().end();
        processPayment("first", 1);
        processPayment("second", 1);
        payments.truncateTo(inputOffset);
        acceptEveryPlan(Recovery::resumeTasks);
        runWorker();
        deleteChangelogRecords();
        recoverDisk();
        acceptEveryPlan(Recovery::resumeTasks);
        processPayment("replacement", 1);
        output.truncateTo(outputOffset);
        publishHalt();

        assertThat(acceptEveryPlan(Recovery::resumeTasks))
                .anyMatch(loss -> loss.kind() == Loss.Kind.MISSING_RESULTS
                        && loss.inputs().stream().allMatch(range -> range.endOffset() >= inputOffset + 2));
    }

    @Test
    void taskRunsAtTheLevelOfItsLastCommit() {
        deleteLevelRecord();

        processPayment("next", 1);

        assertThat(ControlAttributes.getLevelNumber(readDiskCommit())).isEqualTo(FeatureLevel.LATEST.getNumber());
    }

    @Test
    void recoveryRestoresTheLevelOfTheLastCommits() {
        SimulatedPartition control = deleteLevelRecord();

        acceptEveryPlan(Recovery::resumeTasks);

        assertThat(control.readCommitted(0))
                .filteredOn(record -> record.value() != null)
                .extracting(record -> ControlCodec.decodeValue(record.value()))
                .contains(new ControlRecord.Level(FeatureLevel.LATEST));
    }

    @Test
    void copyWithLostImportsOfARunningTaskIsSetAsideAfterAnAcceptance() {
        importTotal(1);
        runWorker();
        StateDisk missed = machine.getDisk().copy(2);
        environment.getPartition(getImportTopic(), 0).truncateTo(0);
        changelog.truncateTo(keptEndOffset);
        machine.replaceDisk(StateDisk.createEmpty(3));
        publishHaltForLostCommits();
        acceptEveryPlan(Recovery::resumeTasks);
        processPayment("later", 10);
        machine.replaceDisk(missed);

        assertThat(acceptEveryPlan(recovery ->
                        assertThat(recovery.recoverDisk(StateDisk.DIRECTORY)).isTrue()))
                .extracting(Loss::kind)
                .contains(Loss.Kind.MISSING_IMPORTS);
    }

    @Test
    void replayAfterAnImportOfTotalsFindsAPaymentWithAnotherAmount() {
        StateDisk older = machine.getDisk().copy(2);
        SimulatedPartition payments = environment.getPartition(input, 0);
        long inputOffset = payments.getOffsets().end();
        importTotal(500);
        runWorker();
        assertThat(processPayment("replaced", 10)).singleElement().asString().contains("\"total_minor\":510,");
        payments.truncateTo(inputOffset);
        appendPayment("replaced", 99);
        changelog.truncateTo(keptEndOffset);
        machine.replaceDisk(older);
        publishHaltForLostCommits();

        assertThat(acceptEveryPlan(Recovery::resumeTasks)).isEmpty();
        assertThat(processPayment("next", 100))
                .as("results after a replay with another amount")
                .isEmpty();

        assertThat(acceptEveryPlan(Recovery::resumeTasks)).isNotEmpty();
    }

    @Test
    void replayAfterAnImportOfTotalsNeedsNoAcceptanceIfTheElectionFollowsItsInput() {
        StateDisk older = machine.getDisk().copy(2);
        importTotal(500);
        runWorker();
        assertThat(processPayment("kept", 10)).singleElement().asString().contains("\"total_minor\":510,");
        environment.getPartition(input, 0).electLeader();
        changelog.truncateTo(keptEndOffset);
        machine.replaceDisk(older);
        publishHaltForLostCommits();

        assertThat(acceptEveryPlan(Recovery::resumeTasks)).isEmpty();

        assertThat(processPayment("next", 100)).singleElement().asString().contains("\"total_minor\":610,");
    }

    /** The hold keeps the coordinator from raising the level. */
    private SimulatedPartition deleteLevelRecord() {
        SimulatedPartition control =
                environment.cluster().getPartition(environment.getTopics().getControl());
        control.deleteBefore(control.readCommitted(0).stream()
                        .filter(record -> record.value() != null
                                && ControlCodec.decodeValue(record.value()) instanceof ControlRecord.Level)
                        .mapToLong(ConsumerRecord::offset)
                        .max()
                        .orElseThrow()
                + 1);
        ControlWriter writer = new ControlWriter(environment.cluster().connect(), control.getName());
        var unusedLevel = writer.append(new ControlRecord.Level(FeatureLevel.MINIMUM));
        var unusedHold = writer.append(new ControlRecord.LevelHold());
        runFor(1_000);
        return control;
    }

    private void publishHaltForLostCommits() {
        publishHalt(new ControlRecord.Halt(0, "a worker's finding").withNotes(Set.of(HaltNote.DIVERGED)));
    }

    private void recoverDisk() {
        acceptEveryPlan(recovery -> recovery.recoverDisk(StateDisk.DIRECTORY));
    }
}
