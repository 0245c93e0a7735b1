package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.execution.HandoverState;
import dev.attest.log.InputGaps;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.Recovery;
import dev.attest.recovery.Repin;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.runtime.Stall;
import dev.attest.store.InputPosition;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The offsets of a handover or of accepted gaps must not apply to other records. */
class HandoverRecoveryTest extends RecoveryTestBase {
    @Test
    void recreatedInputGetsResultsBelowTheFormerHandover() {
        commitHandover(new HandoverState(0, 100, true));
        recreateTopic(input);

        runAction(Repin::replaceIdentity);
        runAction(RecoveryTestBase::resumeTask);

        assertThat(countResultsOfOneMoreInput()).isOne();
    }

    @Test
    void inputThatLostItsTailGetsResultsBelowTheHandover() {
        commitHandover(new HandoverState(0, 100, true));
        environment.getPartition(input, 0).loseTail(0);
        publishHalt();

        runAction(log -> MoveInput.movePositions(log, PARTITIONS, Map.of(), false, ResultPolicy.EXACT));
        runAction(RecoveryTestBase::resumeTask);

        assertThat(countResultsOfOneMoreInput()).isOne();
    }

    @Test
    void blockedOutputIsReportedWhileTheTaskWaitsForItsHandover() {
        commitHeldInput();
        environment.cluster().setTransactionTimeoutMs(900_000);
        environment
                .cluster()
                .beginTransaction()
                .append(new ProducerRecord<>(environment.getTopics().outputs().get(0), 0, null, new byte[1]));
        machine.setEnabled(true);

        runFor(100_000);

        assertThat(fleet.listCopies(0).get(0).stall().cause()).isEqualTo(Stall.Cause.OPEN_OUTPUT_TRANSACTION);
    }

    @Test
    void workerDropsAHandoverThatStartsAfterItsPosition() {
        commitHandover(new HandoverState(1_000_000, 1_000_000, true));

        assertThat(countResultsOfOneMoreInput()).isOne();
        stopWorker();
        assertThat(readDiskCommit().progress().attributes()).doesNotContainKey("handover:" + input);
    }

    @Test
    void unfinishedCutoverIsNotResumedOnARecreatedInput() {
        commitHandover(new HandoverState(0, 100, false));
        recreateTopic(input);
        runAction(Repin::replaceIdentity);

        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask)).hasMessageContaining("repeat the cut-over");

        runAction(log -> Resume.clearHalts(log, PARTITIONS, REPEAT));
        assertThat(countResultsOfOneMoreInput()).isOne();
    }

    @Test
    void acceptedGapsEndWithTheirTopic() {
        commitProgress(progress -> InputGaps.acceptGaps(progress, input, 100));
        recreateTopic(input);

        runAction(Repin::replaceIdentity);
        runAction(RecoveryTestBase::resumeTask);

        assertThat(countResultsOfOneMoreInput()).isOne();
        stopWorker();
        assertThat(InputGaps.getFirstRequiredOffset(readDiskCommit().progress(), input))
                .isZero();
    }

    /** The task's results stand for those of the old system. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumeLeavesACutoverUnfinished(boolean isHeld) {
        if (isHeld) {
            commitHeldInput();
        } else {
            commitReplayStart();
        }
        reseedAndResume();

        assertThat(countResultsOfOneMoreInput()).isZero();
    }

    @Test
    void lostTakeoverRepeatsNoResult() {
        long offset = readDiskCommit().progress().positions().get(input).offset();
        commitHandover(new HandoverState(0, offset, false));
        var changelog = environment.getPartition(environment.getTopics().getChangelog(), 0);
        long keptEndOffset = changelog.getOffsets().end();
        appendFinalHandover(0, offset);
        assertThat(countResultsOfOneMoreInput()).isOne();
        stopWorker();
        changelog.loseTail(keptEndOffset);
        machine.setEnabled(true);
        stopWorker();
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);

        assertThat(countResultsOfOneMoreInput()).isOne();
    }

    @Test
    void repinPrintsThatALostTakeoverCanHaveReadTheDeletedInput() {
        commitHeldInput();
        environment.getPartition(environment.getTopics().getChangelog(), 0).electLeader();
        recreateTopic(input);

        assertThatThrownBy(() -> new RecoverProcess(environment, fleet, history, machine.getDisk())
                        .runCommand(Set.of(), Recovery::resumeTasks))
                .hasMessageContaining("the state lacks the records of the former topic");
    }

    @Test
    void heldTaskWithALostTakeoverIsRefused() {
        commitHeldInput();
        appendFinalHandover(0, 0);

        assertThatThrownBy(this::reseedAndResume).hasMessageContaining("can have taken over");
    }

    @Test
    void unreadHandoverDoesNotStartARecreatedInput() {
        commitHeldInput();
        appendFinalHandover(0, 100);
        recreateTopic(input);
        runAction(Repin::replaceIdentity);
        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask)).hasMessageContaining("unread handover");

        long endOffset =
                environment.getPartition(getImportTopic(), 0).getOffsets().end();
        runAction(log -> MoveInput.movePositions(log, PARTITIONS, Map.of(getImportTopic(), endOffset), false, SKIP));
        runAction(RecoveryTestBase::resumeTask);
        appendFinalHandover(0, 0);

        assertThat(countResultsOfOneMoreInput()).isOne();
    }

    private void commitReplayStart() {
        commitProgress(progress -> {
            var positions = new TreeMap<>(progress.positions());
            positions.put(input, new InputPosition(0, -1));
            return new HandoverState(0, 0, false).replaceAttribute(progress.withPositions(positions), input);
        });
    }

    private void reseedAndResume() {
        publishHalt();
        runAction(RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::resumeTask);
    }
}
