package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.recovery.Repin;
import dev.attest.recovery.Reseed;
import dev.attest.recovery.Resume;
import org.junit.jupiter.api.Test;

/** The changelog has lost every commit of a recreated input, and the output the last result. */
class RewindTopicIdTest extends PaymentRecoveryTestBase {
    @Test
    void commitOfTheFormerTopicIsNoRewindTarget() {
        long formerOffset = readDiskCommit().progress().positions().get(input).offset();
        recreateTopic(input);
        runAction(Repin::replaceIdentity);
        runAction(RecoveryTestBase::resumeTask);
        for (int index = 0; index < formerOffset; index++) {
            appendPayment("payment-" + index, 1);
        }
        assertThat(runWorker()).hasSize((int) formerOffset);
        long outputEndOffset = output.getOffsets().end();
        appendPayment("last", 1);
        runWorker();
        output.loseTail(outputEndOffset);
        changelog.loseTail(keptEndOffset);
        assertThat(runWorker()).isEmpty();
        runAction(log -> Reseed.writeCopies(log, PARTITIONS, StateDisk.DIRECTORY, SKIP));
        runAction(RecoveryTestBase::setCopiesAside);

        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask))
                .hasMessageContaining("cannot rebuild an earlier state");

        runAction(log -> Resume.clearHalts(log, PARTITIONS, SKIP));
        assertNextTotal(formerOffset + 101);
    }
}
