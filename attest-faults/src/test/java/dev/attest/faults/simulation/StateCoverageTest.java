package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.InputRange;
import dev.attest.faults.KnownBug;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.plan.Loss;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task is reseeded from an old disk, and the input no longer has the payments that its lost commits had processed. */
class StateCoverageTest extends PlanTestBase {
    /** The later payment is another merchant's, so its replay reproduces its result. */
    @Test
    void lostTailAtThePositionIsPrintedAlthoughTheReplayMatches() {
        StateDisk disk = machine.getDisk().copy(1);
        long offset = getInput().getOffsets().end();
        replaceTail();

        assertThat(reseedFrom(disk))
                .singleElement()
                .extracting(Loss::kind, Loss::inputs)
                .containsExactly(Loss.Kind.INCOMPLETE_STATE, List.of(new InputRange(input, 0, offset, offset + 3)));
    }

    @Test
    void printedRangesCoverALostTailAboveTheLastResult() {
        StateDisk disk = machine.getDisk().copy(1);
        appendPayment("kept", 1);
        long offset = getInput().getOffsets().end();
        replaceTail();

        assertThat(reseedFrom(disk))
                .filteredOn(loss -> loss.kind() == Loss.Kind.INCOMPLETE_STATE)
                .flatMap(Loss::inputs)
                .contains(new InputRange(input, 0, offset, offset + 3));
    }

    @Test
    void lostTailWhoseResultsHaveExpiredIsPrintedWithoutARange() {
        StateDisk disk = machine.getDisk().copy(1);
        output.deleteBefore(replaceTail());

        assertUnboundedLoss(reseedFrom(disk));
    }

    @Test
    void lostTailWhoseResultsWereInAFormerOutputIsPrintedWithoutARange() {
        StateDisk disk = machine.getDisk().copy(1);
        replaceTail();
        recreateTopic(output.getName().topic());
        // No identity record then shows the recreation.
        recreateTopic(environment.getTopics().getControl().topic());
        recreateTopic(changelog.getName().topic());
        environment.cluster().getGroupOffsets().clear();
        machine.replaceDisk(disk);
        machine.setEnabled(true);
        stopWorker();

        assertUnboundedLoss(recoverTask());
    }

    @Test
    void lostReplacementOfTheTailThatTheStateHasIsPrinted() {
        long offset = getInput().getOffsets().end();
        for (int index = 0; index < 3; index++) {
            appendPayment("lost-" + index, 1);
        }
        runWorker();
        StateDisk disk = machine.getDisk().copy(1);
        getInput().truncateTo(offset);
        continueWithAnotherMerchant();
        getInput().truncateTo(offset);

        assertThat(reseedFrom(disk))
                .filteredOn(loss -> loss.kind() == Loss.Kind.INCOMPLETE_STATE)
                .flatMap(Loss::inputs)
                .contains(new InputRange(input, 0, offset, offset + 1));
    }

    @Test
    void stateThatHasTheLostTailLosesNothing() {
        for (int index = 0; index < 3; index++) {
            appendPayment("lost-" + index, 1);
        }
        runWorker();
        StateDisk disk = machine.getDisk().copy(1);
        getInput().truncateTo(getInput().getOffsets().end() - 3);
        continueWithAnotherMerchant();

        assertThat(reseedFrom(disk)).noneMatch(loss -> loss.kind() == Loss.Kind.INCOMPLETE_STATE);
        assertNextTotal(103);
    }

    @Test
    @KnownBug("losses of a complete state")
    void stateWhosePositionWasMovedBackToTheDivergenceLosesNothing() {
        appendPayment("lost", 1);
        runWorker();
        getInput().truncateTo(getInput().getOffsets().end() - 1);
        assertThat(recoverTask()).isEmpty();
        runWorker();
        StateDisk disk = machine.getDisk().copy(1);
        continueWithAnotherMerchant();

        assertThat(reseedFrom(disk)).as("losses of a complete state").isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stateWithoutAPositionCanLackTheRecordsOfARecreatedOrTrimmedInput(boolean isRecreated) {
        commitHeldInput();
        runWorker();
        assertThat(readDiskCommit().progress().positions()).doesNotContainKey(input);
        if (isRecreated) {
            recreateTopic(input);
            recreateTopic(environment.getTopics().getControl().topic());
        } else {
            getInput().deleteBefore(getInput().getOffsets().end());
        }
        output.deleteBefore(output.getOffsets().end());
        recreateTopic(changelog.getName().topic());
        recreateTopic(getImportTopic());
        machine.setEnabled(true);
        stopWorker();

        assertUnboundedLoss(recoverTask());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostImportIsPrintedAfterAResumeHasReplacedItsEvidence(boolean hasDiskALostImport) {
        SimulatedPartition imports = environment.getPartition(getImportTopic(), 0);
        long offset = imports.getOffsets().end();
        if (hasDiskALostImport) {
            importTotal(3);
            runWorker();
        }
        StateDisk disk = machine.getDisk().copy(1);
        importTotal(5);
        runWorker();
        imports.truncateTo(offset);
        assertThat(recoverTask()).isEmpty();

        assertThat(reseedFrom(disk)).singleElement().extracting(Loss::kind).isEqualTo(Loss.Kind.MISSING_IMPORTS);
    }

    @Test
    void abortedResultsOfAFormerInputArePrintedAsMissing() {
        // The printed range begins after the last result, and the random input can end without one.
        appendPayment("kept", 1);
        runWorker();
        long offset = getInput().getOffsets().end();
        var election = environment.cluster().getTransactionLog().withholdMarkers(output.getName()::equals);
        machine.setEnabled(true);
        runFor(10_000);
        appendPayment("aborted", 1);
        runFor(500);
        appendPayment("later", 10);
        stopWorker();
        election.getNow(null).run();
        runFor(20_000);
        recreateTopic(input);

        assertThat(reseedFrom(machine.getDisk().copy(1)))
                .filteredOn(loss -> loss.kind() == Loss.Kind.MISSING_RESULTS)
                .flatMap(Loss::inputs)
                .contains(new InputRange(input, 0, offset, offset + 1));
    }

    /** Lost commits can have taken over, and written their results to the former output. */
    @Test
    void stateBeforeItsCutoverCanRepeatTheResultsOfARecreatedOutput() {
        commitHeldInput();
        runWorker();
        recreateTopic(output.getName().topic());
        recreateTopic(environment.getTopics().getControl().topic());
        recreateTopic(changelog.getName().topic());
        environment.cluster().getGroupOffsets().clear();
        machine.setEnabled(true);
        stopWorker();

        assertThat(recoverTask()).extracting(Loss::kind).contains(Loss.Kind.REPEATED_RESULTS);
    }

    private static void assertUnboundedLoss(List<Loss> losses) {
        assertThat(losses)
                .filteredOn(loss -> loss.kind() == Loss.Kind.INCOMPLETE_STATE)
                .anyMatch(loss -> loss.inputs().isEmpty());
    }

    /** The input loses three processed payments, and gets one other. Returns the output's end between them. */
    private long replaceTail() {
        long offset = getInput().getOffsets().end();
        for (int index = 0; index < 3; index++) {
            appendPayment("lost-" + index, 1);
        }
        runWorker();
        long outputEnd = output.getOffsets().end();
        getInput().truncateTo(offset);
        continueWithAnotherMerchant();
        return outputEnd;
    }

    private void continueWithAnotherMerchant() {
        assertThat(recoverTask()).isEmpty();
        String value = "{\"payment_id\":\"later\",\"amount_minor\":1,\"currency\":\"EUR\"}";
        environment
                .cluster()
                .append(new ProducerRecord<>(input, 0, streamTimeMs, "other".getBytes(UTF_8), value.getBytes(UTF_8)));
        assertThat(runWorker()).hasSize(1);
    }

    private List<Loss> reseedFrom(StateDisk disk) {
        recreateTopic(changelog.getName().topic());
        environment.cluster().getGroupOffsets().clear();
        machine.replaceDisk(disk);
        return recoverTask();
    }

    /** Returns the losses that the commands have printed. */
    private List<Loss> recoverTask() {
        return acceptEveryPlan(recovery -> {
            recovery.recoverDisk(StateDisk.DIRECTORY);
            recovery.resumeTasks();
        });
    }

    private SimulatedPartition getInput() {
        return environment.getPartition(input, 0);
    }
}
