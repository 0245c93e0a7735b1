package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.execution.HandoverState;
import dev.attest.log.InputGaps;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.Repin;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import java.util.Map;
import org.junit.jupiter.api.Test;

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
}
