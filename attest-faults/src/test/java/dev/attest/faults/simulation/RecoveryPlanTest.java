package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.attest.control.ControlReader;
import dev.attest.control.ControlRecord;
import dev.attest.control.HaltCause;
import dev.attest.control.HaltNote;
import dev.attest.control.InputRange;
import dev.attest.execution.ReplayExpectation;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.plan.AcceptanceRequiredException;
import dev.attest.plan.Loss;
import dev.attest.plan.Plan;
import dev.attest.program.EventTimeState;
import dev.attest.program.LogicalTime;
import dev.attest.program.StageKey;
import dev.attest.recovery.ChangelogSource;
import dev.attest.recovery.Recovery;
import dev.attest.recovery.ResultPolicy;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.store.InputProgress;
import dev.attest.testkit.simulation.Route;
import dev.attest.testkit.simulation.SimulatedLog;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The plans of {@code attest recover apply}. Each command is killed at random steps, and repeated. */
class RecoveryPlanTest extends PlanTestBase {
    @Test
    void lostTailOfTheOutputIsWrittenAgainWithoutAcceptance() {
        long outputOffset = output.getOffsets().end();
        List<String> lost = processPayment("lost", 1);
        output.truncateTo(outputOffset);
        runUntilHalt(HaltCause.LostResults.class);

        runWithCrashes(Recovery::resumeTasks);

        assertThat(runWorker()).isEqualTo(lost);
        assertNextTotal(101);
    }

    @Test
    void abortedResultsOfALostCommitArePrintedAsMissing() {
        long inputOffset = getInputEnd();
        var election = environment.cluster().getTransactionLog().withholdMarkers(output.getName()::equals);
        machine.setEnabled(true);
        runFor(10_000);
        appendPayment("aborted", 1);
        runFor(500);
        appendPayment("later", 10);
        stopWorker();
        election.getNow(null).run();
        runFor(20_000);
        changelog.truncateTo(keptEndOffset);
        runUntilHalt(HaltCause.LostCommits.class);

        runWithCrashes(recovery -> recovery.recoverDisk(StateDisk.DIRECTORY));

        acceptLoss(Loss.Kind.MISSING_RESULTS, inputOffset, inputOffset + 1);
        assertNextTotal(111);
    }

    @Test
    void resultsOfTheFirstCommitAreWrittenAgain() {
        List<String> lost = readResults(0);
        output.truncateTo(0);
        runUntilHalt(HaltCause.LostResults.class);

        runWithCrashes(Recovery::resumeTasks);

        assertThat(runWorker()).as("results of the first commit").isEqualTo(lost);
    }

    @Test
    void laterResultsRepeatOnlyAfterTheHashOfTheirPlanIsAccepted() {
        long inputOffset = getInputEnd();
        List<String> expected = loseResultBeforeALaterOne();
        long changelogEnd = changelog.getOffsets().end();

        acceptedHashes.add("0123456789abcdef");
        Plan plan = requireAcceptance();
        assertLoss(plan, Loss.Kind.REPEATED_RESULTS, inputOffset, inputOffset + 2);
        assertThat(changelog.getOffsets().end()).isEqualTo(changelogEnd);
        appendPayment("third", 100);
        runFor(60_000);
        acceptedHashes.add(plan.computeHash());
        runWithCrashes(Recovery::resumeTasks);

        assertThat(runWorker())
                .hasSize(3)
                .startsWith(expected.toArray(String[]::new))
                .last()
                .asString()
                .contains("\"total_minor\":111,");
    }

    @Test
    void acceptedHashDoesNotCoverAnotherLoss() {
        loseResultBeforeALaterOne();
        acceptedHashes.add(requireAcceptance().computeHash());

        environment.getPartition(input, 0).deleteBefore(getInputEnd());

        assertThat(requireAcceptance().computeHash()).isNotIn(acceptedHashes);
    }

    @Test
    void lostResultsWhoseInputHasExpiredStayMissingAfterAcceptance() {
        long inputOffset = getInputEnd();
        long outputOffset = output.getOffsets().end();
        processPayment("lost", 1);
        output.truncateTo(outputOffset);
        environment.getPartition(input, 0).deleteBefore(getInputEnd());
        runUntilHalt(HaltCause.LostResults.class);

        acceptLoss(Loss.Kind.MISSING_RESULTS, inputOffset, inputOffset + 1);

        assertNextTotal(101);
    }

    @Test
    void partlyLostTransactionIsAbortedAndWrittenAgain() {
        long outputOffset = output.getOffsets().end();
        appendPayment("kept", 1);
        List<String> expected = processPayment("lost", 10);
        output.truncateTo(outputOffset + 1);
        runUntilHalt(HaltCause.LostResults.class);

        runWithCrashes(Recovery::resumeTasks);
        runWorker();

        assertThat(readResults(outputOffset)).isEqualTo(expected);
        assertNextTotal(111);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hangingOutputTransactionWithoutItsCommitIsAborted(boolean isTransactionalIdLost) {
        StateDisk older = machine.getDisk().copy(2);
        long groupEnd = environment.cluster().getOffsetLog().getEndOffset();
        long outputOffset = output.getOffsets().end();
        List<String> expected = processPayment("hanging", 1);
        var unused = output.loseLastMarker();
        changelog.truncateTo(keptEndOffset);
        environment.cluster().getOffsetLog().truncateTo(groupEnd);
        machine.replaceDisk(older);
        if (isTransactionalIdLost) {
            environment.cluster().expireTransactionalIds();
        }
        runUntilHalt(HaltCause.OpenTransaction.class);

        runWithCrashes(Recovery::resumeTasks);
        runWorker();

        assertThat(readResults(outputOffset)).isEqualTo(expected);
        assertNextTotal(101);
    }

    @Test
    void lostChangelogMarkerIsNamedByResumeAndRepairedByTheDefaultPlan() {
        processPayment("first", 1);
        var unused = changelog.loseLastMarker();
        runUntilHalt(HaltCause.OpenTransaction.class);

        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask))
                .hasMessageContainingAll(changelog.getName() + " has lost the marker", "recover apply");
        recoverDiskAndResume();

        assertNextTotal(101);
    }

    @Test
    void lostCommitsAreRestoredFromTheDisk() {
        processPayment("first", 1);
        changelog.truncateTo(keptEndOffset);
        runUntilHalt(HaltCause.LostCommits.class);

        recoverDiskAndResume();

        assertNextTotal(101);
    }

    @Test
    void recreatedChangelogNeedsADiskOrAnAcceptance() {
        processPayment("first", 1);
        recreateTopic(changelog.getName().topic());

        assertThat(requireAcceptance().losses()).extracting(Loss::kind).contains(Loss.Kind.REPEATED_RESULTS);
        recoverDiskAndResume();

        assertNextTotal(101);
    }

    @Test
    void expiredInputIsPrintedBeforeItIsSkipped() {
        long inputOffset = getInputEnd();
        appendPayment("expired", 1);
        environment.getPartition(input, 0).deleteBefore(getInputEnd());
        runUntilHalt(HaltCause.class);

        acceptLoss(Loss.Kind.MISSING_RESULTS, inputOffset, inputOffset + 1);

        assertNextTotal(100);
    }

    @Test
    void lostResultsOfATaskThatIsNotHaltedYetAreWrittenAgain() {
        long outputOffset = output.getOffsets().end();
        List<String> lost = processPayment("lost", 1);
        output.truncateTo(outputOffset);

        runWithCrashes(Recovery::resumeTasks);

        assertThat(runWorker()).isEqualTo(lost);
        assertNextTotal(101);
    }

    @Test
    void resultsOfARecreatedOutputArePrintedAsMissing() {
        recreateTopic(output.getName().topic());
        output = environment.getPartition(output.getName().topic(), 0);

        acceptLoss(Loss.Kind.MISSING_RESULTS, 0, getInputEnd());

        assertNextTotal(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inputThatIsLostTogetherWithItsCommitsIsPrinted(boolean hasDisk) {
        long inputOffset = getInputEnd();
        long outputOffset = output.getOffsets().end();
        processPayment("lost", 1);
        environment.getPartition(input, 0).truncateTo(inputOffset);
        output.truncateTo(outputOffset);
        changelog.truncateTo(keptEndOffset);
        RecoverProcess process = createProcess();
        process.setPublishedOffsets(Map.of(new TopicPartition(input, 0), inputOffset + 1));
        Consumer<Recovery> command =
                hasDisk ? recovery -> recovery.recoverDisk(StateDisk.DIRECTORY) : Recovery::resumeTasks;

        var failure = catchThrowableOfType(
                AcceptanceRequiredException.class, () -> process.runCommand(acceptedHashes, command));

        assertThat(failure).as("the request for an acceptance").isNotNull();
        assertLoss(failure.getPlan(), Loss.Kind.INCOMPLETE_STATE, inputOffset, inputOffset + 1);
    }

    @Test
    void healthyApplicationHasAnEmptyPlan() {
        processPayment("first", 1);
        List<Long> endOffsets = listEndOffsets();

        assertThat(createProcess().runCommand(acceptedHashes, recovery -> {
                    assertThat(recovery.recoverDisk(StateDisk.DIRECTORY)).isTrue();
                    recovery.resumeTasks();
                }))
                .isTrue();

        assertThat(listEndOffsets()).isEqualTo(endOffsets);
    }

    @Test
    void dryRunRestoresNoMarker() {
        processPayment("first", 1);
        var unused = output.loseLastMarker();
        publishHalt();
        List<Long> endOffsets = listEndOffsets();

        Recovery recovery =
                new Recovery(createProcess(), Set.of(), List.of(), ResultPolicy.EXACT, /* isDryRun= */ true);
        recovery.apply(RecoveryTestBase::resumeTask);
        runFor(1_000);

        assertThat(recovery.hasSteps()).isTrue();
        assertThat(listEndOffsets()).isEqualTo(endOffsets);
    }

    @Test
    void lostResultsAreWrittenAgainAfterAReseed() {
        List<String> expected = loseResultBeforeALaterOne();
        runAction(RecoveryTestBase::reseedTask);

        acceptedHashes.add(requireAcceptance().computeHash());
        runWithCrashes(Recovery::resumeTasks);

        assertThat(runWorker()).isEqualTo(expected);
    }

    @Test
    void lostResultsArePrintedAfterTheChangelogIsRecreated() {
        long inputOffset = getInputEnd();
        loseResultBeforeALaterOne();
        recreateTopic(changelog.getName().topic());
        runWithCrashes(recovery -> recovery.recoverDisk(StateDisk.DIRECTORY));

        acceptLoss(Loss.Kind.MISSING_RESULTS, inputOffset, inputOffset + 1);

        assertNextTotal(111);
    }

    @Test
    void resultsFromBeforeAReseedAreStillAudited() {
        long outputOffset = output.getOffsets().end();
        processPayment("first", 1);
        publishHalt();
        runAction(RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::resumeTask);

        output.truncateTo(outputOffset);

        runUntilHalt(HaltCause.LostResults.class);
    }

    @Test
    void rewindThatMovesImportedIdsBeforeAPaymentIsPrinted() {
        long outputOffset = output.getOffsets().end();
        processPayment("lost", 1);
        importId("lost", streamTimeMs);
        runWorker();
        output.truncateTo(outputOffset);

        assertThat(requireAcceptance().losses()).extracting(Loss::kind).containsExactly(Loss.Kind.INCOMPLETE_STATE);
    }

    @Test
    void lostCommitsThatOnlyTheResultsShowAreReplayed() {
        StateDisk older = machine.getDisk().copy(2);
        long groupEnd = environment.cluster().getOffsetLog().getEndOffset();
        processPayment("first", 1);
        changelog.truncateTo(keptEndOffset);
        environment.cluster().getOffsetLog().truncateTo(groupEnd);
        machine.replaceDisk(older);
        publishHalt();

        runWithCrashes(Recovery::resumeTasks);

        assertNextTotal(101);
    }

    @Test
    void lostCommitsAreReplayedAlthoughARepinCommitsFirst() {
        StateDisk older = machine.getDisk().copy(2);
        long groupEnd = environment.cluster().getOffsetLog().getEndOffset();
        processPayment("first", 1);
        changelog.truncateTo(keptEndOffset);
        environment.cluster().getOffsetLog().truncateTo(groupEnd);
        machine.replaceDisk(older);
        recreateTopic(getImportTopic());

        acceptEveryPlan(Recovery::resumeTasks);

        assertNextTotal(101);
    }

    @Test
    void taskWithoutAnyStateStartsAgainAfterAnAcceptance() {
        deleteChangelogRecords();
        machine.replaceDisk(StateDisk.createEmpty(1));

        assertThat(acceptEveryPlan(Recovery::resumeTasks))
                .extracting(Loss::kind)
                .contains(Loss.Kind.INCOMPLETE_STATE);

        assertNextTotal(100);
    }

    @Test
    void diskThatIsBehindATruncatedChangelogIsTheLastResort() {
        StateDisk older = machine.getDisk().copy(2);
        processPayment("first", 1);
        long lastOffset = changelog.getOffsets().end();
        processPayment("second", 10);
        changelog.deleteBefore(lastOffset);
        machine.replaceDisk(older);

        assertThat(acceptEveryPlan(recovery -> recovery.recoverDisk(StateDisk.DIRECTORY)))
                .extracting(Loss::kind)
                .containsExactly(Loss.Kind.INCOMPLETE_STATE);
        runWithCrashes(Recovery::resumeTasks);

        assertNextTotal(111);
    }

    @Test
    void resultThatIsMissingBeforeALaterOneIsPrintedWithoutAnyHistory() {
        long inputOffset = getInputEnd();
        loseResultBeforeALaterOne();
        publishHalt();
        recreateTopic(changelog.getName().topic());
        runWithCrashes(recovery -> recovery.recoverDisk(StateDisk.DIRECTORY));

        acceptLoss(Loss.Kind.MISSING_RESULTS, inputOffset, inputOffset + 1);
    }

    @Test
    void resultsOfLostCommitsInARecreatedOutputArePrintedAsRepeats() {
        StateDisk older = machine.getDisk().copy(2);
        processPayment("first", 1);
        recreateTopic(changelog.getName().topic());
        recreateTopic(output.getName().topic());
        machine.replaceDisk(older);
        acceptEveryPlan(recovery -> recovery.recoverDisk(StateDisk.DIRECTORY));

        assertThat(acceptEveryPlan(Recovery::resumeTasks))
                .extracting(Loss::kind)
                .contains(Loss.Kind.REPEATED_RESULTS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recreatedOutputOfATaskWithoutACommitLeavesItsResultsUnverified(boolean isTrimmed) {
        if (isTrimmed) {
            changelog.deleteBefore(changelog.getOffsets().end());
        } else {
            changelog.truncateTo(0);
        }
        recreateTopic(output.getName().topic());

        assertThat(acceptEveryPlan(Recovery::pinTopics)).extracting(Loss::kind).contains(Loss.Kind.UNVERIFIED_RESULTS);
    }

    @Test
    void lostCommitsLeaveTheResultsUnverifiedIfNothingIdentifiesTheOutput() {
        commitProgress(progress -> progress.withAttributes(new TreeMap<>()));
        changelog.electLeader();
        recreateTopic(output.getName().topic());
        recreateTopic(environment.getTopics().getControl().topic());

        assertThat(acceptEveryPlan(Recovery::pinTopics)).extracting(Loss::kind).contains(Loss.Kind.UNVERIFIED_RESULTS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void expiredRecordsThatReplacedALostTailArePrinted(boolean isImport) {
        SimulatedPartition partition = environment.getPartition(isImport ? getImportTopic() : input, 0);
        Consumer<String> appendRecord = id -> {
            if (isImport) {
                importId(id, streamTimeMs);
            } else {
                appendPayment(id, 1);
            }
        };
        long endOffset = partition.getOffsets().end();
        List.of("first", "second", "third").forEach(appendRecord);
        runWorker();
        partition.truncateTo(endOffset);
        appendRecord.accept("unread");
        partition.deleteBefore(endOffset + 1);

        assertThat(acceptEveryPlan(Recovery::resumeTasks))
                .extracting(Loss::kind)
                .contains(Loss.Kind.MISSING_RESULTS);
    }

    @Test
    void controlReaderCatchesUpWithATopicThatIsRecreatedBeforeItsFirstFetch() {
        TopicPartition control = environment.getTopics().getControl();
        SimulatedLog log = environment.cluster().connect();
        log.getConnection().setRoutesDown(new Route(Route.Kind.FETCH, control)::equals);
        BlockingScheduling scheduling = createProcess().getScheduling();
        try (ControlReader reader = new ControlReader(log, control, scheduling)) {
            reader.poll(task -> {});
            runFor(1_000);
            recreateTopic(control.topic());
            log.getConnection().setRoutesDown(route -> false);

            assertThatCode(() -> scheduling.waitUntil("the end of " + control, () -> {
                        reader.poll(task -> {});
                        return reader.isCaughtUp();
                    }))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void unauditedResultsOfAFormerOutputAreNotLostAgainAtAnElection() {
        processPaymentAndCrash("former");
        recreateTopic(output.getName().topic());
        output = environment.getPartition(output.getName().topic(), 0);
        acceptEveryPlan(Recovery::resumeTasks);
        processPaymentAndCrash("current");
        long endOffset = output.getOffsets().end();
        environment.cluster().append(new ProducerRecord<>(output.getName().topic(), 0, null, new byte[1]));
        runWorker();

        output.truncateTo(endOffset);

        assertNextTotal(102);
    }

    @Test
    void resumeClosesTheAuditOfEarlierTransactions() {
        processPaymentAndCrash("unaudited");
        long endOffset = changelog.getOffsets().end();
        publishHalt();

        runWithCrashes(Recovery::resumeTasks);

        // Otherwise each owner would again find an aborted commit that the recovery has left before the rebuild start.
        assertThat(changelog.readCommitted(endOffset))
                .extracting(record -> record.key())
                .contains("audit".getBytes(UTF_8));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterLossOfReplayedResultsIsPrinted(boolean hasLaterResult) {
        StateDisk older = machine.getDisk().copy(2);
        long inputOffset = getInputEnd();
        long outputOffset = output.getOffsets().end();
        processPayment("replayed", 1);
        changelog.truncateTo(keptEndOffset);
        machine.replaceDisk(older);
        runWithCrashes(Recovery::resumeTasks);
        assertThat(runWorker()).isEmpty();
        if (hasLaterResult) {
            processPayment("later", 10);
        }

        output.truncateTo(outputOffset);

        runUntilHalt(HaltCause.LostResults.class);
        assertThat(acceptEveryPlan(Recovery::resumeTasks))
                .filteredOn(loss -> loss.kind() == Loss.Kind.MISSING_RESULTS)
                .anyMatch(loss -> loss.inputs().stream().allMatch(range -> range.startOffset() <= inputOffset));
        assertNextTotal(hasLaterResult ? 111 : 101);
    }

    @Test
    void differingReplayIsAcceptedInsteadOfRepeated() {
        importTotal(1_000);
        runWorker();
        processPayment("first", 1);
        environment.getPartition(getImportTopic(), 0).loseTail(0);
        changelog.truncateTo(keptEndOffset);
        machine.replaceDisk(StateDisk.createEmpty(2));
        acceptEveryPlan(Recovery::resumeTasks);
        runUntilHalt(HaltCause.DifferingReplay.class);

        assertThat(acceptEveryPlan(Recovery::resumeTasks))
                .singleElement()
                .satisfies(loss -> assertThat(loss.description()).contains("run 'attest recover resume'"));

        assertNextTotal(101);
    }

    @Test
    void reseedOfTheLoggedStateKeepsTheEvidenceOfLostCommits() {
        StateDisk older = machine.getDisk().copy(2);
        processPayment("lost", 1);
        changelog.truncateTo(keptEndOffset);
        machine.replaceDisk(older);
        publishHalt();

        runAction(RecoveryTestBase::reseedTask);

        assertThat(readPublishedHalt().recovery().notes()).contains(HaltNote.DIVERGED);
    }

    @Test
    void rewindDoesNotPassTheRecreationOfTheOutput() {
        recreateTopic(output.getName().topic());
        output = environment.getPartition(output.getName().topic(), 0);
        acceptEveryPlan(Recovery::resumeTasks);
        processPaymentAndCrash("lost");
        List<String> lost = readResults(0);
        output.truncateTo(0);

        runWithCrashes(Recovery::resumeTasks);

        assertThat(runWorker()).isEqualTo(lost);
    }

    @Test
    void openTransactionOfASessionWithoutAClaimIsFencedByANamedAction() {
        SimulatedPartition control =
                environment.cluster().getPartition(environment.getTopics().getControl());
        long controlEnd = control.getOffsets().end();
        environment.cluster().setTransactionTimeoutMs(900_000);
        machine.setEnabled(true);
        runFor(5_000);

        appendPayment("open", 1);
        assertThat(scheduler.runUntil(
                        () -> changelog.getLastStableOffset()
                                < changelog.getOffsets().end(),
                        20_000))
                .isTrue();
        machine.setEnabled(false);
        fleet.crashAll(false);
        control.truncateTo(controlEnd);
        publishHalt();

        runAction(RecoveryTestBase::resumeTask);

        assertThat(changelog.getLastStableOffset())
                .isEqualTo(changelog.getOffsets().end());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inputWithoutAPositionGetsNoExpectation(boolean hasUnreadTakeover) {
        commitProgress(progress -> InputProgress.INITIAL);
        recreateTopic(output.getName().topic());
        importTotal(1);
        if (hasUnreadTakeover) {
            appendFinalHandover(0, 0);
        }
        publishHalt(new ControlRecord.Halt(0, "a worker's finding").withNotes(Set.of(HaltNote.DIVERGED)));

        acceptEveryPlan(Recovery::resumeTasks);

        try (ChangelogSource source = createProcess().openChangelog()) {
            assertThat(ReplayExpectation.isPending(
                            source.findLastCommit(0).record().getHeader().progress()))
                    .isFalse();
        }
    }

    @Test
    void resultsOfWaitingStageRecordsAreLostWithTheirOutput() {
        long readEnd = getInputEnd() + 5;
        var range = new EventTimeState.ReadRange(new UUID(1, 1), getInputEnd(), readEnd, -1, StageKey.MIN);
        var state = new EventTimeState(
                Map.of(), Map.of(), Map.of(input, new EventTimeState.Stage(LogicalTime.MIN, range)), LogicalTime.MIN);
        commitProgress(progress -> {
            SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
            state.saveAttribute(attributes);
            return progress.withAttributes(attributes);
        });
        recreateTopic(output.getName().topic());

        assertLoss(requireAcceptance(), Loss.Kind.MISSING_RESULTS, 0, readEnd);
    }

    @Test
    void taskWithABrokenChainAndNoHaltIsHaltedForItsReseed() {
        processPayment("first", 1);
        changelog.truncateTo(keptEndOffset);
        commitProgress(progress -> progress);

        runWithCrashes(recovery -> recovery.recoverDisk(StateDisk.DIRECTORY));

        assertThat(readPublishedHalt().cause()).isInstanceOf(HaltCause.BrokenChain.class);
        acceptEveryPlan(recovery ->
                assertThat(recovery.recoverDisk(StateDisk.DIRECTORY)).isTrue());
        runWithCrashes(Recovery::resumeTasks);
        assertNextTotal(101);
    }

    @Test
    void damagedCopyWithTheOnlyImportsIsSetAsideAfterAnAcceptance() {
        importId("lost", streamTimeMs);
        runWorker();
        environment.getPartition(getImportTopic(), 0).truncateTo(0);
        changelog.truncateTo(keptEndOffset);
        deleteChangelogRecords();
        var device = machine.getDisk().device();
        device.listFiles().stream()
                .filter(file -> file.toString().endsWith(".run"))
                .forEach(file -> {
                    byte[] content = device.readFile(file);
                    content[0] ^= 1;
                    device.writeFile(file, content);
                });

        // A repetition after a crash can already be the second run, which prints the loss.
        List<Loss> losses = new ArrayList<>();
        for (int count = 0; count < 2; count++) {
            losses.addAll(acceptEveryPlan(recovery -> recovery.recoverDisk(StateDisk.DIRECTORY)));
        }

        assertThat(losses).extracting(Loss::kind).contains(Loss.Kind.MISSING_IMPORTS);
    }

    @Test
    void hangingOutputTransactionOfAnUnknownProducerIsAbortedAfterAnAcceptance() {
        long controlEnd = environment
                .cluster()
                .getPartition(environment.getTopics().getControl())
                .getOffsets()
                .end();
        StateDisk older = machine.getDisk().copy(2);
        processPayment("hanging", 1);
        var unused = output.loseLastMarker();
        changelog.truncateTo(keptEndOffset);
        environment.cluster().getPartition(environment.getTopics().getControl()).truncateTo(controlEnd);
        environment.cluster().expireTransactionalIds();
        machine.replaceDisk(older);

        assertThat(acceptEveryPlan(Recovery::resumeTasks))
                .extracting(Loss::kind)
                .contains(Loss.Kind.ABORTED_RECORDS);

        assertThat(output.getLastStableOffset()).isEqualTo(output.getOffsets().end());
    }

    private List<Long> listEndOffsets() {
        return environment.cluster().listPartitions().stream()
                .map(partition -> partition.getOffsets().end())
                .toList();
    }

    /** Returns both results. Another producer refills the lost offsets, so that the owner commits again before its audit. */
    private List<String> loseResultBeforeALaterOne() {
        long outputOffset = output.getOffsets().end();
        appendPayment("lost", 1);
        machine.setEnabled(true);
        runFor(20_000);
        List<String> results = new ArrayList<>(readResults(outputOffset));
        output.truncateTo(outputOffset);
        for (int index = 0; index < 10; index++) {
            environment.cluster().append(new ProducerRecord<>(output.getName().topic(), 0, null, new byte[1]));
        }
        results.addAll(processPayment("later", 10));
        assertThat(results).hasSize(2);
        runUntilHalt(HaltCause.LostResults.class);
        return results;
    }

    /** Ends the worker before it has audited the result. */
    private void processPaymentAndCrash(String id) {
        long endOffset = output.getOffsets().end();
        appendPayment(id, 1);
        machine.setEnabled(true);
        assertThat(scheduler.runUntil(() -> !readResults(endOffset).isEmpty(), 20_000))
                .isTrue();
        machine.setEnabled(false);
        fleet.crashAll(false);
        runFor(1_000);
    }

    private List<String> readResults(long offset) {
        return output.readCommitted(offset).stream()
                .map(record -> new String(record.value(), UTF_8))
                .toList();
    }

    private long getInputEnd() {
        return environment.getPartition(input, 0).getOffsets().end();
    }

    private void runUntilHalt(Class<? extends HaltCause> expectedCause) {
        machine.setEnabled(true);
        runFor(70_000);
        stopWorker();
        assertThat(readPublishedHalt().cause()).isInstanceOf(expectedCause);
    }

    private Plan requireAcceptance() {
        var failure = catchThrowableOfType(
                AcceptanceRequiredException.class,
                () -> createProcess().runCommand(acceptedHashes, Recovery::resumeTasks));
        assertThat(failure).as("the request for an acceptance").isNotNull();
        return failure.getPlan();
    }

    private void acceptLoss(Loss.Kind kind, long startOffset, long endOffset) {
        Plan plan = requireAcceptance();
        assertLoss(plan, kind, startOffset, endOffset);
        acceptedHashes.add(plan.computeHash());
        runWithCrashes(Recovery::resumeTasks);
    }

    private void assertLoss(Plan plan, Loss.Kind kind, long startOffset, long endOffset) {
        assertThat(plan.losses())
                .singleElement()
                .extracting(Loss::kind, Loss::inputs)
                .containsExactly(kind, List.of(new InputRange(input, 0, startOffset, endOffset)));
    }

    private void recoverDiskAndResume() {
        runWithCrashes(recovery ->
                assertThat(recovery.recoverDisk(StateDisk.DIRECTORY)).isTrue());
        runWithCrashes(Recovery::resumeTasks);
    }
}
